"""The only node of a cluster serves again by itself after a pause."""

import signal
import time

import psycopg
from cluster import wait_until

# Longer than the 2 s after which a node without a quorum refuses clients.
PAUSE_S = 3


def try_insert_row(node):
    try:
        return node.execute_sql("INSERT INTO t VALUES (2) RETURNING id") == [(2,)]
    except psycopg.Error:
        return False


def test_only_node_resumes_in_the_same_epoch(create_cluster):
    (node,) = create_cluster(node_count=1).initialize_cluster().nodes
    node.execute_sql("CREATE TABLE t AS SELECT 1 AS id")
    expected_epoch = node.get_status()["epoch"]

    node.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_S)
    node.send_signal(signal.SIGCONT)

    # The published status still says `synced` for a moment, so it cannot end this wait.
    wait_until(lambda: try_insert_row(node), "a write commits")
    assert node.get_status()["epoch"] == expected_epoch
