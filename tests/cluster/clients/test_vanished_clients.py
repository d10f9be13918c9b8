"""A client whose host stops answering loses its locks; one that only stops reading keeps them."""

import ctypes
import fcntl
import os
import socket
import struct
import termios
import time

import pytest
from cluster import wait_until
from outcomes import SUCCESS, fetch_value, try_execute

SO_ATTACH_FILTER = 26
BPF_RETURN_CONSTANT = 6


def drop_incoming_packets(connection):
    """Attaches a socket filter that accepts nothing, so the client's kernel stops answering."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN_CONSTANT, 0, 0, 0))
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
        option = struct.pack("HP", 1, ctypes.addressof(program))
        duplicate.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, option)


def count_unacknowledged_bytes(connection):
    return struct.unpack("i", fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, bytes(4)))[0]


def test_only_unresponsive_clients_lose_their_locks(start_cluster):
    cluster = start_cluster(node_count=1)
    slow_reader, idle_client, waiting_client = (cluster.open_connection() for _ in range(3))
    for key, connection in enumerate([slow_reader, idle_client, waiting_client]):
        connection.execute(f"SELECT pg_advisory_lock({key})")
    slow_reader.pgconn.send_query(b"SELECT repeat('x', 1000) FROM generate_series(1, 50000)")
    drop_incoming_packets(idle_client)

    observer = cluster.open_connection()
    observer.execute("SET lock_timeout = '60s'; SELECT pg_advisory_lock(3)")
    waiting_client.pgconn.send_query(b"SELECT pg_advisory_lock(3)")
    wait_until(lambda: not count_unacknowledged_bytes(waiting_client), "the node has the query")
    drop_incoming_packets(waiting_client)
    observer.execute("SELECT pg_advisory_unlock(3)")

    assert (
        try_execute(observer, "SELECT pg_advisory_lock(1), pg_advisory_lock(2)").sqlstate == SUCCESS
    )
    assert not fetch_value(observer, "SELECT pg_try_advisory_lock(0)")
    assert slow_reader.pgconn.get_result().ntuples == 50000


@pytest.mark.xfail(
    not os.path.exists("/proc/sys/net/ipv4/tcp_rto_max_ms"),
    reason="the kernel cannot bound the interval between window probes",
    strict=True,
)
def test_client_that_vanishes_behind_a_closed_window_loses_its_locks(start_cluster):
    cluster = start_cluster(node_count=1)
    reader = cluster.open_connection()
    reader.execute("SELECT pg_advisory_lock(0)")
    reader.pgconn.send_query(b"SELECT repeat('x', 1000) FROM generate_series(1, 50000)")
    # Without a bound, the next two probes are then 52 and 105 s after the window closed.
    time.sleep(32)
    drop_incoming_packets(reader)
    observer = cluster.open_connection()
    observer.execute("SET lock_timeout = '55s'")
    assert try_execute(observer, "SELECT pg_advisory_lock(0)").sqlstate == SUCCESS
