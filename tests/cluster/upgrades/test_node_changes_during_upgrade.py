"""The nodes can change during a rolling upgrade."""

import pytest
from cluster import wait_until
from release_upgrades import LATEST_CLUSTER_VERSION, PREVIOUS_RELEASE
from test_upgrade_paths import (
    check_rows_and_locks,
    create_loaded_cluster,
    start_process,
    wait_for_version,
)


def restart_on_release(node, release=None):
    node.stop_process()
    start_process(node, release)
    node.cluster.wait_until_synced()


def try_remove_node(cluster, node):
    return cluster.run_command("node", "remove", "--node", node.name, check=False)


def list_configured_names(cluster):
    return [node["name"] for node in cluster.find_sequencer().get_status()["nodes"]]


@pytest.mark.parametrize("upgraded_count", [1, 2, 3])
def test_removal_takes_two_steps_in_a_mixed_cluster(create_cluster, upgraded_count):
    cluster = create_loaded_cluster(create_cluster, [PREVIOUS_RELEASE] * 4)
    # The sequencer is the last to be upgraded, so either release may order the change.
    nodes = sorted(cluster.nodes, key=lambda node: node.get_status()["is_sequencer"])
    for node in nodes[:upgraded_count]:
        restart_on_release(node)

    result = try_remove_node(cluster, nodes[0])

    assert result.returncode == 0, result
    cluster.nodes.remove(nodes[0])
    assert len(list_configured_names(cluster)) == 3
    wait_until(lambda: "configuration change completed" in nodes[1].read_log(), "the second step")


def test_cluster_whose_upgrade_has_not_begun_removes_a_node(create_cluster):
    cluster = create_loaded_cluster(create_cluster, [PREVIOUS_RELEASE] * 3)
    removed_node = cluster.find_follower()
    removed_node.stop_process()

    result = try_remove_node(cluster, removed_node)

    assert result.returncode == 0, result
    assert removed_node.name not in list_configured_names(cluster)


def test_absent_node_neither_prevents_a_removal_nor_loses_its_data(create_cluster):
    cluster = create_loaded_cluster(create_cluster, [PREVIOUS_RELEASE] * 5)
    *upgraded_nodes, absent_node, removed_node = cluster.nodes
    for node in upgraded_nodes:
        restart_on_release(node)
    incarnation = absent_node.get_status()["incarnation"]
    for node in (absent_node, removed_node):
        node.stop_process()

    # A stopped node counts as running for another 0.5 s.
    wait_until(lambda: try_remove_node(cluster, removed_node).returncode == 0, "the removal")

    cluster.nodes.remove(removed_node)
    cluster.write_configuration()
    assert "configuration change completed" in upgraded_nodes[0].read_log()
    cluster.start_nodes()
    wait_for_version(cluster, LATEST_CLUSTER_VERSION)
    assert absent_node.get_status()["incarnation"] == incarnation
    check_rows_and_locks(cluster.nodes)
    cluster.verify_data()
