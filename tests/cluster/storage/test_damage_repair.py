"""Damage is repaired after a node change, and is reported only while it exists."""

import mmap
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import require_root
from disk_damage import (
    damage_table_file,
    invert_table_file_byte,
    list_table_files,
)
from node_operations import (
    get_data_directory,
    get_log_path,
    remove_last_node,
    restart_node,
    run_command,
    signal_until_exit,
    start_node,
    wait_for_state,
    wait_until_synced,
)
from outcomes import (
    SUCCESS,
    poll_until,
)
from preload_libraries import compile_library
from sql_workloads import (
    SCAN_BULK,
    load_keyed_rows,
    load_rows,
)
from volume import Volume


def test_damaged_node_rebuilds_itself_after_node_remove(start_cluster):
    """All configured nodes are synced, so node 0 must rebuild itself after SQLSTATE 58030."""
    cluster = start_cluster(4, memory_budget_mib=256, log_retention_size="1MiB")
    load_rows(cluster, 20)
    cluster.run_dev("down")
    damage_table_file(cluster, 0)
    cluster.run_dev("up")
    remove_last_node(cluster)
    assert poll_until(lambda: cluster.try_execute(0, SCAN_BULK).sqlstate == "58030", 30)
    assert poll_until(lambda: cluster.try_execute(0, SCAN_BULK).sqlstate == SUCCESS, 60), (
        cluster.try_execute(0, SCAN_BULK).message
    )


def list_deleted_tables(cluster, node):
    """Returns the node's open table files that take space without having a name."""
    command = ["find", f"/proc/{cluster.get_pid(node)}/fd", "-lname", "*.table (deleted)"]
    return subprocess.run(command, capture_output=True, check=False).stdout.split()


@pytest.mark.parametrize("command", ["verify", "backup"])
def test_table_file_deleted_under_every_node_is_written_back(start_cluster, tmp_path, command):
    cluster = start_cluster(memory_budget_mib=256)
    load_keyed_rows(cluster, 8)
    expected_rows = cluster.try_execute(0, SCAN_BULK).rows
    # The shutdown flushes the rows to table files.
    cluster.run_dev("down")
    cluster.run_dev("up")
    for node in range(3):
        max(list_table_files(cluster, node), key=lambda path: path.stat().st_size).unlink()

    if command == "verify":
        run_command(cluster, "verify")
    for node in cluster.nodes if command == "backup" else []:
        directory = tmp_path / node["name"]
        run_command(cluster, "backup", "--node", node["name"], "--directory", directory)

    assert [cluster.try_execute(node, SCAN_BULK).rows for node in range(3)] == [expected_rows] * 3
    assert poll_until(lambda: not any(list_deleted_tables(cluster, node) for node in range(3)), 30)
    cluster.run_dev("down")
    cluster.run_dev("up")
    assert expected_rows
    assert [cluster.try_execute(node, SCAN_BULK).rows for node in range(3)] == [expected_rows] * 3
    assert not list(cluster.directory.glob("data/*/quarantine-*"))


def test_backup_does_not_truncate_deleted_table_files(start_cluster, tmp_path):
    """The links of the backup's checkpoint become the files' last ones."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256, transfer_rate_limit="2MiB")
    load_keyed_rows(cluster, 8)
    expected_rows = cluster.try_execute(0, SCAN_BULK).rows
    cluster.run_dev("down")
    cluster.run_dev("up")

    def list_checkpoint_files():
        return list(get_data_directory(cluster, 0).glob("storage/*checkpoint-*/*.table"))

    with ThreadPoolExecutor(1) as executor:
        backup = executor.submit(run_command, cluster, "backup", "--directory", tmp_path / "backup")
        assert poll_until(list_checkpoint_files, 30)
        max(list_table_files(cluster, 0), key=lambda path: path.stat().st_size).unlink()
        backup.result()
    assert poll_until(lambda: not list_checkpoint_files(), 30)
    # A truncation would follow in the background.
    time.sleep(1)

    run_command(cluster, "verify")
    assert expected_rows
    assert cluster.try_execute(0, SCAN_BULK).rows == expected_rows


@pytest.mark.parametrize("has_read_error", [True, False], ids=["earlier_read_error", "control"])
def test_node_starts_after_crash_once_damaged_table_is_dropped(start_cluster, has_read_error):
    """The table with the damaged block is dropped. The node is later killed during a flush."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    load_keyed_rows(cluster, 60)
    cluster.run_dev("down")
    if has_read_error:
        invert_table_file_byte(cluster, 0)
    cluster.run_dev("up")
    assert cluster.try_execute(0, SCAN_BULK).sqlstate == ("58030" if has_read_error else SUCCESS)
    cluster.execute_setup("DROP TABLE bulk")
    load_keyed_rows(cluster, 60)
    time.sleep(5)
    database_directory = next((get_data_directory(cluster, 0) / "storage").glob("database-*"))
    file_names = set(os.listdir(database_directory))
    with ThreadPoolExecutor(1) as executor:
        pending_load = executor.submit(load_keyed_rows, cluster, 200)
        while set(os.listdir(database_directory)) <= file_names and not pending_load.done():
            pass
        cluster.send_signal(0, signal.SIGKILL)
    assert poll_until(lambda: cluster.get_states() == ["exited"], 10)
    time.sleep(1)
    restart_node(cluster, 0)
    assert wait_for_state(cluster, 0)


@pytest.mark.parametrize("fraction", [0.5, 1], ids=["block", "footer"])
def test_verify_repairs_damage_below_page_cache(start_cluster, fraction):
    require_root()
    cluster = start_cluster()
    cluster.run_dev("down")
    for node in range(3):
        shutil.rmtree(get_data_directory(cluster, node))
    data_directory = get_data_directory(cluster, 2)
    cluster.cleanup_stack.callback(Volume(data_directory).remove_volume)
    cluster.run_dev("up")
    load_keyed_rows(cluster, 10)
    cluster.run_dev("down")
    cluster.run_dev("up")
    path = max(list_table_files(cluster, 2), key=lambda path: path.stat().st_size)
    page = path.read_bytes()[int((path.stat().st_size // 4096 - 1) * fraction) * 4096 :][:4096]
    with (
        data_directory.with_suffix(".img").open("r+b") as image,
        mmap.mmap(image.fileno(), 0) as contents,
    ):
        offset = 0
        while contents[offset : offset + 4096] != page:
            offset = os.lseek(image.fileno(), offset + 4096, os.SEEK_DATA)
        contents[offset + 4090] ^= 1

    assert run_command(cluster, "verify", check=False).returncode == 1
    assert poll_until(lambda: any(data_directory.glob("quarantine-*-storage")), 60)
    assert poll_until(lambda: run_command(cluster, "verify", check=False).returncode == 0, 60)


def test_damaged_node_without_room_for_a_second_copy_stays_in_service(start_cluster):
    cluster = start_cluster(log_retention_size="1MiB")
    cluster.limit_disk_size(4096)
    load_keyed_rows(cluster, 100)
    cluster.run_dev("down")
    invert_table_file_byte(cluster, 2)
    directory = get_data_directory(cluster, 2)
    cluster.run_dev("up")
    assert poll_until(lambda: cluster.get_status(2)["first_retained_sequence_number"] > 1, 60)
    size = shutil.disk_usage(directory).used + (100 << 20)
    subprocess.run(["mount", "-o", f"remount,size={size}", directory], check=True)

    assert poll_until(lambda: cluster.try_execute(2, SCAN_BULK).sqlstate == "58030", 60)
    log_path = get_log_path(cluster, 2)
    assert poll_until(lambda: "no disk space to replace" in log_path.read_text(), 60)
    assert wait_until_synced(cluster, [2], 60)
    subprocess.run(["mount", "-o", "remount,size=4096m", directory], check=True)
    assert poll_until(lambda: cluster.try_execute(2, SCAN_BULK).sqlstate == SUCCESS, 90)
    assert "discarding the outdated data" not in log_path.read_text()


FAILING_SYNC_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "/staging/") &&
      strstr(path, ".table")) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_fsync, descriptor);
}
"""


def test_failed_sync_of_a_staged_file_stops_the_node(start_cluster, tmp_path):
    cluster = start_cluster(memory_budget_mib=256, log_retention_size="1MiB")
    load_rows(cluster, 70)
    cluster.run_dev("down")
    cluster.run_dev("up")
    field = "first_retained_sequence_number"
    assert poll_until(lambda: min(cluster.get_status(node)[field] for node in (0, 1)) > 1, 60)
    signal_until_exit(cluster, 2)
    shutil.rmtree(get_data_directory(cluster, 2))
    compile_library(FAILING_SYNC_SOURCE, tmp_path / "sync.so")
    start_node(cluster, 2, environment={"LD_PRELOAD": str(tmp_path / "sync.so")})
    log_path = get_log_path(cluster, 2)
    assert poll_until(lambda: "stopping after a disk failure" in log_path.read_text(), 60)


def test_discard_of_an_outdated_damaged_storage_makes_room(start_cluster):
    cluster = start_cluster(log_retention_size="1MiB")
    cluster.limit_disk_size(4096)
    load_keyed_rows(cluster, 200)
    cluster.run_dev("down")
    invert_table_file_byte(cluster, 2)
    cluster.run_dev("up")
    field = "first_retained_sequence_number"
    assert poll_until(lambda: cluster.get_status(2)[field] > 1, 60)
    directory = get_data_directory(cluster, 2)
    (database_directory,) = directory.glob("storage/database-*")
    table_size = sum(path.stat().st_size for path in list_table_files(cluster, 2))
    signal_until_exit(cluster, 1)  # Without a synced quorum of peers, no repair starts.
    assert poll_until(lambda: cluster.try_execute(2, SCAN_BULK).sqlstate == "58030", 60)
    signal_until_exit(cluster, 2)
    assert (database_directory / "DAMAGED").exists()
    start_node(cluster, 1)
    assert wait_until_synced(cluster, [0, 1], 60)
    size = shutil.disk_usage(directory).used + table_size
    subprocess.run(["mount", "-o", f"remount,size={size}", directory], check=True)

    last_sequence_number = cluster.get_status(0)["applied_sequence_number"]
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE filler (body text)")
    for _ in range(140):
        connection.execute("INSERT INTO filler VALUES (repeat('x', 1000000))")
    connection.execute("DROP TABLE filler")
    for node in (0, 1):  # A restart flushes the storage, which allows the log's eviction.
        signal_until_exit(cluster, node)
        start_node(cluster, node)
        assert wait_until_synced(cluster, [0, 1], 60)
    assert poll_until(
        lambda: all(cluster.get_status(node)[field] > last_sequence_number + 20 for node in (0, 1)),
        60,
    )
    start_node(cluster, 2)
    assert poll_until(lambda: cluster.try_execute(2, SCAN_BULK).sqlstate == SUCCESS, 90)
    assert "discarding the outdated data" in get_log_path(cluster, 2).read_text()
