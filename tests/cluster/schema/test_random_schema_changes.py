"""Applies seeded random schema changes and writes to Quorate and PostgreSQL, and compares them.

QUORATE_SCHEMA_SEED_COUNT sets the number of seeds.
"""

import os
import random
from collections.abc import Iterator
from typing import Any

import psycopg
import pytest
from cluster import Cluster
from postgres_server import run_postgres

SEED_COUNT = int(os.environ.get("QUORATE_SCHEMA_SEED_COUNT", "10"))
STATEMENT_COUNT = 300
TABLES = ("p", "c")
ACTIONS = ("NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT")


def generate_statement(generator: random.Random) -> str:
    """A write changes at most one row's keys, because errors otherwise depend on row order."""
    choose = generator.choice
    table, other_table = generator.sample(TABLES, 2)
    first, second = generator.sample("abcd", 2)
    name = f"{table}_{generator.randrange(6)}"
    value, other_value = (choose(["NULL", *map(str, range(6))]) for _ in range(2))
    key = choose([first, f"{first}, {second}"])
    row = f"id = {generator.randrange(12)}"
    alter = f"ALTER TABLE {table}"
    insert = f"INSERT INTO {table} (id, {first}, {second})"
    insert += f" SELECT {row[5:]}, {value}, {other_value} WHERE NOT EXISTS"
    insert += f" (SELECT FROM {table} WHERE {row})"
    writes = [
        insert,
        insert,
        f"{insert} ON CONFLICT DO NOTHING",
        f"UPDATE {table} SET {first} = {value} WHERE {row}",
        f"UPDATE {table} SET {first} = {second}, {second} = {first} WHERE {row}",
        f"DELETE FROM {table} WHERE {row}",
        f"SELECT * FROM {table} WHERE {first} {choose(['=', '<', '>='])} {value}",
        f"SELECT id FROM {table} WHERE {first} + {second} = {value} OR {first} IS NULL",
        f"SELECT {first}, {second} FROM {table} WHERE {first} = {value} AND {second} > 1",
    ]
    changes = [
        f"CREATE {choose(['', 'UNIQUE'])} INDEX {name} ON {table} "
        + choose([f"({key} DESC)", f"({key}) WHERE {second} > 1", f"(({first} + {second}))"]),
        f"DROP INDEX {name} CASCADE",
        f"{alter} ADD CONSTRAINT {name} PRIMARY KEY ({choose(['id', f'{first}, id'])})",
        f"{alter} ADD CONSTRAINT {name} UNIQUE {choose(['', 'NULLS NOT DISTINCT'])} ({key})",
        f"{alter} ADD CONSTRAINT {name} CHECK ({first} <> {second}) {choose(['', 'NOT VALID'])}",
        f"{alter} ADD CONSTRAINT {name} FOREIGN KEY ({first})"
        f" REFERENCES {other_table} {choose(['', '(id)', f'({second})'])}"
        f" ON DELETE {choose(ACTIONS)} ON UPDATE {choose(ACTIONS)}",
        f"{alter} VALIDATE CONSTRAINT {name}",
        f"{alter} DROP CONSTRAINT {name} {choose(['', 'CASCADE'])}",
        f"{alter} ADD {first} {choose(['int', 'bigint'])} DEFAULT {value}",
        f"{alter} ADD {first} int DEFAULT {value}",
        f"{alter} DROP {first} CASCADE",
        f"{alter} RENAME {first} TO {second}",
        f"{alter} ALTER {first} TYPE {choose(['smallint', 'int', 'bigint'])}",
        f"{alter} ALTER {first} TYPE int USING {second}, ALTER {second} TYPE bigint USING {first}",
        f"{alter} ALTER {first} TYPE int USING {second}, DROP {second} CASCADE",
        f"{alter} ALTER {first} {choose(['SET', 'DROP', 'DROP'])} NOT NULL",
        f"{alter} ALTER {first} SET DEFAULT {value}",
    ]
    controls = ["BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s"]
    groups = [writes, changes, controls, [f"TRUNCATE {table} CASCADE"]]
    return choose(generator.choices(groups, [60, 35, 4, 0.5])[0])


def run_statement(connection: psycopg.Connection[Any], statement: str) -> object:
    try:
        cursor = connection.execute(statement, prepare=False)
    except psycopg.Error as error:
        assert error.sqlstate, f"{statement}: {error}"
        # A statement can violate several constraints, or be invalid for several reasons.
        return error.sqlstate[:2]
    return cursor.statusmessage, sorted(cursor.fetchall(), key=str) if cursor.description else None


@pytest.fixture(scope="module")
def postgres() -> Iterator[str]:
    with run_postgres() as connection_string:
        yield connection_string


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_schema_changes(shared_cluster: Cluster, postgres: str, seed: int) -> None:
    generator = random.Random(seed)
    statements = ["DROP TABLE IF EXISTS p, c"]
    statements += [f"CREATE TABLE {table} (id int, a int, b int, c int)" for table in TABLES]
    statements += [generate_statement(generator) for _ in range(STATEMENT_COUNT)]
    statements += ["COMMIT", "TABLE p", "TABLE c"]
    with (
        shared_cluster.find_sequencer().open_connection() as connection,
        psycopg.connect(postgres, autocommit=True) as oracle,
    ):
        history = []
        for statement in statements:
            expected = run_statement(oracle, statement)
            if not isinstance(expected, str) and not statement.startswith("SELECT"):
                history.append(statement)
            assert run_statement(connection, statement) == expected, (statement, history)
            if oracle.info.transaction_status == psycopg.pq.TransactionStatus.INERROR:
                for server in (connection, oracle):
                    if isinstance(run_statement(server, "ROLLBACK TO s"), str):
                        server.execute("ROLLBACK")
    shared_cluster.verify_data()
