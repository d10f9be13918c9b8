"""A node without its storage applies no entry of its log to another cluster's data."""

import shutil
import signal
import subprocess

from cluster import get_release_directory
from node_operations import get_data_directory, signal_until_exit, start_node, wait_until_synced
from release_upgrades import evict_epoch_openings, start_release, upgrade_with_full_stop
from sql_workloads import read_linearizable


def test_log_of_earlier_cluster_is_not_applied_after_restore(start_cluster, tmp_path):
    """The second release continues the backup's epochs, so both clusters use the same numbers."""
    old_directory = get_release_directory(2)
    cluster = start_release(start_cluster, 2, memory_budget_mib=256, log_retention_size="1MiB")

    def run_old_command(*arguments):
        options = ["--directory", tmp_path / "backup", "--config", cluster.config_path]
        subprocess.run([old_directory / "quorate", *arguments, *options], check=True)

    def advance_epoch(nodes, min_epoch):
        while cluster.get_status(0)["epoch"] < min_epoch:
            for sequencer in [node for node in nodes if cluster.get_status(node)["is_sequencer"]]:
                signal_until_exit(cluster, sequencer)
                start_node(cluster, sequencer, old_directory)
            assert wait_until_synced(cluster, nodes, 60), cluster.get_states()

    def insert_rows(ids):
        connection = cluster.open_connection(0)
        for row_id in ids:
            connection.execute("INSERT INTO t VALUES (%s)", [row_id])

    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    run_old_command("backup")
    advance_epoch(range(3), cluster.get_status(0)["epoch"] + 3)
    evict_epoch_openings(cluster, 2, 100)
    insert_rows(range(1000, 1400))
    old_status = cluster.get_status(2)
    for node in (2, 1, 0):
        signal_until_exit(cluster, node, signal.SIGKILL)
        shutil.rmtree(get_data_directory(cluster, node) / ("storage" if node == 2 else ""))
    kept_directory = get_data_directory(cluster, 2).rename(cluster.directory / "kept")
    run_old_command("restore", "--node", cluster.nodes[0]["name"])
    for node in range(3):
        start_node(cluster, node, old_directory)
    assert wait_until_synced(cluster, range(3), 60), cluster.get_states()
    advance_epoch(range(3), old_status["epoch"] - 1)
    signal_until_exit(cluster, 2)
    assert wait_until_synced(cluster, [0, 1], 60), cluster.get_states()
    advance_epoch([0, 1], old_status["epoch"])
    shutil.rmtree(get_data_directory(cluster, 2))
    kept_directory.rename(get_data_directory(cluster, 2))
    row_count = old_status["first_retained_sequence_number"] + 10
    insert_rows(range(row_count))

    upgrade_with_full_stop(cluster)

    assert wait_until_synced(cluster, range(3), 90), cluster.get_states()
    insert_rows(range(row_count, row_count + 200))
    rows = read_linearizable(cluster, 2, "SELECT count(*), max(id) FROM t")
    assert rows == [(row_count + 200, row_count + 199)]
