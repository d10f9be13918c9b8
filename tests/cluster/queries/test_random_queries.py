"""Compares random queries and writes with PostgreSQL.

For a long run: /usr/bin/python3 tests/cluster/queries/test_random_queries.py --help
"""

import argparse
import sys
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import psycopg
from query_generator import QueryGenerator

if TYPE_CHECKING:
    from cluster import Cluster

STATEMENTS_PER_SEED = 200
# PostgreSQL cannot run some FULL JOINs, and a few cross products take too long.
SKIPPED_SQLSTATES = ("0A000", "57014")

Connection = psycopg.Connection[Any]


def run_statement(connection: Connection, statement: str, is_ordered: bool) -> list[Any] | str:
    """Returns the rows, or the SQLSTATE of the error. Writes are rolled back."""
    try:
        with connection.transaction(force_rollback=True):
            rows = connection.execute(statement, prepare=False).fetchall()
    except psycopg.DatabaseError as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate
    return rows if is_ordered else sorted(rows, key=repr)


def compare_seed(quorate: Connection, postgres: Connection, seed: int) -> Iterator[str | None]:
    """Yields, per compared statement, a description of the difference or None."""
    generator = QueryGenerator(seed)
    schema = ";\n".join(generator.generate_schema())
    for connection in (quorate, postgres):
        connection.execute(f"DROP TABLE IF EXISTS {', '.join(generator.tables)}; {schema}")
    postgres.execute("ANALYZE " + ", ".join(generator.tables))
    postgres.execute("SET statement_timeout = '2s'; SET jit = off")
    for index in range(STATEMENTS_PER_SEED):
        statement, is_ordered = (
            (generator.generate_write(), False) if index % 10 == 0 else generator.generate_query()
        )
        expected = run_statement(postgres, statement, is_ordered)
        if expected in SKIPPED_SQLSTATES:
            continue
        actual = run_statement(quorate, statement, is_ordered)
        yield None if actual == expected else f"{seed=}: {statement};\n{expected=}\n{actual=}"


def test_random_statements_agree_with_postgres(shared_cluster: "Cluster") -> None:
    from postgres_server import run_postgres

    with (
        run_postgres() as address,
        psycopg.connect(address, autocommit=True) as postgres,
        shared_cluster.nodes[0].open_connection() as quorate,
    ):
        results = [result for seed in range(15) for result in compare_seed(quorate, postgres, seed)]
    assert [result for result in results if result is not None] == []
    assert len(results) > 10 * STATEMENTS_PER_SEED


def main() -> int:
    parser = argparse.ArgumentParser(description="Drops the tables t0 to t3 on both servers.")
    parser.add_argument("--quorate", required=True, help="connection string")
    parser.add_argument("--postgres", required=True, help="connection string")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=100)
    arguments = parser.parse_args()
    statement_count = difference_count = 0
    with (
        psycopg.connect(arguments.quorate, autocommit=True) as quorate,
        psycopg.connect(arguments.postgres, autocommit=True) as postgres,
    ):
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.seed_count):
            for difference in compare_seed(quorate, postgres, seed):
                statement_count += 1
                if difference is not None:
                    difference_count += 1
                    print(difference, flush=True)
    print(f"{statement_count=} {difference_count=}")
    return int(difference_count > 0)


if __name__ == "__main__":
    sys.exit(main())
