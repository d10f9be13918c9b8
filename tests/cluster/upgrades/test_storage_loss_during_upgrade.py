"""A node that loses its storage during an upgrade keeps its vote and its log."""

import shutil

import pytest
from node_operations import get_data_directory, signal_until_exit, start_node, wait_until_synced
from outcomes import poll_until
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes
from sql_workloads import load_keyed_rows


@pytest.mark.parametrize("upgraded_nodes", [[0, 1], [1]], ids=["upgraded", "before_first_start"])
def test_upgraded_node_without_storage_keeps_incarnation(start_cluster, upgraded_nodes):
    """Node 2 stays on the previous release. No log can restore the storage of node 0."""
    cluster = start_release(
        start_cluster, PREVIOUS_RELEASE, memory_budget_mib=256, log_retention_size="1MiB"
    )
    load_keyed_rows(cluster, 70)
    upgrade_nodes(cluster, upgraded_nodes)
    assert poll_until(lambda: cluster.get_status(0)["first_retained_sequence_number"] > 1, 30)
    expected_incarnation = cluster.get_status(0)["incarnation"]

    signal_until_exit(cluster, 0)
    shutil.rmtree(get_data_directory(cluster, 0) / "storage")
    start_node(cluster, 0)

    assert wait_until_synced(cluster, [0], 60), cluster.get_states()
    assert cluster.get_status(0)["incarnation"] == expected_incarnation
