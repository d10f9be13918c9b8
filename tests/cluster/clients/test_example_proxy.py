"""examples/haproxy.cfg and examples/pgbouncer.ini do what the manual says."""

import contextlib
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import DEFAULT_TIMEOUT, REPOSITORY_DIRECTORY, wait_until
from example_proxies import run_example_pooler, run_example_proxy
from outcomes import CONNECTION_FAILURE, fetch_value, try_execute


@pytest.fixture
def proxy(create_cluster):
    cluster = create_cluster(node_count=5, settings={"drain_timeout": "120s"}).initialize_cluster()
    with run_example_proxy(cluster) as running_proxy:
        yield running_proxy


def test_failover_prefers_central_and_cancel_follows_session_after_failback(proxy):
    for name in ("east-1", "east-2"):
        proxy.cluster.get_node(name).kill_process()
        proxy.wait_for_log(f"{name} is DOWN")
    connection, node = proxy.connect_to_site("central")
    proxy.cluster.start_nodes()
    proxy.connect_to_site("east")[0].close()
    with connection, ThreadPoolExecutor() as executor:
        outcome = executor.submit(try_execute, connection, "SELECT pg_sleep(30)")
        query = "SELECT 1 FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(30)'"
        wait_until(lambda: node.execute_sql(query), "the statement runs")
        connection.cancel()
        assert outcome.result().sqlstate == "57014"


def test_connection_to_paused_node_is_closed(proxy):
    connection, node = proxy.connect_to_site("east")
    node.send_signal(signal.SIGSTOP)
    proxy.wait_for_log(f"{node.name} is DOWN")
    with connection, ThreadPoolExecutor() as executor:
        outcome = executor.submit(try_execute, connection, "SELECT pg_sleep(1)")
        try:
            assert outcome.result(DEFAULT_TIMEOUT).sqlstate == CONNECTION_FAILURE
        finally:
            node.send_signal(signal.SIGCONT)


def test_transaction_on_draining_node_commits(proxy):
    connection, node = proxy.connect_to_site("east")
    with connection:
        connection.execute("BEGIN; CREATE TABLE parcels (id int PRIMARY KEY)")
        node.send_signal(signal.SIGTERM)
        proxy.wait_for_log(f"{node.name} is (stopping|DOWN)")
        assert connection.execute("COMMIT").statusmessage == "COMMIT"
    node.stop_process()


def test_checks_of_paused_node_fail_within_two_seconds():
    text = (REPOSITORY_DIRECTORY / "examples/haproxy.cfg").read_text()
    interval_ms, fall_count = map(int, re.search(r"check inter (\d+)ms fall (\d+)", text).groups())
    # Each check waits for the interval, and then times out after as long.
    assert 2 * interval_ms * fall_count <= 2000


@pytest.mark.parametrize("trigger", ["command", "sigterm"])
def test_drain_refuses_no_login_of_pooler(proxy, trigger):
    cluster = proxy.cluster
    stop_event = threading.Event()
    serving_node_names = set()
    query = "SELECT name FROM quorate.nodes, pg_sleep(0.02) WHERE is_local"

    def run_client(address):
        while not stop_event.is_set():
            # A query can meet the closing of its session.
            with (
                contextlib.suppress(psycopg.OperationalError),
                psycopg.connect(address, autocommit=True, prepare_threshold=None) as connection,
            ):
                while not stop_event.is_set():
                    serving_node_names.add(fetch_value(connection, query))

    with run_example_pooler(cluster) as (address, log_path), ThreadPoolExecutor(6) as executor:
        clients = [executor.submit(run_client, address) for _ in range(6)]
        try:
            for name in ("east-1", "east-2"):
                wait_until(lambda name=name: name in serving_node_names, f"{name} serves a query")
                if trigger == "command":
                    cluster.run_command("node", "drain", "--node", name)
                else:
                    cluster.get_node(name).stop_process()
            wait_until(lambda: "central-1" in serving_node_names, "central-1 serves a query")
        finally:
            stop_event.set()
        for client in clients:
            client.result()
        assert not re.findall(".*login failed.*", log_path.read_text())
