"""A slow node sends away the clients that have another node, and no others."""

import contextlib
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from cluster import BINARY_DIRECTORY, DEFAULT_TIMEOUT, make_cheap_verifier, wait_until
from example_proxies import run_example_pooler, run_example_proxy
from outcomes import fetch_value

# Above the 20 active sessions that a node needs to degrade.
CLIENT_COUNT = 40
NODE_NAME_QUERY = "SELECT name FROM quorate.nodes WHERE is_local"
CLOSE_MESSAGE = "terminating connection because the node is slow"
REFUSAL_MESSAGE = "FATAL:  the node is slow"
# One call, in which the SQL thread does not yield.
UNINTERRUPTED_QUERY = "SELECT md5(repeat(random()::text, 4000000))"
BINDING_STATEMENTS = {
    "BEGIN": "ROLLBACK",
    "SELECT pg_advisory_lock(1)": "SELECT pg_advisory_unlock(1)",
    "CREATE TEMPORARY TABLE notes (id int)": "DISCARD ALL",
    "DECLARE numbers CURSOR WITH HOLD FOR SELECT 1": "CLOSE numbers",
    "LISTEN scans": "UNLISTEN scans",
}


@contextlib.contextmanager
def run_threads(count, run_until_stopped):
    stop_event = threading.Event()
    with ThreadPoolExecutor(count) as executor:
        futures = [executor.submit(run_until_stopped, index, stop_event) for index in range(count)]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def pause_repeatedly(node):
    def alternate_signals(_, stop_event):
        while not stop_event.wait(0.06):
            node.send_signal(signal.SIGSTOP)
            time.sleep(0.14)
            node.send_signal(signal.SIGCONT)

    return run_threads(1, alternate_signals)


def open_connection(address):
    return psycopg.connect(address, autocommit=True, prepare_threshold=None)


class Clients:
    """Each connects again after an error, and then repeats its request."""

    def __init__(self, address, count=CLIENT_COUNT, query=NODE_NAME_QUERY):
        self.address = address
        self.query = query
        self.node_names = [None] * count
        self.errors = []
        self.answer_count = 0

    def run_client(self, index, stop_event):
        while not stop_event.is_set():
            try:
                with open_connection(self.address) as connection:
                    while not stop_event.wait(0.1):
                        self.node_names[index] = fetch_value(connection, self.query)
                        self.answer_count += 1
            except psycopg.OperationalError as error:
                self.errors.append(str(error))

    @contextlib.contextmanager
    def run_clients(self):
        with run_threads(len(self.node_names), self.run_client):
            wait_until(lambda: all(self.node_names), "every client has an answer")
            yield self

    def wait_for_answers(self, count_per_client):
        expected_count = self.answer_count + count_per_client * len(self.node_names)
        wait_until(lambda: self.answer_count >= expected_count, "the clients get answers")

    def count_errors(self, text):
        """psycopg drops the SQLSTATE of an error that ends the connection."""
        return sum(text in error for error in self.errors)

    def wait_until_moved(self, node):
        wait_until(lambda: node.name not in self.node_names, f"no client uses {node.name}")


def start_cluster(create_cluster, **arguments):
    cluster = create_cluster(**arguments).initialize_cluster()
    cluster.nodes[0].execute_sql(f"ALTER ROLE admin PASSWORD '{make_cheap_verifier()}'")
    return cluster, cluster.nodes[0]


def format_host_list(cluster, **parameters):
    hosts = ",".join(node.host for node in cluster.nodes)
    ports = ",".join(str(node.sql_port) for node in cluster.nodes)
    return cluster.nodes[0].get_connection_string(host=hosts, port=ports, **parameters)


def is_degraded(node):
    return node.get_metrics()["quorate_is_degraded"] == 1


@contextlib.contextmanager
def run_jdbc_client(cluster):
    # pgJDBC refuses the administrator's cheap verifier.
    cluster.nodes[0].execute_sql("CREATE ROLE scanner LOGIN PASSWORD 'scanner'")
    hosts = ",".join(f"{node.host}:{node.sql_port}" for node in cluster.nodes)
    url = f"jdbc:postgresql://{hosts}/quorate?user=scanner&password=scanner"
    source = Path(__file__).parent / "programs/JdbcHostList.java"
    command = ["java", "-cp", "/usr/share/java/postgresql.jar", source, url]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def test_clients_with_host_lists_move_and_are_readmitted(create_cluster):
    cluster, node = start_cluster(create_cluster)
    address = format_host_list(cluster)
    with Clients(address).run_clients() as clients, run_jdbc_client(cluster) as jdbc_client:
        assert jdbc_client.stdout.readline() == f"{node.name}\n"
        with pause_repeatedly(node):
            clients.wait_until_moved(node)
            sqlstate, node_name = jdbc_client.communicate(timeout=DEFAULT_TIMEOUT)[0].split()
            assert (sqlstate, node_name) == ("57P01", cluster.nodes[1].name)
            assert node.fetch_http("/ready") == (503, "degraded\n")
            assert node.fetch_http("/balancer")[0] == 404
            assert [is_degraded(each) for each in cluster.nodes] == [True, False, False]
    assert clients.count_errors(CLOSE_MESSAGE) == len(clients.errors) == CLIENT_COUNT

    def is_served_by_first_host():
        with psycopg.connect(address) as connection:
            return fetch_value(connection, NODE_NAME_QUERY) == node.name

    wait_until(lambda: "admitting clients gradually" in node.read_log(), "the node recovers")
    wait_until(is_served_by_first_host, "the node admits a client")
    wait_until(lambda: node.fetch_http("/ready")[0] == 200, "the node is ready")


def test_node_degrades_when_its_link_becomes_slower_than_its_neighbors(create_cluster):
    cluster = create_cluster(is_emulated=True)
    # The emulator delays whole sites, so the neighbor runs in another one.
    cluster.get_node("west-1").settings["site"] = "east"
    cluster.write_configuration()
    cluster, node = start_cluster(lambda: cluster)
    with Clients(format_host_list(cluster)).run_clients() as clients:
        clients.wait_for_answers(20)
        cluster.run_emulator("set", "--site", "east", "--round-trip-ms", 400)
        wait_until(lambda: clients.count_errors(CLOSE_MESSAGE), "a session is closed")
        assert [is_degraded(each) for each in cluster.nodes] == [True, False, False]


@pytest.mark.exclusive
def test_overloaded_node_sends_away_only_the_clients_beyond_its_share(create_cluster):
    cluster, node = start_cluster(create_cluster, settings={"sql_thread_count": 1})

    def occupy_sql_thread(_, stop_event):
        with node.open_connection() as connection:
            connection.execute("SELECT pg_advisory_lock_shared(0)")
            while not stop_event.is_set():
                connection.execute(UNINTERRUPTED_QUERY)

    with (
        Clients(format_host_list(cluster), 80).run_clients() as clients,
        Clients(cluster.nodes[1].get_connection_string(), 5).run_clients(),
        Clients(cluster.nodes[2].get_connection_string(), 20).run_clients(),
        run_threads(1, occupy_sql_thread),
    ):
        wait_until(lambda: clients.node_names.count(node.name) <= 70, "some clients move")
        wait_until(lambda: not is_degraded(node), "the node admits clients again")
        assert clients.node_names.count(node.name) >= 20
    assert "the node is overloaded" in node.read_log()
    assert "the node is slow" not in node.read_log()


def test_session_is_closed_only_once_nothing_binds_it_to_the_node(create_cluster):
    cluster, node = start_cluster(create_cluster)
    node.execute_sql("CREATE TABLE scans (id serial PRIMARY KEY)")
    address = format_host_list(cluster)
    connections = [open_connection(address) for _ in BINDING_STATEMENTS]
    for connection, statement in zip(connections, BINDING_STATEMENTS, strict=True):
        connection.execute(statement)
    replication = psycopg.pq.PGconn.connect(f"{address} replication=database".encode())
    with Clients(address).run_clients() as clients, pause_repeatedly(node):

        def have_clients_moved():
            assert replication.exec_(b"IDENTIFY_SYSTEM").ntuples == 1
            for connection in connections:
                connection.execute("SELECT 1")
            return node.name not in clients.node_names

        wait_until(have_clients_moved, "the other clients move")
        for _ in range(10):
            assert have_clients_moved()
        insert_count = 0
        for connection, statement in zip(connections, BINDING_STATEMENTS.values(), strict=True):
            connection.execute(statement)
            with pytest.raises(psycopg.OperationalError, match=CLOSE_MESSAGE):
                for _ in range(100):
                    connection.execute("INSERT INTO scans DEFAULT VALUES")
                    insert_count += 1
    replication.finish()
    assert cluster.nodes[1].execute_sql("SELECT count(*) FROM scans") == [(insert_count,)]


def test_local_client_is_not_mistaken_for_those_of_other_hosts(create_cluster, tmp_path):
    cluster, node = start_cluster(create_cluster, is_emulated=True)
    script_path = tmp_path / "query.sql"
    script_path.write_text("SELECT 1")

    def make_local_command(local_node, *arguments):
        emulator = [BINARY_DIRECTORY / "quorate-emulator", "exec", "--directory", cluster.directory]
        address = local_node.get_connection_string(application_name="shop")
        return [*emulator, "--site", local_node.site, "--", *arguments, "-f", script_path, address]

    def run_local_client():
        command = make_local_command(node, "psql")
        return subprocess.run(command, capture_output=True, text=True, check=False)

    pgbench_command = make_local_command(cluster.nodes[1], "pgbench", "-nC", "-R20", "-T600")
    with (
        Clients(node.get_connection_string()).run_clients(),
        pause_repeatedly(node),
        subprocess.Popen(pgbench_command) as other_host_client,
    ):
        try:
            # A session that was admitted just before the refusals begin may be closed instead.
            wait_until(lambda: REFUSAL_MESSAGE in run_local_client().stderr, "a login is refused")
            assert run_local_client().returncode == 0
            assert is_degraded(node)
            assert other_host_client.poll() is None
        finally:
            other_host_client.kill()


def test_clients_without_another_node_stay_and_the_setting_ends_degradation(create_cluster):
    cluster, node = start_cluster(create_cluster)
    with (
        run_example_pooler(cluster, node.sql_port) as (pooler_address, log_path),
        Clients(node.get_connection_string(application_name="direct")).run_clients() as clients,
        Clients(pooler_address, count=5).run_clients() as pooled_clients,
        pause_repeatedly(node),
    ):
        wait_until(lambda: clients.count_errors(CLOSE_MESSAGE), "a session is closed")
        with pytest.raises(psycopg.OperationalError, match=REFUSAL_MESSAGE):
            node.open_connection(application_name="new")
        with node.open_connection(application_name="new") as connection:
            for _ in range(20):
                clients.wait_for_answers(1)
                pooled_clients.wait_for_answers(1)
                connection.execute("SELECT 1")
        # One close and one refusal. A client that is late to connect again causes another close.
        assert clients.count_errors(CLOSE_MESSAGE) < CLIENT_COUNT / 4
        assert clients.count_errors(REFUSAL_MESSAGE) == 1
        assert log_path.read_text().count("server login failed") <= 1
        assert is_degraded(node)
        node.settings["shed_clients"] = False
        cluster.write_configuration()
        assert "applied shed_clients" in cluster.run_command("config", "reload").stdout
        wait_until(lambda: not is_degraded(node), "the degradation ends")


def test_pooler_behind_proxy_moves_without_a_refused_login(create_cluster):
    cluster, node = start_cluster(create_cluster, node_count=5)
    # The pooler needs one session for each client, and the proxy gives the node half of them.
    query = "SELECT name FROM quorate.nodes, pg_sleep(0.5) WHERE is_local"
    with run_example_proxy(cluster) as proxy:
        proxy.connect_to_site("east")[0].close()
        with (
            run_example_pooler(cluster) as (address, log_path),
            Clients(address, 2 * CLIENT_COUNT, query).run_clients() as clients,
        ):
            wait_until(lambda: node.get_metrics()["quorate_connections"] >= 25, "the pool grows")
            with pause_repeatedly(node):
                clients.wait_until_moved(node)
                metrics = node.get_metrics()
            assert metrics["quorate_shed_sessions_total"] > 0
            assert metrics["quorate_shed_logins_total"] == 0
            assert "login failed" not in log_path.read_text()


def test_node_with_few_clients_closes_nothing(create_cluster):
    cluster, node = start_cluster(create_cluster)
    with Clients(format_host_list(cluster), 10).run_clients() as clients, pause_repeatedly(node):
        # At least 7 s, because each request waits for the end of a pause.
        clients.wait_for_answers(40)
    assert (clients.errors, set(clients.node_names)) == ([], {node.name})
