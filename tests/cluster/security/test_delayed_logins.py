"""Logins beside reconnecting unauthenticated sockets, on a full disk and on busy processors."""

import os
import shutil
import socket
import struct
import threading
import time
from pathlib import Path

import pytest
from node_operations import get_data_directory
from outcomes import SUCCESS, poll_until

SSL_REQUEST = struct.pack("!ii", 8, 80877103)
STARTUP_PACKET = struct.pack("!ii", 20, 3 << 16) + b"user\0admin\0\0"


@pytest.mark.parametrize(
    ("socket_count", "packet"),
    [
        pytest.param(350, SSL_REQUEST, id="reconnecting"),
        pytest.param(350, STARTUP_PACKET, id="in_authentication"),
        pytest.param(100, SSL_REQUEST, id="control_fewer_sockets"),
    ],
)
def test_login_succeeds_beside_unauthenticated_sockets(start_cluster, socket_count, packet):
    """Each socket sends `packet` and stalls, and reconnects when the node closes it."""
    cluster = start_cluster(node_count=1, max_connections=50)
    stop_event = threading.Event()

    def open_socket():
        connection = socket.create_connection((cluster.nodes[0]["host"], cluster.nodes[0]["port"]))
        connection.send(packet)
        return connection

    def is_closed(connection):
        try:
            return connection.recv(999, socket.MSG_DONTWAIT) == b""
        except OSError as error:
            return not isinstance(error, BlockingIOError)

    def keep_sockets_open():
        connections = [open_socket() for _ in range(socket_count)]
        while not stop_event.wait(0.02):
            for index, connection in enumerate(connections):
                if is_closed(connection):
                    connection.close()
                    connections[index] = open_socket()

    thread = threading.Thread(target=keep_sockets_open)
    thread.start()
    time.sleep(1)
    sqlstates = []
    for _ in range(50):
        sqlstates.append(cluster.try_execute(0, "SELECT 1").sqlstate)
        time.sleep(0.3)
    stop_event.set()
    thread.join()
    assert sqlstates.count(SUCCESS) > 45, f"{sqlstates.count(SUCCESS)=}"


@pytest.mark.parametrize("free_mib", [20, 400], ids=["full_disk", "control_free_space"])
def test_login_is_answered_on_synced_node(start_cluster, free_mib):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    cluster.limit_disk_size(512)
    cluster.execute_setup("CREATE TABLE parcels (id int)")
    directory = get_data_directory(cluster, 0)
    with (directory / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - (free_mib << 20))
    time.sleep(1)
    start_time = time.monotonic()
    outcome = cluster.try_execute(0, "TABLE parcels")
    duration_s = time.monotonic() - start_time
    assert outcome.sqlstate == SUCCESS or duration_s < 5
    (directory / "filler").unlink()
    statement = "INSERT INTO parcels VALUES (1)"
    assert poll_until(lambda: cluster.try_execute(0, statement).sqlstate == SUCCESS, 30)


def test_login_threads_have_the_priority_of_the_process(start_cluster):
    """On saturated processors, a niceness of 10 made each TLS handshake wait for seconds."""
    cluster = start_cluster(node_count=1)
    assert cluster.open_connection().pgconn.ssl_in_use
    pid = cluster.get_pid(0)
    priorities = {
        os.getpriority(os.PRIO_PROCESS, int(task.name))
        for task in Path(f"/proc/{pid}/task").iterdir()
        if (task / "comm").read_text().startswith("sql-")
    }
    assert priorities == {os.getpriority(os.PRIO_PROCESS, pid)}
