"""A bare quorum with a rebooted node waits, because that node's disk may hide a commit."""

import os
import shutil
import signal
import tempfile
from pathlib import Path

import psycopg
import pytest
from cluster import wait_until
from disk_damage import flip_bit, roll_back_in_place
from runtime_records import PARENT_VARIABLE, drop_runtime_record, list_runtime_records

SECTOR_SIZE = 512


def kill_nodes(nodes, reboots=False):
    for node in nodes:
        node.send_signal(signal.SIGKILL)
    for node in nodes:
        node.wait_for_exit()
        if reboots:
            drop_runtime_record(node.data_directory)


def execute_when_synced(node, statement):
    """Repeats the idempotent statement while the node refuses clients. Returns its rows."""

    def try_statement():
        try:
            return [node.execute_sql(statement)]
        except (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
            return None

    return wait_until(try_statement, f"{node.name} executes {statement}")[0]


def insert_row(node, row_id):
    execute_when_synced(node, f"INSERT INTO t VALUES ({row_id}) ON CONFLICT DO NOTHING")


def assert_rows(nodes, expected_ids):
    for node in nodes:
        rows = execute_when_synced(node, "SELECT id FROM t ORDER BY id")
        assert [row_id for (row_id,) in rows] == expected_ids, node.name


def assert_quorum_waits(nodes, absent_nodes, unconfirmed_nodes):
    expected = [[node.name for node in group] for group in (absent_nodes, unconfirmed_nodes)]
    for node in nodes:

        def is_waiting(node=node):
            status = node.get_status()
            assert status["state"] != "synced"
            wait = status.get("quorum_wait") or {}
            return [wait.get("absent_nodes"), wait.get("unconfirmed_nodes")] == expected

        wait_until(is_waiting, f"{node.name} reports quorum_wait={expected}")
    # The message follows the time for which a starting node postpones an election.
    message = nodes[-1].get_status()["quorum_wait"]["message"]
    wait_until(lambda: f"error {message}\n" in nodes[-1].read_log(), "the wait is logged")
    for node in nodes:
        with pytest.raises(psycopg.OperationalError):
            node.execute_sql("SELECT id FROM t")


@pytest.fixture
def create_cluster_with_table(create_cluster):
    def create(node_count):
        cluster = create_cluster(node_count=node_count).initialize_cluster()
        cluster.nodes[0].execute_sql("CREATE TABLE t (id int PRIMARY KEY)")
        return cluster

    return create


@pytest.mark.parametrize("reboots", [True, False], ids=["rebooted", "same_boot"])
def test_rolled_back_west_and_stale_east_keep_the_commit(
    create_cluster_with_table, tmp_path, reboots
):
    cluster = create_cluster_with_table(5)
    east, central, west = cluster.nodes[:2], cluster.nodes[2:4], cluster.nodes[4]
    kill_nodes(east)
    insert_row(west, 1)
    west.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, west.process.pid, os.WSTOPPED)
    shutil.copytree(west.data_directory, tmp_path / "snapshot")
    west.send_signal(signal.SIGCONT)
    insert_row(central[0], 2)
    kill_nodes([*central, west], reboots)
    roll_back_in_place(west.data_directory, tmp_path / "snapshot")
    shutil.rmtree(tmp_path / "snapshot")

    cluster.start_nodes([*east, west], state="non_primary")
    if reboots:
        assert_quorum_waits([*east, west], central, [west])
    else:
        wait_until(lambda: "cannot vote yet" in east[0].read_log(), "the lost vote is logged")
        assert "was rolled back: the runtime record has" in west.read_log()
    cluster.start_nodes(central[:1])
    assert_rows([*east, central[0], west], [1, 2])


@pytest.mark.parametrize("fault", ["corruption_and_power_loss", "reverted_write"])
def test_commit_survives_loss_of_last_log_write(create_cluster_with_table, fault):
    """Both faults make a synced write look like one that was never completed."""
    cluster = create_cluster_with_table(3)
    intact_node, faulty_node, stale_node = cluster.nodes
    kill_nodes([stale_node])
    insert_row(intact_node, 1)
    segment_path = max(faulty_node.data_directory.glob("log/*.segment"))
    old_contents = segment_path.read_bytes()
    insert_row(intact_node, 2)
    kill_nodes([intact_node, faulty_node], reboots=True)
    contents = segment_path.read_bytes()
    changed_offset = next(
        offset
        for offset in range(SECTOR_SIZE, len(contents))
        if contents[offset : offset + 1] != old_contents[offset : offset + 1]
    )
    with segment_path.open("r+b") as segment:
        if fault == "reverted_write":
            segment.truncate(segment.write(old_contents))
        else:
            segment.write(old_contents[:SECTOR_SIZE])
    if fault != "reverted_write":
        flip_bit(segment_path, changed_offset)

    cluster.start_nodes([faulty_node, stale_node], state="non_primary")

    def has_reported_missing_quorum():
        assert faulty_node.get_status()["state"] != "synced"
        log_text = faulty_node.read_log()
        return "the quorum waits for" in log_text or "cannot vote yet" in log_text

    wait_until(has_reported_missing_quorum, "the faulty node reports that it has no quorum")
    cluster.start_nodes()
    assert_rows(cluster.nodes, [1, 2])


def test_operator_confirms_rebooted_bare_quorum(create_cluster_with_table):
    cluster = create_cluster_with_table(3)
    absent_node, *nodes = cluster.nodes
    insert_row(absent_node, 1)
    kill_nodes(cluster.nodes, reboots=True)
    cluster.start_nodes(nodes, state="non_primary")
    assert_quorum_waits(nodes, [absent_node], nodes)
    warning = cluster.run_command("status").stderr
    assert "waits for east-1" in warning
    assert "`quorate node confirm` for central-1, west-1" in warning
    labels = 'absent_nodes="east-1",unconfirmed_nodes="central-1,west-1"'
    assert nodes[0].get_metrics()[f"quorate_quorum_waiting{{{labels}}}"] == 1

    def confirm_node(name):
        return cluster.run_command("node", "confirm", "--node", name, check=False)

    assert confirm_node(absent_node.name).returncode != 0
    assert "is not in the configuration" in confirm_node("north-1").stderr
    assert "is now confirmed" in confirm_node(nodes[0].name).stdout
    assert "was already confirmed" in confirm_node(nodes[0].name).stdout
    # The attestation outlives the process, and a restart confirms no other node.
    kill_nodes(nodes)
    cluster.start_nodes(nodes, state="non_primary")
    assert_quorum_waits(nodes, [absent_node], nodes[1:])
    assert "is now confirmed" in confirm_node(nodes[1].name).stdout
    insert_row(nodes[0], 2)
    assert_rows(nodes, [1, 2])
    sample_name = 'quorate_quorum_waiting{absent_nodes="",unconfirmed_nodes=""}'
    wait_until(lambda: nodes[0].get_metrics().get(sample_name) == 0, "the wait ends")


def test_running_node_refuses_clients_after_reboot_of_its_only_peer(create_cluster_with_table):
    cluster = create_cluster_with_table(3)
    absent_node, running_node, restarted_node = cluster.nodes
    kill_nodes([absent_node, restarted_node])
    cluster.start_nodes([restarted_node])
    insert_row(running_node, 1)
    kill_nodes([restarted_node], reboots=True)
    restarted_node.start_process()
    running_node.wait_for_state("non_primary")
    assert_quorum_waits([running_node, restarted_node], [absent_node], [restarted_node])
    cluster.start_nodes()
    assert_rows(cluster.nodes, [1])


@pytest.mark.parametrize("fault", ["damaged", "other_node"])
def test_doubtful_record_leaves_node_unconfirmed(create_cluster_with_table, fault):
    cluster = create_cluster_with_table(3)
    absent_node, *nodes = cluster.nodes
    kill_nodes(cluster.nodes)
    (record_path,) = list_runtime_records(nodes[1].data_directory)
    if fault == "damaged":
        flip_bit(record_path, 20)
    else:
        shutil.copyfile(list_runtime_records(absent_node.data_directory)[0], record_path)
    cluster.start_nodes(nodes, state="non_primary")
    assert_quorum_waits(nodes, [absent_node], nodes[1:])
    assert not record_path.exists()


def test_sole_voter_waits_only_for_the_other_nodes_of_its_file(create_cluster_with_table, tmp_path):
    cluster = create_cluster_with_table(1)
    (first_node,) = cluster.nodes
    kill_nodes([first_node], reboots=True)
    shutil.copytree(first_node.data_directory, tmp_path / "snapshot")
    cluster.start_nodes()
    added_node = cluster.define_node("west")
    cluster.write_configuration()
    cluster.start_nodes(state="uninitialized")
    cluster.run_command("node", "add", "--node", added_node.name)
    insert_row(first_node, 1)
    kill_nodes(cluster.nodes, reboots=True)
    roll_back_in_place(first_node.data_directory, tmp_path / "snapshot")
    shutil.rmtree(tmp_path / "snapshot")
    first_node.start_process()
    assert_quorum_waits([first_node], [added_node], [first_node])


def test_runtime_directory_must_be_on_tmpfs(create_cluster):
    cluster = create_cluster(node_count=1)
    (node,) = cluster.nodes
    node.settings["runtime_directory"] = "/proc/quorate"
    cluster.write_configuration()
    result = cluster.run_command("start", "--node", node.name, check=False)
    assert result.returncode != 0
    assert "runtime_directory=/proc/quorate is not on an accessible tmpfs" in result.stderr
    with tempfile.TemporaryDirectory(dir="/dev/shm") as parent:
        node.settings["runtime_directory"] = f"{parent}/node"
        cluster.write_configuration()
        cluster.initialize_cluster()
        assert Path(parent, "node", "record").exists()


def test_node_ignores_a_parent_that_other_users_can_write(create_cluster):
    cluster = create_cluster(node_count=1)
    (node,) = cluster.nodes
    with tempfile.TemporaryDirectory(dir="/dev/shm") as parent:
        Path(parent).chmod(0o777)
        node.environment[PARENT_VARIABLE] = parent
        cluster.initialize_cluster()
        assert not list(Path(parent).iterdir())
    wait_until(lambda: "set runtime_directory" in node.read_log(), "the node logs a warning")


def test_start_removes_runtime_directories_of_deleted_clusters(create_cluster):
    (node,) = create_cluster(node_count=1).initialize_cluster().nodes
    (record_path,) = list_runtime_records(node.data_directory)
    node.stop_process()
    shutil.rmtree(node.data_directory)
    create_cluster(node_count=1).start_nodes(state="uninitialized")
    wait_until(lambda: not record_path.parent.exists(), "the runtime directory is removed")
