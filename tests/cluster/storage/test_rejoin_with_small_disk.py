"""A node whose disk holds its data, but little else, returns to service."""

import os
import shutil
import subprocess

from dev_cluster import require_root
from disk_damage import mount_freezable_disk
from node_operations import (
    get_data_directory,
    get_log_path,
    read_log_tail,
    restart_node,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import poll_until
from sql_workloads import load_keyed_rows
from test_log_directory import add_log_directory, get_log_directory


def mount_small_disk(cluster, directory, size_mib):
    require_root()
    directory.mkdir(exist_ok=True)
    options = f"size={size_mib}m,mode=700"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
    cluster.cleanup_stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)


def overwrite_row(cluster, mebibyte_count):
    """Adds mebibyte_count MiB to the log, and nothing to the live data."""
    connection = cluster.open_connection()
    for _ in range(mebibyte_count * 4):
        connection.execute("UPDATE bulk SET body = %b WHERE id = 1", [os.urandom(1 << 18)])


def replace_all_rows(cluster, mebibyte_count):
    """Leaves no file that an incremental snapshot could omit."""
    connection = cluster.open_connection()
    connection.execute("TRUNCATE bulk")
    for _ in range(mebibyte_count * 4):
        connection.execute("INSERT INTO bulk (body) VALUES (%b)", [os.urandom(1 << 18)])


def test_node_with_lost_storage_evicts_log_for_snapshot(start_cluster):
    """The disk has 400 MiB, and the data 130 MiB. The node misses 290 MiB of log."""
    cluster = start_cluster(memory_budget_mib=256)
    directory = get_data_directory(cluster, 2)
    signal_until_exit(cluster, 2)
    mount_small_disk(cluster, directory, 400)
    cluster.run_dev("up")
    load_keyed_rows(cluster, 130)
    assert poll_until(lambda: cluster.get_status(2)["first_retained_sequence_number"] > 1, 10)
    signal_until_exit(cluster, 2)
    overwrite_row(cluster, 290)
    shutil.rmtree(directory / "storage")

    start_node(cluster, 2)

    assert wait_until_synced(cluster, [2], 10), read_log_tail(cluster, 2)


def replace_log_disk(cluster, node, size_mib):
    """Empties node, and gives it a log_directory of size_mib. Leaves it stopped."""
    signal_until_exit(cluster, node)
    shutil.rmtree(get_data_directory(cluster, node))
    add_log_directory(cluster, node)
    mount_small_disk(cluster, get_log_directory(cluster, node), size_mib)


def test_discarded_storage_makes_room_for_snapshot(start_cluster):
    """The data directory of node 2 holds only one copy, and its log still starts at entry 1."""
    cluster = start_cluster(memory_budget_mib=256, log_retention_size="1MiB")
    replace_log_disk(cluster, 2, 1000)
    text = cluster.config_path.read_text()
    setting = 'log_retention_size = "64GiB"\nlog_directory'
    cluster.config_path.write_text(text.replace("log_directory", setting))
    mount_small_disk(cluster, get_data_directory(cluster, 2), 230)
    cluster.run_dev("up")
    load_keyed_rows(cluster, 130)
    cluster.execute_setup()
    signal_until_exit(cluster, 2)
    last_sequence_number = cluster.get_status(0)["durable_sequence_number"]
    replace_all_rows(cluster, 130)
    for node in (0, 1):
        # The stop flushes the storage, which lets the node evict what node 2 has missed.
        restart_node(cluster, node)
        assert poll_until(
            lambda node=node: (
                cluster.get_status(node).get("first_retained_sequence_number", 0)
                > last_sequence_number + 10
            ),
            10,
        )

    start_node(cluster, 2)

    is_synced = wait_until_synced(cluster, [2], 12)
    discard_count = get_log_path(cluster, 2).read_text().count("discarding the outdated data")
    assert (is_synced, discard_count) == (True, 1)


def test_suspended_log_is_evicted_after_view_change(start_cluster):
    """The data directory of node 2 stalls until its log has filled its own disk."""
    cluster = start_cluster(node_count=5, memory_budget_mib=384, log_retention_size="1GiB")
    load_keyed_rows(cluster, 1)
    replace_log_disk(cluster, 2, 200)
    get_data_directory(cluster, 2).mkdir()
    cluster.run_dev("up")
    with mount_freezable_disk(cluster, 2) as freeze_disk:
        freeze_disk()
        for _ in range(300):
            overwrite_row(cluster, 1)
            if "log writes suspended" in get_log_path(cluster, 2).read_text():
                break
        restart_node(cluster, 1)
        assert wait_until_synced(cluster, [1], 10)

    assert wait_until_synced(cluster, [2], 8), read_log_tail(cluster, 2)
