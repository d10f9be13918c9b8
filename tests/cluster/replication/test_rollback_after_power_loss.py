"""A node that failed right after a commit keeps it when a rolled-back quorum lacks it."""

import shutil
import signal
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from dev_cluster import require_root
from log_segments import read_segment_payload
from node_operations import (
    confirm_node,
    get_data_directory,
    get_log_path,
    get_sequencer_and_followers,
    restart_node,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS, poll_until, try_execute
from runtime_records import drop_runtime_record
from sql_workloads import select_ids
from volume import restart_on_volumes

ROW_TEXT = "the only copy of this row"


def start_intact_node_last(cluster, intact_node, stale_node):
    log_path = get_log_path(cluster, stale_node)
    assert poll_until(lambda: "the quorum waits for" in log_path.read_text(), 60)
    assert cluster.get_status(stale_node)["state"] == "non_primary"
    restart_node(cluster, intact_node)
    for node in range(3):
        assert poll_until(lambda node=node: select_ids(cluster, node) == [1], 60), f"{node=}"


@pytest.mark.parametrize("loses_power", [True, False], ids=["power_loss", "control"])
def test_commit_survives_rollback_in_place_after_power_loss(start_cluster, tmp_path, loses_power):
    """Two nodes commit a row. One of them is rolled back, and starts beside the third."""
    require_root()
    cluster = start_cluster()
    volumes = restart_on_volumes(cluster)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    intact_node, rolled_back_node, stale_node = get_sequencer_and_followers(cluster)
    signal_until_exit(cluster, stale_node, signal.SIGKILL)
    assert poll_until(lambda: len(cluster.get_status(rolled_back_node)["members"]) == 2, 30)
    data_directory = get_data_directory(cluster, rolled_back_node)
    cluster.send_signal(rolled_back_node, signal.SIGSTOP)
    shutil.copytree(data_directory, tmp_path / "snapshot")
    cluster.send_signal(rolled_back_node, signal.SIGCONT)
    assert wait_until_synced(cluster, [intact_node, rolled_back_node]), cluster.get_states()

    cluster.open_connection(intact_node).execute("INSERT INTO t VALUES (1)")
    for node in (intact_node, rolled_back_node):
        signal_until_exit(cluster, node, signal.SIGKILL)
    if loses_power:
        volumes[intact_node].lose_power(SimpleNamespace(random=lambda: 1.0))
    shutil.copytree(tmp_path / "snapshot", data_directory, dirs_exist_ok=True)
    drop_runtime_record(data_directory)
    start_node(cluster, rolled_back_node)
    start_node(cluster, stale_node)
    start_intact_node_last(cluster, intact_node, stale_node)


def roll_back_origin_of_unlearned_commit(start_cluster, tmp_path):
    """The sequencer is killed while the acknowledgement of the commit's origin is on its way.

    Returns the cluster, the stopped sequencer, the rolled-back origin and the stale node.
    """
    cluster = start_cluster(emulate_network=True)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY, body text)")
    stale_node = get_sequencer_and_followers(cluster)[-1]
    signal_until_exit(cluster, stale_node, signal.SIGKILL)
    nodes = [node for node in range(3) if node != stale_node]
    for round_trip_ms in (100, 200):
        site = cluster.nodes[nodes[0]]["site"]
        cluster.set_network("--site", site, "--round-trip-ms", str(round_trip_ms))
        time.sleep(1)
    assert wait_until_synced(cluster, nodes), cluster.get_states()
    intact_node, origin = sorted(nodes, key=lambda n: not cluster.get_status(n)["is_sequencer"])
    connection = cluster.open_connection(origin)
    data_directory = get_data_directory(cluster, origin)
    cluster.send_signal(origin, signal.SIGSTOP)
    shutil.copytree(data_directory, tmp_path / "snapshot")
    cluster.send_signal(origin, signal.SIGCONT)
    insert = f"INSERT INTO t VALUES (1, '{ROW_TEXT}') ON CONFLICT (id) DO UPDATE SET id = 1"
    assert poll_until(lambda: try_execute(connection, insert).sqlstate == SUCCESS, 30)
    for node in (intact_node, origin):
        signal_until_exit(cluster, node, signal.SIGKILL)
    shutil.copytree(tmp_path / "snapshot", data_directory, dirs_exist_ok=True)
    drop_runtime_record(data_directory)
    cluster.set_network("--heal")
    for node in (origin, stale_node):
        restart_node(cluster, node)
    return cluster, intact_node, origin, stale_node


def test_commit_survives_rollback_of_its_origin(start_cluster, tmp_path):
    cluster, node, _, stale_node = roll_back_origin_of_unlearned_commit(start_cluster, tmp_path)
    start_intact_node_last(cluster, node, stale_node)


def test_truncated_commit_is_saved_and_reported(start_cluster, tmp_path):
    """The operator falsely confirms the rolled-back node."""
    cluster, node, *other_nodes = roll_back_origin_of_unlearned_commit(start_cluster, tmp_path)
    confirm_node(cluster, other_nodes[0])
    assert wait_until_synced(cluster, other_nodes, 60), cluster.get_states()
    restart_node(cluster, node)

    def has_diverged():
        return "the logs have diverged" in get_log_path(cluster, node).read_text()

    assert poll_until(lambda: has_diverged() or cluster.get_status(node)["state"] == "synced", 60)
    is_divergence_logged = has_diverged()
    log_directory = get_data_directory(cluster, node) / "log"
    paths = log_directory.glob("*.segment" if is_divergence_logged else "truncated-*")
    read_contents = read_segment_payload if is_divergence_logged else Path.read_bytes
    names = [path.name for path in paths if ROW_TEXT.encode() in read_contents(path)]
    assert names
    assert is_divergence_logged or names[0] in get_log_path(cluster, node).read_text()
