"""examples/haproxy.cfg and examples/pgbouncer.ini do what the manual says."""

import contextlib
import re
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import ADMIN_PASSWORD, DEFAULT_TIMEOUT, REPOSITORY_DIRECTORY, wait_until
from outcomes import CONNECTION_FAILURE, fetch_value, try_execute
from postgres_server import create_unprivileged_directory, run_pgbouncer_process

PROXY_PORT = 18700
POOLER_PORT = 18701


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


def test_checks_of_paused_node_fail_within_two_seconds():
    text = (REPOSITORY_DIRECTORY / "examples/haproxy.cfg").read_text()
    interval_ms, fall_count = map(int, re.search(r"check inter (\d+)ms fall (\d+)", text).groups())
    # Each check waits for the interval, and then times out after as long.
    assert 2 * interval_ms * fall_count <= 2000


@contextlib.contextmanager
def run_example_pooler(cluster):
    """Yields the connection string and the log's path."""
    node = cluster.nodes[0]
    text = (REPOSITORY_DIRECTORY / "examples/pgbouncer.ini").read_text()
    text = text.replace("proxy.example.com port=5432", f"{cluster.host} port={PROXY_PORT}")
    text = text.replace("listen_addr = *", f"listen_addr = {cluster.host}")
    text = text.replace("listen_port = 6432", f"listen_port = {POOLER_PORT}")
    credentials_directory = cluster.directory / "credentials"
    files = {
        "pgbouncer.ini": text + "logfile = log\n",
        "users.txt": f'"admin" "{ADMIN_PASSWORD}"\n',
        "ca.crt": (credentials_directory / "ca.crt").read_text(),
        "pooler.crt": (credentials_directory / f"node-{node.name}.crt").read_text(),
        "pooler.key": (credentials_directory / f"node-{node.name}.key").read_text(),
    }
    with create_unprivileged_directory() as directory:
        for name, content in files.items():
            (directory / name).write_text(content)
        address = node.get_connection_string(port=POOLER_PORT, sslmode="require")
        with run_pgbouncer_process(directory, address):
            yield address, directory / "log"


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
