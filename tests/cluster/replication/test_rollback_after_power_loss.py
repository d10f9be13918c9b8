"""A node that failed right after a commit keeps it when a rolled-back quorum lacks it."""

import shutil
import signal
import time
from types import SimpleNamespace

import pytest
from dev_cluster import require_root
from node_operations import (
    get_data_directory,
    get_log_path,
    get_sequencer_and_followers,
    restart_node,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS, poll_until, try_execute
from sql_workloads import select_ids
from volume import Volume

ROW_TEXT = "the only copy of this row"


@pytest.mark.parametrize("loses_power", [True, False], ids=["power_loss", "control"])
def test_rollback_in_place_is_detected_after_power_loss(start_cluster, tmp_path, loses_power):
    """Two nodes commit a row. One of them is rolled back, and forms a quorum with the third."""
    require_root()
    cluster = start_cluster()
    cluster.run_dev("down")
    volumes = []
    for node in range(3):
        shutil.rmtree(get_data_directory(cluster, node))
        volumes.append(Volume(get_data_directory(cluster, node)))
        cluster.cleanup_stack.callback(volumes[-1].remove_volume)
    cluster.run_dev("up")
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
    start_node(cluster, rolled_back_node)
    start_node(cluster, stale_node)
    assert wait_until_synced(cluster, [rolled_back_node, stale_node], 60), cluster.get_states()
    start_node(cluster, intact_node)

    def is_divergence_logged():
        return "the logs have diverged" in get_log_path(cluster, intact_node).read_text()

    assert poll_until(
        lambda: is_divergence_logged() or cluster.get_status(intact_node)["state"] == "synced", 60
    )
    ids = select_ids(cluster, intact_node)
    assert is_divergence_logged() or ids == [1], f"{ids=}"


def roll_back_origin_of_unlearned_commit(start_cluster, tmp_path):
    """The sequencer is killed while the acknowledgement of the commit's origin is on its way.

    Returns the cluster, the sequencer, and whether that node reports diverged logs.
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
    cluster.set_network("--heal")
    for node in (origin, stale_node):
        restart_node(cluster, node)
    assert wait_until_synced(cluster, [origin, stale_node], 60), cluster.get_states()
    restart_node(cluster, intact_node)

    def is_divergence_logged():
        return "the logs have diverged" in get_log_path(cluster, intact_node).read_text()

    assert poll_until(
        lambda: is_divergence_logged() or cluster.get_status(intact_node)["state"] == "synced", 60
    )
    return cluster, intact_node, is_divergence_logged()


@pytest.mark.known_bug("no disk tells this commit from an unacknowledged entry", strict=False)
def test_rollback_of_origin_is_detected(start_cluster, tmp_path):
    _, _, is_divergence_logged = roll_back_origin_of_unlearned_commit(start_cluster, tmp_path)
    assert is_divergence_logged


def test_truncated_commit_is_saved_and_reported(start_cluster, tmp_path):
    cluster, node, is_divergence_logged = roll_back_origin_of_unlearned_commit(
        start_cluster, tmp_path
    )
    log_directory = get_data_directory(cluster, node) / "log"
    paths = log_directory.glob("*.segment" if is_divergence_logged else "truncated-*")
    names = [path.name for path in paths if ROW_TEXT.encode() in path.read_bytes()]
    assert names
    assert is_divergence_logged or names[0] in get_log_path(cluster, node).read_text()
