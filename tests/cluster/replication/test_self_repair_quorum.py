"""Self-repair keeps the votes and logs that the quorum needs."""

import os
import shutil
import signal
import time

import pytest
from disk_damage import invert_table_file_byte
from node_operations import (
    evict_closed_segments,
    get_data_directory,
    get_log_path,
    get_sequencer_and_followers,
    read_log_tail,
    restart_node,
    run_command,
    set_weight,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS, execute_with_retry, fetch_value, poll_until, try_execute
from sql_workloads import SCAN_BULK, load_keyed_rows, select_ids


def start_cluster_with_evicted_log(start_cluster, node_count=3, weight=1, **settings):
    """Node 0 has `weight`. No log can restore the table `bulk`."""
    cluster = start_cluster(
        node_count, memory_budget_mib=256, log_retention_size="1MiB", **settings
    )
    set_weight(cluster, 0, weight)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    load_keyed_rows(cluster, 70)
    evict_closed_segments(cluster)
    nodes = range(node_count)
    assert poll_until(
        lambda: all(cluster.get_status(n)["first_retained_sequence_number"] > 1 for n in nodes), 30
    )
    return cluster


def list_incarnations(cluster):
    return [cluster.get_status(node)["incarnation"] for node in range(len(cluster.nodes))]


def wait_for_scan(cluster, node, sqlstate):
    assert poll_until(lambda: cluster.try_execute(node, SCAN_BULK).sqlstate == sqlstate, 60), (
        f"{cluster.get_states()=}\n{read_log_tail(cluster, node, 14)}"
    )


def wait_for_commit(cluster, node):
    statement = "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING"
    assert poll_until(lambda: cluster.try_execute(node, statement).sqlstate == SUCCESS, 60), (
        f"{cluster.get_states()=}\n{read_log_tail(cluster, node, 14)}"
    )


def check_repair(cluster, expected_incarnations):
    """Every node must read all rows and commit, and none may have given up its vote or log."""
    for node in range(len(cluster.nodes)):
        wait_for_scan(cluster, node, SUCCESS)
    for node in range(len(cluster.nodes)):
        wait_for_commit(cluster, node)
        assert not any(get_data_directory(cluster, node).glob("quarantine-*-log"))
    assert list_incarnations(cluster) == expected_incarnations


def damage_stopped_nodes(cluster, nodes):
    cluster.run_dev("down")
    for node in nodes:
        invert_table_file_byte(cluster, node)
    cluster.run_dev("up")


def damage_value(cluster, node, value):
    """Overwrites the start of value in the table files of node."""
    for path in (get_data_directory(cluster, node) / "storage").glob("database-*/*.table"):
        if (offset := path.read_bytes().find(value)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(b"damage")
                os.fsync(file.fileno())


@pytest.mark.parametrize("is_node_stopped", [True, False], ids=["node_stopped", "control"])
def test_verify_keeps_vote_of_node_that_quorum_needs(start_cluster, is_node_stopped):
    """A follower with a damaged block computes its checksum after the other follower stopped."""
    cluster = start_cluster_with_evicted_log(start_cluster)
    incarnations = list_incarnations(cluster)
    sequencer, stopped_node, damaged_node = get_sequencer_and_followers(cluster)
    invert_table_file_byte(cluster, damaged_node)
    # The command would wait for the paused node if its file listed that node.
    tables = cluster.config_path.read_text().split("[[nodes]]")
    del tables[damaged_node + 1]
    partial_config_path = cluster.directory / "partial.toml"
    partial_config_path.write_text("[[nodes]]".join(tables))

    cluster.send_signal(damaged_node, signal.SIGSTOP)
    cluster.run_quorate("verify", "--config", partial_config_path, check=False)
    time.sleep(0.3)
    if is_node_stopped:
        signal_until_exit(cluster, stopped_node)
    cluster.send_signal(damaged_node, signal.SIGCONT)
    # The node may or may not start its repair before it notices that the other one has stopped.
    log_path = get_log_path(cluster, damaged_node)
    assert poll_until(lambda: "storage is damaged" in log_path.read_text(), 60)
    wait_for_commit(cluster, sequencer)
    if is_node_stopped:
        start_node(cluster, stopped_node)
    check_repair(cluster, incarnations)


@pytest.mark.parametrize(
    ("node_count", "weight"), [(2, 1), (3, 2), (3, 1)], ids=["two_nodes", "2_1_1", "control"]
)
def test_node_that_every_quorum_needs_repairs_a_damaged_block(start_cluster, node_count, weight):
    cluster = start_cluster_with_evicted_log(start_cluster, node_count, weight)
    incarnations = list_incarnations(cluster)
    damage_stopped_nodes(cluster, [0])
    wait_for_scan(cluster, 0, "58030")
    check_repair(cluster, incarnations)
    assert any(get_data_directory(cluster, 0).glob("quarantine-*-storage/*/*.table"))


@pytest.mark.parametrize(
    "trigger", ["verify", "return_of_third_node", "control_one_at_a_time", "control_one_node"]
)
def test_two_nodes_repair_damage_that_they_find_together(start_cluster, trigger):
    cluster = start_cluster_with_evicted_log(start_cluster)
    incarnations = list_incarnations(cluster)
    damaged_nodes = [0] if trigger == "control_one_node" else [0, 1]
    damage_stopped_nodes(cluster, damaged_nodes)
    if trigger in ("verify", "control_one_at_a_time"):
        if trigger == "verify":
            run_command(cluster, "verify", check=False)
        check_repair(cluster, incarnations)
        return
    signal_until_exit(cluster, 2)
    for node in damaged_nodes:
        wait_for_scan(cluster, node, "58030")
    with cluster.run_loops(lambda connection: try_execute(connection, SCAN_BULK).sqlstate, [0, 1]):
        start_node(cluster, 2)
        check_repair(cluster, incarnations)


def test_cluster_restarts_with_a_damaged_block_on_every_node(start_cluster):
    cluster = start_cluster_with_evicted_log(start_cluster, node_count=2)
    damage_stopped_nodes(cluster, [0, 1])
    for node in (0, 1):
        wait_for_scan(cluster, node, "58030")
    cluster.run_dev("down")
    cluster.run_dev("up")
    for node in (0, 1):
        wait_for_commit(cluster, node)
        assert not any(get_data_directory(cluster, node).glob("quarantine-*"))


@pytest.mark.parametrize("damaged_count", [2, 1], ids=["two_damaged_nodes", "control"])
def test_self_repair_keeps_commit_that_crashed_node_lacks(start_cluster, damaged_count):
    """A follower crashes. Within 500 ms the other two nodes commit a row and read one row."""
    cluster = start_cluster_with_evicted_log(start_cluster)
    incarnations = list_incarnations(cluster)
    query = "SELECT body FROM bulk WHERE id = 777"
    value = fetch_value(cluster.open_connection(), query)
    cluster.run_dev("down")
    cluster.run_dev("up")
    *nodes, crashed_node = get_sequencer_and_followers(cluster)
    for node in nodes[:damaged_count]:
        damage_value(cluster, node, value)
    connections = [cluster.open_connection(node) for node in nodes]
    cluster.send_signal(crashed_node, signal.SIGKILL)
    wait_for_commit(cluster, nodes[0])
    for connection in connections:
        connection.pgconn.send_query(query.encode())
    time.sleep(2)  # Lets both nodes act on the damage while the third is away.
    start_node(cluster, crashed_node)
    assert poll_until(lambda: select_ids(cluster, crashed_node) == [1], 60), cluster.get_states()
    check_repair(cluster, incarnations)


def test_node_without_storage_keeps_the_only_copy_of_a_commit(start_cluster):
    """Of the two nodes that have the commit, one stays down and the other loses its storage."""
    cluster = start_cluster_with_evicted_log(start_cluster)
    incarnations = list_incarnations(cluster)
    signal_until_exit(cluster, 0)
    wait_for_commit(cluster, 1)
    for node in (1, 2):
        signal_until_exit(cluster, node, signal.SIGKILL)
    shutil.rmtree(get_data_directory(cluster, 1) / "storage")
    for node in (0, 1):
        start_node(cluster, node)
    assert poll_until(lambda: select_ids(cluster, 1) == [1], 60), cluster.get_states()
    start_node(cluster, 2)
    check_repair(cluster, incarnations)


def test_lost_storage_is_replaced_by_one_slow_snapshot(start_cluster):
    """No peer has the entries that node 2 lacks, and its snapshot outlasts the wait for a donor."""
    cluster = start_cluster_with_evicted_log(start_cluster, transfer_rate_limit="32MiB")
    signal_until_exit(cluster, 2)
    shutil.rmtree(get_data_directory(cluster, 2) / "storage")
    last_number = cluster.get_status(0)["durable_sequence_number"]
    connection = cluster.open_connection()
    for _ in range(70):
        statement = "INSERT INTO bulk (body) SELECT body FROM bulk WHERE id <= 16"
        assert execute_with_retry(connection, statement).sqlstate == SUCCESS
    for node in (0, 1):  # A restart flushes the storage, which allows the log's eviction.
        restart_node(cluster, node)
        assert wait_until_synced(cluster, [0, 1], 60), cluster.get_states()
    field = "first_retained_sequence_number"
    assert poll_until(lambda: min(cluster.get_status(n)[field] for n in (0, 1)) > last_number, 60)
    start_node(cluster, 2)
    wait_for_scan(cluster, 2, SUCCESS)
    log_path = get_log_path(cluster, 2)
    assert poll_until(lambda: "snapshot installed" in log_path.read_text(), 60)
    earlier_text, _, later_text = log_path.read_text().partition("snapshot installed")
    assert "replacing the lost storage" in earlier_text
    assert "taking a snapshot" not in later_text


def test_survivor_names_the_remedy_if_a_needed_disk_is_replaced(start_cluster):
    cluster = start_cluster(node_count=2, memory_budget_mib=256)
    signal_until_exit(cluster, 0)
    shutil.rmtree(get_data_directory(cluster, 0))
    log_path = get_log_path(cluster, 1)
    assert "quorate recover" not in log_path.read_text()
    start_node(cluster, 0)
    assert poll_until(lambda: "quorate recover" in log_path.read_text(), 30)
