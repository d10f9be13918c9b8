"""Damage is repaired after a node change, and is reported only while it exists."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from disk_damage import (
    damage_largest_table_file,
    damage_table_file,
    invert_table_file_byte,
)
from node_operations import (
    get_data_directory,
    remove_last_node,
    remove_node,
    restart_node,
    wait_for_state,
)
from outcomes import (
    SUCCESS,
    poll_until,
)
from sql_workloads import (
    SCAN_BULK,
    create_wide_table,
    insert_wide_rows,
    load_keyed_rows,
    load_rows,
)


@pytest.mark.known_bug("the node does not repair itself", strict=False)
@pytest.mark.parametrize("has_removed_node", [True, False], ids=["removed_node", "control"])
def test_damaged_node_rebuilds_itself_after_node_remove(start_cluster, has_removed_node):
    """All configured nodes are synced, so node 0 must rebuild itself after SQLSTATE 58030."""
    cluster = start_cluster(4, memory_budget_mib=256, log_retention_size="1MiB")
    load_rows(cluster, 20)
    cluster.run_dev("down")
    damage_table_file(cluster, 0)
    cluster.run_dev("up")
    if has_removed_node:
        remove_last_node(cluster)
    time.sleep(1)
    assert set(cluster.get_states()[:3]) == {"synced"}
    assert cluster.try_execute(0, SCAN_BULK).sqlstate == "58030"
    assert poll_until(lambda: cluster.try_execute(0, SCAN_BULK).sqlstate == SUCCESS, 30), (
        cluster.try_execute(0, SCAN_BULK).message
    )


@pytest.mark.known_bug("the node does not repair itself", strict=False)
@pytest.mark.parametrize("is_removed", [True, False], ids=["removed", "control_not_removed"])
def test_damaged_node_rebuilds_itself_after_removal_of_another_node(start_cluster, is_removed):
    cluster = start_cluster(node_count=4, memory_budget_mib=400)
    insert_wide_rows(create_wide_table(cluster), range(500))
    cluster.run_dev("down")
    cluster.run_dev("up")
    time.sleep(2)
    if is_removed:
        remove_node(cluster, 3)
    damage_largest_table_file(cluster, 0)

    def read_table():
        return cluster.try_execute(0, "SELECT sum(length(payload)) FROM wide").sqlstate

    assert read_table() == "58030"
    assert poll_until(lambda: read_table() == SUCCESS, 30), f"sqlstate={read_table()} after 30 s"


@pytest.mark.known_bug("the node does not repair itself", strict=False)
@pytest.mark.parametrize("has_read_error", [True, False], ids=["earlier_read_error", "control"])
def test_node_starts_after_crash_once_damaged_table_is_dropped(start_cluster, has_read_error):
    """The table with the damaged block is dropped. The node is later killed during a flush."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    load_keyed_rows(cluster, 60)
    cluster.run_dev("down")
    if has_read_error:
        invert_table_file_byte(cluster, 0)
    cluster.run_dev("up")
    assert cluster.try_execute(0, SCAN_BULK).sqlstate == ("58030" if has_read_error else SUCCESS)
    cluster.execute_setup("DROP TABLE bulk")
    load_keyed_rows(cluster, 60)
    time.sleep(5)
    database_directory = next((get_data_directory(cluster, 0) / "storage").glob("database-*"))
    file_names = set(os.listdir(database_directory))
    with ThreadPoolExecutor(1) as executor:
        pending_load = executor.submit(load_keyed_rows, cluster, 200)
        while set(os.listdir(database_directory)) <= file_names and not pending_load.done():
            pass
        cluster.send_signal(0, signal.SIGKILL)
    assert poll_until(lambda: cluster.get_states() == ["exited"], 10)
    time.sleep(1)
    restart_node(cluster, 0)
    assert wait_for_state(cluster, 0)
