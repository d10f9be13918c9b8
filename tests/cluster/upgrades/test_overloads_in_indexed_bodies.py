"""An index stays consistent while a standard body returns to the overload of its creation."""

from cluster import wait_until
from outcomes import try_execute
from release_upgrades import start_release, upgrade_nodes, wait_for_version_5_rules

ATTRIBUTES = "RETURNS text IMMUTABLE RETURN"


def start_with_later_overload(start_cluster, row_count, **options):
    cluster = start_release(start_cluster, 4, memory_budget_mib=256, **options)
    cluster.execute_setup(
        f"CREATE FUNCTION fold_code(code text) {ATTRIBUTES} lower(code)",
        f"CREATE FUNCTION make_key(code varchar) {ATTRIBUTES} fold_code(code)",
        f"CREATE FUNCTION fold_code(code varchar) {ATTRIBUTES} upper(code::text)",
        "CREATE TABLE parcels (id int PRIMARY KEY, code varchar)",
        f"INSERT INTO parcels SELECT n, 'Ab' || n FROM generate_series(1, {row_count}) n",
        "CREATE UNIQUE INDEX ON parcels (make_key(code))",
    )
    return cluster


def assert_index_has_row(connection):
    lookup = "SELECT id FROM parcels WHERE make_key(code) = make_key('Ab999')"
    assert try_execute(connection, lookup).rows == [(999,)]
    assert try_execute(connection, "INSERT INTO parcels VALUES (0, 'Ab999')").sqlstate == "23505"


def test_upgraded_node_finds_entries_of_earlier_release(start_cluster):
    cluster = start_with_later_overload(start_cluster, 1000)
    upgrade_nodes(cluster, [0])
    assert_index_has_row(cluster.open_connection(0))


def test_outdated_entries_are_not_trusted_during_verification(start_cluster):
    cluster = start_with_later_overload(start_cluster, 50_000, node_count=1)
    upgrade_nodes(cluster, [0])
    connection = cluster.open_connection()
    wait_until(
        lambda: try_execute(connection, "SELECT make_key('Ab')").rows == [("ab",)],
        "the body calls the overload of its creation",
    )
    assert_index_has_row(connection)
    wait_for_version_5_rules(cluster)
    assert_index_has_row(connection)
