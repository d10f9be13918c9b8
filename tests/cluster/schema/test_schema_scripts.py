"""Runs each script of schema_scripts/ on Quorate and on PostgreSQL, and compares the results.

A script has one statement per line; indented lines continue the previous one. Rows, command tags,
SQLSTATEs and the constraint names of errors must be equal. A statement that ends with
`-- expect SQLSTATE` is run on Quorate only.
"""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg
import pytest
from cluster import Cluster
from outcomes import SUCCESS
from postgres_server import run_postgres

SCRIPT_PATHS = sorted((Path(__file__).parent / "schema_scripts").glob("*.sql"))


@pytest.fixture(scope="module")
def postgres() -> Iterator[str]:
    with run_postgres() as connection_string:
        yield connection_string


def read_statements(path: Path) -> list[str]:
    statements = re.split(r"\n(?=\S)", path.read_text().strip())
    return [statement.strip() for statement in statements if not statement.startswith("--")]


def run_statement(connection: psycopg.Connection[Any], statement: str) -> object:
    try:
        cursor = connection.execute(statement)
    except psycopg.OperationalError as error:
        assert error.sqlstate, f"{statement}: {error}"
        return error.sqlstate
    except psycopg.Error as error:
        is_violation = str(error.sqlstate).startswith("23")
        return (error.sqlstate, error.diag.constraint_name) if is_violation else error.sqlstate
    result = cursor.pgresult
    assert result is not None
    rows = [
        [result.get_value(row, column) for column in range(result.nfields)]
        for row in range(result.ntuples)
    ]
    names = [result.fname(column) for column in range(result.nfields)]
    return cursor.statusmessage, names, rows if "ORDER BY" in statement else sorted(rows, key=str)


@pytest.mark.sanitizer
@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_script_matches_postgres(path: Path, shared_cluster: Cluster, postgres: str) -> None:
    differences = []
    with (
        shared_cluster.find_follower().open_connection() as connection,
        psycopg.connect(postgres, autocommit=True) as oracle,
    ):
        for server in (connection, oracle):
            server.prepare_threshold = None
            server.execute(f"CREATE SCHEMA {path.stem}; SET search_path = {path.stem}")
        for statement in read_statements(path):
            match = re.search(r"-- expect (\w+)$", statement)
            expected = match[1] if match else run_statement(oracle, statement)
            actual = run_statement(connection, statement)
            if match and isinstance(actual, tuple):
                actual = SUCCESS if len(actual) == 3 else actual[0]
            if actual != expected:
                differences.append(f"{statement}\n  expected {expected}\n  actual   {actual}")
        assert not differences, "\n".join(differences)
        shared_cluster.verify_data()
        for server in (connection, oracle):
            server.execute(f"RESET ROLE; DROP SCHEMA {path.stem} CASCADE")
