"""A node that loses its storage during an upgrade with a full stop still votes with its log."""

import shutil
import signal

import pytest
from cluster import get_release_directory
from node_operations import (
    confirm_node,
    get_data_directory,
    read_log_tail,
    restart_until_synced,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS, execute_with_retry, poll_until
from release_upgrades import evict_epoch_openings, start_release, start_stopped_nodes
from sql_workloads import load_keyed_rows, select_ids

SETTINGS = {"memory_budget_mib": 256, "log_retention_size": "1MiB"}


def upgrade_without_storage(cluster):
    """Node 1 is lost for good, so a quorum needs node 0, whose log alone then has row 1."""
    assert poll_until(lambda: cluster.get_status(0)["first_retained_sequence_number"] > 1, 20)
    cluster.execute_setup("CREATE TABLE t (id int)")
    signal_until_exit(cluster, 2, signal.SIGKILL)
    assert (
        execute_with_retry(cluster.open_connection(), "INSERT INTO t VALUES (1)").sqlstate
        == SUCCESS
    )
    for node in (0, 1):
        signal_until_exit(cluster, node, signal.SIGKILL)
    shutil.rmtree(get_data_directory(cluster, 0) / "storage")

    for node in (0, 2):
        start_node(cluster, node)
        confirm_node(cluster, node)

    assert wait_until_synced(cluster, [0, 2], 30), read_log_tail(cluster, 0)
    assert [select_ids(cluster, node) for node in (0, 2)] == [[1], [1]]


@pytest.mark.parametrize("release", [1, 2])
def test_node_without_storage_keeps_vote_if_its_log_opens_an_epoch(start_cluster, release):
    cluster = start_release(start_cluster, release, **SETTINGS)
    load_keyed_rows(cluster, 70)
    cluster.run_dev("down")
    start_stopped_nodes(cluster, release)
    upgrade_without_storage(cluster)


@pytest.mark.parametrize("release", [1, 2])
def test_node_without_storage_keeps_vote_within_one_epoch(start_cluster, release):
    cluster = start_release(start_cluster, release, **SETTINGS)
    old_directory = get_release_directory(release)
    if cluster.get_status(0)["is_sequencer"]:
        restart_until_synced(cluster, 0, binary_directory=old_directory)
    load_keyed_rows(cluster, 70)
    # The restart of a follower flushes its storage, and opens no epoch.
    restart_until_synced(cluster, 0, binary_directory=old_directory)
    upgrade_without_storage(cluster)


@pytest.mark.known_bug("a log without a view names neither its cluster nor its nodes", strict=False)
def test_node_without_storage_keeps_vote_if_its_log_has_no_view(start_cluster):
    """Node 0 is killed before the departure of another node can add a view to its log."""
    cluster = start_release(start_cluster, 2, **SETTINGS)
    evict_epoch_openings(cluster, 0, 100)
    expected_incarnation = cluster.get_status(0)["incarnation"]
    for node in range(3):
        signal_until_exit(cluster, node, signal.SIGKILL)
    shutil.rmtree(get_data_directory(cluster, 0) / "storage")

    start_node(cluster, 0)

    assert poll_until(lambda: cluster.get_status(0).get("incarnation"), 30)
    assert cluster.get_status(0)["incarnation"] == expected_incarnation
