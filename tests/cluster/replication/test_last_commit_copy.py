"""The only intact copy of an acknowledged commit is never truncated."""

import os
import re
import shutil
import signal
from types import SimpleNamespace

import pytest
from cluster import get_release_directory
from dev_cluster import require_root
from disk_damage import flip_bit, roll_back_in_place
from log_segments import read_segment_payload, to_file_offset
from node_operations import (
    confirm_node,
    get_data_directory,
    get_log_path,
    get_sequencer_and_followers,
    run_command,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import poll_until
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes
from runtime_records import drop_runtime_record
from sql_workloads import select_ids
from volume import restart_on_volumes

DIVERGENCE_ERROR = re.compile(r"^\S+ error the logs have diverged.* entries \d+ to \d+", re.M)
BATCH_HEADER_SIZE = 42
# For Volume.lose_power: no unsynced page survives.
PAGE_DISCARDING_GENERATOR = SimpleNamespace(random=lambda: 1.0)


def kill_one_follower(cluster):
    """Kills one of three nodes. Returns (sequencer, running follower, killed follower)."""
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY, label text)")
    sequencer, follower, stale_node = get_sequencer_and_followers(cluster)
    signal_until_exit(cluster, stale_node, signal.SIGKILL)
    assert poll_until(lambda: len(cluster.get_status(follower)["members"]) == 2, 30)
    return sequencer, follower, stale_node


def insert_row(cluster, node):
    assert wait_until_synced(cluster, [node]), cluster.get_states()
    cluster.open_connection(node).execute("INSERT INTO t VALUES (1, 'acknowledged')")


def wait_for_row(cluster):
    for node in range(3):
        assert poll_until(lambda node=node: select_ids(cluster, node) == [1], 20), (
            f"{node=} {select_ids(cluster, node)=} {cluster.get_states()=}"
        )


@pytest.mark.parametrize(
    ("is_corrupted", "loses_power"),
    [(True, True), (True, False), (False, True)],
    ids=["corruption_and_power_loss", "control_corruption", "control_power_loss"],
)
def test_commit_survives_corruption_of_last_log_write(start_cluster, is_corrupted, loses_power):
    require_root()
    cluster = start_cluster()
    volumes = restart_on_volumes(cluster)
    sequencer, follower, stale_node = kill_one_follower(cluster)
    insert_row(cluster, sequencer)
    cluster.send_signal(sequencer, signal.SIGKILL)
    signal_until_exit(cluster, follower, signal.SIGKILL)
    if loses_power:
        volumes[follower].lose_power(PAGE_DISCARDING_GENERATOR)
    segment_path = max(get_data_directory(cluster, follower).glob("log/*.segment"))
    contents = read_segment_payload(segment_path).rstrip(b"\0")
    offset = contents.rindex(b"acknowledged")
    assert len(contents) - offset < len("acknowledged") + BATCH_HEADER_SIZE, "a later write exists"
    if is_corrupted:
        flip_bit(segment_path, to_file_offset(offset))

    start_node(cluster, follower)
    start_node(cluster, stale_node)
    if loses_power:
        confirm_node(cluster, follower)
    timeout_s = 5 if is_corrupted else 20
    assert bool(wait_until_synced(cluster, [follower, stale_node], timeout_s)) != is_corrupted
    assert poll_until(lambda: cluster.get_status(sequencer)["state"] == "exited", 20)
    start_node(cluster, sequencer)
    wait_for_row(cluster)


def copy_data_directory(cluster, node, copy_directory):
    """Returns the node's data directory, which it copies while the node is paused."""
    data_directory = get_data_directory(cluster, node)
    cluster.send_signal(node, signal.SIGSTOP)
    shutil.copytree(data_directory, copy_directory)
    cluster.send_signal(node, signal.SIGCONT)
    return data_directory


@pytest.mark.parametrize(
    ("sequencer_signal", "is_epoch_forgotten"),
    [(signal.SIGKILL, False), (signal.SIGTERM, False), (signal.SIGKILL, True)],
    ids=["killed", "stopped", "forgotten_epoch"],
)
@pytest.mark.parametrize("is_falsely_confirmed", [False, True], ids=["unattended", "confirmed"])
def test_commit_survives_rollback_in_place(
    start_cluster, tmp_path, sequencer_signal, is_epoch_forgotten, is_falsely_confirmed
):
    """Two nodes commit a row. One is rolled back; only an operator can make it fork the log."""
    cluster = start_cluster()
    intact_node, rolled_back_node, stale_node = kill_one_follower(cluster)
    data_directory = copy_data_directory(cluster, rolled_back_node, tmp_path / "snapshot")
    if is_epoch_forgotten:
        signal_until_exit(cluster, intact_node, signal.SIGKILL)
        start_node(cluster, intact_node)
    insert_row(cluster, intact_node)
    signal_until_exit(cluster, intact_node, sequencer_signal)
    signal_until_exit(cluster, rolled_back_node, signal.SIGKILL)
    roll_back_in_place(data_directory, tmp_path / "snapshot")
    drop_runtime_record(data_directory)
    start_node(cluster, rolled_back_node)
    start_node(cluster, stale_node)
    assert poll_until(lambda: cluster.get_status(stale_node).get("quorum_wait"), 60)
    if not is_falsely_confirmed:
        assert not wait_until_synced(cluster, [stale_node], timeout_s=5)
        start_node(cluster, intact_node)
        wait_for_row(cluster)
        return
    confirm_node(cluster, rolled_back_node)
    assert wait_until_synced(cluster, [rolled_back_node, stale_node], 60), cluster.get_states()

    start_node(cluster, intact_node)
    log_path = get_log_path(cluster, intact_node)
    assert poll_until(lambda: DIVERGENCE_ERROR.search(log_path.read_text()), 60)
    assert not wait_until_synced(cluster, [intact_node], timeout_s=3)

    cluster.run_dev("down")
    for node in (rolled_back_node, stale_node):
        shutil.rmtree(get_data_directory(cluster, node))
    name = cluster.nodes[intact_node]["name"]
    run_command(cluster, "recover", "--node", name, "--confirm", "dev")
    cluster.run_dev("up")
    wait_for_row(cluster)


def test_commit_survives_rollback_to_new_inodes(start_cluster, tmp_path):
    """The control: a copy is recognised, so it completes no quorum."""
    cluster = start_cluster()
    intact_node, rolled_back_node, stale_node = kill_one_follower(cluster)
    data_directory = copy_data_directory(cluster, rolled_back_node, tmp_path / "snapshot")
    insert_row(cluster, intact_node)
    for node in (intact_node, rolled_back_node):
        signal_until_exit(cluster, node, signal.SIGKILL)
    data_directory.rename(data_directory.with_name("replaced"))
    shutil.copytree(tmp_path / "snapshot", data_directory)
    start_node(cluster, rolled_back_node)
    start_node(cluster, stale_node)
    assert not wait_until_synced(cluster, [rolled_back_node, stale_node], timeout_s=5)
    start_node(cluster, intact_node)
    wait_for_row(cluster)


@pytest.mark.parametrize("is_log_evicted", [True, False], ids=["evicted_log", "control"])
def test_rollback_is_detected_during_upgrade(start_cluster, tmp_path, is_log_evicted):
    """Nodes 0 and 2 commit a row. Node 0 is rolled back, and only node 2 runs this release."""
    settings = {"memory_budget_mib": 256, "log_retention_size": "1MiB"}
    cluster = start_release(start_cluster, PREVIOUS_RELEASE, **settings)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY, label text)")
    cluster.execute_setup("CREATE TABLE bulk (body bytea)")
    upgrade_nodes(cluster, [2])
    signal_until_exit(cluster, 1)
    assert wait_until_synced(cluster, [0, 2]), cluster.get_states()
    data_directory = copy_data_directory(cluster, 0, tmp_path / "snapshot")
    insert_row(cluster, 2)
    for node in (2, 0):
        signal_until_exit(cluster, node, signal.SIGKILL)
    roll_back_in_place(data_directory, tmp_path / "snapshot")
    drop_runtime_record(data_directory)
    for node in (0, 1):
        start_node(cluster, node, get_release_directory(PREVIOUS_RELEASE))
        confirm_node(cluster, node)
    assert wait_until_synced(cluster, [0, 1], 60), cluster.get_states()
    if is_log_evicted:
        connection = cluster.open_connection(0)
        for _ in range(100):
            connection.execute("INSERT INTO bulk VALUES (%b)", [os.urandom(1 << 20)])
        key = "first_retained_sequence_number"
        assert poll_until(lambda: all(cluster.get_status(node)[key] > 1 for node in (0, 1)), 90)

    start_node(cluster, 2)

    def is_divergence_logged():
        return DIVERGENCE_ERROR.search(get_log_path(cluster, 2).read_text())

    assert poll_until(
        lambda: is_divergence_logged() or cluster.get_status(2)["state"] == "synced", 60
    )
    assert is_divergence_logged() or select_ids(cluster, 2) == [1]
