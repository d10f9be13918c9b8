"""Compares random paging and filtering queries over skewed data with PostgreSQL.

The tables are large enough for estimates to choose among plans, and each statement runs with
several sets of parameters, so a plan made for one set is also offered the others.
"""

import re
from random import Random
from typing import Any

import psycopg
import pytest
from postgres_server import run_postgres

ROW_COUNT = 6000
# The exclusive upper bound of each column's values.
RANGES = {"id": ROW_COUNT, "a": 8, "b": 30, "c": 400, "u": ROW_COUNT}
DIRECTIONS = ["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
# {column} is a parameter with a value of that column.
CONDITIONS = [
    *["X = {X}"] * 6,
    *["X IN ({X}, {X}, {X})"] * 3,
    "X = ANY (ARRAY[{X}, {X}])",
    "X > {X}",
    "X <= {X}",
    "X <> {X}",
    "X NOT IN ({X}, {X})",
    "X BETWEEN {X} AND {X}",
    "X IS NULL",
    "(X, t.id) > ({X}, {id})",
    "(X < 5 OR X = 5 AND t.id < {id})",
    "({X} IS NULL OR X = {X})",
    "(X = {X} OR t.c = {c})",
    "t.label LIKE {b} || '%%'",
    "t.label LIKE {b} || '_' || {a}",
    "X IN (SELECT id FROM s WHERE k = {a})",
    "NOT EXISTS (SELECT FROM s WHERE s.id = X AND k < {a})",
]
JOINS = [
    *[""] * 5,
    "JOIN s j ON j.id = t.c",
    "LEFT JOIN s j ON j.id = t.c",
    "LEFT JOIN s j ON j.k = t.c",
]


def generate_schema(random: Random) -> list[str]:
    statements = [
        "DROP TABLE IF EXISTS t, s",
        "CREATE TABLE s (id int PRIMARY KEY, k int)",
        "INSERT INTO s SELECT i, nullif(i % 70, 3) FROM generate_series(1, 200) i",
        "CREATE TABLE t (id int, a int NOT NULL, b int, c int, u int, label text, "
        f"PRIMARY KEY ({random.choice(['id', 'id', 'a, id'])}))",
        "INSERT INTO t SELECT i, 8 * (i * 37 % 101 / 108.0) ^ 3, nullif(i * 7 % 31, 30), "
        "nullif(i * i % 397, 4), nullif(i * 11 % 6007, i), i * 13 % 3001 "
        f"FROM generate_series(1, {ROW_COUNT}) i",
        f"CREATE UNIQUE INDEX ON t ({random.choice(['u', 'b, u', 'a, u DESC'])})",
    ]
    for _ in range(7):
        columns = random.sample(["a", "b", "c", "a", "b", "id", "label"], random.randint(1, 2))
        keys = ", ".join(column + random.choice(DIRECTIONS) for column in columns)
        predicate = random.choice(
            [
                *[""] * 6,
                "WHERE a <> 0",
                "WHERE b IN (1, 2)",
                "WHERE c < 20",
                "WHERE a NOT IN (0, 1)",
            ]
        )
        statements.append(f"CREATE INDEX ON t ({keys}) {predicate}")
    return [*statements, "ANALYZE t, s"]


def generate_query(random: Random) -> str:
    def generate_source() -> str:
        conditions = ["true"]
        for column in random.choices(list(RANGES), [1, 4, 4, 2, 1], k=random.randint(0, 3)):
            condition = random.choice(CONDITIONS).replace("{X}", f"{{{column}}}")
            conditions.append(re.sub(r"\bX\b", f"t.{column}", condition))
        return f"FROM t {random.choice(JOINS)} WHERE {' AND '.join(conditions)}"

    if random.random() < 0.25:
        return f"SELECT count(*), max({random.choice(['t.id', 'label'])}) {generate_source()}"
    columns = [*random.sample(["a", "b", "c", "u"], random.randint(0, 2)), "id"]
    outputs = ", ".join(f"t.{column}" for column in columns) + random.choice(["", ", label"])
    branches = [f"SELECT {outputs} {generate_source()}" for _ in range(random.choice([1, 1, 1, 3]))]
    direction = random.choice(DIRECTIONS)
    keys = ", ".join(
        f"{number}{direction if random.random() < 0.8 else random.choice(DIRECTIONS)}"
        for number in range(1, len(columns) + 1)
    )
    return f"{' UNION ALL '.join(branches)} ORDER BY {keys} LIMIT 1 + {{b}} OFFSET {{b}}"


def generate_value(random: Random, column: str) -> int | None:
    return None if random.random() < 0.06 else int(RANGES[column] * random.random() ** 2)


def compare_seed(
    quorate: psycopg.Connection[Any], postgres: psycopg.Connection[Any], seed: int
) -> str:
    """Returns the text of Quorate's plans."""
    random = Random(seed)
    schema = generate_schema(random)
    for statement in schema:
        quorate.execute(statement)
        postgres.execute(statement)
    plans = []
    for _ in range(60):
        template = generate_query(random)
        query = re.sub(r"\{\w+\}", "%s::int", template)
        for _ in range(3):
            values = [generate_value(random, name) for name in re.findall(r"\{(\w+)\}", template)]
            # Text parameters have one type whatever their values, and so share a statement.
            parameters = [None if value is None else str(value) for value in values]
            actual, expected = (
                server.execute(query, parameters).fetchall() for server in (quorate, postgres)
            )
            assert actual == expected, f"{seed=}: {schema}; {query} with {values}"
        plans += quorate.execute(f"EXPLAIN {query}", parameters).fetchall()
    return str(plans)


@pytest.mark.sanitizer
def test_skewed_queries_agree_with_postgres(create_cluster) -> None:
    # Under ThreadSanitizer, certifying one load can outlast the timeout for a sequencer's peers.
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    with (
        run_postgres(jit="off") as address,
        psycopg.connect(address, autocommit=True) as postgres,
        node.open_connection() as quorate,
    ):
        plans = "".join(compare_seed(quorate, postgres, seed) for seed in range(8))
    for node_name in (
        "Incremental Sort",
        "Merge Append",
        "Merging Index Scan",
        "Index Only Scan",
        "Index Filter",
    ):
        assert node_name in plans
