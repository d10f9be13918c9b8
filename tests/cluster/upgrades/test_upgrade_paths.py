"""The documented ways to upgrade keep every commit, and the others are refused."""

import hashlib
import os
import shutil

import pytest
from cluster import BINARY_DIRECTORY, get_release_directory, wait_until
from node_operations import run_command, signal_until_exit
from release_upgrades import (
    LATEST_CLUSTER_VERSION,
    PREVIOUS_RELEASE,
    start_release,
    start_stopped_nodes,
    upgrade_nodes,
)
from sql_workloads import read_linearizable

ROW_COUNT = 30


def start_process(node, release=None):
    node.cluster.binary_directory = get_release_directory(release) if release else BINARY_DIRECTORY
    node.start_process()
    node.cluster.binary_directory = BINARY_DIRECTORY


def create_loaded_cluster(create_cluster, releases):
    """Returns a running cluster with one node of each of `releases`, and rows from every node."""
    cluster = create_cluster(node_count=len(releases))
    for node, release in zip(cluster.nodes, releases, strict=True):
        start_process(node, release)
        node.wait_for_state("uninitialized")
    cluster.binary_directory = get_release_directory(min(releases))
    cluster.run_command("init")
    cluster.binary_directory = BINARY_DIRECTORY
    cluster.wait_until_synced()
    cluster.nodes[0].execute_sql(
        "CREATE TABLE parcels (id int PRIMARY KEY, code int UNIQUE CHECK (code >= 0))"
    )
    for key in range(ROW_COUNT):
        cluster.nodes[key % len(releases)].execute_sql(f"INSERT INTO parcels VALUES ({key}, {key})")
    return cluster


def wait_for_version(cluster, version):
    wait_until(
        lambda: all(node.get_status().get("cluster_version") == version for node in cluster.nodes),
        f"every node has cluster_version={version}",
    )


def check_rows_and_locks(nodes):
    for node in nodes:
        assert len(node.execute_sql("SELECT id FROM parcels FOR UPDATE")) == ROW_COUNT
        assert node.execute_sql(f"SELECT pg_try_advisory_lock({node.sql_port})") == [(True,)]
        node.execute_sql(f"UPDATE parcels SET code = code + {ROW_COUNT}")


def hash_files(directory):
    files = (path for path in directory.rglob("*") if path.is_file())
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in files}


@pytest.mark.parametrize(
    "releases",
    [(1, 1, 1), (2, 2, 2), (3, 3, 3), (4, 4, 4), (5, 5, 5), (1, 2, 3), (3, 4, 5), (4, 5, 5)],
    ids=str,
)
def test_killed_cluster_starts_on_this_release(create_cluster, releases):
    cluster = create_loaded_cluster(create_cluster, releases)
    for node in cluster.nodes:
        node.kill_process()

    cluster.start_nodes()

    wait_for_version(cluster, LATEST_CLUSTER_VERSION)
    check_rows_and_locks(cluster.nodes)
    cluster.verify_data()


@pytest.mark.parametrize("release", [1, 2, 3, 4, 5])
def test_cluster_with_a_lost_node_starts_on_this_release(create_cluster, release):
    cluster = create_loaded_cluster(create_cluster, [release] * 3)
    lost_node = cluster.find_sequencer()
    survivors = [node for node in cluster.nodes if node is not lost_node]
    lost_node.kill_process()
    shutil.rmtree(lost_node.data_directory)
    for node in survivors:
        node.stop_process()

    cluster.start_nodes(survivors, state="non_primary")
    for node in survivors:
        cluster.run_command("node", "confirm", "--node", node.name)

    cluster.wait_until_synced()
    check_rows_and_locks(survivors)
    cluster.run_command("node", "remove", "--node", lost_node.name)
    cluster.nodes.remove(lost_node)
    cluster.write_configuration()
    wait_for_version(cluster, LATEST_CLUSTER_VERSION)
    cluster.verify_data()


@pytest.mark.parametrize(
    "releases",
    [(1, 1, 1), (2, 2, 2), (3, 3, 3), (4, 4, 4), (5, 5, 4), (5, 5, 3), (4, 5, 5)],
    ids=str,
)
def test_rolling_upgrade_below_version_5_is_refused_without_a_change(create_cluster, releases):
    cluster = create_loaded_cluster(create_cluster, releases)
    node = cluster.nodes[0]
    node.kill_process()
    expected_hashes = hash_files(node.data_directory)

    start_process(node)

    assert node.wait_for_exit() == 1
    assert "stop all nodes, then start them on this release" in node.read_log()
    assert hash_files(node.data_directory) == expected_hashes
    start_process(node, releases[0])
    cluster.wait_until_synced()
    assert node.execute_sql("SELECT count(*) FROM parcels") == [(ROW_COUNT,)]


@pytest.mark.parametrize("release", [1, 2, 3, 4])
def test_process_of_an_old_release_cannot_rejoin(create_cluster, release):
    cluster = create_loaded_cluster(create_cluster, [release] * 3)
    for node in cluster.nodes:
        node.kill_process()
    old_node, *upgraded_nodes = cluster.nodes
    cluster.start_nodes(upgraded_nodes, state="non_primary")

    start_process(old_node, release)

    wait_until(lambda: "too old for the cluster" in old_node.read_log(), "the refusal is logged")
    assert old_node.get_status()["state"] == "non_primary"
    old_node.kill_process()
    cluster.start_nodes()
    cluster.wait_until_synced()
    check_rows_and_locks(cluster.nodes)


def test_new_node_restarts_before_it_joins_the_previous_release(create_cluster):
    cluster = create_loaded_cluster(create_cluster, [PREVIOUS_RELEASE] * 3)
    node = cluster.define_node("west")
    cluster.write_configuration()
    cluster.start_nodes([node], state="uninitialized")
    node.stop_process()

    cluster.start_nodes([node], state="uninitialized")

    cluster.run_command("node", "add", "--node", node.name)
    cluster.wait_until_synced()
    check_rows_and_locks([node])


def test_node_returns_to_previous_release_with_its_directory_until_version_rises(create_cluster):
    cluster = create_loaded_cluster(create_cluster, [PREVIOUS_RELEASE] * 3)
    node = cluster.nodes[0]
    node.stop_process()
    cluster.start_nodes()
    check_rows_and_locks([node])
    node.stop_process()

    start_process(node, PREVIOUS_RELEASE)

    cluster.wait_until_synced()
    check_rows_and_locks(cluster.nodes)
    cluster.verify_data()
    for upgraded_node in cluster.nodes:
        upgraded_node.stop_process()
        cluster.start_nodes()
    wait_for_version(cluster, LATEST_CLUSTER_VERSION)
    node.stop_process()
    start_process(node, PREVIOUS_RELEASE)
    assert node.wait_for_exit() == 1
    cluster.start_nodes()
    check_rows_and_locks(cluster.nodes)


@pytest.mark.parametrize("is_joiner_upgraded", [False, True], ids=["old_joiner", "old_donors"])
def test_snapshot_between_releases(start_cluster, is_joiner_upgraded):
    cluster = start_release(
        start_cluster, PREVIOUS_RELEASE, memory_budget_mib=256, log_retention_size="1MiB"
    )
    upgrade_nodes(cluster, [2] if is_joiner_upgraded else [0, 1])
    signal_until_exit(cluster, 2)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE labels (image bytea)")
    first_missed_entry = cluster.get_status(0)["applied_sequence_number"]

    def write_until_evicted():
        connection.execute("INSERT INTO labels VALUES (%b)", [os.urandom(1 << 20)])
        key = "first_retained_sequence_number"
        return all(cluster.get_status(node)[key] > first_missed_entry for node in (0, 1))

    wait_until(write_until_evicted, "both donors have evicted the entries that node 2 lacks")
    start_stopped_nodes(cluster, None if is_joiner_upgraded else PREVIOUS_RELEASE)

    query = "SELECT count(*) FROM labels"
    assert read_linearizable(cluster, 2, query) == connection.execute(query).fetchall()
    run_command(cluster, "verify")
