"""A definition that was stored as text keeps its meaning when it becomes a tree."""

from definition_samples import (
    SAMPLE_EXPRESSIONS,
    SAMPLE_RENAMES,
    SAMPLE_SCHEMA,
    create_sample_views,
    fetch_sorted_rows,
)
from node_operations import run_command
from outcomes import fetch_value, try_execute
from release_upgrades import LAST_TEXT_RELEASE, start_release, upgrade_with_full_stop


def start_with_samples(start_cluster):
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE)
    return cluster, cluster.execute_setup(SAMPLE_SCHEMA)


def test_views_keep_their_rows(start_cluster):
    cluster, old = start_with_samples(start_cluster)
    views = create_sample_views(old, "old")
    expected_rows = {name: fetch_sorted_rows(old, query) for name, query in views.items()}
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()

    for changes in ([], SAMPLE_RENAMES, ["ALTER TABLE parcels RENAME weight TO grams"]):
        connection.execute(";".join(changes))
        for name, expected in expected_rows.items():
            assert fetch_sorted_rows(connection, f"TABLE {name}") == expected, views[name]
    assert try_execute(connection, "ALTER TABLE parcels DROP grams").sqlstate == "2BP01"


def test_indexes_keep_one_key_per_row(start_cluster):
    cluster, old = start_with_samples(start_cluster)
    keys = [*SAMPLE_EXPRESSIONS, "nullif(at::date, at)"]
    old.execute(";".join(f"CREATE INDEX ON parcels (({key}))" for key in keys))
    upgrade_with_full_stop(cluster)
    cluster.execute_setup("UPDATE parcels SET id = id + 10, at = at + '1 hour'")
    run_command(cluster, "verify")


def test_system_objects_that_definitions_can_name_are_kept(start_cluster):
    old = start_release(start_cluster, LAST_TEXT_RELEASE, node_count=1).open_connection()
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


def test_views_over_system_tables_keep_their_columns(start_cluster):
    cluster, old = start_with_samples(start_cluster)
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
    upgrade_with_full_stop(cluster)
    check_views(cluster.open_connection())
