"""The histograms of the time before a request's execution, and before its submission or reply."""

import signal
import time
from pathlib import Path

import pytest
from cluster import wait_until

QUEUE = "quorate_request_queue_seconds"
WAIT = "quorate_request_wait_seconds"
PAUSE_SECONDS = 0.4


@pytest.fixture
def cluster(create_cluster):
    return create_cluster().initialize_cluster()


def pause_node(node):
    node.send_signal(signal.SIGSTOP)
    threads = list(Path(f"/proc/{node.process.pid}/task").iterdir())
    wait_until(
        lambda: all("T (stopped)" in (thread / "status").read_text() for thread in threads),
        f"{node.name} is paused",
    )


def count_unfinished_requests(node):
    metrics = node.get_metrics()
    return metrics[f"{QUEUE}_count"] - metrics[f"{WAIT}_count"]


def measure_request(node, sql, paused_nodes=(), sslmode="require"):
    """Returns the metrics' increases by a request that is sent while `paused_nodes` are paused."""
    with node.open_connection(sslmode=sslmode) as connection:
        wait_until(lambda: count_unfinished_requests(node) == 0, "earlier requests are counted")
        before = node.get_metrics()
        for paused_node in paused_nodes:
            pause_node(paused_node)
        start_time = time.monotonic()
        connection.pgconn.send_query(sql.encode())
        time.sleep(PAUSE_SECONDS)
        for paused_node in paused_nodes:
            paused_node.send_signal(signal.SIGCONT)
        assert not connection.pgconn.get_result().error_message
        assert connection.pgconn.get_result() is None
        elapsed_seconds = time.monotonic() - start_time
        wait_until(
            lambda: node.get_metrics()[f"{WAIT}_count"] == before[f"{WAIT}_count"] + 1,
            "the request is counted",
        )
        after = node.get_metrics() | {"elapsed_seconds": elapsed_seconds}
        return {name: value - before.get(name, 0) for name, value in after.items()}


@pytest.mark.parametrize("sslmode", ["require", "disable"])
def test_wait_in_socket_of_paused_node_is_counted(cluster, sslmode):
    node = cluster.find_follower()
    increases = measure_request(node, "SHOW TimeZone", [node], sslmode)
    assert increases[f"{WAIT}_sum"] >= increases[f"{QUEUE}_sum"] >= PAUSE_SECONDS * 0.99
    assert increases[f"{QUEUE}_count"] == 1
    assert increases[f'{QUEUE}_bucket{{le="0.025"}}'] == 0


def test_execution_counts_as_wait_but_not_as_queueing(cluster):
    increases = measure_request(cluster.nodes[0], f"SELECT pg_sleep({PAUSE_SECONDS})")
    assert increases[f"{WAIT}_sum"] - increases[f"{QUEUE}_sum"] >= PAUSE_SECONDS * 0.99


def test_wait_ends_at_submission(cluster):
    node, *other_nodes = cluster.nodes
    node.execute_sql("CREATE TABLE parcels (id int PRIMARY KEY)")
    increases = measure_request(node, "INSERT INTO parcels VALUES (1)", other_nodes)
    # If both included the wait for the quorum, their sum would exceed the elapsed time.
    total_seconds = increases[f"{WAIT}_sum"] + increases["quorate_commit_wait_seconds_sum"]
    assert increases["quorate_commit_wait_seconds_count"] == 1
    assert total_seconds <= increases["elapsed_seconds"]
