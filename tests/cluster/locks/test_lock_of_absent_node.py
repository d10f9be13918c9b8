"""A killed node's advisory lock ends after 5 s, also if the sequencer changes meanwhile."""

import signal
import time

from node_operations import signal_until_exit

ABSENCE_TIMEOUT_S = 5
FAULT_INTERVAL_S = 3
PAUSE_DURATION_S = 0.8
MAX_FAULT_COUNT = 15


def test_lock_of_killed_node_ends_while_sequencer_changes(start_cluster):
    cluster = start_cluster(node_count=5)

    def sort_sequencer_last(nodes):
        return sorted(nodes, key=lambda node: cluster.get_status(node)["is_sequencer"])

    holder_node, *nodes = sort_sequencer_last(range(5))
    cluster.open_connection(holder_node).execute("SELECT pg_advisory_lock(1)")
    kill_time = time.monotonic()
    signal_until_exit(cluster, holder_node, signal.SIGKILL)

    for _ in range(MAX_FAULT_COUNT):
        nodes = sort_sequencer_last(nodes)
        outcome = cluster.try_execute(nodes[0], "SELECT pg_try_advisory_lock(1)")
        if outcome.rows == [(True,)]:
            break
        cluster.send_signal(nodes[-1], signal.SIGSTOP)
        time.sleep(PAUSE_DURATION_S)
        cluster.send_signal(nodes[-1], signal.SIGCONT)
        time.sleep(FAULT_INTERVAL_S - PAUSE_DURATION_S)

    assert outcome.rows == [(True,)], outcome
    assert time.monotonic() - kill_time >= ABSENCE_TIMEOUT_S
