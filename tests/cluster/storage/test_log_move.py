"""A log moves to another disk without costing its node the vote."""

import itertools
import re
import shutil
import signal

import pytest
from node_operations import (
    get_data_directory,
    read_log_tail,
    run_command,
    signal_until_exit,
    start_node,
    wait_for_state,
    wait_until_synced,
)
from preload_libraries import compile_library
from sql_workloads import load_keyed_rows, select_ids
from test_log_directory import (
    add_log_directory,
    get_log_directory,
    read_start_error,
    run_suggested_move,
)
from test_rejoin_with_small_disk import mount_small_disk

# Ends the process before its sync number LAST_SYNC.
CRASH_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int run_sync(long number, int descriptor) {
  static int count = 0;
  if (++count == atoi(getenv("LAST_SYNC"))) _exit(99);
  return syscall(number, descriptor);
}
int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
"""

# Prints the path of each sync, and whether MOVED_PATH and RECORD_PATH exist.
TRACE_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static int run_sync(long number, int descriptor) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0) {
    dprintf(2, "sync %s moved=%d record=%d\n", path, !access(MOVED_PATH, F_OK),
            !access(RECORD_PATH, F_OK));
  }
  return syscall(number, descriptor);
}
int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
"""


def stop_before_move(cluster, disk_size_mib=400):
    """Returns the incarnation of node 0, whose new log_directory is on another file system."""
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    incarnation = cluster.get_status(0)["incarnation"]
    signal_until_exit(cluster, 0, signal.SIGKILL)
    add_log_directory(cluster, 0)
    mount_small_disk(cluster, get_log_directory(cluster, 0), disk_size_mib)
    return incarnation


def remove_log_directory(cluster):
    cluster.config_path.write_text(cluster.config_path.read_text().replace("log_directory", "#"))


def move_log(cluster, **options):
    name = cluster.nodes[0]["name"]
    return run_command(cluster, "node", "move-log", "--node", name, check=False, **options)


def restart_with_data(cluster):
    """Returns the incarnation of node 0."""
    start_node(cluster, 0)
    assert wait_until_synced(cluster, range(len(cluster.nodes))), read_log_tail(cluster, 0)
    assert select_ids(cluster, 0) == [1]
    return cluster.get_status(0)["incarnation"]


def list_log_paths(cluster):
    directories = [get_data_directory(cluster, 0), get_log_directory(cluster, 0)]
    return [path.parent for each in directories for path in each.glob("log*/manifest-a")]


def test_two_nodes_resume_after_log_moves_to_another_disk_and_back(start_cluster):
    cluster = start_cluster(node_count=2)
    incarnation = stop_before_move(cluster)

    run_suggested_move(cluster, 0)

    assert list_log_paths(cluster) == [get_log_directory(cluster, 0) / "log"]
    assert restart_with_data(cluster) == incarnation
    signal_until_exit(cluster, 0)
    remove_log_directory(cluster)
    run_suggested_move(cluster, 0)
    assert list_log_paths(cluster) == [get_data_directory(cluster, 0) / "log"]
    assert restart_with_data(cluster) == incarnation


def test_move_does_not_make_a_copy_the_original(start_cluster, tmp_path):
    cluster = start_cluster()
    incarnation = stop_before_move(cluster)
    log_path = get_data_directory(cluster, 0) / "log"
    shutil.copytree(log_path.rename(tmp_path / "original"), log_path)

    run_suggested_move(cluster, 0)

    assert restart_with_data(cluster) != incarnation


def test_log_that_is_moved_by_hand_to_another_disk_takes_a_new_incarnation(start_cluster):
    cluster = start_cluster(node_count=2)
    incarnation = stop_before_move(cluster)
    shutil.move(get_data_directory(cluster, 0) / "log", get_log_directory(cluster, 0) / "log")

    start_node(cluster, 0)

    assert wait_for_state(cluster, 0, "non_primary")
    assert cluster.get_status(0)["incarnation"] != incarnation


def test_move_to_a_full_disk_changes_nothing(start_cluster):
    cluster = start_cluster(node_count=1)
    load_keyed_rows(cluster, 4)
    incarnation = stop_before_move(cluster, disk_size_mib=2)

    assert "No space left" in move_log(cluster).stderr

    assert list_log_paths(cluster) == [get_data_directory(cluster, 0) / "log"]
    remove_log_directory(cluster)
    assert restart_with_data(cluster) == incarnation


def test_move_is_refused_for_a_running_node_and_onto_another_log(start_cluster):
    cluster = start_cluster(node_count=1)
    assert "is locked by another process" in move_log(cluster).stderr
    stop_before_move(cluster)
    shutil.copytree(get_data_directory(cluster, 0) / "log", get_log_directory(cluster, 0) / "log")

    assert "hold a log" in move_log(cluster).stderr

    assert len(list_log_paths(cluster)) == 2


def test_error_for_two_logs_shows_which_one_ends_later(start_cluster, tmp_path):
    """The data directory returns to its state before the move."""
    cluster = start_cluster(node_count=1)
    stop_before_move(cluster)
    data_directory = get_data_directory(cluster, 0)
    shutil.copytree(data_directory, tmp_path / "snapshot")
    run_suggested_move(cluster, 0)
    restart_with_data(cluster)
    cluster.execute_setup("INSERT INTO t VALUES (2)")
    signal_until_exit(cluster, 0)
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "snapshot", data_directory)

    for error in (read_start_error(cluster, 0), move_log(cluster).stderr):
        first, second = (int(number) for number in re.findall(r"\(\d+, (\d+)\)", error))
        assert f"both {data_directory}/log and" in error and first < second

    shutil.rmtree(data_directory / "log")
    cluster.run_dev("up")
    assert select_ids(cluster, 0) == [1, 2]


@pytest.mark.parametrize("is_other_disk", [False, True], ids=["same_disk", "other_disk"])
def test_move_is_repeated_after_a_crash_at_any_sync(start_cluster, tmp_path, is_other_disk):
    cluster = start_cluster(node_count=1)
    incarnation = stop_before_move(cluster)
    if not is_other_disk:
        cluster.config_path.write_text(cluster.config_path.read_text().replace("log-disk", "logs"))
    moved_configuration = cluster.config_path.read_text()
    compile_library(CRASH_LIBRARY_SOURCE, tmp_path / "crash.so")

    for sync_number in itertools.count(1):
        cluster.config_path.write_text(moved_configuration)
        environment = {
            "LD_PRELOAD": str(tmp_path / "crash.so"),
            "LAST_SYNC": str(sync_number),
            "ASAN_OPTIONS": "verify_asan_link_order=0",
        }
        if (exit_status := move_log(cluster, environment=environment).returncode) == 0:
            break
        assert exit_status == 99
        assert len(list(cluster.directory.glob("**/log/manifest-a"))) <= 1
        if (get_data_directory(cluster, 0) / "log-move").exists():
            assert "was interrupted" in read_start_error(cluster, 0)
        assert move_log(cluster).stderr == ""
        remove_log_directory(cluster)
        assert move_log(cluster).stderr == ""

    assert sync_number > 5
    assert restart_with_data(cluster) == incarnation


def test_removal_of_the_original_is_synced_before_the_record_is_removed(start_cluster, tmp_path):
    """A power loss could otherwise bring back log.moved, which blocks the next move."""
    cluster = start_cluster(node_count=1)
    stop_before_move(cluster)
    run_suggested_move(cluster, 0)
    remove_log_directory(cluster)
    source_directory = get_log_directory(cluster, 0)
    compile_library(
        TRACE_LIBRARY_SOURCE,
        tmp_path / "trace.so",
        MOVED_PATH=source_directory / "log.moved",
        RECORD_PATH=get_data_directory(cluster, 0) / "log-move",
    )
    environment = {
        "LD_PRELOAD": str(tmp_path / "trace.so"),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }

    result = move_log(cluster, environment=environment)

    assert result.returncode == 0, result.stderr
    states = re.findall(rf"sync {re.escape(str(source_directory))} (.*)", result.stderr)
    assert states[-2:] == ["moved=1 record=1", "moved=0 record=1"]
