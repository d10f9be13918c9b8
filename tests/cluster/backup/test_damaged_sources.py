"""A backup that exits with status 0 can be restored, whatever happened to its source's files."""

import os
import shutil
import subprocess

import pytest
from cluster import Cluster, wait_until
from disk_damage import flip_bit

MIB = 1 << 20


@pytest.fixture
def cluster(tmp_path):
    """One node with 40 MiB of incompressible, flushed rows. A backup takes about 10 s."""
    settings = {"transfer_rate_limit": "4MiB", "memory_budget": "2GiB"}
    with Cluster(tmp_path / "source", node_count=1, settings=settings) as source:
        node = source.initialize_cluster().nodes[0]
        with node.open_connection() as connection:
            connection.execute("CREATE TABLE labels (image bytea)")
            for _ in range(40):
                images = [os.urandom(MIB // 16) for _ in range(16)]
                connection.execute("INSERT INTO labels VALUES " + ",".join(["(%b)"] * 16), images)
        node.stop_process()
        source.start_nodes()
        yield source
    shutil.rmtree(tmp_path)


def start_backup(cluster, stored_size):
    """Returns the command's process once it has written `stored_size` bytes."""
    command = [cluster.binary_directory / "quorate", "backup", "--config"]
    command += [cluster.configuration_path, "--directory", cluster.directory / "backup"]
    process = subprocess.Popen(command)
    path = cluster.directory / "backup" / "checkpoint"
    wait_until(lambda: path.exists() and path.stat().st_size > stored_size, "the backup progresses")
    return process


def run_backup(cluster):
    directory = cluster.directory / "backup"
    result = cluster.run_command("backup", "--directory", directory, check=False)
    print(result.stdout, result.stderr)
    return result.returncode


def list_table_files(cluster):
    return list(cluster.nodes[0].data_directory.glob("storage/database-*/*.table"))


def find_largest_table_file(cluster):
    return max(list_table_files(cluster), key=lambda path: path.stat().st_size)


def check_backup(cluster, exit_status):
    """The command may fail with status 1. Otherwise its backup must hold every row."""
    assert exit_status in (0, 1)
    if exit_status == 1:
        return
    with Cluster(cluster.directory.parent / "target", node_count=1) as target:
        node = target.nodes[0]
        arguments = ["--node", node.name, "--directory", cluster.directory / "backup"]
        result = target.run_command("restore", *arguments, check=False)
        assert result.returncode == 0, f"backup exited with 0, but restore says {result.stderr}"
        target.start_nodes()
        assert node.execute_sql("SELECT count(md5(image)) FROM labels") == [(640,)]


def check_resumed_backup(cluster):
    """The node's table files are intact, so at least a backup that begins again succeeds."""
    exit_status = run_backup(cluster)
    if exit_status == 1:
        exit_status = run_backup(cluster)
    assert exit_status == 0
    check_backup(cluster, exit_status)


@pytest.mark.parametrize("is_during_backup", [True, False], ids=["during", "control_before"])
def test_block_that_is_damaged_during_backup_fails_it(cluster, is_during_backup):
    """One bit near the end of each large file flips, after the node has verified that file."""
    paths = [path for path in list_table_files(cluster) if path.stat().st_size > MIB]
    process = start_backup(cluster, 4 * MIB) if is_during_backup else None
    for path in paths:
        flip_bit(path, path.stat().st_size * 9 // 10)
    check_backup(cluster, process.wait() if process else run_backup(cluster))


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged", "control"])
def test_resumed_backup_keeps_no_bytes_of_damaged_block(cluster, is_damaged):
    """The block is damaged before the first attempt, and readable again before the second."""
    node = cluster.nodes[0]
    path = find_largest_table_file(cluster)
    offset = path.stat().st_size // 100
    with path.open("rb") as file:
        marker = os.pread(file.fileno(), 32, offset + 1)
    if is_damaged:
        flip_bit(path, offset)
    process = start_backup(cluster, 0)
    checkpoint_path = cluster.directory / "backup" / "checkpoint"
    wait_until(lambda: marker in checkpoint_path.read_bytes()[:-MIB], "the block is stored")
    node.stop_process()
    assert process.wait() == 1
    if is_damaged:
        flip_bit(path, offset)
    cluster.start_nodes()
    cluster.verify_data()
    check_resumed_backup(cluster)


@pytest.mark.parametrize("size_change", ["larger", "smaller", "control"])
def test_damaged_lease_does_not_corrupt_resumed_backup(cluster, size_change):
    """One bit of a file's size flips in storage/temporary-checkpoint-*/lease."""
    node = cluster.nodes[0]
    process = start_backup(cluster, 4 * MIB)
    node.stop_process()
    assert process.wait() == 1
    (path,) = node.data_directory.glob("storage/temporary-*/lease")
    lease = path.read_bytes()
    offset = lease.index(b"MANIFEST-a") + len(b"MANIFEST-a")
    if size_change != "control":
        masks = (1 << index for index in range(7))
        mask = next(m for m in masks if bool(lease[offset] & m) == (size_change == "smaller"))
        path.write_bytes(lease[:offset] + bytes([lease[offset] ^ mask]) + lease[offset + 1 :])
    cluster.start_nodes()
    check_resumed_backup(cluster)
