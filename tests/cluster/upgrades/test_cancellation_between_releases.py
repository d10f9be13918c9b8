"""A cancel request that arrives at a node of another release reaches its session."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from mixed_releases import start_sequencer_and_learner
from outcomes import try_execute


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def relay_connection(executor, listener, node):
    """Joins the next connection of `listener` to `node`, as a load balancer would."""
    with (
        listener.accept()[0] as client,
        socket.create_connection((node.host, node.sql_port)) as peer,
    ):
        replies = executor.submit(copy_bytes, peer, client)
        copy_bytes(client, peer)
        replies.result()


@pytest.mark.parametrize("is_session_upgraded", [False, True], ids=["old_session", "new_session"])
def test_request_is_forwarded(create_cluster, is_session_upgraded):
    cluster = create_cluster(node_count=2)
    session_node, other_node = start_sequencer_and_learner(cluster, is_session_upgraded)
    with ThreadPoolExecutor(5) as executor, socket.create_server((cluster.host, 0)) as listener:
        listener.settimeout(60)
        executor.submit(relay_connection, executor, listener, session_node)
        with session_node.open_connection(port=listener.getsockname()[1]) as connection:
            outcome = executor.submit(try_execute, connection, "SELECT pg_sleep(60)")
            query = "SELECT 1 FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(60)'"
            wait_until(lambda: session_node.execute_sql(query), "the statement runs")
            executor.submit(relay_connection, executor, listener, other_node)

            connection.cancel()

            assert outcome.result().sqlstate == "57014"
    assert not any("malformed" in node.read_log() for node in cluster.nodes)
