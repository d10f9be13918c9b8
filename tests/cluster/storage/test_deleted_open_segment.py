"""The only node saves its acknowledged commits before it stops for a deleted log file."""

import itertools
import os
import shutil

import pytest
from node_operations import get_data_directory, restart_node, run_command, wait_for_state
from outcomes import SUCCESS, poll_until, try_execute
from preload_libraries import compile_library
from sql_workloads import select_ids

# Moves LOG_PATH away just before its spare file becomes a segment.
MOVING_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>

int rename(const char* old_path, const char* new_path) {
  if (strstr(old_path, "/log/spare")) renameat(AT_FDCWD, LOG_PATH, AT_FDCWD, LOG_PATH "-moved");
  return renameat(AT_FDCWD, old_path, AT_FDCWD, new_path);
}
"""


def remove_segments(log_path):
    for path in log_path.glob("*.segment"):
        path.unlink()


def remove_log(log_path):
    shutil.rmtree(log_path, ignore_errors=True)


@pytest.mark.parametrize("remove_files", [remove_segments, remove_log])
def test_recovery_keeps_unflushed_commits(start_cluster, remove_files):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    row_ids = itertools.count()
    acknowledged_ids = []

    def insert_row(connection):
        row_id = next(row_ids)
        outcome = try_execute(connection, f"INSERT INTO t VALUES ({row_id})")
        if outcome.sqlstate == SUCCESS:
            acknowledged_ids.append(row_id)
        return outcome

    with cluster.run_loops(insert_row, [0, 0]):
        assert poll_until(lambda: len(acknowledged_ids) > 20, 20)
        remove_files(get_data_directory(cluster, 0) / "log")
        assert wait_for_state(cluster, 0, "exited")

    run_command(cluster, "recover", "--node", cluster.nodes[0]["name"], "--confirm", "dev")
    cluster.run_dev("up")
    assert set(select_ids(cluster, 0)) >= set(acknowledged_ids)


def test_loss_that_a_rename_reveals_keeps_unflushed_commits(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, memory_budget_mib=2048)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY, body bytea)")
    log_path = get_data_directory(cluster, 0) / "log"
    compile_library(MOVING_LIBRARY_SOURCE, tmp_path / "move.so", LOG_PATH=log_path)
    restart_node(cluster, 0, {"LD_PRELOAD": str(tmp_path / "move.so")})
    assert wait_for_state(cluster, 0)
    connection = cluster.open_connection()
    for row_id in range(200):
        parameters = (row_id, os.urandom(1 << 20))
        if try_execute(connection, "INSERT INTO t VALUES (%s, %b)", parameters).sqlstate != SUCCESS:
            break
    assert wait_for_state(cluster, 0, "exited", timeout_s=90)

    run_command(cluster, "recover", "--node", cluster.nodes[0]["name"], "--confirm", "dev")
    cluster.run_dev("up")
    assert set(select_ids(cluster, 0)) >= set(range(row_id))
