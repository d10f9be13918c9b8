"""During an upgrade from 0.3.0, the weighted nodes change in two steps or not at all.

A change in one step does not survive a rolled-back disk, as tests/model shows.
"""

import pytest
from cluster import BINARY_DIRECTORY, get_release_directory, wait_until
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


def try_remove_node(cluster, node, binary_directory=BINARY_DIRECTORY):
    cluster.binary_directory = binary_directory
    result = cluster.run_command("node", "remove", "--node", node.name, check=False)
    cluster.binary_directory = BINARY_DIRECTORY
    return result


def list_configured_names(cluster):
    return [node["name"] for node in cluster.find_sequencer().get_status()["nodes"]]


@pytest.mark.parametrize("upgraded_count", [1, 2, 3])
def test_removal_is_refused_until_the_running_nodes_are_upgraded(create_cluster, upgraded_count):
    cluster = create_loaded_cluster(create_cluster, [PREVIOUS_RELEASE] * 4)
    # The sequencer is the last to be upgraded, so either release may have to refuse.
    nodes = sorted(cluster.nodes, key=lambda node: node.get_status()["is_sequencer"])
    for node in nodes[:upgraded_count]:
        restart_on_release(node)

    result = try_remove_node(cluster, nodes[0])

    assert result.returncode == 1 and "runs release 0.3.0; upgrade it" in result.stderr, result
    assert len(list_configured_names(cluster)) == 4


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


@pytest.mark.known_bug("no upgraded code takes part in that decision", strict=False)
def test_earlier_release_removes_no_node_during_an_upgrade(create_cluster):
    cluster = create_loaded_cluster(create_cluster, [PREVIOUS_RELEASE] * 4)
    nodes = sorted(cluster.nodes, key=lambda node: node.get_status()["is_sequencer"])
    restart_on_release(nodes[0])

    try_remove_node(cluster, nodes[1], get_release_directory(PREVIOUS_RELEASE))

    assert len(list_configured_names(cluster)) == 4
