"""ROLLBACK TO recovers from a statement that exceeded a limit on the transaction's writes."""

import os
import shutil
import subprocess

import pytest
from dev_cluster import require_root
from node_operations import get_data_directory
from outcomes import SUCCESS, fetch_value, poll_until, try_execute

LOAD = "INSERT INTO {} SELECT id, repeat('x', 100000) FROM generate_series(1, {}) id"


@pytest.mark.parametrize(
    ("other_row_count", "row_count", "sqlstate"),
    [(600, 600, "53200"), (0, 11_000, "54000")],
    ids=["write_memory", "write_set_size"],
)
def test_savepoint_recovers_from_write_limit(start_cluster, other_row_count, row_count, sqlstate):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, label text)",
        "CREATE TABLE scans (id int PRIMARY KEY, label text)",
        "BEGIN; INSERT INTO parcels VALUES (0); SAVEPOINT batch",
    )
    other = cluster.execute_setup("BEGIN", LOAD.format("scans", other_row_count))
    assert try_execute(connection, LOAD.format("parcels", row_count)).sqlstate == sqlstate
    other.execute("ROLLBACK")

    connection.execute("ROLLBACK TO batch")
    connection.execute("INSERT INTO parcels VALUES (1)")

    assert connection.execute("COMMIT").statusmessage == "COMMIT"
    assert other.execute("TABLE parcels ORDER BY id").fetchall() == [(0, None), (1, None)]


def mount_sparse_disk(cluster, image_path, free_mib):
    """Restarts the node on an empty 64 GiB file system, of which free_mib are free."""
    require_root()
    directory = get_data_directory(cluster, 0)
    cluster.run_dev("down")
    with image_path.open("wb") as image:
        image.truncate(64 << 30)
    options = "lazy_itable_init=1,nodiscard"
    command = ["mkfs.ext4", "-q", "-m0", "-N1000", "-O^has_journal", "-E", options, image_path]
    subprocess.run(command, check=True)
    subprocess.run(["mount", "-o", "loop,noinit_itable", image_path, directory], check=True)
    cluster.cleanup_stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
    (directory / "lost+found").rmdir()
    directory.chmod(0o700)
    cluster.run_dev("up")
    with (directory / "filler").open("wb") as filler:
        filler_size = shutil.disk_usage(directory).free - (free_mib << 20)
        os.posix_fallocate(filler.fileno(), 0, filler_size)


def test_refused_rows_stay_within_memory_budget(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    # That leaves room for rows, but not for temporary files.
    mount_sparse_disk(cluster, tmp_path / "disk.img", free_mib=2400)
    connection = cluster.execute_setup(
        "CREATE TABLE labels (id int PRIMARY KEY, body text)", "BEGIN"
    )
    sqlstates = []
    for row_id in range(500):
        insert = f"INSERT INTO labels VALUES ({row_id}, repeat('x', 1000000))"
        sqlstates.append(try_execute(connection, f"SAVEPOINT a; {insert}; RELEASE a").sqlstate)
        if sqlstates[-1] != SUCCESS:
            connection.execute("ROLLBACK TO a; RELEASE a")

    cluster.assert_memory_within_budget()
    assert set(sqlstates) == {SUCCESS, "53100"}
    (get_data_directory(cluster, 0) / "filler").unlink()
    insert = "SAVEPOINT a; INSERT INTO labels VALUES (-1, 'last')"

    def try_insert():
        is_inserted = try_execute(connection, insert).sqlstate == SUCCESS
        connection.execute("RELEASE a" if is_inserted else "ROLLBACK TO a")
        return is_inserted

    assert poll_until(try_insert, 30)
    connection.execute("COMMIT")
    assert fetch_value(connection, "SELECT count(*) FROM labels") == sqlstates.count(SUCCESS) + 1
    assert fetch_value(connection, "SELECT body FROM labels WHERE id = -1") == "last"
