"""A node that lost power right after a commit keeps it when a rolled-back quorum lacks it."""

import shutil
import signal
from types import SimpleNamespace

import pytest
from dev_cluster import require_root
from node_operations import (
    get_data_directory,
    get_log_path,
    get_sequencer_and_followers,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import poll_until
from sql_workloads import select_ids
from volume import Volume


@pytest.mark.known_bug("the stable position is synced up to 2 s after the commit", strict=False)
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
