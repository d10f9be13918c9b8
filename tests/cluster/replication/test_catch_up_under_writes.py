"""A node whose link carries little more than the writes catches up, and fetches nothing twice."""

import contextlib
import itertools
import os
import time

from node_operations import get_transfer, restart_node, stop_node, wait_for_state
from outcomes import poll_until, try_execute

WEST = 2
ROW_SIZE = 5000


@contextlib.contextmanager
def write_rows(cluster, bytes_per_second):
    """Upserts incompressible rows through east and central at a constant rate."""
    cluster.execute_setup("CREATE TABLE blobs (id int PRIMARY KEY, body bytea)")
    upsert = "INSERT INTO blobs VALUES (%s, %b) ON CONFLICT(id) DO UPDATE SET body = excluded.body"
    indexes, start_time = itertools.count(), time.monotonic()

    def write_row(connection):
        index = next(indexes)
        time.sleep(max(0, start_time + index * ROW_SIZE / bytes_per_second - time.monotonic()))
        return try_execute(connection, upsert, [index % 1000, os.urandom(ROW_SIZE)]).sqlstate

    with cluster.run_loops(write_row, [0, 1] * 16):
        yield


def get_durable_entry_count(cluster, node):
    return cluster.get_status(node)["durable_sequence_number"]


def get_donated_byte_count(cluster):
    return sum(cluster.get_status(node)["donated_byte_count"] for node in (0, 1))


def wait_for_west_log(cluster):
    """Waits until west holds the entries that east holds now."""
    entry_count = get_durable_entry_count(cluster, 0)
    assert poll_until(lambda: get_durable_entry_count(cluster, WEST) >= entry_count, 60)


def test_short_cut_repeats_no_data(start_cluster):
    """Clients write 5 MB/s, and west's links carry 8.5 MB/s. The stream's queue outlasts a cut."""
    cluster = start_cluster(emulate_network=True, log_retention_size="500MiB")
    cluster.set_network("--site", "west", "--rate-mbit", "80")
    with write_rows(cluster, bytes_per_second=5e6):
        for _ in range(4):
            wait_for_west_log(cluster)
            start_byte_count = get_donated_byte_count(cluster)
            start_entry_count = get_durable_entry_count(cluster, WEST)
            cluster.set_network("--site", "west", "--cut")
            time.sleep(0.75)
            cluster.set_network("--heal")
            time.sleep(4)
            donated_byte_count = get_donated_byte_count(cluster) - start_byte_count
            entry_count = get_durable_entry_count(cluster, 0) - start_entry_count
            assert donated_byte_count < entry_count * ROW_SIZE


def test_node_catches_up_over_link_of_20_mbit(start_cluster):
    """Clients write 12 Mbit/s. The usual minimum window of the stream overflows the link."""
    cluster = start_cluster(emulate_network=True, log_retention_size="500MiB")
    cluster.set_network("--site", "west", "--rate-mbit", "20")
    with write_rows(cluster, bytes_per_second=1.5e6):
        time.sleep(3)
        stop_node(cluster, WEST)
        time.sleep(2)
        restart_node(cluster, WEST)
        assert wait_for_state(cluster, WEST, timeout_s=70), get_transfer(cluster, WEST)
