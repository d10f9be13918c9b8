"""restore and recover work with many files, with damage, and after an interruption."""

import shutil
import signal
import subprocess

import pytest
from cluster import BINARY_DIRECTORY
from disk_damage import flip_bit
from node_operations import get_data_directory, restart_node, run_command, stop_node, wait_for_state
from outcomes import fetch_value
from sql_workloads import MEBIBYTE, create_wide_table, insert_wide_rows, select_ids


@pytest.mark.known_bug("restore or recover fails or changes files", strict=False)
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


@pytest.mark.known_bug("restore or recover fails or changes files", strict=False)
@pytest.mark.parametrize("table_file_count", [2, 0], ids=["during_flush", "control_before_flush"])
def test_interrupted_recover_can_be_repeated(start_cluster, table_file_count):
    """Sends SIGINT once recover has set its flag and created table_file_count table files."""
    # With this budget, the memory table holds all rows, and its flush writes three files.
    cluster = start_cluster(node_count=1, memory_budget_mib=2048)
    name, directory = cluster.nodes[0]["name"], get_data_directory(cluster, 0)
    insert_wide_rows(create_wide_table(cluster), range(480))
    cluster.run_dev("kill", "--node", name)
    arguments = ["recover", "--node", name, "--confirm", "dev"]
    command = [BINARY_DIRECTORY / "quorate", *arguments, "--config", cluster.config_path]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            if (directory / "recovery-incomplete").exists() and table_file_count <= len(
                list(directory.glob("storage/database-*/*.table"))
            ):
                process.send_signal(signal.SIGINT)
                break
    assert process.returncode == -signal.SIGINT

    result = run_command(cluster, *arguments, check=False)

    assert result.returncode == 0, result.stderr
    cluster.run_dev("up")
    assert fetch_value(cluster.open_connection(), "SELECT count(*) FROM wide") == 480


@pytest.mark.known_bug("restore or recover fails or changes files", strict=False)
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
