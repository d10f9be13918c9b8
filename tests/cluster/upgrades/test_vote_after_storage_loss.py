"""A node that loses its storage during an upgrade with a full stop still votes with its log."""

import shutil
import signal

import pytest
from node_operations import (
    confirm_node,
    get_data_directory,
    read_log_tail,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import poll_until
from release_upgrades import start_release, start_stopped_nodes
from sql_workloads import load_keyed_rows


@pytest.mark.known_bug("release 0.2.0 records no view in its log", strict=False)
def test_node_without_storage_keeps_vote_after_release_2(start_cluster):
    """Node 1 is lost for good, so a quorum needs node 0."""
    cluster = start_release(start_cluster, 2, memory_budget_mib=256, log_retention_size="1MiB")
    load_keyed_rows(cluster, 70)
    cluster.run_dev("down")
    start_stopped_nodes(cluster, 2)
    assert poll_until(lambda: cluster.get_status(0)["first_retained_sequence_number"] > 1, 15)
    for node in range(3):
        signal_until_exit(cluster, node, signal.SIGKILL)
    shutil.rmtree(get_data_directory(cluster, 0) / "storage")

    for node in (0, 2):
        start_node(cluster, node)
        confirm_node(cluster, node)

    assert wait_until_synced(cluster, [0, 2], 8), read_log_tail(cluster, 0)
