"""A node that loses its storage during an upgrade loses no entry of its log."""

import shutil
import signal
import subprocess

import pytest
from cluster import get_release_directory
from node_operations import (
    get_data_directory,
    restart_until_synced,
    run_command,
    signal_until_exit,
    start_node,
    wait_for_state,
    wait_until_synced,
)
from outcomes import poll_until
from release_upgrades import (
    PREVIOUS_RELEASE,
    evict_epoch_openings,
    start_release,
    start_stopped_nodes,
    upgrade_nodes,
)
from sql_workloads import load_keyed_rows, select_ids


@pytest.mark.parametrize("upgraded_nodes", [[0, 1], [1]], ids=["upgraded", "before_first_start"])
def test_upgraded_node_without_storage_keeps_incarnation(start_cluster, upgraded_nodes):
    """Node 2 stays on the previous release. No log can restore the storage of node 0."""
    cluster = start_release(
        start_cluster, PREVIOUS_RELEASE, memory_budget_mib=256, log_retention_size="1MiB"
    )
    load_keyed_rows(cluster, 70)
    # A segment is evicted only after a flush, which otherwise takes up to 60 s.
    signal_until_exit(cluster, 0)
    start_stopped_nodes(cluster, PREVIOUS_RELEASE)
    upgrade_nodes(cluster, upgraded_nodes)
    assert poll_until(lambda: cluster.get_status(0)["first_retained_sequence_number"] > 1, 30)
    expected_incarnation = cluster.get_status(0)["incarnation"]

    signal_until_exit(cluster, 0)
    shutil.rmtree(get_data_directory(cluster, 0) / "storage")
    start_node(cluster, 0)

    assert wait_until_synced(cluster, [0], 60), cluster.get_states()
    assert cluster.get_status(0)["incarnation"] == expected_incarnation


def test_recover_reads_the_log_that_a_node_without_storage_quarantined(start_cluster):
    """The log of release 2 proves no view stable. Node 1 is lost, and node 2 missed the row."""
    cluster = start_release(start_cluster, 2, memory_budget_mib=256, log_retention_size="1MiB")
    if cluster.get_status(2)["is_sequencer"]:
        restart_until_synced(cluster, 2, binary_directory=get_release_directory(2))
    evict_epoch_openings(cluster, 0, 100)
    # A first view that changes the configuration does not show the one at the log's base.
    update = ["node", "update", "--node", cluster.nodes[1]["name"], "--config", cluster.config_path]
    subprocess.run([get_release_directory(2) / "quorate", *update], check=True)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    signal_until_exit(cluster, 2)
    assert wait_until_synced(cluster, [0, 1])
    cluster.open_connection(0).execute("INSERT INTO t VALUES (1)")
    for node, name in ((0, "storage"), (1, "")):
        signal_until_exit(cluster, node, signal.SIGKILL)
        shutil.rmtree(get_data_directory(cluster, node) / name)
    start_node(cluster, 0)
    assert wait_for_state(cluster, 0, "uninitialized")
    signal_until_exit(cluster, 0)
    kept_directory = get_data_directory(cluster, 0).rename(cluster.directory / "kept")
    (log_path,) = kept_directory.glob("quarantine-*-log")

    name = cluster.nodes[2]["name"]
    run_command(cluster, "recover", "--node", name, "--log", log_path, "--confirm", "dev")

    cluster.run_dev("up")
    assert [select_ids(cluster, node) for node in range(3)] == [[1]] * 3
