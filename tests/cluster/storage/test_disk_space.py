"""Nodes whose disks fill with rows, log and temporary files."""

import contextlib
import itertools
import os
import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest
from cluster import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")

DISK_SIZE = 640 << 20
CREATE_BLOBS = "CREATE TABLE blobs (id int PRIMARY KEY, body bytea)"
BODY = os.urandom(1 << 20)


@pytest.fixture
def mount_disk():
    """A function that mounts a node's data directory with the given arguments of mount.

    Request it before create_cluster, so that the nodes stop before their disks are unmounted.
    """
    with contextlib.ExitStack() as stack:

        def mount_directory(node, *arguments):
            node.data_directory.mkdir(parents=True)
            subprocess.run(["mount", *arguments, node.data_directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", node.data_directory], check=True)

        yield mount_directory


@pytest.fixture
def start_small_cluster(mount_disk, create_cluster):
    def start_cluster(node_count, **settings):
        cluster = create_cluster(node_count=node_count, settings=settings)
        for node in cluster.nodes:
            mount_disk(node, "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs")
        cluster.initialize_cluster().nodes[0].execute_sql(CREATE_BLOBS)
        return cluster

    return start_cluster


def write_blob(connection, key):
    upsert = "INSERT INTO blobs VALUES (%s, %b) ON CONFLICT (id) DO UPDATE SET body = excluded.body"
    # An unchanged value would not be written again.
    connection.execute(upsert, [key, os.urandom(8) + BODY[8:]])


def try_write_blob(connection, key):
    try:
        write_blob(connection, key)
    except psycopg.errors.DiskFull:
        return False
    return True


def test_full_disks_refuse_new_rows_and_allow_their_removal(start_small_cluster):
    cluster = start_small_cluster(node_count=3)
    for node in cluster.nodes:
        (node.data_directory / "filler").write_bytes(bytes(DISK_SIZE // 2))
    with cluster.nodes[0].open_connection() as connection:
        with pytest.raises(psycopg.errors.DiskFull, match=r"the disk of node \w+-1 is full"):
            for row_count in itertools.count():
                write_blob(connection, row_count)
        assert row_count * len(BODY) > DISK_SIZE / 16
        for key, node in enumerate(cluster.nodes):
            assert node.execute_sql("SELECT count(*) FROM blobs") == [(row_count - key,)]
            node.execute_sql("DELETE FROM blobs WHERE id = %s", [key])
        connection.execute("TRUNCATE blobs")
        for key in range(row_count // 2):
            wait_until(lambda key=key: try_write_blob(connection, key), "the space is reused")
    cluster.verify_data()


def test_a_delete_spills_to_a_bounded_part_of_the_reserve(start_small_cluster):
    node = start_small_cluster(node_count=1, memory_budget="256MiB").nodes[0]
    node.execute_sql("CREATE TABLE items (id int PRIMARY KEY, price int)")
    node.execute_sql("CREATE INDEX ON items (price)")
    # One large INSERT would leave temporary files, which are released asynchronously.
    for offset in range(0, 600_000, 50_000):
        node.execute_sql(
            f"INSERT INTO items SELECT {offset} + i, i FROM generate_series(1, 50000) i"
        )

    def get_free_size():
        return shutil.disk_usage(node.data_directory).free

    new_data_limit = DISK_SIZE // 4
    filler_size = get_free_size() - new_data_limit + (1 << 20)
    (node.data_directory / "filler").write_bytes(bytes(filler_size))
    with pytest.raises(psycopg.errors.DiskFull) as refusal:
        node.execute_sql("DELETE FROM items")
    assert "in smaller transactions, or use TRUNCATE" in refusal.value.diag.message_hint
    wait_until(lambda: get_free_size() > 0.9 * new_data_limit, "the temporary files are released")
    # These writes exceed the 32 MiB of memory for uncommitted writes.
    node.execute_sql("DELETE FROM items WHERE id <= 200000")
    assert node.execute_sql("SELECT count(*) FROM items") == [(400_000,)]
    assert "log writes suspended" not in node.read_log()


def test_a_full_disk_cancels_an_index_build(start_small_cluster):
    node = start_small_cluster(node_count=1).nodes[0]
    node.execute_sql("INSERT INTO blobs SELECT generate_series(1, 1000)")
    (node.data_directory / "filler").write_bytes(bytes(DISK_SIZE * 4 // 5))
    wait_until(lambda: node.get_metrics()["quorate_disk_available_bytes"] == 0, "the disk is full")
    with pytest.raises(psycopg.errors.DiskFull):
        node.execute_sql("CREATE INDEX cancelled ON blobs (body)")
    assert node.execute_sql("SELECT 1 FROM pg_class WHERE relname = 'cancelled'") == []


def test_the_retained_log_yields_to_rows(start_small_cluster):
    node = start_small_cluster(node_count=1).nodes[0]
    with node.open_connection() as connection:
        for index in range(DISK_SIZE // len(BODY)):
            write_blob(connection, index % 4)


def test_temporary_files_leave_room_for_commits(start_small_cluster):
    node = start_small_cluster(node_count=1).nodes[0]
    query = "SELECT repeat(md5(i::text), 1000) FROM generate_series(1, 2000) i ORDER BY 1"
    with contextlib.ExitStack() as stack:
        with pytest.raises(psycopg.errors.DiskFull, match="temporary file"):
            for _ in range(20):
                connection = stack.enter_context(node.open_connection(autocommit=False))
                connection.execute("SET quorate.statement_memory_limit = '4MB'")
                connection.execute(f"DECLARE sorted CURSOR FOR {query}; FETCH sorted")
        write_blob(stack.enter_context(node.open_connection()), 0)


@pytest.mark.skipif("btrfs" not in Path("/proc/filesystems").read_text(), reason="needs btrfs")
def test_a_hash_index_on_btrfs_is_never_mapped_writable(mount_disk, create_cluster, tmp_path):
    """A store to such a mapping needs a new block, and gets SIGBUS if the disk is full."""
    cluster = create_cluster(node_count=1)
    node = cluster.nodes[0]
    image_path = tmp_path / "btrfs.img"
    with image_path.open("wb") as image:
        image.truncate(2 << 30)
    subprocess.run(["mkfs.btrfs", "--quiet", image_path], check=True)
    mount_disk(node, "-o", "loop", image_path)
    image_path.unlink()
    cluster.initialize_cluster()
    series = "SELECT i % 20000 FROM generate_series(1, {}) i"
    query = f"{series.format(50_000)} EXCEPT ALL {series.format(30_000)}"
    with node.open_connection(autocommit=False) as connection:
        connection.execute("SET quorate.statement_memory_limit = '1MB'")
        connection.execute(f"DECLARE remaining CURSOR FOR {query}; FETCH remaining")
        process_directory = Path(f"/proc/{node.process.pid}")
        assert "/temporary/" not in (process_directory / "maps").read_text()
        links = (process_directory / "fd").iterdir()
        assert any("/temporary/array-" in os.path.realpath(link) for link in links)
        assert connection.execute("MOVE ALL FROM remaining").rowcount == 19_999
