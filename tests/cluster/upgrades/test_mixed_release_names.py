"""Names and process IDs resolve alike during upgrades and node changes."""

import signal

import pytest
from node_operations import (
    remove_node,
    restart_node,
    restart_until_synced,
    run_command,
    wait_for_state,
)
from outcomes import fetch_value
from release_upgrades import PREVIOUS_RELEASE, start_release, wait_for_latest_version
from sql_workloads import select_ids


def start_partial_upgrade(start_cluster, upgraded_nodes):
    """Returns a cluster of the previous release in which upgraded_nodes run this release."""
    cluster = start_release(start_cluster, PREVIOUS_RELEASE, memory_budget_mib=256)
    for node in upgraded_nodes:
        restart_node(cluster, node)
        run_command(cluster, "status", "--wait", 30)
    return cluster


@pytest.mark.parametrize("upgraded_nodes", [[0], [0, 1, 2]], ids=["mixed", "control"])
def test_insert_resolves_table_created_by_previous_release(start_cluster, upgraded_nodes):
    """Node 0 is paused while node 1 creates app.tN, which precedes public.tN in search_path."""
    cluster = start_partial_upgrade(start_cluster, upgraded_nodes)
    tables = [f"t{index}" for index in range(10)]
    cluster.execute_setup("CREATE SCHEMA app", *(f"CREATE TABLE {t} (id int)" for t in tables))
    creator = cluster.open_connection(1)
    for table in tables:
        writer = cluster.open_connection(0)
        writer.execute("SET search_path = app, public")
        cluster.send_signal(0, signal.SIGSTOP)
        creator.execute(f"CREATE TABLE app.{table} (id int)")
        writer.pgconn.send_query(f"INSERT INTO {table} VALUES (1)".encode())
        cluster.send_signal(0, signal.SIGCONT)
        while writer.pgconn.get_result() is not None:
            pass
        assert wait_for_state(cluster, 0)
    shadowed_ids = {table: select_ids(cluster, 1, f"public.{table}") for table in tables}
    assert not any(shadowed_ids.values()), f"{shadowed_ids=}"


@pytest.mark.parametrize("is_removed", [True, False], ids=["removed", "control_not_removed"])
def test_process_identifiers_stay_unique_after_node_removal(start_cluster, is_removed):
    cluster = start_cluster(node_count=4)
    if is_removed:
        remove_node(cluster, 0)
    cluster.run_dev("restart", "--node", cluster.nodes[2]["name"])
    run_command(cluster, "status", "--wait", 30)

    query = "SELECT pg_backend_pid()"
    process_ids = [fetch_value(cluster.open_connection(node), query) for node in (1, 2, 3)]

    assert len(set(process_ids)) == 3, f"{process_ids=}"


def test_process_identifiers_stay_unique_across_an_upgrade(start_cluster):
    """The file lists the nodes in another order than the cluster's view."""
    cluster = start_release(start_cluster, PREVIOUS_RELEASE, memory_budget_mib=256)
    header, *tables = cluster.config_path.read_text().split("[[nodes]]")
    tables = [f"{table}\n" for table in reversed(tables)]
    cluster.config_path.write_text("[[nodes]]".join([header, *tables]))
    for node in (0, 1):
        restart_until_synced(cluster, node)
    first_connection = cluster.open_connection(0)
    restart_until_synced(cluster, 2)
    wait_for_latest_version(cluster)
    connections = [first_connection, cluster.open_connection(2)]
    assert len({connection.info.backend_pid // 10_000_000 for connection in connections}) == 2
