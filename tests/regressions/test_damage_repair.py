"""Damage is repaired after a node change, and is reported only while it exists."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from disk_damage import (
    damage_table_file,
    invert_table_file_byte,
)
from node_operations import (
    get_data_directory,
    remove_last_node,
    restart_node,
    wait_for_state,
)
from outcomes import (
    SUCCESS,
    poll_until,
)
from sql_workloads import (
    SCAN_BULK,
    load_keyed_rows,
    load_rows,
)


def test_damaged_node_rebuilds_itself_after_node_remove(start_cluster):
    """All configured nodes are synced, so node 0 must rebuild itself after SQLSTATE 58030."""
    cluster = start_cluster(4, memory_budget_mib=256, log_retention_size="1MiB")
    load_rows(cluster, 20)
    cluster.run_dev("down")
    damage_table_file(cluster, 0)
    cluster.run_dev("up")
    remove_last_node(cluster)
    assert poll_until(lambda: cluster.try_execute(0, SCAN_BULK).sqlstate == "58030", 30)
    assert poll_until(lambda: cluster.try_execute(0, SCAN_BULK).sqlstate == SUCCESS, 60), (
        cluster.try_execute(0, SCAN_BULK).message
    )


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
