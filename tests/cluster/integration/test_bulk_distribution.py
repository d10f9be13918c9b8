"""Bulk writes reach the nodes before their submission."""

import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until

ROW_SIZE = 512
# One log entry, and a staged commit.
BATCH_ROW_COUNTS = [1000, 6000]
INSERT = """
    INSERT INTO blobs SELECT %(batch)s, i, string_agg(md5(concat_ws(' ', %(batch)s::int, i, j)), '')
    FROM generate_series(1, %(row_count)s::int) i, generate_series(1, 16) j GROUP BY i
"""


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(node_count=5).initialize_cluster()
    cluster.nodes[0].execute_sql(
        "CREATE TABLE blobs (batch int, id int, body text, PRIMARY KEY (batch, id))"
    )
    for node in cluster.nodes:
        node.execute_sql("SELECT id FROM blobs")
    return cluster


def count_sent_bytes(node):
    metrics = node.get_metrics().items()
    return sum(value for name, value in metrics if name.startswith("quorate_link_sent_bytes_total"))


@pytest.mark.exclusive
@pytest.mark.parametrize("row_count", BATCH_ROW_COUNTS)
def test_the_sequencer_does_not_send_bulk_writes(cluster, row_count):
    sequencer, origin = cluster.find_sequencer(), cluster.find_follower()
    initial_sizes = [count_sent_bytes(node) for node in (sequencer, origin)]
    batch_count = 60_000 // row_count
    for batch in range(batch_count):
        origin.execute_sql(INSERT, {"batch": batch, "row_count": row_count})
    # Hexadecimal digits compress to half.
    copy_size = batch_count * row_count * ROW_SIZE / 2
    assert count_sent_bytes(sequencer) - initial_sizes[0] < copy_size
    assert count_sent_bytes(origin) - initial_sizes[1] > 2 * copy_size
    cluster.verify_data()


@pytest.mark.sanitizer
@pytest.mark.parametrize("fault_signal", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
@pytest.mark.parametrize("role", ["sequencer", "follower"])
def test_bulk_writes_stay_atomic_and_continue_when_a_receiver_fails(cluster, role, fault_signal):
    failing_node = cluster.find_sequencer() if role == "sequencer" else cluster.find_follower()
    batches = itertools.count()
    acknowledged_counts, unknown_counts = {}, {}
    should_stop = threading.Event()

    def insert_batches(node, row_count):
        while not should_stop.is_set():
            batch = next(batches)
            try:
                node.execute_sql(INSERT, {"batch": batch, "row_count": row_count})
                acknowledged_counts[batch] = row_count
            except psycopg.Error as error:
                assert error.sqlstate in ("08007", "25006", "57P03")
                unknown_counts[batch] = row_count

    def wait_for_batches():
        expected_count = len(acknowledged_counts) + 8
        wait_until(lambda: len(acknowledged_counts) >= expected_count, "bulk writes commit")

    origins = cluster.list_other_nodes(failing_node)
    with ThreadPoolExecutor(len(origins)) as pool:
        results = pool.map(insert_batches, origins, itertools.cycle(BATCH_ROW_COUNTS))
        try:
            wait_for_batches()
            failing_node.send_signal(fault_signal)
            wait_for_batches()
            failing_node.kill_process()
            cluster.start_nodes([failing_node])
            wait_for_batches()
        finally:
            should_stop.set()
        list(results)
    cluster.wait_until_synced()
    stored_counts = dict(origins[0].execute_sql("SELECT batch, count(*) FROM blobs GROUP BY batch"))
    assert acknowledged_counts.items() <= stored_counts.items()
    assert stored_counts.items() <= (acknowledged_counts | unknown_counts).items()
    cluster.verify_data()
