"""Neither init nor recover creates a second cluster beside a running one."""

import pytest
from disk_damage import invert_table_file_byte
from node_operations import (
    append_node,
    get_data_directory,
    read_log_tail,
    restart_node,
    run_command,
    stop_node,
    wait_for_state,
)
from outcomes import poll_until
from sql_workloads import load_keyed_rows, select_ids


def rebuild_first_node_after_growth(start_cluster, is_restarted):
    """Grows a cluster from 1 to 3 nodes and a stopped replica. verify then rebuilds node 0."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256, log_retention_size="1MiB")
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    load_keyed_rows(cluster, 100)
    restart_node(cluster, 0)  # Flushes the rows to a table file.
    assert wait_for_state(cluster, 0)
    append_node(cluster, "east-2")
    append_node(cluster, "east-3")
    stop_node(cluster, append_node(cluster, "replica-1", weight=0))
    if is_restarted:
        restart_node(cluster, 0)
        assert wait_for_state(cluster, 0)
    invert_table_file_byte(cluster, 0)
    result = run_command(cluster, "verify", check=False)
    assert poll_until(lambda: any(get_data_directory(cluster, 0).glob("quarantine-*")), 10), (
        f"{result.stdout}{result.stderr}{read_log_tail(cluster, 0)}"
    )
    return cluster


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running_since_growth", "control"])
def test_diverged_node_rebuilds_itself_after_node_add(start_cluster, is_restarted):
    cluster = rebuild_first_node_after_growth(start_cluster, is_restarted)
    assert wait_for_state(cluster, 0, timeout_s=40), (
        f"{cluster.get_states()=}\n{read_log_tail(cluster, 0)}"
    )


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running_since_growth", "control"])
def test_init_is_refused_while_other_nodes_have_data(start_cluster, is_restarted):
    cluster = rebuild_first_node_after_growth(start_cluster, is_restarted)
    restart_node(cluster, 3)
    wait_for_state(cluster, 0, timeout_s=5)
    environment = {"QUORATE_ADMIN_PASSWORD": cluster.password}
    result = run_command(cluster, "init", environment=environment, check=False, timeout_s=100)
    cluster.try_execute(0, "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY)")
    sqlstates = [
        cluster.try_execute(node, f"INSERT INTO t VALUES ({node + 2})").sqlstate for node in (0, 1)
    ]
    ids = [select_ids(cluster, node) for node in range(3)]
    assert result.returncode != 0 and ids[1] == ids[2] and ids[0] in (ids[1], "08006", "57P03"), (
        f"{result.stdout=}, {result.stderr=}, {sqlstates=}, {ids=}, {cluster.get_states()=}"
    )


@pytest.mark.parametrize("is_file_edited", [True, False], ids=["edited_file", "control"])
def test_recover_is_refused_while_majority_is_reachable(start_cluster, is_file_edited):
    """Step 3 of the procedure edits the file. Nodes 1 and 2 stay synced at their addresses."""
    cluster = start_cluster(memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    stop_node(cluster, 0)
    original_text = cluster.config_path.read_text()
    if is_file_edited:
        cluster.config_path.write_text("[[nodes]]".join(original_text.split("[[nodes]]")[:2]))
    arguments = ["--node", cluster.nodes[0]["name"], "--confirm", "dev"]
    result = run_command(cluster, "recover", *arguments, check=False)
    restart_node(cluster, 0)
    cluster.config_path.write_text(original_text)
    for node in (0, 1):
        assert wait_for_state(cluster, node)
        cluster.try_execute(node, f"INSERT INTO t VALUES ({node})")
    ids = [select_ids(cluster, node) for node in range(3)]
    assert result.returncode != 0 and ids == [[0, 1]] * 3, f"{result.returncode=}, {ids=}"
