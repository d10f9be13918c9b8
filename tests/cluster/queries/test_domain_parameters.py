"""A parameter that a client declares with a domain has that type, as in PostgreSQL 15."""

import pytest
from outcomes import try_execute
from psycopg import pq

SCHEMA = """
CREATE DOMAIN digit AS int NOT NULL CHECK (VALUE < 10);
CREATE DOMAIN price AS numeric(5, 2) CHECK (VALUE > 0);
CREATE TABLE digits (id digit PRIMARY KEY);
INSERT INTO digits VALUES (1);
CREATE FUNCTION get_overload(digit) RETURNS text RETURN 'digit';
CREATE FUNCTION get_overload(int) RETURNS text RETURN 'int';
CREATE PROCEDURE accept_number(int) LANGUAGE sql AS 'SELECT 1'
"""


@pytest.fixture(scope="module")
def connections(compared_connections):
    for connection in compared_connections:
        connection.execute(SCHEMA)
    return compared_connections


def get_type_oid(connection, type_name):
    return connection.execute("SELECT %s::regtype::oid", [type_name]).fetchone()[0]


def get_outcome(result):
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return result.error_field(pq.DiagnosticField.SQLSTATE), rows


@pytest.mark.parametrize("value", [b"2", b"10", None])
@pytest.mark.parametrize(
    "statement",
    [
        "SELECT $1, pg_typeof($1), get_overload($1)",
        "SELECT 1",
        "SELECT id FROM digits WHERE id < $1 LIMIT $1",
        "INSERT INTO digits VALUES ($1) RETURNING id",
        "UPDATE digits SET id = $1 WHERE id = 7",
        "DECLARE numbers CURSOR FOR SELECT $1",
        "CALL accept_number($1)",
        "CREATE TABLE copies AS SELECT $1 AS id",
    ],
)
def test_bound_value_is_checked(connections, statement, value):
    outcomes = []
    for connection in connections:
        with connection.transaction(force_rollback=True):
            oid = get_type_oid(connection, "digit")
            result = connection.pgconn.exec_params(statement.encode(), [value], [oid])
        outcomes.append(get_outcome(result))
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize(
    ("type_name", "argument"),
    [
        ("digit", "2"),
        ("digit", "10"),
        ("digit", "NULL"),
        ("digit[]", "'{1,2}'"),
        ("digit[]", "'{1,20}'"),
        ("price", "1.005"),
        ("price", "0.001"),
    ],
)
def test_argument_of_execute_is_checked(connections, type_name, argument):
    outcomes = []
    for connection in connections:
        connection.execute(f"PREPARE echo({type_name}) AS SELECT $1::text, pg_typeof($1)::text")
        outcome = try_execute(connection, f"EXECUTE echo({argument})")
        connection.execute("DEALLOCATE echo")
        outcomes.append((outcome.sqlstate, outcome.rows))
    assert outcomes[0] == outcomes[1]


def test_constraint_added_after_preparation_is_checked(connections):
    connection = connections[0]
    with connection.transaction(force_rollback=True):
        oid = get_type_oid(connection, "digit")
        connection.pgconn.prepare(b"add_digit", b"INSERT INTO digits VALUES ($1)", [oid])
        assert get_outcome(connection.pgconn.exec_prepared(b"add_digit", [b"4"])) == (None, [])
        connection.execute("ALTER DOMAIN digit ADD CHECK (VALUE <> 5)")
        assert get_outcome(connection.pgconn.exec_prepared(b"add_digit", [b"5"])) == (b"23514", [])
