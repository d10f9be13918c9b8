"""Restored copies of data directories never join or fork two histories."""

import contextlib
import shutil
import signal
import subprocess
import time

import pytest
from node_operations import (
    add_node,
    append_node,
    get_data_directory,
    restart_node,
    restore_backup,
    run_command,
    stop_node,
    wait_for_state,
)
from outcomes import SUCCESS, fetch_value
from sql_workloads import select_ids


@pytest.mark.parametrize("is_copied_first", [True, False], ids=["copy_before_add", "control"])
def test_old_copy_of_one_node_does_not_form_second_cluster(start_cluster, is_copied_first):
    """A cluster grows from 1 to 3 nodes. Node 0 then starts first, from a copy of its directory."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    data_directory = cluster.directory / "data" / cluster.nodes[0]["name"]

    def copy_directory():
        stop_node(cluster, 0)
        shutil.copytree(data_directory, cluster.directory / "copy")
        restart_node(cluster, 0)
        assert wait_for_state(cluster, 0)

    if is_copied_first:
        copy_directory()
    add_node(cluster, "east-2", port_offset=1)
    add_node(cluster, "east-3", port_offset=2)
    if not is_copied_first:
        copy_directory()
    cluster.execute_setup("INSERT INTO t VALUES (1)")
    cluster.run_dev("down")
    shutil.rmtree(data_directory)
    (cluster.directory / "copy").rename(data_directory)

    restart_node(cluster, 0)
    wait_for_state(cluster, 0, timeout_s=5)
    minority_write = cluster.try_execute(0, "INSERT INTO t VALUES (2)")
    restart_node(cluster, 1)
    restart_node(cluster, 2)
    assert all(wait_for_state(cluster, node) for node in range(3))
    majority_write = cluster.try_execute(1, "INSERT INTO t VALUES (3)")
    query = "SET quorate.read_consistency = 'linearizable'; SELECT id FROM t ORDER BY id"
    rows = [cluster.try_execute(node, query).rows for node in range(3)]
    assert minority_write.sqlstate != SUCCESS and rows == [[(1,), (3,)]] * 3, (
        f"{minority_write.sqlstate=}, {majority_write.sqlstate=}, {rows=}, {cluster.get_states()=}"
    )


@pytest.mark.parametrize("is_emptied", [False, True], ids=["old_directory", "control"])
def test_node_added_again_after_rollback_matches_its_peers(start_cluster, is_emptied):
    """Three nodes return to a file copy that was made before node 3 was added."""
    cluster = start_cluster(memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    cluster.run_dev("down")
    shutil.copytree(cluster.directory / "data", cluster.directory / "copy")
    cluster.run_dev("up")
    added_node = append_node(cluster, "east-2")
    cluster.execute_setup("INSERT INTO t VALUES (1)")
    epochs = [cluster.get_status(0)["epoch"]]
    stop_node(cluster, added_node)
    for node in range(3):
        cluster.send_signal(node, signal.SIGKILL)
    cluster.run_dev("down")

    for node in range(3):
        shutil.rmtree(get_data_directory(cluster, node))
        (cluster.directory / "copy" / cluster.nodes[node]["name"]).rename(
            get_data_directory(cluster, node)
        )
        restart_node(cluster, node)
    assert wait_for_state(cluster, 0)
    connection = cluster.open_connection()
    connection.execute("INSERT INTO t VALUES (2)")
    for _ in range(100):  # Passes the last sequence number of added_node.
        connection.execute("INSERT INTO t VALUES (3); DELETE FROM t WHERE id = 3")
    epochs.append(cluster.get_status(0)["epoch"])
    if is_emptied:
        shutil.rmtree(get_data_directory(cluster, added_node))
    restart_node(cluster, added_node)
    with contextlib.suppress(subprocess.TimeoutExpired):
        run_command(cluster, "node", "add", "--node", "east-2", check=False, timeout_s=20)
    ids = select_ids(cluster, added_node)
    assert ids in ([2], "08006", "57P03"), (
        f"{ids=}, {select_ids(cluster, 0)=}, {epochs=}, {cluster.get_states()=}"
    )


@pytest.mark.parametrize("is_emptied", [False, True], ids=["original_directory", "control"])
def test_directory_from_before_rollback_is_not_served(start_cluster, is_emptied):
    """All nodes return to a file copy. One follower later starts from its original directory."""
    cluster = start_cluster(memory_budget_mib=256)
    data_directory = cluster.directory / "data"
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    cluster.run_dev("down")
    shutil.copytree(data_directory, cluster.directory / "copy")
    cluster.run_dev("up")
    cluster.execute_setup("INSERT INTO t VALUES (1)")
    original_epoch = cluster.get_status(0)["epoch"]
    for node in range(3):
        cluster.send_signal(node, signal.SIGKILL)
    time.sleep(1)
    data_directory.rename(cluster.directory / "original")
    (cluster.directory / "copy").rename(data_directory)
    cluster.run_dev("up")
    inserts = ["INSERT INTO t VALUES (3); DELETE FROM t WHERE id = 3"] * 50
    cluster.execute_setup("INSERT INTO t VALUES (2)", *inserts)
    assert cluster.get_status(0)["epoch"] != original_epoch

    follower = min(range(3), key=lambda node: cluster.get_status(node)["is_sequencer"])
    stop_node(cluster, follower)
    path = get_data_directory(cluster, follower)
    shutil.rmtree(path)
    if not is_emptied:
        (cluster.directory / "original" / path.name).rename(path)
    restart_node(cluster, follower)
    wait_for_state(cluster, follower)
    ids = select_ids(cluster, follower)
    assert ids in ([2], "08006", "57P03"), f"{ids=}, {cluster.get_states()=}"


@pytest.mark.parametrize("is_rolled_back", [True, False], ids=["rollback", "control_no_rollback"])
def test_archive_does_not_join_two_histories(start_cluster, tmp_path, is_rolled_back):
    """After a rollback of all data directories, archive must refuse or keep one history."""
    cluster = start_cluster()
    backup_directory, data_directory = tmp_path / "backup", cluster.directory / "data"
    cluster.execute_setup(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
        "INSERT INTO accounts VALUES (1, 1000), (2, 1000), (3, 1000)",
    )
    run_command(cluster, "backup", "--directory", backup_directory)
    cluster.run_dev("down")
    shutil.copytree(data_directory, tmp_path / "copy")

    def archive_transfers(destination, transfer_count):
        cluster.run_dev("up")
        connection = cluster.open_connection()
        for _ in range(transfer_count):
            connection.execute(
                "UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -1 ELSE 1 END "
                f"WHERE id IN (1, {destination})"
            )
        run_command(cluster, "archive", "--once", "--directory", backup_directory, check=False)
        cluster.run_dev("down")

    archive_transfers(destination=2, transfer_count=50)
    if is_rolled_back:
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / "copy", data_directory)
    archive_transfers(destination=3, transfer_count=200)

    restore_backup(cluster, backup_directory)
    assert fetch_value(cluster.open_connection(), "SELECT sum(balance) FROM accounts") == 3000
