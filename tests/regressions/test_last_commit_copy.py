"""The only intact copy of an acknowledged commit is never truncated."""

import re
import shutil
import signal
import time

import pytest
from disk_damage import flip_bit
from node_operations import (
    get_data_directory,
    get_log_path,
    get_sequencer_and_followers,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import poll_until
from sql_workloads import read_linearizable

SECTOR_SIZE = 512


def kill_one_follower(cluster):
    """Kills one of three nodes. Returns (sequencer, running follower, killed follower)."""
    cluster.execute_setup("CREATE TABLE scans (id int PRIMARY KEY, label text)")
    sequencer, follower, stale_node = get_sequencer_and_followers(cluster)
    signal_until_exit(cluster, stale_node, signal.SIGKILL)
    assert poll_until(lambda: len(cluster.get_status(follower)["members"]) == 2, 30)
    time.sleep(1)
    return sequencer, follower, stale_node


def start_sequencer_last(cluster, sequencer, follower, stale_node):
    """Returns whether all nodes sync. The first two may refuse clients until sequencer starts."""
    start_node(cluster, follower)
    start_node(cluster, stale_node)
    wait_until_synced(cluster, [follower, stale_node], timeout_s=8)
    start_node(cluster, sequencer)
    return wait_until_synced(cluster, range(3), timeout_s=20)


def get_row_counts(cluster):
    """Returns the row count of `scans` on each node."""
    return [
        read_linearizable(cluster, node, "SELECT count(*) FROM scans")[0][0] for node in range(3)
    ]


def roll_back_follower(cluster, snapshot_directory, keeps_inodes, sequencer_signal):
    """Commits a row on two nodes, stops both, and reverts the follower to before that commit."""
    sequencer, follower, stale_node = kill_one_follower(cluster)
    data_directory = get_data_directory(cluster, follower)
    shutil.copytree(data_directory, snapshot_directory)
    cluster.open_connection(sequencer).execute("INSERT INTO scans VALUES (1, 'acknowledged')")
    time.sleep(5)  # Longer than the interval at which peers record each other's positions.
    signal_until_exit(cluster, follower, signal.SIGKILL)
    signal_until_exit(cluster, sequencer, sequencer_signal)
    if not keeps_inodes:
        data_directory.rename(data_directory.with_name("replaced"))
    shutil.copytree(snapshot_directory, data_directory, dirs_exist_ok=True)
    return sequencer, follower, stale_node


@pytest.mark.known_bug("the last copy of a commit is truncated", strict=False)
@pytest.mark.parametrize(
    ("is_corrupted", "loses_unsynced_write"),
    [(True, True), (True, False), (False, True)],
    ids=["corruption_and_power_loss", "control_corruption", "control_power_loss"],
)
def test_commit_survives_corruption_of_last_log_write(
    start_cluster, is_corrupted, loses_unsynced_write
):
    """The sync marker in sector 0 is written after fdatasync, so a power loss reverts it."""
    cluster = start_cluster()
    sequencer, follower, stale_node = kill_one_follower(cluster)
    connection = cluster.open_connection(sequencer)
    segment_path = max(get_data_directory(cluster, follower).glob("log/*.segment"))
    previous_sequence_number = cluster.get_status(follower)["durable_sequence_number"]
    previous_sector = segment_path.read_bytes()[:SECTOR_SIZE]
    connection.execute("INSERT INTO scans VALUES (1, 'acknowledged')")
    signal_until_exit(cluster, sequencer, signal.SIGKILL)
    time.sleep(0.5)  # /status is published periodically.
    sequence_number = cluster.get_status(follower)["durable_sequence_number"]
    signal_until_exit(cluster, follower, signal.SIGKILL)
    assert sequence_number == previous_sequence_number + 1, "expected exactly one log write"
    if loses_unsynced_write:
        with segment_path.open("r+b") as file:
            file.write(previous_sector)
    if is_corrupted:
        flip_bit(segment_path, segment_path.read_bytes().rindex(b"acknowledged"))
    assert start_sequencer_last(cluster, sequencer, follower, stale_node), cluster.get_states()
    assert get_row_counts(cluster) == [1, 1, 1]


@pytest.mark.known_bug("the last copy of a commit is truncated", strict=False)
@pytest.mark.parametrize("keeps_inodes", [True, False], ids=["in_place", "control_new_inodes"])
def test_commit_survives_rollback_of_one_data_directory(start_cluster, tmp_path, keeps_inodes):
    cluster = start_cluster()
    nodes = roll_back_follower(cluster, tmp_path / "snapshot", keeps_inodes, signal.SIGKILL)
    if start_sequencer_last(cluster, *nodes) or not keeps_inodes:
        assert get_row_counts(cluster) == [1, 1, 1]


@pytest.mark.known_bug("the last copy of a commit is truncated", strict=False)
@pytest.mark.parametrize("keeps_inodes", [True, False], ids=["in_place", "control_new_inodes"])
def test_rollback_of_one_data_directory_causes_no_silent_outage(
    start_cluster, tmp_path, keeps_inodes
):
    """SIGTERM flushes the commit on the sequencer, which then cannot truncate it from its log."""
    cluster = start_cluster()
    nodes = roll_back_follower(cluster, tmp_path / "snapshot", keeps_inodes, signal.SIGTERM)
    is_synced = start_sequencer_last(cluster, *nodes)
    logs = "".join(get_log_path(cluster, node).read_text() for node in nodes)
    has_logged_error = re.search(r"^\S+ (error|critical) ", logs, re.MULTILINE) is not None
    assert is_synced or has_logged_error, f"states={cluster.get_states()}"
