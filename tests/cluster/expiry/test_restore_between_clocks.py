"""`restore --time` fails, and names a sequence number, if the clocks cannot place its target."""

import re
import shutil
from datetime import UTC, datetime

from cluster import wait_until
from node_operations import restore_backup, run_command
from preload_libraries import compile_library
from sql_workloads import select_ids
from test_clock_source_jump import CLOCK_LIBRARY_SOURCE
from test_wrong_clocks import offset_wall_clock, set_clock_offset


def test_target_between_two_clocks_names_a_sequence_number(create_cluster, tmp_path):
    """One clock is 0.9 s ahead of the other, and is the one by which the target is chosen."""
    cluster = create_cluster(node_count=2)
    node, backup_directory = cluster.nodes[0], tmp_path / "backup"
    compile_library(CLOCK_LIBRARY_SOURCE, tmp_path / "clock.so", TRIGGER_PATH=tmp_path, JUMP_MS=900)
    node.environment = {
        "LD_PRELOAD": str(tmp_path / "clock.so"),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }
    cluster.initialize_cluster()
    node.execute_sql("CREATE TABLE t AS SELECT 1 AS id")
    cluster.run_command("backup", "--directory", backup_directory)
    with node.open_connection() as connection:
        (target_time,) = connection.execute("SELECT clock_timestamp()").fetchone()
        connection.execute("DELETE FROM t")
    wait_until(lambda: datetime.now(UTC) > target_time, "the slower clock passes the target")
    node.execute_sql("CREATE TABLE later (id int)")
    cluster.run_command("archive", "--once", "--directory", backup_directory)
    for each in cluster.nodes:
        each.kill_process()
        shutil.rmtree(each.data_directory)
    arguments = ["restore", "--node", node.name, "--directory", backup_directory]

    result = cluster.run_command(*arguments, "--time", target_time.isoformat(), check=False)

    assert "clocks disagreed" in result.stderr
    cluster.run_command(*arguments, re.search(r"--sequence-number=\d+", result.stderr)[0])
    cluster.start_nodes()
    assert node.execute_sql("TABLE t") == [(1,)]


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
