"""A cluster whose disks are all slow keeps committing."""

import pytest
from node_operations import restart_node, stop_node, wait_until_synced
from outcomes import SUCCESS, try_execute
from preload_libraries import SLOW_SYNC_LIBRARY_SOURCE, compile_library


@pytest.mark.exclusive
@pytest.mark.parametrize("is_node_down", [False, True], ids=["all_nodes", "one_node_down"])
def test_cluster_commits_with_syncs_of_400_ms(start_cluster, tmp_path, is_node_down):
    cluster = start_cluster(memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    library_path, trigger_path = tmp_path / "slow-sync.so", tmp_path / "is-slow"
    compile_library(
        SLOW_SYNC_LIBRARY_SOURCE, library_path, TRIGGER_PATH=trigger_path, DURATION_MS=400
    )
    for node in range(3):
        restart_node(cluster, node, {"LD_PRELOAD": str(library_path)})
        assert wait_until_synced(cluster, range(3)), cluster.get_states()
    if is_node_down:
        stop_node(cluster, 2)
    assert cluster.try_execute(0, "INSERT INTO t VALUES (-1)").sqlstate == SUCCESS
    connections = [cluster.open_connection(node) for node in (0, 1)]

    trigger_path.touch()
    outcomes = [
        try_execute(connections[key % 2], f"INSERT INTO t VALUES ({key})") for key in range(8)
    ]
    trigger_path.unlink()

    assert [outcome.sqlstate for outcome in outcomes] == [SUCCESS] * 8, outcomes
