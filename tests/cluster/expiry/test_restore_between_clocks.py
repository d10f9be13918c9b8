"""`restore --time` includes no later commit, and omits no earlier one silently."""

import re
import shutil
from datetime import UTC, datetime

from cluster import wait_until
from node_operations import restore_backup, run_command
from preload_libraries import compile_library
from sql_workloads import select_ids
from test_clock_source_jump import CLOCK_LIBRARY_SOURCE
from test_wrong_clocks import offset_wall_clock, set_clock_offset


def restore_between_clocks(create_cluster, tmp_path, lead_ms):
    """Node 0 has the faster of two clocks, which dates the target between rows 1 and 2.

    Returns the cluster, the arguments of `restore` without a target, and the result with one.
    """
    cluster = create_cluster(node_count=2)
    node, backup_directory = cluster.nodes[0], tmp_path / "backup"
    library_path = tmp_path / "clock.so"
    compile_library(CLOCK_LIBRARY_SOURCE, library_path, TRIGGER_PATH=tmp_path, JUMP_MS=lead_ms)
    node.environment = {"LD_PRELOAD": str(library_path), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    cluster.initialize_cluster()
    node.execute_sql("CREATE TABLE t (id int)")
    cluster.run_command("backup", "--directory", backup_directory)
    with node.open_connection() as connection:
        connection.execute("INSERT INTO t VALUES (1)")
        # The sequencer's estimate of this clock may be ahead by half a round trip.
        connection.execute("SELECT pg_sleep(0.05)")
        results = connection.execute("SELECT clock_timestamp(); INSERT INTO t VALUES (2)")
        (target_time,) = results.fetchone()
    wait_until(lambda: datetime.now(UTC) > target_time, "the slower clock passes the target")
    node.execute_sql("CREATE TABLE later (id int)")
    cluster.run_command("archive", "--once", "--directory", backup_directory)
    for each in cluster.nodes:
        each.kill_process()
        shutil.rmtree(each.data_directory)
    arguments = ["restore", "--node", node.name, "--directory", backup_directory]
    result = cluster.run_command(*arguments, "--time", target_time.isoformat(), check=False)
    return cluster, arguments, result


def test_target_between_distant_clocks_names_a_sequence_number(create_cluster, tmp_path):
    cluster, arguments, result = restore_between_clocks(create_cluster, tmp_path, lead_ms=900)

    assert "clocks disagreed" in result.stderr
    cluster.run_command(*arguments, re.search(r"--sequence-number=\d+", result.stderr)[0])
    cluster.start_nodes()
    assert cluster.nodes[0].execute_sql("TABLE t") == [(1,)]


def test_target_between_close_clocks_follows_the_faster(create_cluster, tmp_path):
    cluster, _, result = restore_between_clocks(create_cluster, tmp_path, lead_ms=60)

    assert result.returncode == 0, result.stderr
    cluster.start_nodes()
    assert cluster.nodes[0].execute_sql("TABLE t") == [(1,)]


def test_target_behind_the_timestamp_of_the_log_names_a_sequence_number(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    backup_directory = tmp_path / "backup"
    cluster.execute_setup("CREATE TABLE t (id int)")
    run_command(cluster, "backup", "--directory", backup_directory)
    cluster.execute_setup("INSERT INTO t VALUES (1)")
    correct_time = datetime.now(UTC)
    cluster.execute_setup("INSERT INTO t VALUES (2)")
    offset_path = offset_wall_clock(cluster, 0, 86_400)
    cluster.execute_setup("CREATE TABLE ahead (id int)")
    set_clock_offset(offset_path, 0)
    cluster.execute_setup("INSERT INTO t VALUES (3)")
    target_time = datetime.now(UTC)
    cluster.execute_setup("INSERT INTO t VALUES (4)")
    run_command(cluster, "archive", "--once", "--directory", backup_directory)
    arguments = ["restore", "--node", cluster.nodes[0]["name"], "--directory", backup_directory]

    result = run_command(cluster, *arguments, "--time", target_time.isoformat(), check=False)

    assert "was ahead" in result.stderr
    restore_backup(cluster, backup_directory, re.search(r"--sequence-number=\d+", result.stderr)[0])
    assert select_ids(cluster, 0) == [1, 2, 3]
    restore_backup(cluster, backup_directory, "--time", correct_time.isoformat())
    assert select_ids(cluster, 0) == [1]


def test_clock_that_falls_behind_the_target_names_a_sequence_number(start_cluster, tmp_path):
    """A lead, its correction and another lead would write the same archive."""
    cluster = start_cluster(node_count=1)
    backup_directory = tmp_path / "backup"
    offset_path = offset_wall_clock(cluster, 0, 0)
    cluster.execute_setup("CREATE TABLE t AS SELECT 1 AS id")
    run_command(cluster, "backup", "--directory", backup_directory)
    target_time = datetime.now(UTC)
    cluster.execute_setup("DELETE FROM t")
    set_clock_offset(offset_path, -3600)
    cluster.execute_setup("INSERT INTO t VALUES (2)")
    set_clock_offset(offset_path, 0)
    run_command(cluster, "archive", "--once", "--directory", backup_directory)
    arguments = ["restore", "--node", cluster.nodes[0]["name"], "--directory", backup_directory]

    result = run_command(cluster, *arguments, "--time", target_time.isoformat(), check=False)

    option = re.search(r"fell behind, with (--sequence-number=\d+)", result.stderr)[1]
    restore_backup(cluster, backup_directory, option)
    assert select_ids(cluster, 0) == [1]
