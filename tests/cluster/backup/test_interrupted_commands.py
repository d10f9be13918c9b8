"""A command that is killed, declined or started without descriptors loses and hides nothing."""

import itertools
import mmap
import os
import re
import shutil
import signal
import subprocess

import pytest
from cluster import BINARY_DIRECTORY
from dev_cluster import require_root
from disk_damage import damage_largest_table_file
from node_operations import (
    get_data_directory,
    run_command,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS, fetch_value, poll_until
from release_upgrades import LAST_TEXT_RELEASE, start_release, start_stopped_nodes

PROGRAM = BINARY_DIRECTORY / "quorate"


def restore_and_count_rows(cluster, backup_directory):
    cluster.run_dev("down")
    shutil.rmtree(cluster.directory / "data", ignore_errors=True)
    run_command(cluster, "restore", "--node", "east-1", "--directory", backup_directory)
    start_stopped_nodes(cluster)
    return fetch_value(cluster.open_connection(), "SELECT count(*) FROM t")


def run_until_killed(cluster, arguments, sync_count):
    """Sends SIGKILL at a thread's sync number `sync_count`. Returns False if there is none."""
    injection = f"inject=fsync,fdatasync:signal=KILL:when={sync_count}"
    tracer = ["strace", "-f", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", injection]
    command = [*tracer, PROGRAM, *arguments, "--config", cluster.config_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode in (0, -signal.SIGKILL), result.stderr
    return result.returncode != 0


def test_archive_without_standard_descriptors_keeps_backup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup("CREATE TABLE t AS SELECT 1 id")
    options = ["--config", cluster.config_path, "--directory", tmp_path / "backup"]
    shell = ["sh", "-c", 'exec "$@" <&- >&-', "sh", PROGRAM]
    cluster.run_quorate("backup", *options)
    connection.execute("INSERT INTO t VALUES (2)")

    subprocess.run([*shell, "archive", "--once", *options], check=True)

    assert restore_and_count_rows(cluster, tmp_path / "backup") == 2


@pytest.mark.parametrize("command", [["backup"], ["archive", "--once"]], ids=["backup", "archive"])
def test_resumed_backup_is_incomplete_until_it_has_caught_up(start_cluster, tmp_path, command):
    cluster = start_cluster(node_count=1, transfer_rate_limit="8MiB")
    connection = cluster.execute_setup("CREATE TABLE t (id serial PRIMARY KEY, body bytea)")
    directory = tmp_path / "backup"
    backup = [PROGRAM, "backup", "--directory", directory, "--config", cluster.config_path]

    def insert_rows(row_count):
        for _ in range(row_count):
            connection.execute("INSERT INTO t (body) VALUES (%s)", [os.urandom(1_000_000)])

    insert_rows(40)
    with subprocess.Popen(backup) as process:
        assert poll_until((directory / "checkpoint").exists, 60)
        process.kill()
    insert_rows(60)
    with subprocess.Popen(backup, stdout=subprocess.PIPE, text=True) as process:
        assert any(line.startswith("Archiving from") for line in process.stdout)
        process.kill()
    assert process.returncode == -signal.SIGKILL

    refusal = run_command(
        cluster, "restore", "--node", "east-1", "--directory", directory, check=False
    )
    assert "the backup was interrupted" in refusal.stderr
    run_command(cluster, *command, "--directory", directory)
    assert restore_and_count_rows(cluster, directory) == 100


def test_declined_salvage_keeps_directory_of_earlier_release(start_cluster, tmp_path):
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE, node_count=1)
    cluster.execute_setup("CREATE TABLE t AS SELECT 1 id")
    cluster.run_dev("down")
    options = ["--node", "east-1", "--confirm", "no", "--salvage", tmp_path / "report"]

    result = run_command(cluster, "recover", *options, check=False)

    assert "nothing was changed" in result.stderr
    start_stopped_nodes(cluster, LAST_TEXT_RELEASE)
    assert fetch_value(cluster.open_connection(), "TABLE t") == 1


@pytest.mark.parametrize("option", ["log", "salvage", "salvage_to_new_directory"])
def test_killed_recover_can_be_repeated(start_cluster, tmp_path, option):
    cluster = start_cluster()
    cluster.execute_setup(
        "CREATE TABLE t (id int PRIMARY KEY, body text)",
        "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 20000) g",
    )
    signal_until_exit(cluster, 0)
    # The log of node 1 then continues that of node 0.
    update = "UPDATE t SET body = 'later' WHERE id = 1"
    assert poll_until(lambda: cluster.try_execute(1, update).sqlstate == SUCCESS, 60)
    cluster.run_dev("down")
    if option != "log":
        damage_largest_table_file(cluster, 0)
    directory = get_data_directory(cluster, 0)
    directory.rename(tmp_path / "original")

    def make_arguments(report_name):
        options = ["--salvage", tmp_path / report_name]
        if option == "log":
            options = ["--log", get_data_directory(cluster, 1) / "log"]
        return ["recover", "--node", "east-1", "--confirm", "dev", *options]

    repetition_count = 0
    for sync_count in itertools.count(1):
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(tmp_path / "original", directory)
        report_name = f"report-{sync_count}"
        if not run_until_killed(cluster, make_arguments(report_name), sync_count):
            break
        if (directory / "recovery-incomplete").exists():
            repetition_count += 1
            suffix = "-new" if option == "salvage_to_new_directory" else ""
            output = run_command(cluster, *make_arguments(report_name + suffix)).stdout
            assert "No row is lost" not in output, f"{sync_count=}"
            assert option == "log" or f"{report_name}/summary.txt" in output, output
    assert repetition_count > 2


def evict_files(directory):
    for path in directory.rglob("*"):
        if path.is_file():
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def test_recover_keeps_commits_before_unreadable_sector(start_cluster, tmp_path):
    """One byte of the last commit changes below btrfs, which reports EIO as for a bad sector."""
    require_root()
    cluster = start_cluster(node_count=1)
    cluster.run_dev("down")
    data_path, image_path = cluster.directory / "data", tmp_path / "image"
    subprocess.run(["truncate", "--size=256M", image_path], check=True)
    subprocess.run(["mkfs.btrfs", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, data_path], check=True)
    cluster.cleanup_stack.callback(subprocess.run, ["umount", "--lazy", data_path])
    cluster.run_dev("up")
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY, note text)").close()
    signal_until_exit(cluster, 0)
    start_node(cluster, 0)
    assert wait_until_synced(cluster, [0])
    connection = cluster.open_connection()
    for key in range(100):
        connection.execute("INSERT INTO t VALUES (%s, 'scanned')", [key])
    marker, padding = os.urandom(16).hex(), os.urandom(8192).hex()
    connection.execute("INSERT INTO t VALUES (-1, %s)", [padding + marker * 2 + padding])
    signal_until_exit(cluster, 0, signal.SIGKILL)
    subprocess.run(["sync", "--file-system", data_path], check=True)
    with image_path.open("r+b") as image, mmap.mmap(image.fileno(), 0) as contents:
        offsets = [match.start() for match in re.finditer(marker.encode(), contents)]
        for offset in offsets:
            contents[offset] ^= 1
    assert offsets
    evict_files(data_path)

    output = run_command(cluster, "recover", "--node", "east-1", "--confirm", "dev").stdout

    assert "Input/output error" in output
    cluster.run_dev("up")
    assert cluster.try_execute(0, "SELECT count(*) FROM t").rows == [(100,)]
