"""The only intact copy of an acknowledged commit is never truncated."""

import re
import shutil
import signal
from types import SimpleNamespace

import pytest
from dev_cluster import require_root
from disk_damage import flip_bit
from node_operations import (
    get_data_directory,
    get_log_path,
    get_sequencer_and_followers,
    run_command,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS, poll_until
from sql_workloads import select_ids
from volume import Volume

DIVERGENCE_ERROR = re.compile(r"^\S+ error the logs have diverged.* entries \d+ to \d+", re.M)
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
    statement = "INSERT INTO t VALUES (1, 'acknowledged') ON CONFLICT DO NOTHING"
    assert poll_until(lambda: cluster.try_execute(node, statement).sqlstate == SUCCESS, 60)


def wait_for_row(cluster):
    for node in range(3):
        assert poll_until(lambda node=node: select_ids(cluster, node) == [1], 60), (
            f"{node=} {select_ids(cluster, node)=} {cluster.get_states()=}"
        )


def test_commit_survives_power_loss_and_corruption_of_last_log_write(start_cluster):
    require_root()
    cluster = start_cluster()
    cluster.run_dev("down")
    volumes = []
    for node in range(3):
        shutil.rmtree(get_data_directory(cluster, node))
        volumes.append(Volume(get_data_directory(cluster, node)))
        cluster.cleanup_stack.callback(volumes[-1].remove_volume)
    cluster.run_dev("up")
    sequencer, follower, stale_node = kill_one_follower(cluster)
    insert_row(cluster, sequencer)
    signal_until_exit(cluster, follower, signal.SIGKILL)
    signal_until_exit(cluster, sequencer, signal.SIGKILL)
    volumes[follower].lose_power(PAGE_DISCARDING_GENERATOR)
    segment_path = max(get_data_directory(cluster, follower).glob("log/*.segment"))
    flip_bit(segment_path, segment_path.read_bytes().rindex(b"acknowledged"))

    start_node(cluster, follower)
    start_node(cluster, stale_node)
    assert not wait_until_synced(cluster, [follower, stale_node], timeout_s=5)
    start_node(cluster, sequencer)
    wait_for_row(cluster)


@pytest.mark.parametrize(
    ("sequencer_signal", "is_epoch_forgotten"),
    [(signal.SIGKILL, False), (signal.SIGTERM, False), (signal.SIGKILL, True)],
    ids=["killed", "stopped", "forgotten_epoch"],
)
def test_commit_survives_rollback_in_place(
    start_cluster, tmp_path, sequencer_signal, is_epoch_forgotten
):
    """Two nodes commit a row. One of them is rolled back, and forms a quorum with the third."""
    cluster = start_cluster()
    intact_node, rolled_back_node, stale_node = kill_one_follower(cluster)
    data_directory = get_data_directory(cluster, rolled_back_node)
    cluster.send_signal(rolled_back_node, signal.SIGSTOP)
    shutil.copytree(data_directory, tmp_path / "snapshot")
    cluster.send_signal(rolled_back_node, signal.SIGCONT)
    if is_epoch_forgotten:
        signal_until_exit(cluster, intact_node, signal.SIGKILL)
        start_node(cluster, intact_node)
    insert_row(cluster, intact_node)
    signal_until_exit(cluster, intact_node, sequencer_signal)
    signal_until_exit(cluster, rolled_back_node, signal.SIGKILL)
    for path in filter(lambda path: path.is_file(), data_directory.rglob("*")):
        if not (tmp_path / "snapshot" / path.relative_to(data_directory)).exists():
            path.unlink()
    shutil.copytree(tmp_path / "snapshot", data_directory, dirs_exist_ok=True)
    start_node(cluster, rolled_back_node)
    start_node(cluster, stale_node)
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
