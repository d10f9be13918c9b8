"""restore and recover work with many files, with damage, and after an interruption."""

import itertools
import os
import shutil
import signal

import pytest
from disk_damage import flip_bit
from log_segments import read_segment_payload, to_file_offset
from node_operations import get_data_directory, restart_node, run_command, stop_node, wait_for_state
from outcomes import fetch_value
from preload_libraries import compile_library
from sql_workloads import MEBIBYTE, create_wide_table, insert_wide_rows, select_ids

FLAG_NAME = "recovery-incomplete"

# Kills the process at its SYNC_COUNT-th sync while the file REQUIRED_PATH exists.
KILL_LIBRARY_SOURCE = r"""
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic int sync_count;

static void count_sync(void) {
  if (access(getenv("REQUIRED_PATH"), F_OK) == 0 && ++sync_count == atoi(getenv("SYNC_COUNT"))) {
    raise(SIGKILL);
  }
}
int fsync(int descriptor) { count_sync(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { count_sync(); return syscall(SYS_fdatasync, descriptor); }
"""


def run_until_killed(cluster, arguments, required_path, sync_count):
    """Returns False if the command succeeded before that sync."""
    library_path = cluster.directory / "kill.so"
    if not library_path.exists():
        compile_library(KILL_LIBRARY_SOURCE, library_path)
    environment = {
        "LD_PRELOAD": str(library_path),
        "REQUIRED_PATH": str(required_path),
        "SYNC_COUNT": str(sync_count),
    }
    result = run_command(cluster, *arguments, environment=environment, check=False)
    assert result.returncode in (0, -signal.SIGKILL), result.stderr
    return result.returncode != 0


@pytest.mark.parametrize(
    ("segment_index", "offset"),
    [(0, 60 * MEBIBYTE), (1, 2 * MEBIBYTE)],
    ids=["closed_segment", "control_active_segment"],
)
def test_recover_continues_with_readable_log_entries(start_cluster, segment_index, offset):
    # With this budget, the memory table holds all rows, so the storage needs both segments.
    cluster = start_cluster(node_count=1, memory_budget_mib=2048)
    name = cluster.nodes[0]["name"]
    insert_wide_rows(create_wide_table(cluster), range(280))
    cluster.run_dev("kill", "--node", name)
    flip_bit(sorted(get_data_directory(cluster, 0).glob("log/*.segment"))[segment_index], offset)
    assert "quorate recover" in cluster.run_dev("up", check=False).stderr

    result = run_command(cluster, "recover", "--node", name, "--confirm", "dev", check=False)

    assert result.returncode == 0, result.stderr
    cluster.run_dev("up")
    assert fetch_value(cluster.open_connection(), "SELECT count(*) FROM wide") >= 200


@pytest.mark.parametrize("command", ["restore", "recover"])
@pytest.mark.parametrize("soft_limit", [40, 1024], ids=["low_limit", "control_high_limit"])
def test_offline_command_opens_more_table_files_than_the_soft_limit(
    start_cluster, tmp_path, command, soft_limit
):
    """Scaled down: 400 GB take over 6,000 table files, and a shell's soft limit is 1,024."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256, log_retention_size="1MiB")
    name = cluster.nodes[0]["name"]
    insert_wide_rows(create_wide_table(cluster), range(1600))
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    cluster.run_dev("down")
    assert len(list(get_data_directory(cluster, 0).glob("storage/database-*/*.table"))) > 40
    cluster.command_prefix = ["prlimit", f"--nofile={soft_limit}:"]
    cluster.run_dev("up")  # A node raises its own soft limit.
    cluster.run_dev("down")

    arguments = ["--confirm", "dev"]
    if command == "restore":
        shutil.rmtree(get_data_directory(cluster, 0))
        arguments = ["--directory", tmp_path / "backup"]
    result = run_command(cluster, command, "--node", name, *arguments, check=False)

    assert result.returncode == 0, result.stderr
    cluster.run_dev("up")
    assert fetch_value(cluster.open_connection(), "SELECT count(*) FROM wide") == 1600


@pytest.mark.parametrize("table_file_count", [2, 0], ids=["during_flush", "control_before_flush"])
def test_interrupted_recover_can_be_repeated(start_cluster, table_file_count):
    """Kills recover once it has set its flag and created table_file_count table files."""
    # With this budget, the memory table holds all rows, and its flush writes three files.
    cluster = start_cluster(node_count=1, memory_budget_mib=2048)
    name, directory = cluster.nodes[0]["name"], get_data_directory(cluster, 0)
    insert_wide_rows(create_wide_table(cluster), range(480))
    cluster.run_dev("kill", "--node", name)
    arguments = ["recover", "--node", name, "--confirm", "dev"]
    path = f"storage/database-1/{table_file_count:09}.table" if table_file_count else FLAG_NAME
    assert run_until_killed(cluster, arguments, directory / path, sync_count=1)
    assert (directory / FLAG_NAME).exists()

    result = run_command(cluster, *arguments, check=False)

    assert result.returncode == 0, result.stderr
    cluster.run_dev("up")
    assert fetch_value(cluster.open_connection(), "SELECT count(*) FROM wide") == 480


@pytest.mark.parametrize("runs_recover", [True, False], ids=["declined_recover", "control"])
def test_declined_recover_changes_nothing(start_cluster, runs_recover):
    """The operator declines recover, and puts back the original log segment instead."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    inserts = [f"INSERT INTO t VALUES ({key}, repeat('x', 1000))" for key in range(100)]
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY, body text)", *inserts)
    stop_node(cluster, 0, "KILL")
    (segment_path,) = (get_data_directory(cluster, 0) / "log").glob("0*.segment")
    original = segment_path.read_bytes()
    segment_path.write_bytes(original[:50_000] + b"damage" + original[50_006:])
    name = cluster.nodes[0]["name"]
    assert "damaged" in cluster.run_dev("restart", "--node", name, check=False).stderr
    if runs_recover:
        result = run_command(cluster, "recover", "--node", name, "--confirm", "no", check=False)
        assert "nothing was changed" in result.stderr
    segment_path.write_bytes(original)
    restart_node(cluster, 0)
    assert wait_for_state(cluster, 0)
    assert select_ids(cluster, 0) == list(range(100))


@pytest.mark.parametrize("command", ["restore", "recover"])
def test_offline_command_can_be_repeated_after_a_kill_at_any_sync(start_cluster, tmp_path, command):
    """The log that recover reads has a damaged entry after the row."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    name, directory = cluster.nodes[0]["name"], get_data_directory(cluster, 0)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY, body text)")
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    cluster.execute_setup("INSERT INTO t VALUES (1)")
    run_command(cluster, "archive", "--once", "--directory", tmp_path / "backup")
    cluster.execute_setup("INSERT INTO t VALUES (2, 'damaged entry')")
    stop_node(cluster, 0, "KILL")
    (segment_path,) = directory.glob("log/0*.segment")
    offset = read_segment_payload(segment_path).index(b"damaged entry")
    flip_bit(segment_path, to_file_offset(offset))
    directory.rename(tmp_path / "original")
    options = ["--confirm", "dev"] if command == "recover" else ["--directory", tmp_path / "backup"]
    arguments = [command, "--node", name, *options]

    for sync_count in itertools.count(1):
        if command == "recover":
            shutil.copytree(tmp_path / "original", directory)
        if not run_until_killed(cluster, arguments, tmp_path, sync_count):
            break
        # The last sync follows the removal of the flag.
        is_complete = (directory / "storage").exists() and not (directory / FLAG_NAME).exists()
        if command == "recover" or not is_complete:
            run_command(cluster, *arguments)
        restart_node(cluster, 0)
        assert wait_for_state(cluster, 0)
        assert select_ids(cluster, 0) == [1], f"{sync_count=}"
        stop_node(cluster, 0, "KILL")
        shutil.rmtree(directory)
    assert sync_count > 10


def test_recover_continues_before_a_missing_segment(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=2048)
    insert_wide_rows(create_wide_table(cluster), range(560))
    stop_node(cluster, 0, "KILL")
    sorted(get_data_directory(cluster, 0).glob("log/0*.segment"))[1].unlink()

    run_command(cluster, "recover", "--node", cluster.nodes[0]["name"], "--confirm", "dev")

    cluster.run_dev("up")
    assert fetch_value(cluster.open_connection(), "SELECT count(*) FROM wide") >= 200


def test_restore_fails_on_a_full_disk_and_can_be_repeated(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    cluster.limit_disk_size(512)
    name, directory = cluster.nodes[0]["name"], get_data_directory(cluster, 0)
    connection = create_wide_table(cluster)
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    insert_wide_rows(connection, range(320))
    run_command(cluster, "archive", "--once", "--directory", tmp_path / "backup")
    cluster.run_dev("down")
    for store_name in ("log", "storage"):
        shutil.rmtree(directory / store_name)
    with (directory / "other-program").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, 442 * MEBIBYTE)
    arguments = ["restore", "--node", name, "--directory", tmp_path / "backup"]

    assert "No space left" in run_command(cluster, *arguments, check=False).stderr
    result = run_command(cluster, "recover", "--node", name, "--confirm", "dev", check=False)
    assert "unfinished restore" in result.stderr
    (directory / "other-program").unlink()
    run_command(cluster, *arguments)

    assert not list(directory.glob("quarantine-*"))
    cluster.run_dev("up")
    assert fetch_value(cluster.open_connection(), "SELECT count(*) FROM wide") == 320


def test_recover_keeps_the_cluster_version(create_cluster):
    """At version 1, one host with the first release would turn off every node's locks."""
    cluster = create_cluster(node_count=3).initialize_cluster()
    survivor = cluster.nodes[0]
    expected_version = survivor.get_status()["cluster_version"]
    for node in cluster.nodes:
        node.kill_process()
    cluster.run_command("recover", "--node", survivor.name, "--confirm", "test")
    cluster.start_nodes([survivor], state="non_primary")
    assert survivor.get_status()["cluster_version"] == expected_version > 1
