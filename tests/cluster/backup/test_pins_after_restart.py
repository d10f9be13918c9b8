"""The log that continues a backup is kept for an hour, also if the node restarts."""

import signal

import pytest
from node_operations import (
    evict_closed_segments,
    get_data_directory,
    restart_node,
    run_command,
    signal_until_exit,
    wait_for_state,
)
from outcomes import poll_until
from preload_libraries import compile_library
from sql_workloads import create_wide_table, insert_wide_rows

# While the file TRIGGER_PATH exists, a replacement of log-pins hangs.
STALLING_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int rename(const char* old_path, const char* new_path) {
  while (strstr(new_path, "/log-pins") && access(TRIGGER_PATH, F_OK) == 0) usleep(10000);
  return renameat(AT_FDCWD, old_path, AT_FDCWD, new_path);
}
"""


def start_with_backup(start_cluster, backup_directory):
    cluster = start_cluster(node_count=1, log_retention_size="1MiB")
    create_wide_table(cluster)
    run_command(cluster, "backup", "--directory", backup_directory)
    return cluster


def run_archiver_once(cluster, backup_directory):
    run_command(cluster, "archive", "--once", "--directory", backup_directory)


@pytest.mark.parametrize("has_archiver", [False, True], ids=["backup", "archiver"])
def test_archive_continues_backup_after_restart(start_cluster, tmp_path, has_archiver):
    cluster = start_with_backup(start_cluster, tmp_path / "backup")
    if has_archiver:
        run_archiver_once(cluster, tmp_path / "backup")
    signal_until_exit(cluster, 0, signal.SIGKILL)
    cluster.run_dev("up")
    insert_wide_rows(cluster.open_connection(), range(600))
    # The stop flushes the storage, after which only a pin prevents the eviction.
    cluster.run_dev("down")
    cluster.run_dev("up")
    poll_until(lambda: cluster.get_status(0)["first_retained_sequence_number"] > 1, 10)

    run_archiver_once(cluster, tmp_path / "backup")

    assert poll_until(lambda: cluster.get_status(0)["first_retained_sequence_number"] > 1, 10)


def test_restart_keeps_only_the_entries_after_the_archive(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup")
    run_archiver_once(cluster, tmp_path / "backup")
    insert_wide_rows(cluster.open_connection(), range(600))
    run_archiver_once(cluster, tmp_path / "backup")

    evict_closed_segments(cluster)


def test_archiver_does_not_wait_for_the_data_directory(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup")
    trigger_path, library_path = tmp_path / "trigger", tmp_path / "stall.so"
    compile_library(STALLING_LIBRARY_SOURCE, library_path, TRIGGER_PATH=trigger_path)
    restart_node(cluster, 0, {"LD_PRELOAD": str(library_path)})
    assert wait_for_state(cluster, 0)
    trigger_path.touch()
    try:
        run_archiver_once(cluster, tmp_path / "backup")
    finally:
        trigger_path.unlink()


@pytest.mark.parametrize("contents", [bytes(512), b"1 2 1"], ids=["zeros", "truncated"])
def test_malformed_pins_are_ignored(start_cluster, tmp_path, contents):
    cluster = start_with_backup(start_cluster, tmp_path / "backup")
    insert_wide_rows(cluster.open_connection(), range(600))
    signal_until_exit(cluster, 0)
    (get_data_directory(cluster, 0) / "log-pins").write_bytes(contents)

    evict_closed_segments(cluster)
