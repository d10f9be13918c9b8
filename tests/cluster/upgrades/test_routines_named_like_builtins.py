"""A built-in function of a later release does not hide a user's function of its name."""

import pytest
from cluster import BINARY_DIRECTORY, get_release_directory
from outcomes import fetch_value, try_execute

SCHEMA = """
    CREATE FUNCTION similarity(a {type}, b {type}) RETURNS real IMMUTABLE LANGUAGE sql
      AS 'SELECT length(a)::real';
    CREATE FUNCTION score(a text) RETURNS real IMMUTABLE LANGUAGE plpgsql
      AS $$BEGIN RETURN similarity(a, 'abc'); END$$;
    CREATE TABLE names (name text);
    CREATE UNIQUE INDEX ON names (score(name));
    INSERT INTO names VALUES ('abc')"""


@pytest.mark.parametrize("parameter_type", ["text", "varchar"])
def test_indexed_call_keeps_its_function(create_cluster, parameter_type):
    cluster = create_cluster(node_count=1)
    cluster.binary_directory = get_release_directory(5)
    node = cluster.initialize_cluster().nodes[0]
    node.execute_sql(SCHEMA.format(type=parameter_type))
    node.stop_process()
    cluster.binary_directory = BINARY_DIRECTORY
    cluster.start_nodes()
    with node.open_connection() as connection:
        assert fetch_value(connection, "SELECT name FROM names WHERE score(name) = 3") == "abc"
        assert try_execute(connection, "INSERT INTO names VALUES ('xyz')").sqlstate == "23505"
    cluster.verify_data()


def test_hidden_builtin_is_called_and_printed_with_its_schema(create_cluster):
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    with node.open_connection() as connection:
        connection.execute("CREATE VIEW builtin AS SELECT similarity('abc', 'abc')")
        connection.execute(SCHEMA.format(type="text"))
        connection.execute("CREATE VIEW own AS SELECT similarity('abc', 'abc')")
        for view, expected_value in (("builtin", 1), ("own", 3)):
            assert fetch_value(connection, f"TABLE {view}") == expected_value
            definition = fetch_value(connection, f"SELECT pg_get_viewdef('{view}')")
            assert fetch_value(connection, definition) == expected_value
        connection.execute("CREATE FUNCTION to_tsquery(text) RETURNS tsquery RETURN 'own'::tsquery")
        assert fetch_value(connection, "SELECT to_tsquery('word')::text") == "'word'"
