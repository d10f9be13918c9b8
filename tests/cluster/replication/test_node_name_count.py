"""A cluster outlives any number of node replacements."""

import signal
import time

from node_operations import (
    add_node,
    read_log_tail,
    remove_last_node,
    signal_until_exit,
)
from outcomes import poll_until


def test_nodes_survive_many_added_and_removed_nodes(start_cluster):
    """After 31 replicas were added and removed, a 3 s pause must not end a node."""
    cluster = start_cluster(memory_budget_mib=256)
    for index in range(31):
        add_node(cluster, f"replica-{index}", port_offset=3, weight=0)
        remove_last_node(cluster)
    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        cluster.send_signal(1, signal_number)
        cluster.send_signal(2, signal_number)
        time.sleep(3)
    assert poll_until(lambda: set(cluster.get_states()[:3]) == {"synced"}, 60), (
        f"{cluster.get_states()=}\n{read_log_tail(cluster, 0)}"
    )
    signal_until_exit(cluster, 0)
    assert read_log_tail(cluster, 0, 1).endswith("info stopped")
