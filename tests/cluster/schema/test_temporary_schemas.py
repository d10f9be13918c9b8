"""Temporary objects belong to one session, and end with it."""

from cluster import wait_until
from outcomes import SUCCESS, fetch_value, try_execute

SCHEMA_COUNT_QUERY = "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'pg_temp_%'"


def test_node_drops_only_the_schemas_of_ended_sessions(cluster):
    first_node, second_node, _ = cluster.nodes
    survivor, closed, crashed = connections = [
        node.open_connection() for node in (first_node, first_node, second_node)
    ]
    for index, connection in enumerate(connections):
        connection.execute(f"CREATE TEMP TABLE own AS SELECT {index} AS value")
    survivor.execute("SET quorate.read_consistency = linearizable")

    def count_schemas():
        return survivor.execute(SCHEMA_COUNT_QUERY).fetchone()[0]

    assert count_schemas() == 3
    assert [each.execute("TABLE own").fetchone()[0] for each in connections] == [0, 1, 2]
    closed.close()
    wait_until(lambda: count_schemas() == 2, "the removal after a disconnection")
    second_node.kill_process()
    crashed.close()
    cluster.start_nodes([second_node])
    cluster.wait_until_synced()
    wait_until(lambda: count_schemas() == 1, "the removal after a restart")
    assert survivor.execute("TABLE own").fetchall() == [(0,)]
    survivor.close()


OWN_OBJECTS = """CREATE TEMP TABLE notes (id serial PRIMARY KEY, body text);
    INSERT INTO notes (body) VALUES ('secret');
    CREATE TEMP VIEW bodies AS SELECT body FROM notes;
    CREATE TYPE pg_temp.state AS ENUM ('new');
    CREATE FUNCTION pg_temp.get_body() RETURNS text RETURN (SELECT min(body) FROM notes);
    CREATE FUNCTION get_public_body() RETURNS text RETURN (SELECT min(body) FROM notes)"""
STATEMENTS = [
    "TABLE {}.notes",
    "TABLE {}.bodies",
    "UPDATE {}.notes SET body = 'changed'",
    "SELECT nextval('{}.notes_id_seq')",
    "SELECT 'new'::{}.state",
    "SELECT {}.get_body()",
    "SELECT get_public_body()",
    "CREATE OR REPLACE TEMP VIEW report AS TABLE {}.notes",
    "CREATE TEMP TABLE old_notes (LIKE {}.notes)",
    "CREATE INDEX ON {}.notes (body)",
    "ALTER TABLE {}.notes ADD size int",
    "ALTER TYPE {}.state ADD VALUE 'old'",
    "ANALYZE {}.notes",
    "TRUNCATE {}.notes",
    "DROP VIEW {}.bodies",
]


def test_no_other_session_reaches_temporary_object(start_cluster):
    cluster = start_cluster(node_count=1)
    owner = cluster.execute_setup(OWN_OBJECTS)
    other = cluster.open_connection()
    schema = fetch_value(owner, "SELECT pg_my_temp_schema()::regnamespace::text")

    # Monitoring tools look up every table that the catalog lists.
    assert fetch_value(other, f"SELECT pg_table_size('{schema}.notes') >= 0")
    assert try_execute(other, "VACUUM FULL ANALYZE").sqlstate == SUCCESS
    assert fetch_value(owner, "SELECT get_public_body()") == "secret"
    for template in STATEMENTS:
        statement = template.format(schema)
        assert try_execute(other, statement).sqlstate == "42501", statement
        assert try_execute(owner, statement).sqlstate == SUCCESS, statement
        assert try_execute(other, statement).sqlstate == "42501", statement
    # For a session whose node is lost.
    assert try_execute(other, f"DROP SCHEMA {schema} CASCADE").sqlstate == SUCCESS
