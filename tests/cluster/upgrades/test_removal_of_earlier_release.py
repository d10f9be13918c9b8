"""The last node of an earlier release is removed while it runs."""

import pytest
from node_operations import run_command
from outcomes import SUCCESS, poll_until
from release_upgrades import LATEST_CLUSTER_VERSION, PREVIOUS_RELEASE, start_release, upgrade_nodes


@pytest.mark.parametrize("node_count", [2, 3])
def test_cluster_commits_after_removal(start_cluster, node_count):
    cluster = start_release(
        start_cluster, PREVIOUS_RELEASE, node_count=node_count, memory_budget_mib=256
    )
    cluster.execute_setup("CREATE TABLE t (id int)")
    upgrade_nodes(cluster, range(node_count - 1))
    run_command(cluster, "node", "remove", "--node", cluster.nodes[-1]["name"])
    assert poll_until(
        lambda: cluster.try_execute(0, "INSERT INTO t VALUES (1)").sqlstate == SUCCESS, 20
    )
    assert poll_until(
        lambda: cluster.get_status(0)["cluster_version"] == LATEST_CLUSTER_VERSION, 30
    )
