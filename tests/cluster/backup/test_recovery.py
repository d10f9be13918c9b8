"""Backup, archiving, restore and forced recovery."""

import datetime
import shlex
import shutil
import stat
import subprocess
import time

import pytest
from cluster import BINARY_DIRECTORY, wait_until


def insert_key(cluster, key):
    cluster.find_sequencer().execute_sql("INSERT INTO t VALUES (%s)", [key])


def read_keys(node):
    return [key for (key,) in node.execute_sql("SELECT k FROM t ORDER BY k")]


def stop_and_move_data(cluster):
    for node in cluster.nodes:
        if node.is_running():
            node.kill_process()
    shutil.rmtree(cluster.directory / "old-data", ignore_errors=True)
    (cluster.directory / "data").rename(cluster.directory / "old-data")


def restore_cluster(cluster, backup_directory, *options):
    stop_and_move_data(cluster)
    cluster.run_command("restore", "--node", "central-1", "--directory", backup_directory, *options)
    cluster.start_nodes()


@pytest.fixture
def backup_directory(cluster, tmp_path):
    """A backup of the table t, holding the key 1."""
    cluster.nodes[0].execute_sql("CREATE TABLE t (k int PRIMARY KEY)")
    insert_key(cluster, 1)
    cluster.run_command("backup", "--directory", tmp_path / "backup")
    return tmp_path / "backup"


@pytest.mark.sanitizer
def test_backup_under_load_and_archive_restore_every_commit(cluster, tmp_path):
    directory = tmp_path / "backup"
    benchmark = cluster.start_benchmark(duration=6)
    cluster.run_command("backup", "--directory", directory)
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    command = [BINARY_DIRECTORY / "quorate", "archive", "--directory", directory]
    with subprocess.Popen([*command, "--config", cluster.configuration_path]) as archiver:
        try:
            benchmark.wait_for_progress()
            cluster.nodes[0].kill_process()
            benchmark.wait_for_progress()
            cluster.start_nodes()
            benchmark.collect_report()
            assert archiver.poll() is None
        finally:
            archiver.kill()
    cluster.run_command("archive", "--directory", directory, "--once")
    queries = [
        f"SELECT * FROM {table} ORDER BY 1, 2" for table in ("parcels", "reroutes", "depots")
    ]
    expected_rows = [cluster.nodes[0].execute_sql(query) for query in queries]
    restore_cluster(cluster, directory)
    assert [cluster.nodes[2].execute_sql(query) for query in queries] == expected_rows
    cluster.verify_data()


def test_restored_rows_expire_only_after_the_printed_command(cluster, tmp_path):
    node = cluster.nodes[0]
    node.execute_sql(
        "CREATE TABLE t (k int PRIMARY KEY, due timestamptz) WITH (ttl = '0', ttl_column = 'due')"
    )
    cluster.run_command("backup", "--directory", tmp_path / "backup")
    node.execute_sql("INSERT INTO t VALUES (1, now() + interval '3 seconds'), (2, NULL)")
    restore_time = datetime.datetime.now(datetime.UTC).isoformat()
    wait_until(lambda: read_keys(node) == [2], "row 1 expires")
    cluster.run_command("archive", "--directory", tmp_path / "backup", "--once")
    stop_and_move_data(cluster)
    output = cluster.run_command(
        "restore", "--node", node.name, "--directory", tmp_path / "backup", "--time", restore_time
    ).stdout
    cluster.start_nodes()
    node.execute_sql("INSERT INTO t SELECT 3 FROM t WHERE k = 1")
    assert read_keys(node) == [1, 2, 3]
    cluster.verify_data()
    command = output.splitlines()[-1]
    assert command in cluster.run_command("status").stderr

    program, *arguments = shlex.split(command)
    subprocess.run([BINARY_DIRECTORY / program, *arguments], check=True)
    wait_until(lambda: read_keys(node) == [2, 3], "row 1 expires again")
    cluster.verify_data()


def test_restore_to_a_sequence_number_and_to_a_time(cluster, backup_directory):
    insert_key(cluster, 2)
    output = cluster.run_command("archive", "--directory", backup_directory, "--once").stdout
    sequence_number = output.split()[-1]
    insert_key(cluster, 3)
    time.sleep(0.1)
    target_time = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(0.1)
    insert_key(cluster, 4)
    cluster.run_command("archive", "--directory", backup_directory, "--once")

    restore_cluster(cluster, backup_directory, "--sequence-number", sequence_number)
    assert read_keys(cluster.nodes[0]) == [1, 2]
    restore_cluster(cluster, backup_directory, "--time", target_time)
    insert_key(cluster, 5)
    assert read_keys(cluster.nodes[2]) == [1, 2, 3, 5]
    result = cluster.run_command("archive", "--directory", backup_directory, "--once", check=False)
    assert result.returncode == 1 and "cluster_id" in result.stderr


def test_restore_never_changes_a_damaged_backup(cluster, backup_directory):
    insert_key(cluster, 2)
    output = cluster.run_command("archive", "--directory", backup_directory, "--once").stdout
    sequence_number = output.split()[-1]
    (segment,) = (backup_directory / "log").glob("*.segment")
    # One blank sector follows the entries.
    intact_size = segment.stat().st_size - 512
    insert_key(cluster, 3)
    cluster.run_command("archive", "--directory", backup_directory, "--once")
    # An interrupted copy.
    segment.write_bytes(segment.read_bytes()[: intact_size + 10])

    def read_files():
        return {path: path.read_bytes() for path in backup_directory.rglob("*") if path.is_file()}

    expected_files = read_files()
    arguments = ["restore", "--node", "east-1", "--directory", backup_directory]
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode == 1 and f"--sequence-number={sequence_number} " in result.stderr
    restore_cluster(cluster, backup_directory, "--sequence-number", sequence_number)
    assert read_keys(cluster.nodes[0]) == [1, 2]
    assert read_files() == expected_files


def test_archive_once_fails_while_a_node_is_down(create_cluster, tmp_path):
    cluster = create_cluster(settings={"log_retention_size": "1MiB"}).initialize_cluster()
    backup_arguments = ["--directory", tmp_path / "backup"]
    node, other_node, stopped_node = cluster.nodes
    cluster.run_command("backup", *backup_arguments, "--node", stopped_node.name)
    archived_number = node.execute_sql("SELECT max(applied_sequence_number) FROM quorate.nodes")
    node.execute_sql("CREATE TABLE t (k int PRIMARY KEY, body text)")
    node.execute_sql("INSERT INTO t SELECT k, repeat('x', 100000) FROM generate_series(1, 10) k")
    stopped_node.stop_process()

    def write_until_evicted():
        node.execute_sql("UPDATE t SET body = body || 'x'")
        return all(
            member.get_status()["first_retained_sequence_number"] > archived_number[0][0] + 10
            for member in (node, other_node)
        )

    wait_until(write_until_evicted, "the running nodes have evicted the archive's next entry")
    result = cluster.run_command("archive", *backup_arguments, "--once", check=False)
    assert result.returncode == 1 and "no node has supplied entry" in result.stderr


def test_archive_continues_after_all_directories_were_copied(cluster, backup_directory):
    insert_key(cluster, 2)
    cluster.run_command("archive", "--directory", backup_directory, "--once")
    stop_and_move_data(cluster)
    shutil.copytree(cluster.directory / "old-data", cluster.directory / "data")
    cluster.start_nodes()
    insert_key(cluster, 3)
    cluster.run_command("archive", "--directory", backup_directory, "--once")
    restore_cluster(cluster, backup_directory)
    assert read_keys(cluster.nodes[0]) == [1, 2, 3]


def test_old_node_cannot_join_the_restored_cluster(cluster, backup_directory):
    insert_key(cluster, 2)
    restore_cluster(cluster, backup_directory)
    node = cluster.find_follower()
    node.stop_process()
    shutil.rmtree(node.data_directory)
    (cluster.directory / "old-data" / node.name).rename(node.data_directory)
    cluster.start_nodes([node], state="non_primary")
    cluster_ids = [member.get_status()["cluster_id"] for member in (node, cluster.find_sequencer())]
    wait_until(
        lambda: all(cluster_id in node.read_log() for cluster_id in cluster_ids),
        "the log names both cluster identifiers",
    )
    insert_key(cluster, 3)
    assert node.get_status()["state"] == "non_primary"
    assert read_keys(cluster.find_sequencer()) == [1, 3]


def test_bad_restores_are_refused(cluster, backup_directory):
    def expect_refusal(message, *options):
        arguments = ["restore", "--node", "east-1", "--directory", backup_directory, *options]
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode == 1 and message in result.stderr

    result = cluster.run_command("backup", "--directory", backup_directory, check=False)
    assert result.returncode == 1 and "not empty" in result.stderr
    cluster.nodes[0].stop_process()
    expect_refusal("is not empty")
    stop_and_move_data(cluster)
    expect_refusal("the backup covers", "--sequence-number", 1)
    expect_refusal("the backup covers", "--sequence-number", 10**9)
    expect_refusal("the backup covers", "--time", "2001-01-01T00:00:00Z")
    expect_refusal("the backup covers", "--time", "2201-01-01 00:00:00+02")
    expect_refusal("expected a time with a zone", "--time", "2027-01-07 18:30:00")
    assert not cluster.nodes[0].data_directory.exists()

    checkpoint = backup_directory / "checkpoint"
    intact_bytes = checkpoint.read_bytes()
    checkpoint.write_bytes(bytes([intact_bytes[0] ^ 1]) + intact_bytes[1:])
    expect_refusal("checksum mismatch")
    result = cluster.run_command("start", "--node", "east-1", check=False)
    assert result.returncode == 1 and "unfinished restore" in result.stderr
    checkpoint.write_bytes(intact_bytes)
    cluster.run_command("restore", "--node", "east-1", "--directory", backup_directory)
    cluster.start_nodes()
    assert read_keys(cluster.nodes[2]) == [1]


@pytest.mark.sanitizer
def test_forced_recovery_after_losing_a_majority(cluster):
    survivor, *lost_nodes = cluster.nodes
    survivor.execute_sql("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    survivor.kill_process()
    cluster.find_sequencer()
    arguments = ["recover", "--node", survivor.name]
    result = cluster.run_command(*arguments, "--confirm", "test", check=False)
    assert result.returncode == 1 and "needs no recovery" in result.stderr

    for node in lost_nodes:
        node.kill_process()
        shutil.rmtree(node.data_directory)
    result = cluster.run_command(*arguments, input="yes\n", check=False)
    assert result.returncode == 1 and "nothing was changed" in result.stderr
    assert "LOST" in cluster.run_command(*arguments, input="test\n").stdout
    cluster.start_nodes()
    insert_key(cluster, 2)
    assert read_keys(lost_nodes[0]) == [1, 2]
    cluster.verify_data()
