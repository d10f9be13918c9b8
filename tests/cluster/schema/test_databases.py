"""Databases have separate objects, settings and advisory locks, and share roles."""

import psycopg
import pytest
from cluster import wait_until


def get_sqlstate(connection, statement):
    with pytest.raises(psycopg.Error) as failure:
        connection.execute(statement)
    return failure.value.sqlstate


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


@pytest.mark.sanitizer
def test_equal_names_denote_separate_objects(shared_cluster):
    node = shared_cluster.find_follower()
    node.execute_sql("CREATE DATABASE depot")
    names = ["quorate", "postgres", "depot"]
    connections = [node.open_connection(dbname=name) for name in names]
    for connection in connections:
        connection.execute(
            "CREATE SCHEMA own; CREATE TABLE own.names AS SELECT current_database()::text AS name;"
            "CREATE FUNCTION get_name() RETURNS text LANGUAGE sql AS 'TABLE own.names';"
            "CREATE SEQUENCE numbers"
        )
    # The plan cache admits a statement at its second use.
    for _ in range(3):
        assert [fetch_value(each, "TABLE own.names") for each in connections] == names
        assert [fetch_value(each, "SELECT get_name()") for each in connections] == names
    for connection in connections:
        assert fetch_value(connection, "SELECT count(*) FROM pg_class WHERE relname = 'names'") == 1
        assert fetch_value(connection, "SELECT pg_try_advisory_lock(1)")
    default, _, depot = connections
    assert fetch_value(depot, "TABLE depot.own.names") == "depot"
    assert fetch_value(depot, "TABLE information_schema.information_schema_catalog_name") == "depot"
    assert get_sqlstate(default, "TABLE depot.own.names") == "0A000"
    assert get_sqlstate(default, "DROP TABLE depot.own.names") == "0A000"
    sequence_oid = fetch_value(depot, "SELECT 'numbers'::regclass::oid")
    assert get_sqlstate(default, f"SELECT nextval({sequence_oid})")
    for connection in connections:
        connection.close()
    shared_cluster.verify_data()


def test_privileges_and_settings(shared_cluster):
    first_node, second_node, _ = shared_cluster.nodes
    first_node.execute_sql(
        "CREATE USER creator CREATEDB PASSWORD 'p'; CREATE USER guest PASSWORD 'p'"
    )

    def log_in(user, database_name):
        return second_node.open_connection(user=user, password="p", dbname=database_name)

    with log_in("guest", "postgres") as guest:
        assert get_sqlstate(guest, "CREATE DATABASE owned") == "42501"
    with log_in("creator", "postgres") as creator:
        creator.execute("CREATE DATABASE owned TEMPLATE template0 ENCODING 'UTF8'")
        assert get_sqlstate(creator, "CREATE DATABASE owned") == "42P04"
        assert get_sqlstate(creator, "SELECT 1; CREATE DATABASE other") == "25001"
        assert get_sqlstate(creator, "DROP DATABASE quorate") == "42501"
        for name in ("first", "second", "third"):
            creator.execute(f"ALTER DATABASE owned SET app.{name} = 'database'")
    first_node.execute_sql(
        "ALTER ROLE guest SET app.second = 'role'; ALTER ROLE guest SET app.third = 'role';"
        "ALTER ROLE guest IN DATABASE owned SET app.third = 'both'"
    )
    with log_in("guest", "owned") as guest:
        values = [fetch_value(guest, f"SHOW app.{name}") for name in ("first", "second", "third")]
        assert values == ["database", "role", "both"]
        assert get_sqlstate(guest, "CREATE SCHEMA denied") == "42501"
        assert get_sqlstate(guest, "CREATE TABLE denied ()") == "42501"
    with log_in("creator", "owned") as creator:
        creator.execute("CREATE SCHEMA permitted; CREATE TABLE permitted ()")
        creator.execute("REVOKE CONNECT ON DATABASE owned FROM PUBLIC")
        creator.execute("ALTER DATABASE owned CONNECTION LIMIT 1")
        with pytest.raises(psycopg.OperationalError, match="too many connections for database"):
            log_in("creator", "owned")
    with pytest.raises(psycopg.OperationalError, match="permission denied for database"):
        log_in("guest", "owned")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        first_node.execute_sql("DROP ROLE creator")
    first_node.execute_sql("DROP DATABASE owned")
    first_node.execute_sql("DROP ROLE creator, guest")
    assert first_node.execute_sql("TABLE pg_db_role_setting") == []


def test_forced_drop_ends_the_sessions_of_every_node(shared_cluster):
    first_node = shared_cluster.nodes[0]
    first_node.execute_sql("CREATE DATABASE dropped")
    connections = [node.open_connection(dbname="dropped") for node in shared_cluster.nodes]
    connections[1].execute("CREATE TABLE items (id int)")
    connections[1].execute("BEGIN; INSERT INTO items VALUES (1)")
    assert get_sqlstate(connections[0], "DROP DATABASE dropped") == "55006"
    first_node.execute_sql("DROP DATABASE dropped (FORCE)")
    with pytest.raises(psycopg.OperationalError):
        connections[1].execute("COMMIT")

    def has_ended(connection):
        try:
            connection.execute("SELECT 1")
        except psycopg.OperationalError:
            return connection.closed
        return False

    wait_until(lambda: all(map(has_ended, connections)), "the end of the sessions")


def test_background_work_and_replays_use_the_table_database(shared_cluster):
    node = shared_cluster.find_follower()
    node.execute_sql("CREATE DATABASE replayed")
    definition = "CREATE TABLE counters AS SELECT generate_series(1, 100000) AS id, 0 AS total"
    node.execute_sql(definition)
    with (
        node.open_connection(dbname="replayed") as first,
        node.open_connection(dbname="replayed") as second,
    ):
        first.execute(definition)
        first.execute(
            "CREATE FUNCTION negate(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT -$1';"
            "CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql"
            " AS 'SELECT public.negate($1)'"
        )
        first.execute("CREATE INDEX ON counters (get_key(id))")
        first.execute("SET quorate.replay_transactions = on")
        update = "UPDATE counters SET total = total + 1 WHERE id = 1"
        first.execute("CREATE INDEX ON counters (id)")
        first.execute("BEGIN")
        first.execute(update)
        second.execute(update)
        first.execute("COMMIT")
        assert fetch_value(first, "SELECT sum(total) FROM counters") == 2
    assert node.execute_sql("SELECT sum(total) FROM counters") == [(0,)]
    shared_cluster.verify_data()


def test_changes_of_predefined_databases_survive_a_restart(cluster):
    node = cluster.nodes[0]
    node.execute_sql("CREATE TABLE kept AS SELECT 1")
    with node.open_connection(dbname="template1") as connection:
        connection.execute("DROP DATABASE postgres")
        connection.execute("ALTER DATABASE quorate RENAME TO renamed")
    node.kill_process()
    cluster.start_nodes([node])
    cluster.wait_until_synced()
    with node.open_connection(dbname="renamed") as connection:
        names = fetch_value(
            connection, "SELECT array_agg(datname ORDER BY datname) FROM pg_database"
        )
        assert names == ["renamed", "template0", "template1"]
        assert fetch_value(connection, "TABLE kept") == 1
