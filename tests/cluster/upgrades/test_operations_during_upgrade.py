"""An operator's procedures work while some nodes run the previous release."""

import shutil

from cluster import get_release_directory
from node_operations import (
    get_data_directory,
    get_sequencer_and_followers,
    read_log_tail,
    restart_until_synced,
    run_command,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes
from sql_workloads import read_linearizable


def test_node_returns_to_previous_release(start_cluster):
    """Nodes 0 and 1 are upgraded, and node 2 keeps the cluster version at PREVIOUS_RELEASE."""
    previous_directory = get_release_directory(PREVIOUS_RELEASE)
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    upgrade_nodes(cluster, [0, 1])
    if get_sequencer_and_followers(cluster)[0] == 2:
        restart_until_synced(cluster, 2, binary_directory=previous_directory)
    node = 1 if get_sequencer_and_followers(cluster)[0] == 0 else 0

    signal_until_exit(cluster, node)
    shutil.rmtree(get_data_directory(cluster, node))
    start_node(cluster, node, previous_directory)

    assert wait_until_synced(cluster, [node], 10), read_log_tail(cluster, node)


def test_vacuum_full_rewrites_table_without_primary_key(start_cluster):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(
        "CREATE TABLE t (id int, body text)",
        "INSERT INTO t VALUES (1, 'a')",
        "ALTER TABLE t DROP body",
        "CREATE TABLE empty_rows AS SELECT 1 AS id; ALTER TABLE empty_rows DROP id",
    )
    upgrade_nodes(cluster, [0])
    outcome = cluster.try_execute(0, "VACUUM FULL")
    assert outcome.sqlstate == SUCCESS, outcome
    for node in (0, 1):
        assert read_linearizable(cluster, node, "SELECT * FROM t, empty_rows") == [(1,)]


def test_command_that_the_previous_release_lacks_names_the_remedy(start_cluster):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    name = cluster.nodes[0]["name"]
    for command in (["sequencer", "move"], ["node", "drain"]):
        result = run_command(cluster, *command, "--node", name, check=False)
        assert result.returncode != 0
        assert "does not support this command; upgrade the node first" in result.stderr
