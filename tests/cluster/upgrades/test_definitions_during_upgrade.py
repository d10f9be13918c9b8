"""Both releases give a definition one meaning, which it keeps when it becomes a tree."""

from definition_samples import (
    SAMPLE_EXPRESSIONS,
    SAMPLE_RENAMES,
    SAMPLE_SCHEMA,
    create_sample_views,
    fetch_sorted_rows,
)
from node_operations import run_command
from outcomes import SUCCESS, fetch_value, try_execute
from release_upgrades import (
    PREVIOUS_RELEASE,
    start_release,
    upgrade_nodes,
    wait_until_converted,
)
from sql_workloads import SET_LINEARIZABLE

NEW_NODE = 0
OLD_NODE = 1


def open_linearizable_connection(cluster, node):
    connection = cluster.open_connection(node)
    connection.execute(SET_LINEARIZABLE)
    return connection


def start_mixed_cluster(start_cluster):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(SAMPLE_SCHEMA)
    upgrade_nodes(cluster, [NEW_NODE])
    return cluster, [open_linearizable_connection(cluster, node) for node in (NEW_NODE, OLD_NODE)]


def complete_upgrade(cluster):
    upgrade_nodes(cluster, [1, 2])
    wait_until_converted(cluster)
    return open_linearizable_connection(cluster, OLD_NODE)


def test_views_of_either_release_keep_their_rows(start_cluster):
    cluster, (new, old) = start_mixed_cluster(start_cluster)
    views = create_sample_views(new, "new") | create_sample_views(old, "old")
    expected_rows = {name: fetch_sorted_rows(old, query) for name, query in views.items()}

    def check_views(connection):
        for name, expected in expected_rows.items():
            assert fetch_sorted_rows(connection, f"TABLE {name}") == expected, views[name]

    for changes in ([], SAMPLE_RENAMES):
        new.execute(";".join(changes))
        check_views(new)
        check_views(old)
    old.execute("ALTER TABLE parcels RENAME weight TO grams; ALTER TABLE parcels RENAME TO boxes")
    check_views(new)
    assert try_execute(old, "ALTER TABLE boxes DROP grams").sqlstate == "2BP01"
    check_views(complete_upgrade(cluster))


def test_indexes_of_either_release_have_one_key_per_row(start_cluster):
    cluster, connections = start_mixed_cluster(start_cluster)
    keys = [*SAMPLE_EXPRESSIONS, "nullif(at::date, at)"]
    for connection in connections:
        connection.execute(";".join(f"CREATE INDEX ON parcels (({key}))" for key in keys))
    # Each node has to find the entries that the other one wrote.
    for connection in connections:
        connection.execute("UPDATE parcels SET id = id + 10, at = at + '1 hour'")
    connection = complete_upgrade(cluster)
    connection.execute("UPDATE parcels SET id = id + 10")
    run_command(cluster, "verify")


def test_check_is_retyped_while_nodes_need_text(start_cluster):
    _, (new, old) = start_mixed_cluster(start_cluster)
    old.execute("CREATE TABLE codes (code varchar(5) CHECK (code >= '100'))")
    new.execute("ALTER TABLE codes ALTER code TYPE int USING code::int")
    for connection in (new, old):
        assert try_execute(connection, "INSERT INTO codes VALUES (20)").sqlstate == SUCCESS
        assert try_execute(connection, "INSERT INTO codes VALUES (10)").sqlstate == "23514"
    assert fetch_value(new, "SELECT count(*) FROM codes") == 2


def test_definition_with_new_function_waits_for_every_node(start_cluster):
    cluster, (new, _) = start_mixed_cluster(start_cluster)
    statement = "ALTER TABLE depots ALTER id SET DEFAULT cardinality(pg_blocking_pids(1))"
    assert try_execute(new, statement).sqlstate == "55000"
    assert try_execute(complete_upgrade(cluster), statement).sqlstate == SUCCESS


def test_system_objects_that_definitions_can_name_are_kept(start_cluster):
    old = start_release(start_cluster, PREVIOUS_RELEASE, node_count=1).open_connection()
    new = start_cluster(node_count=1).open_connection()
    tables = old.execute("SELECT oid, oid::regclass::text FROM pg_class").fetchall()
    assert len(tables) > 50
    assert [(oid, fetch_value(new, f"SELECT {oid}::regclass::text")) for oid, _ in tables] == tables

    def list_columns(connection):
        return {
            (table, column.name, column.type_code)
            for _, table in tables
            for column in connection.execute(f"SELECT * FROM {table} WHERE false").description
        }

    # test_views_over_system_tables_keep_their_columns covers these.
    assert {column[:2] for column in list_columns(old) - list_columns(new)} == {
        ("pg_locks", "transactionid"),
        ("pg_stat_activity", "client_addr"),
    }


VERSION_4_STATEMENTS = [
    *(
        f'CREATE TABLE "with {name}" (value {name})'
        for name in ["inet", "cidr[]", "macaddr", "bit(3)", "int4range", "jsonpath", "citext"]
    ),
    "CREATE FUNCTION get_one() RETURNS int RETURN 1",
    "CREATE PROCEDURE do_nothing() LANGUAGE sql AS ''",
    "CREATE DOMAIN positive AS int",
    "CREATE TEMPORARY TABLE scratch ()",
    "CREATE UNLOGGED TABLE cache ()",
    "CREATE TYPE extent AS (width int)",
    'CREATE TABLE collated (name text COLLATE "de-x-icu")',
    "CREATE TABLE searched (words tsvector)",
    "CREATE TABLE encoded (name text CHECK (convert_to(name, 'latin1') <> ''))",
    "CREATE INDEX ON grids USING gin (cells)",
    "ALTER TABLE grids ADD corner point",
    "ALTER TABLE grids ALTER address TYPE inet USING address::inet",
    "ALTER TABLE grids ALTER label TYPE int USING masklen(label::inet)",
    "CREATE TABLE copied AS SELECT int4range(1, 2)",
    "CREATE TABLE checked (address text CHECK (family(address::inet) = 4))",
    "CREATE TABLE nested (cells int[] DEFAULT '{{1}}')",
    "INSERT INTO grids (cells) VALUES ('{{1},{2}}')",
    "INSERT INTO grids (cells) SELECT array_agg(ARRAY[1])",
    "UPDATE grids SET cells[1][1] = 1",
    "CREATE VIEW stacked AS SELECT ARRAY[cells] FROM grids",
    "CREATE VIEW subscripted AS SELECT cells[1][1] FROM grids",
    "CREATE VIEW new_function AS SELECT int4pl(1, 2)",
    "CREATE VIEW new_table AS SELECT count(*) FROM pg_stat_database",
    "CREATE VIEW new_column AS SELECT provariadic FROM pg_proc",
    "CREATE VIEW constant_key AS SELECT count(*) FROM grids GROUP BY ROLLUP (1 + 1)",
]


def test_nothing_that_previous_release_lacks_is_stored(start_cluster):
    cluster, (new, _) = start_mixed_cluster(start_cluster)
    new.execute("CREATE TABLE grids (cells int[], address text, label text)")
    new.execute("INSERT INTO grids DEFAULT VALUES")
    assert fetch_value(new, "SELECT masklen('10.0.0.0/8')") == 8
    sqlstates = {text: try_execute(new, text).sqlstate for text in VERSION_4_STATEMENTS}
    assert sqlstates == dict.fromkeys(VERSION_4_STATEMENTS, "55000")
    connection = complete_upgrade(cluster)
    for statement in VERSION_4_STATEMENTS:
        connection.execute(statement)


def test_views_over_system_tables_keep_their_columns(start_cluster):
    cluster, (new, old) = start_mixed_cluster(start_cluster)
    queries = [
        "SELECT * FROM information_schema.columns WHERE table_name = 'parcels'",
        "SELECT * FROM pg_settings WHERE name = 'TimeZone'",
        "SELECT DISTINCT upper(client_addr), client_addr FROM pg_stat_activity",
        "SELECT DISTINCT client_addr FROM pg_stat_activity"
        " JOIN quorate.sessions USING (client_addr)",
        "SELECT * FROM pg_locks WHERE false",
    ]
    expected_rows = {}
    for index, query in enumerate(queries):
        old.execute(f"CREATE VIEW view_{index} AS {query}")
        expected_rows[f"view_{index}"] = fetch_sorted_rows(old, query)

    def check_views(connection):
        for name, expected in expected_rows.items():
            assert fetch_sorted_rows(connection, f"TABLE {name}") == expected, name
            assert "SELECT" in fetch_value(connection, f"SELECT pg_get_viewdef('{name}')")

    check_views(old)
    check_views(new)
    check_views(complete_upgrade(cluster))
