"""One node's full or stalled disk blocks no other node."""

import contextlib
import os
import random
import shutil
import signal
import subprocess

import pytest
from dev_cluster import require_root
from node_operations import (
    get_data_directory,
    get_log_path,
    get_sequencer_and_followers,
    read_log_tail,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS, poll_until, try_execute
from sql_workloads import MEBIBYTE, SETTINGS, make_random_bytes_sql

pytestmark = pytest.mark.resource_intensive


def mount_storage_volume(cluster, node, image_path):
    """Moves the directory `storage` of node to its own ext4 file system. Returns its path."""
    require_root()
    path = get_data_directory(cluster, node) / "storage"
    signal_until_exit(cluster, node)
    subprocess.run(["mkfs.ext4", "-q", "-d", path, image_path, "8G"], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, path], check=True)
    cluster.cleanup_stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
    (path / "lost+found").rmdir()
    start_node(cluster, node)
    assert wait_until_synced(cluster, [node])
    return path


def fill_last_disk_and_import(cluster, free_mib):
    """Imports 170 MiB. On 1 GiB, the other nodes would be within 1 MiB of refusing that."""
    for node in (0, 1):
        path = get_data_directory(cluster, node)
        subprocess.run(["mount", "-o", "remount,size=1536m", path], check=True)
    with open(get_data_directory(cluster, 2) / "other-program", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, (1024 - free_mib) * MEBIBYTE)
    connection = cluster.open_connection()
    body = make_random_bytes_sql(10_000)
    statement = f"INSERT INTO imports SELECT i, {body} FROM generate_series(1, 17850) i"
    assert try_execute(connection, statement).sqlstate == SUCCESS


@pytest.mark.parametrize("free_mib", [425, pytest.param(700, id="control_700")])
def test_one_full_disk_does_not_block_writes_on_other_nodes(start_cluster, free_mib):
    """Node 2 has free_mib of its 1 GiB disk free. One transaction inserts 170 MiB."""
    cluster = start_cluster(node_count=3, **SETTINGS)
    cluster.limit_disk_size(1024)
    connection = cluster.execute_setup(
        "CREATE TABLE imports (id int PRIMARY KEY, body bytea)",
        "CREATE TABLE parcels (id int PRIMARY KEY, label text)",
    )
    fill_last_disk_and_import(cluster, free_mib)
    connection.execute("TRUNCATE imports")

    statement = (
        "INSERT INTO parcels SELECT generate_series(1, 1000), repeat('y', 1000) "
        "ON CONFLICT (id) DO UPDATE SET label = excluded.label"
    )
    timeout_count = 0
    for _ in range(40):  # The statement_timeout is 10 s.
        timeout_count += cluster.try_execute(0, statement).sqlstate == "57014"
        assert timeout_count < 6, f"states={cluster.get_states()}, {timeout_count=}"


@pytest.mark.parametrize("free_mib", [425, pytest.param(280, id="control_280")])
def test_node_with_full_disk_discards_its_data_and_rejoins(start_cluster, free_mib):
    """Node 2 has free_mib of its 1 GiB disk free, and needs a snapshot of about 10 MB."""
    cluster = start_cluster(node_count=3, **SETTINGS)
    cluster.limit_disk_size(1024)
    connection = cluster.execute_setup(
        "CREATE TABLE imports (id int PRIMARY KEY, body bytea)",
        "CREATE TABLE parcels (id int PRIMARY KEY, label text)",
        "INSERT INTO parcels SELECT generate_series(1, 1000), repeat('y', 1500)",
    )
    fill_last_disk_and_import(cluster, free_mib)
    connection.execute("TRUNCATE imports")

    def update_row(writer):
        key = random.randint(1, 1000)
        return try_execute(writer, f"UPDATE parcels SET label = label WHERE id = {key}").sqlstate

    def is_synced_after_restart():
        state = cluster.get_status(2)["state"]
        if state == "exited":  # Like the systemd unit.
            cluster.run_dev("restart", "--node", cluster.nodes[2]["name"], check=False)
        return state == "synced"

    with cluster.run_loops(update_row, [0] * 8):
        poll_until(lambda: cluster.get_status(2)["state"] != "synced", 50)
    for _ in range(150):  # Evicts the log that node 2 lacks.
        cluster.try_execute(0, "UPDATE parcels SET label = label")
    assert poll_until(is_synced_after_restart, 140), f"states={cluster.get_states()}"


@pytest.mark.parametrize("keeps_snapshot", [True, pytest.param(False, id="control")])
def test_merges_leave_space_for_the_log(start_cluster, keeps_snapshot):
    """Half of a 450 MB table on a 1 GiB disk is updated while a read-only transaction is open."""
    cluster = start_cluster(node_count=1, **SETTINGS)
    cluster.limit_disk_size(1024)
    writer = cluster.execute_setup("CREATE TABLE parcels (id int PRIMARY KEY, label bytea)")
    label = make_random_bytes_sql(1000)
    offsets = range(0, 450_000, 1000)
    for offset in offsets:
        keys = f"generate_series({offset}, {offset + 999})"
        writer.execute(f"INSERT INTO parcels SELECT i, {label} FROM {keys} i")
    reader = cluster.open_connection()
    reader.execute("BEGIN READ ONLY; SELECT label FROM parcels WHERE id = 1")
    if not keeps_snapshot:
        reader.execute("COMMIT")
    for offset in offsets:
        condition = f"id BETWEEN {offset} AND {offset + 999} AND id % 2 = 0"
        outcome = cluster.try_execute(0, f"UPDATE parcels SET label = label WHERE {condition}")
        if outcome.sqlstate != SUCCESS:  # 53100 is the documented result.
            break
    poll_until(lambda: cluster.get_states() != ["synced"], 40)
    for statement in ["SELECT count(*) FROM parcels", "DELETE FROM parcels WHERE id = 1"]:
        outcome = cluster.try_execute(0, statement)
        assert outcome.sqlstate == SUCCESS, f"{outcome}, states={cluster.get_states()}"


@pytest.mark.parametrize("is_frozen", [True, False], ids=["stalled_flush", "control"])
def test_stalled_flush_on_one_node_does_not_block_other_nodes(start_cluster, tmp_path, is_frozen):
    cluster = start_cluster(memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE labels (id bigserial PRIMARY KEY, image text)")
    sequencer, _, slow_node = get_sequencer_and_followers(cluster)
    path = mount_storage_volume(cluster, slow_node, tmp_path / "storage.img")
    connection = cluster.open_connection(sequencer)
    connection.execute("SET statement_timeout = '20s'")
    insert = "INSERT INTO labels (image) SELECT repeat('x', 4000) FROM generate_series(1, {})"
    with contextlib.ExitStack() as stack:
        if is_frozen:
            subprocess.run(["fsfreeze", "--freeze", path], check=True)
            stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", path], check=True)
        for _ in range(400):  # 80 MB, more than the memory tables hold.
            if try_execute(connection, insert.format(50)).sqlstate != SUCCESS:
                break
        outcome = try_execute(connection, insert.format(1))
        admission = cluster.get_status(sequencer)["admission"]
        assert outcome.sqlstate == SUCCESS, f"{outcome=}, {admission=}, {cluster.get_states()}"


def test_node_whose_flush_has_no_space_stops_cleanly(start_cluster):
    cluster = start_cluster(node_count=3, **SETTINGS)
    cluster.limit_disk_size(1024)
    cluster.execute_setup("CREATE TABLE imports (id int PRIMARY KEY, body bytea)")
    fill_last_disk_and_import(cluster, 425)
    assert poll_until(lambda: "No space left" in read_log_tail(cluster, 2, 50), 60)

    signal_until_exit(cluster, 2)

    assert read_log_tail(cluster, 2, 1).endswith("stopped")


def test_large_copies_of_truncated_entries_give_way_on_a_full_disk(start_cluster):
    """On a disk of 512 MiB, the log needs 43 MiB of free space, and new rows need 128 MiB."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    cluster.limit_disk_size(512)
    connection = cluster.execute_setup("CREATE TABLE t (id int)")
    insert = "INSERT INTO t VALUES (1)"
    data_directory = get_data_directory(cluster, 0)
    paths = [data_directory / f"log/truncated-{epoch:020}-{1:020}" for epoch in (1, 2, 3)]
    for path, size in zip(paths, (1000, 150 * MEBIBYTE, 30 * MEBIBYTE), strict=True):
        path.write_bytes(bytes(size))

    with open(data_directory / "other-program", "wb") as file:
        free_size = shutil.disk_usage(data_directory).free
        os.posix_fallocate(file.fileno(), 0, free_size - 100 * MEBIBYTE)
        assert poll_until(lambda: try_execute(connection, insert).sqlstate == "53100", 30)
        assert all(path.exists() for path in paths)
        os.posix_fallocate(file.fileno(), 0, free_size - 30 * MEBIBYTE)

    assert poll_until(lambda: paths[1].name in get_log_path(cluster, 0).read_text(), 30)
    assert poll_until(lambda: try_execute(connection, insert).sqlstate == SUCCESS, 30)
    assert [path.exists() for path in paths] == [True, False, True]


def test_log_is_evicted_before_copies_of_truncated_entries(start_cluster):
    """Another program takes the free space between two passes of the disk maintenance."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    cluster.limit_disk_size(640)
    connection = cluster.execute_setup("CREATE TABLE t (body bytea)")
    data_directory = get_data_directory(cluster, 0)
    copy_path = data_directory / f"log/truncated-{1:020}-{1:020}"
    copy_path.write_bytes(bytes(2 * MEBIBYTE))
    for _ in range(15):
        for _ in range(10):
            connection.execute("INSERT INTO t VALUES (%b)", [os.urandom(MEBIBYTE)])
        connection.execute("TRUNCATE t")
    # A clean stop flushes the storage, so that the whole log can be evicted.
    signal_until_exit(cluster, 0)
    start_node(cluster, 0)
    assert wait_until_synced(cluster, [0])

    cluster.send_signal(0, signal.SIGSTOP)
    with open(data_directory / "other-program", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(data_directory).free - 30 * MEBIBYTE)
    cluster.send_signal(0, signal.SIGCONT)

    assert poll_until(lambda: shutil.disk_usage(data_directory).free > 80 * MEBIBYTE, 30)
    assert poll_until(lambda: cluster.try_execute(0, "TRUNCATE t").sqlstate == SUCCESS, 30)
    assert copy_path.exists()
