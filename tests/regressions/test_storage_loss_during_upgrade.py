"""A node that loses its storage during an upgrade keeps its vote and its log."""

import operator
import shutil
import signal
import time

import pytest
from cluster import get_release_directory
from node_operations import (
    get_data_directory,
    get_log_path,
    get_sequencer_and_followers,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import poll_until
from release_upgrades import upgrade_nodes
from second_release import start_second_release
from sql_workloads import load_keyed_rows, select_ids


def start_with_peer_records(start_cluster, node_count):
    """An idle node rewrites its log's manifest only to store the periodic records of its peers."""
    cluster = start_second_release(
        start_cluster, node_count=node_count, memory_budget_mib=256, log_retention_size="1MiB"
    )

    def read_manifests():
        directories = [get_data_directory(cluster, node) for node in range(node_count)]
        return [[file.read_bytes() for file in path.glob("log/manifest*")] for path in directories]

    # The records of the first write may precede the cluster's first entry.
    for _ in range(2):
        previous = read_manifests()
        assert poll_until(lambda old=previous: all(map(operator.ne, old, read_manifests())), 60)
    return cluster


def flush_second_release(cluster, nodes):
    """Only flushed entries are evicted, and without a restart the flush can take 60 s."""
    for node in nodes:
        signal_until_exit(cluster, node)
        start_node(cluster, node, get_release_directory(2))
        assert wait_until_synced(cluster, range(len(cluster.nodes)), 60), cluster.get_states()


@pytest.mark.parametrize("upgraded_nodes", [[0, 1], [1]], ids=["upgraded", "before_first_start"])
def test_upgraded_node_without_storage_keeps_incarnation(start_cluster, upgraded_nodes):
    """Node 2 stays on the second release. No log can restore the storage of node 0."""
    cluster = start_with_peer_records(start_cluster, node_count=3)
    load_keyed_rows(cluster, 70)
    flush_second_release(cluster, [0])
    upgrade_nodes(cluster, upgraded_nodes)
    assert poll_until(lambda: cluster.get_status(0)["first_retained_sequence_number"] > 1, 30)
    expected_incarnation = cluster.get_status(0)["incarnation"]

    signal_until_exit(cluster, 0)
    shutil.rmtree(get_data_directory(cluster, 0) / "storage")
    start_node(cluster, 0)

    assert wait_until_synced(cluster, [0], 60), cluster.get_states()
    assert cluster.get_status(0)["incarnation"] == expected_incarnation


@pytest.mark.parametrize("last_entry", ["shared", "own_commit", "own_view"])
def test_quorum_counts_node_without_storage_and_recorded_view(start_cluster, last_entry):
    """Earlier view entries are evicted. With an own last_entry, only that node can be elected."""
    cluster = start_with_peer_records(start_cluster, node_count=2)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    load_keyed_rows(cluster, 100)
    flush_second_release(cluster, [0, 1])
    for node in (0, 1):
        assert poll_until(
            lambda node=node: cluster.get_status(node)["first_retained_sequence_number"] > 1, 90
        )
    sequencer, follower = get_sequencer_and_followers(cluster)
    node = follower if last_entry == "shared" else sequencer
    connection = cluster.open_connection(sequencer)
    expected_incarnation = cluster.get_status(node)["incarnation"]

    signal_until_exit(cluster, follower, signal.SIGKILL)
    if last_entry == "own_commit":
        connection.pgconn.send_query(b"INSERT INTO bulk (body) VALUES ('only in one log')")
        segment_path = max(get_data_directory(cluster, node).glob("log/*.segment"))
        poll_until(lambda: b"only in one log" in segment_path.read_bytes(), 1)
    elif last_entry == "own_view":
        assert poll_until(lambda: cluster.get_status(sequencer)["state"] != "synced", 30)
    if node == sequencer:
        signal_until_exit(cluster, sequencer, signal.SIGKILL)
        start_node(cluster, follower)
    shutil.rmtree(get_data_directory(cluster, node) / "storage")
    start_node(cluster, node)

    assert wait_until_synced(cluster, [0, 1], 60), cluster.get_states()
    assert cluster.get_status(node)["incarnation"] == expected_incarnation
    assert not any(get_data_directory(cluster, node).glob("quarantine-*"))
    cluster.open_connection(node).execute("INSERT INTO t VALUES (2)")
    assert select_ids(cluster, node) == [1, 2]


@pytest.mark.parametrize("is_early", [True, False], ids=["version_change", "control"])
def test_crash_after_version_change_keeps_incarnation(start_cluster, is_early):
    """Node 1 is the last to be upgraded, so the cluster version rises when it joins."""
    cluster = start_with_peer_records(start_cluster, node_count=2)
    upgrade_nodes(cluster, [0])
    load_keyed_rows(cluster, 100)
    assert poll_until(lambda: cluster.get_status(1)["first_retained_sequence_number"] > 1, 90)
    expected_incarnation = cluster.get_status(1)["incarnation"]
    for node in (1, 0):
        signal_until_exit(cluster, node, signal.SIGKILL)
    shutil.rmtree(get_data_directory(cluster, 1) / "storage")
    log_path = get_log_path(cluster, 1)
    log_path.write_text("")
    for node in (0, 1):
        start_node(cluster, node)
    if is_early:
        assert poll_until(lambda: "sequencer" in log_path.read_text(), 30)
        time.sleep(0.05)
    else:
        assert wait_until_synced(cluster, [0, 1]), cluster.get_states()

    signal_until_exit(cluster, 1, signal.SIGKILL)
    start_node(cluster, 1)

    assert wait_until_synced(cluster, [0, 1], 60), cluster.get_states()
    assert cluster.get_status(1)["incarnation"] == expected_incarnation
