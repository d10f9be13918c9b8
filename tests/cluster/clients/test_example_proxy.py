"""examples/haproxy.cfg does what the manual says."""

import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import DEFAULT_TIMEOUT, REPOSITORY_DIRECTORY, wait_until
from outcomes import CONNECTION_FAILURE, fetch_value, try_execute

PROXY_PORT = 18700


class Proxy:
    def __init__(self, cluster, log_path):
        self.cluster = cluster
        self.log_path = log_path

    def connect_to_site(self, site):
        """Returns a connection and its node, once the proxy routes to site."""

        def try_connect():
            try:
                connection = self.cluster.nodes[0].open_connection(port=PROXY_PORT)
                name = fetch_value(connection, "SELECT name FROM quorate.nodes WHERE is_local")
            except psycopg.OperationalError:
                return None
            if name.startswith(site):
                return connection, self.cluster.get_node(name)
            connection.close()

        return wait_until(try_connect, f"the proxy routes to {site}")

    def wait_for_log(self, pattern):
        wait_until(lambda: re.search(pattern, self.log_path.read_text()), f"HAProxy logs {pattern}")


@pytest.fixture
def proxy(create_cluster, tmp_path):
    cluster = create_cluster(node_count=5, settings={"drain_timeout": "120s"}).initialize_cluster()
    text = (REPOSITORY_DIRECTORY / "examples/haproxy.cfg").read_text()
    text = text.replace("bind :5432", f"bind {cluster.host}:{PROXY_PORT}")
    text = text.replace("defaults\n", "defaults\n    log stdout format raw daemon notice\n")
    text = re.sub(r"maxconn \d+", "maxconn 100", text)
    for node in cluster.nodes:
        address = f"{node.host}:{node.sql_port} port {node.http_port}"
        text = text.replace(f"{node.name}.example.com:5432 port 8440", address)
    assert "example.com" not in text
    (tmp_path / "haproxy.cfg").write_text(text)
    command = ["/usr/sbin/haproxy", "-db", "-f", tmp_path / "haproxy.cfg"]
    log_path = tmp_path / "haproxy.log"
    with log_path.open("w") as log_file, subprocess.Popen(command, stdout=log_file) as process:
        yield Proxy(cluster, log_path)
        process.kill()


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
