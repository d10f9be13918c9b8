"""A backup that exits with status 0 can be restored, whatever happened to its source's files."""

import os
import shutil
import subprocess

import pytest
from backup_repository import configure_repository
from cluster import Cluster, wait_until
from disk_damage import flip_bit

MIB = 1 << 20


@pytest.fixture(params=["--directory", "--repository"])
def location(request, tmp_path):
    """The options that name the backup."""
    return [request.param, "main" if request.param == "--repository" else tmp_path / "backup"]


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
        configure_repository(source, directory=tmp_path / "backup")
        yield source
    shutil.rmtree(tmp_path)


def list_stored_files(cluster):
    directory = cluster.directory.parent / "backup"
    return [*directory.glob("checkpoint"), *directory.glob("files/*")]


def start_backup(cluster, location, stored_size):
    """Returns the command's process once it has written over `stored_size` bytes."""
    command = [cluster.binary_directory / "quorate", "backup", "--config"]
    process = subprocess.Popen([*command, cluster.configuration_path, *location])
    wait_until(
        lambda: sum(path.stat().st_size for path in list_stored_files(cluster)) > stored_size,
        "the backup progresses",
    )
    return process


def run_backup(cluster, location):
    result = cluster.run_command("backup", *location, check=False)
    print(result.stdout, result.stderr)
    return result.returncode


def list_table_files(cluster):
    return list(cluster.nodes[0].data_directory.glob("storage/database-*/*.table"))


def find_largest_table_file(cluster):
    return max(list_table_files(cluster), key=lambda path: path.stat().st_size)


def check_backup(cluster, location, exit_status):
    """The command may fail with status 1. Otherwise its backup must hold every row."""
    assert exit_status in (0, 1)
    if exit_status == 1:
        return
    with Cluster(cluster.directory.parent / "target", node_count=1) as target:
        node = target.nodes[0]
        configure_repository(target, directory=cluster.directory.parent / "backup")
        result = target.run_command("restore", "--node", node.name, *location, check=False)
        assert result.returncode == 0, f"backup exited with 0, but restore says {result.stderr}"
        target.start_nodes()
        assert node.execute_sql("SELECT count(md5(image)) FROM labels") == [(640,)]


def check_resumed_backup(cluster, location):
    """The node's table files are intact, so at least a backup that begins again succeeds."""
    exit_status = run_backup(cluster, location)
    if exit_status == 1:
        exit_status = run_backup(cluster, location)
    assert exit_status == 0
    check_backup(cluster, location, exit_status)


@pytest.mark.parametrize("is_during_backup", [True, False], ids=["during", "control_before"])
def test_block_that_is_damaged_during_backup_fails_it(cluster, location, is_during_backup):
    """One bit near the end of each large file flips, after the node has verified that file."""
    paths = [path for path in list_table_files(cluster) if path.stat().st_size > MIB]
    # A repository stores a file only when it is whole, and the manifest comes first.
    stored_size = 4 * MIB if "--directory" in location else 0
    process = start_backup(cluster, location, stored_size) if is_during_backup else None
    for path in paths:
        flip_bit(path, path.stat().st_size * 9 // 10)
    check_backup(cluster, location, process.wait() if process else run_backup(cluster, location))


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged", "control"])
def test_resumed_backup_keeps_no_bytes_of_damaged_block(cluster, location, is_damaged):
    """The block is damaged before the first attempt, and readable again before the second."""
    node = cluster.nodes[0]
    path = find_largest_table_file(cluster)
    offset = path.stat().st_size // 100
    with path.open("rb") as file:
        marker = os.pread(file.fileno(), 32, offset + 1)
    if is_damaged:
        flip_bit(path, offset)
    process = start_backup(cluster, location, 0)
    if "--directory" in location:
        (stored_path,) = list_stored_files(cluster)
        wait_until(lambda: marker in stored_path.read_bytes()[:-MIB], "the block is stored")
    node.stop_process()
    assert process.wait() == 1
    if is_damaged:
        flip_bit(path, offset)
    cluster.start_nodes()
    cluster.verify_data()
    check_resumed_backup(cluster, location)


@pytest.mark.parametrize("size_change", ["larger", "smaller", "control"])
def test_damaged_lease_does_not_corrupt_resumed_backup(cluster, location, size_change):
    """One bit of a file's size flips in storage/temporary-checkpoint-*/lease."""
    node = cluster.nodes[0]
    process = start_backup(cluster, location, 4 * MIB if "--directory" in location else 0)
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
    check_resumed_backup(cluster, location)


@pytest.mark.parametrize("location", ["--repository"], indirect=True)
def test_later_backup_reuses_no_bytes_of_damaged_block(cluster, location):
    """A bit flips after the node has verified its file, and flips back before the next backup."""
    path = find_largest_table_file(cluster)
    times = path.stat().st_atime_ns, path.stat().st_mtime_ns
    offset = path.stat().st_size * 9 // 10

    def flip_bit_without_write():
        flip_bit(path, offset)
        os.utime(path, ns=times)

    process = start_backup(cluster, location, 0)
    flip_bit_without_write()
    assert process.wait() == 1
    flip_bit_without_write()
    cluster.nodes[0].stop_process()
    cluster.start_nodes()
    check_resumed_backup(cluster, location)
