"""One rolled-back disk loses no commit: under another path, in an upgrade, or after a growth."""

import os
import shutil
import signal
import tempfile

import pytest
from cluster import BINARY_DIRECTORY, get_release_directory, wait_until
from disk_damage import roll_back_in_place
from node_operations import (
    get_data_directory,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS, poll_until
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes
from runtime_records import drop_runtime_record, list_runtime_records

CREATE_TABLE = "CREATE TABLE t (id int PRIMARY KEY)"
INSERT_ROW = "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING"
# Longer than a start, its wait for absent nodes, and several elections.
ELECTION_TIMEOUT_S = 6


def copy_running_disk(pid, data_directory, snapshot_directory):
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: is_process_stopped(pid), "the node is paused")
        shutil.copytree(data_directory, snapshot_directory)
    finally:
        os.kill(pid, signal.SIGCONT)


def is_process_stopped(pid):
    states = []
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with open(f"/proc/{pid}/task/{thread_id}/stat") as file:
            states.append(file.read().rpartition(")")[2].split()[0])
    return set(states) == {"T"}


@pytest.fixture
def tmpfs_directory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield directory


@pytest.mark.parametrize("change", ["linked_data_directory", "runtime_directory"])
def test_runtime_record_follows_its_node(create_cluster, tmp_path, tmpfs_directory, change):
    cluster = create_cluster(node_count=3).initialize_cluster()
    intact_node, node, stale_node = cluster.nodes
    intact_node.execute_sql(CREATE_TABLE)
    original_text = cluster.configuration_path.read_text()
    line = next(line for line in original_text.splitlines() if f'data/{node.name}"' in line)
    (tmp_path / "link").symlink_to(node.data_directory)
    changed_line = {
        "linked_data_directory": f'data_directory = "{tmp_path / "link"}"',
        "runtime_directory": f'{line}\nruntime_directory = "{tmpfs_directory}"',
    }[change]
    stale_node.kill_process()
    node.stop_process()
    shutil.copytree(node.data_directory, tmp_path / "snapshot")

    # Only a confirmed node completes this bare quorum.
    cluster.configuration_path.write_text(original_text.replace(line, changed_line))
    cluster.start_nodes([node])
    node.execute_sql(INSERT_ROW)
    intact_node.kill_process()
    node.kill_process()
    roll_back_in_place(node.data_directory, tmp_path / "snapshot")
    cluster.configuration_path.write_text(original_text)

    cluster.start_nodes([node, stale_node], state="non_primary")
    wait_until(
        lambda: "was rolled back: the runtime record has" in node.read_log(),
        "the rollback is logged",
    )
    assert len(list_runtime_records(node.data_directory)) == 1


@pytest.mark.parametrize(
    "old_nodes",
    [
        pytest.param([0], id="old_rolled_back_node"),
        pytest.param([1], id="old_stale_node"),
        pytest.param([0, 1], id="old_quorum"),
    ],
)
def test_commit_survives_rollback_during_upgrade(start_cluster, tmp_path, old_nodes):
    """Nodes 0 and 2 commit a row without node 1. Node 0 then returns with an old disk."""
    cluster = start_release(start_cluster, PREVIOUS_RELEASE, memory_budget_mib=256)
    cluster.execute_setup(CREATE_TABLE)
    upgrade_nodes(cluster, [node for node in range(3) if node not in old_nodes])
    data_directory = get_data_directory(cluster, 0)
    copy_running_disk(cluster.get_pid(0), data_directory, tmp_path / "snapshot")
    # The view of its departure gives node 1 the longer log, so it becomes the candidate.
    signal_until_exit(cluster, 1)
    assert poll_until(lambda: cluster.try_execute(2, INSERT_ROW).sqlstate == SUCCESS, 30)
    for node in (0, 2):
        signal_until_exit(cluster, node, signal.SIGKILL)
    roll_back_in_place(data_directory, tmp_path / "snapshot")
    drop_runtime_record(data_directory)

    old_directory = get_release_directory(PREVIOUS_RELEASE)
    for node in (0, 1):
        start_node(cluster, node, old_directory if node in old_nodes else BINARY_DIRECTORY)
    assert not wait_until_synced(cluster, [1], ELECTION_TIMEOUT_S)
    start_node(cluster, 2)
    assert wait_until_synced(cluster, range(3)), cluster.get_states()
    assert cluster.try_execute(1, "TABLE t").rows == [(1,)]


@pytest.fixture
def grown_cluster(create_cluster, tmp_path):
    """One node has grown to three, which hold a row. It is stopped, with its old disk and file."""
    cluster = create_cluster(node_count=1).initialize_cluster()
    (first_node,) = cluster.nodes
    first_node.execute_sql(CREATE_TABLE)
    first_node.stop_process()
    shutil.copytree(first_node.data_directory, tmp_path / "snapshot")
    shutil.copyfile(cluster.configuration_path, tmp_path / "old.toml")
    cluster.start_nodes()
    for site in ("central", "west"):
        node = cluster.define_node(site)
        cluster.write_configuration()
        cluster.start_nodes([node], state="uninitialized")
        cluster.run_command("node", "add", "--node", node.name)
    cluster.wait_until_synced()
    first_node.execute_sql(INSERT_ROW)
    first_node.kill_process()
    roll_back_in_place(first_node.data_directory, tmp_path / "snapshot")
    drop_runtime_record(first_node.data_directory)
    shutil.copyfile(tmp_path / "old.toml", cluster.configuration_path)
    return cluster


@pytest.mark.sanitizer
def test_former_sole_voter_catches_up(grown_cluster):
    first_node = grown_cluster.nodes[0]
    grown_cluster.start_nodes([first_node])
    assert first_node.execute_sql("TABLE t") == [(1,)]


def start_before_contact(cluster):
    """Starts the first node while the others are paused, and resumes them after its election."""
    first_node, *added_nodes = cluster.nodes
    for node in added_nodes:
        node.send_signal(signal.SIGSTOP)
    try:
        first_node.start_process()
        wait_until(first_node.has_started, "the first node runs")
        return poll_until(lambda: first_node.get_status()["state"] == "synced", 60)
    finally:
        for node in added_nodes:
            node.send_signal(signal.SIGCONT)


def test_former_sole_voter_stops_at_first_contact(grown_cluster):
    first_node = grown_cluster.nodes[0]
    start_before_contact(grown_cluster)
    wait_until(lambda: "holds the committed view" in first_node.read_log(), "the view is logged")
    wait_until(lambda: "logs have diverged" in first_node.read_log(), "the divergence is logged")
    assert first_node.get_status()["state"] == "non_primary"
    # The next process waits for the same contact.
    assert not list_runtime_records(first_node.data_directory)


@pytest.mark.known_bug("without a contact, the node cannot know that its cluster has grown")
def test_former_sole_voter_waits_without_contact(grown_cluster):
    assert not start_before_contact(grown_cluster)


def test_removed_node_does_not_stop_sole_voter(create_cluster):
    cluster = create_cluster(node_count=2).initialize_cluster()
    node, removed_node = cluster.nodes
    node.execute_sql(CREATE_TABLE)
    cluster.run_command("node", "remove", "--node", removed_node.name)
    node.kill_process()
    drop_runtime_record(node.data_directory)
    cluster.nodes.remove(removed_node)
    try:
        cluster.write_configuration()
        log_size = len(node.read_log())
        cluster.start_nodes([node])
        wait_until(
            lambda: "is not in the configuration" in node.read_log()[log_size:],
            "the removed node has dialed",
        )
        node.execute_sql(INSERT_ROW)
    finally:
        cluster.nodes.append(removed_node)
