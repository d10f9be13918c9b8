"""A lagging node's advisory lock ends after 60 s, also if the sequencer changes meanwhile."""

import signal
import time

from disk_damage import mount_freezable_disk

FAULT_INTERVAL_S = 5
PAUSE_DURATION_S = 0.8
MAX_FAULT_COUNT = 24


def test_lock_of_lagging_node_ends_while_sequencer_changes(start_cluster):
    cluster = start_cluster(node_count=5)
    holder_node, *nodes = reversed(range(5))
    with mount_freezable_disk(cluster, holder_node) as freeze_disk:
        cluster.execute_setup("CREATE TABLE exports (id int)")
        cluster.open_connection(holder_node).execute("SELECT pg_advisory_lock(1)")
        freeze_disk()

        for _ in range(MAX_FAULT_COUNT):
            nodes.sort(key=lambda node: cluster.get_status(node)["is_sequencer"])
            outcome = cluster.try_execute(nodes[0], "SELECT pg_try_advisory_lock(1)")
            if outcome.rows == [(True,)]:
                break
            cluster.send_signal(nodes[-1], signal.SIGSTOP)
            time.sleep(PAUSE_DURATION_S)
            cluster.send_signal(nodes[-1], signal.SIGCONT)
            time.sleep(FAULT_INTERVAL_S - PAUSE_DURATION_S)

    assert outcome.rows == [(True,)], outcome
