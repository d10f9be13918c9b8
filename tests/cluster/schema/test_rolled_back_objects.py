"""State of a rolled-back object is never taken for that of a later one."""

import time

import pytest
from outcomes import SUCCESS, try_execute
from sql_workloads import fetch_rows, run_client


def make_table_creations(prefix, table_count):
    return "".join(f"CREATE TABLE {prefix}{number} (id int);" for number in range(table_count))


@pytest.mark.parametrize(
    "parent", [pytest.param("5", id="deferred_check"), pytest.param("NULL", id="control")]
)
def test_commit_after_rolled_back_foreign_key_keeps_node_running(start_cluster, parent):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE parents (id int PRIMARY KEY)",
        "CREATE TABLE children (id int PRIMARY KEY, parent int)",
        "BEGIN",
        "SAVEPOINT s",
        "ALTER TABLE children ADD FOREIGN KEY (parent) REFERENCES parents INITIALLY DEFERRED",
        f"INSERT INTO children VALUES (1, {parent})",
        "ROLLBACK TO s",
        "ALTER TABLE children ADD CHECK (id > 0)",
    )
    assert try_execute(connection, "COMMIT").sqlstate == SUCCESS
    cluster.assert_synced()


@pytest.mark.parametrize("parent_id", [1, pytest.param(2, id="control_no_deferred_check")])
def test_commit_after_replaced_foreign_key_keeps_node_running(start_cluster, parent_id):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1), (2)",
        "CREATE TABLE routes AS SELECT 'a' a, 'b' b, 'c' c, 'd' d, 'e' e, 'f' f",
        "ALTER TABLE routes ADD PRIMARY KEY (a, b, c, d, e, f)",
        "CREATE TABLE parcels AS SELECT 1 AS depot_id, * FROM routes",
        "BEGIN; SAVEPOINT s",
        "ALTER TABLE parcels ADD FOREIGN KEY (depot_id) REFERENCES depots INITIALLY DEFERRED",
        f"DELETE FROM depots WHERE id = {parent_id}",
        "ROLLBACK TO s",
        "ALTER TABLE parcels ADD FOREIGN KEY (a, b, c, d, e, f) REFERENCES routes",
    )
    assert try_execute(connection, "COMMIT").sqlstate == SUCCESS


@pytest.mark.parametrize(
    ("aborted_table_count", "committed_table_count"),
    [
        pytest.param(20, 0, id="long_aborted_migration"),
        pytest.param(1, 60, id="long_committed_migration"),
        pytest.param(0, 60, id="control_no_rollback"),
    ],
)
@pytest.mark.parametrize("operation", ["dump", "drop_column"])
def test_rolled_back_migration_leaves_catalog_intact(
    start_cluster, operation, aborted_table_count, committed_table_count
):
    """Node 1 gives an index the OID that a rolled-back table had on node 0."""
    cluster = start_cluster()
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, parcel int, depot int)",
        "INSERT INTO scans VALUES (1, 1, 1)",
    )
    time.sleep(6)  # Every background thread of node 0 has read the committed catalog.
    connection.execute(f"BEGIN; {make_table_creations('aborted', aborted_table_count)} ROLLBACK")
    cluster.open_connection(1).execute(
        "CREATE UNIQUE INDEX scans_by_parcel ON scans (parcel, depot);"
        + make_table_creations("committed", committed_table_count)
    )
    connection.execute("SET quorate.read_consistency = 'linearizable'")
    if operation == "dump":
        assert "UNIQUE INDEX scans_by_parcel" in run_client(cluster, "pg_dump")
    else:
        connection.execute("ALTER TABLE scans DROP depot")
        connection.execute("UPDATE scans SET parcel = 2")
        assert fetch_rows(connection, "SELECT id, parcel FROM scans WHERE parcel = 1") == []
