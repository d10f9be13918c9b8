"""During a rolling upgrade, a replay omits no statement."""

import itertools
import time

import pytest
from node_operations import run_command
from outcomes import fetch_value
from psycopg import pq
from release_upgrades import PREVIOUS_RELEASE, start_release


def start_upgrade(start_cluster, upgraded_count):
    """Returns a cluster of the old release whose first upgraded_count nodes are upgraded."""
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(
        "CREATE TABLE scans (id bigint PRIMARY KEY)",
        "CREATE TABLE counter (id int PRIMARY KEY, total bigint)",
        "INSERT INTO counter VALUES (1, 0)",
    )
    for node in cluster.nodes[:upgraded_count]:
        cluster.run_dev("restart", "--node", node["name"])
        run_command(cluster, "status", "--wait", 30)
    return cluster


def execute_and_increment(connection, statements):
    """Runs statements and an update of counter as one simple query.

    Returns the number of rows that COPY sent, or None after an error.
    """
    connection.pgconn.send_query(f"{statements}; UPDATE counter SET total = total + 1".encode())
    row_count, has_failed = 0, False
    while (result := connection.pgconn.get_result()) is not None:
        has_failed |= result.status == pq.ExecStatus.FATAL_ERROR
        while result.status == pq.ExecStatus.COPY_OUT and connection.pgconn.get_copy_data(0)[0] > 0:
            row_count += 1
    return None if has_failed else row_count


@pytest.mark.parametrize("upgraded_count", [1, 2, 3], ids=["one", "two", "control_all"])
def test_copy_of_insert_is_committed_during_rolling_upgrade(start_cluster, upgraded_count):
    cluster = start_upgrade(start_cluster, upgraded_count)
    keys = itertools.count()

    def insert_scan(connection):
        statement = f"COPY (INSERT INTO scans VALUES ({next(keys)}) RETURNING id) TO STDOUT"
        return execute_and_increment(connection, statement)

    with cluster.run_loops(insert_scan, [0] * 4) as row_counts:
        time.sleep(2)

    connection = cluster.open_connection()
    assert fetch_value(connection, "SELECT total FROM counter") == row_counts.count(1) > 0
    assert fetch_value(connection, "SELECT count(*) FROM scans") == row_counts.count(1)


@pytest.mark.parametrize("upgraded_count", [1, 3], ids=["one", "control_all"])
def test_delete_removes_only_exported_rows_during_rolling_upgrade(start_cluster, upgraded_count):
    cluster = start_upgrade(start_cluster, upgraded_count)
    keys = itertools.count()

    def insert_scan(connection):
        return execute_and_increment(connection, f"INSERT INTO scans VALUES ({next(keys)})")

    def export_scans(connection):
        return execute_and_increment(connection, "COPY scans TO STDOUT; DELETE FROM scans")

    with (
        cluster.run_loops(insert_scan, [0] * 3) as insert_results,
        cluster.run_loops(export_scans, [0]) as row_counts,
    ):
        time.sleep(2)

    exported_count = sum(row_count or 0 for row_count in row_counts)
    remaining_count = fetch_value(cluster.open_connection(), "SELECT count(*) FROM scans")
    assert exported_count + remaining_count == insert_results.count(0)
