"""The parser accepts and rejects what PostgreSQL does, although its library's grammar differs."""

import psycopg
import pytest

pytestmark = pytest.mark.sanitizer

STATEMENTS = [
    "CREATE ROLE clerk",
    "CREATE ROLE second_clerk PASSWORD $1",
    "ALTER ROLE clerk PASSWORD $1",
    "ALTER ROLE clerk ENCRYPTED PASSWORD $1",
    "ALTER ROLE clerk SET application_name = $1",
    "SET application_name = $1",
    "SET search_path = public, $1",
    "SET SCHEMA $1",
    "SET ROLE $1",
    "SET SESSION AUTHORIZATION $1",
    "SET TIME ZONE $1",
    "SELECT extract($1 FROM date '2027-01-09')",
    "SELECT date $1",
    "SELECT int $1",
    "SELECT bpchar(2) $1",
    "SELECT interval $1 YEAR",
    "SELECT interval (6) $1",
    "SELECT 1 WHERE EXISTS (SELECT abs(int4 $1))",
    "SELECT $1::int, CAST($1 AS int), extract(day FROM ($1 || ' days')::interval)",
    "SELECT substring('parcel' FOR length($1))",
    "SELECT substring('parcel' FOR $1)",
    "SELECT 1 NOT /* a */ IN (2), 1 NOT -- b\n BETWEEN 2 AND 3, 'a' NOT /* /* é */ */ LIKE 'b'",
    "SELECT * FROM (VALUES (1), (NULL)) v ORDER BY 1 NULLS /**/ FIRST",
    "SELECT timestamp WITH /**/ TIME ZONE '2027-01-09'",
    "SELECT 'a' -- it's continued\n 'b'",
    "SELECT 'a' /* not continued */\n 'b'",
    "SELECT U&'!0041' /**/ UESCAPE /**/ '!'",
    "SELECT '-- a', $$/* b */$$, 1 AS \"--\", E'\\'--', 2 */**/ 3",
    "SELECT /* é */ FROM FROM",
    "SELECT 1 /* unterminated",
    "SELECT E'\\u12'",
    "SELECT U&'\\12'",
    'SELECT 1 2 "not supported"',
    'SELECT "not supported',
    "CREATE ROLE none",
    "CREATE ROLE current_user",
    "CREATE TABLE parcels (id int, PRIMARY KEY (id) NOT VALID)",
    "SET CATALOG 'other'",
]


def execute_statement(connection, statement):
    """Returns the SQLSTATE, the error's position and the rows. $1 is the text '2'."""
    parameter_count = int("$1" in statement)
    result = connection.pgconn.exec_params(
        statement.encode(), [b"2"] * parameter_count, [25] * parameter_count
    )
    return (
        result.error_field(psycopg.pq.DiagnosticField.SQLSTATE),
        result.error_field(psycopg.pq.DiagnosticField.STATEMENT_POSITION),
        [
            [result.get_value(row, column) for column in range(result.nfields)]
            for row in range(result.ntuples)
        ],
    )


def test_results_match_postgresql(compared_connections):
    actual, expected = (
        {statement: execute_statement(connection, statement) for statement in STATEMENTS}
        for connection in compared_connections
    )
    assert actual == expected
