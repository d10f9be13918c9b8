"""Every expression form can be stored, and keeps its value through schema changes and printing."""

from random import Random

import psycopg
from expressions import ExpressionChecker
from literals import ENUM_LABELS, TYPES
from oracle import Oracle, Statement
from postgres_server import run_postgres

SETUP = """CREATE TABLE t (
             c varchar(5) CHECK (c <> 'x' OR {0} IS NULL), d text DEFAULT {0}::text);
           CREATE VIEW v AS SELECT {0}::text AS e, t.* FROM t WHERE false UNION ALL
             SELECT {0}::text, NULL, NULL"""
MIGRATION = """ALTER TABLE t ADD other int; ALTER TABLE t RENAME d TO value;
               ALTER TYPE priority RENAME TO urgency; ALTER TYPE urgency RENAME TO priority"""


def check_expression(connection: psycopg.Connection, expression: str) -> None:
    def fetch_value(query: str) -> str:
        return connection.execute(query).fetchone()[0]

    expected = fetch_value(f"SELECT {expression}::text")
    connection.execute(SETUP.format(expression) + ";" + MIGRATION)
    assert fetch_value("SELECT e FROM v") == expected
    assert fetch_value(fetch_value("SELECT pg_get_viewdef('v')")) == expected
    connection.execute("DROP VIEW v; ALTER TABLE t ALTER c TYPE char(5)")
    assert fetch_value("INSERT INTO t (c) VALUES ('a') RETURNING value") == expected
    check = fetch_value("SELECT pg_get_constraintdef(oid, true) FROM pg_constraint")
    connection.execute(f"ALTER TABLE t ADD {check}")


def test_expressions_survive_schema_changes(create_cluster) -> None:
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    with run_postgres() as postgres_address:
        oracle = Oracle(postgres_address, node.get_connection_string())
        oracle.compare_statement(Statement(f"CREATE TYPE priority AS ENUM {ENUM_LABELS}", "setup"))
        checker = ExpressionChecker(oracle, Random(0))
        for _ in range(2000):
            checker.check_random_expression()
        oracle.close_connections()
    failures = []
    with node.open_connection() as connection:
        for expression in sorted({checker.choose_operand(name) for name in [*TYPES] * 15}):
            try:
                with connection.transaction(force_rollback=True):
                    check_expression(connection, f"({expression})")
            except (psycopg.DatabaseError, AssertionError) as error:
                failures.append(f"{expression}: {error}")
    assert not failures, "\n".join(failures)
