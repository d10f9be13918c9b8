"""Simple queries that share a plan give the results of those that are planned with literals."""

import psycopg
import pytest

SCHEMA = """
    DROP SCHEMA IF EXISTS shared CASCADE; CREATE SCHEMA shared; SET search_path = shared;
    CREATE TABLE items (id int PRIMARY KEY, label varchar(3));
    CREATE TYPE color AS ENUM ('1', '2', '3', '4');
    CREATE DOMAIN small AS int CHECK (VALUE < 4)"""
SIGNATURES = {
    "overloaded": ["a int", "a bigint", "a numeric", "a text"],
    "ambiguous": ["a date", "a int"],
    "of_smallint": ["a smallint"],
    "of_varchar": ["a varchar(1)"],
    "of_char": ["a char(3)"],
    "of_float": ["a real"],
    "of_enum": ["a color"],
    "of_domain": ["a small"],
    "of_array": ["a int[]"],
    "of_relation": ["a regclass"],
    "of_element": ["a anyelement"],
    "of_pair": ["a anycompatible, b anycompatible"],
    "of_many": ["VARIADIC a numeric[]"],
    "with_default": ["b int DEFAULT 0, a text DEFAULT 'x'"],
}
ARGUMENTS = ["{0}", "-{0}", "{0}.50", "{0}000000000", "'{0}'", "'{0} '", "'{{{0}}}'", "'x{0}'"]
ARGUMENTS += ["'{0}'::int", "a => '{0}'", "{0}, '{0}'", "'{0}', '{0}'", "{0}, {0}.5", "NULL, {0}"]


def collect_results(connection, query):
    try:
        cursor = connection.execute(query, prepare=False)
    except psycopg.Error as error:
        connection.execute("ROLLBACK")
        return error.sqlstate
    results = []
    while not results or cursor.nextset():
        columns = [(column.name, column.type_code) for column in cursor.description or []]
        results.append((cursor.statusmessage, columns, columns and cursor.fetchall()))
    return results


@pytest.fixture
def connections(compared_connections):
    for connection in compared_connections:
        connection.execute(SCHEMA)
    yield compared_connections
    for connection in compared_connections:
        connection.execute("DROP SCHEMA shared CASCADE; RESET search_path")


@pytest.mark.parametrize("form", ["SELECT {}({})", "SELECT * FROM {}({})"])
def test_arguments_of_routine_have_values_and_types_of_literals(connections, form):
    body = "BEGIN RETURN format('%s %s', pg_typeof(a), a); END"
    for name, signatures in SIGNATURES.items():
        for connection in connections:
            for signature in signatures:
                connection.execute(
                    f"CREATE FUNCTION {name}({signature}) RETURNS text"
                    f" LANGUAGE plpgsql AS $${body}$$"
                )
        for arguments in ARGUMENTS:
            for number in range(1, 6):
                query = form.format(name, arguments.format(number))
                # A comment prevents the sharing.
                expected = collect_results(connections[0], f"/* literals */ {query}")
                assert collect_results(connections[0], query) == expected, query


@pytest.mark.parametrize(
    "query",
    [
        "SELECT round({0}.55, {0})",
        "SELECT * FROM generate_series(1, {0})",
        "INSERT INTO items VALUES ({0}, 'é'); SELECT *, {0} FROM items WHERE id <= {0} ORDER BY 1",
        "INSERT INTO items VALUES ({0}); INSERT INTO items VALUES (3)",
        "INSERT INTO items VALUES ({0}); UPDATE items SET label = '{0}{0}{0}{0}' WHERE id = {0}",
        "BEGIN; INSERT INTO items VALUES ({0}); COMMIT; DELETE FROM items WHERE id = {0} - 2",
        "INSERT INTO items VALUES ({0}); ROLLBACK; INSERT INTO items VALUES (1{0})",
        "INSERT INTO items VALUES ({0}); SELECT FROM WHERE id = {0}",
        "ALTER TABLE items ADD c{0} int; INSERT INTO items VALUES ({0}) RETURNING *",
    ],
)
def test_repeated_shape_gives_results_of_postgres(connections, query):
    for number in range(1, 7):
        for text in (query.format(number), "SELECT * FROM items ORDER BY id"):
            actual, expected = (collect_results(connection, text) for connection in connections)
            assert actual == expected, text
