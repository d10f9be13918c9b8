"""The HTTP endpoints, the metrics, the alert rules and the status page."""

import fcntl
import http.client
import os
import re
import socket
import subprocess
import time

import pytest
from cluster import DEFAULT_TIMEOUT, REPOSITORY_DIRECTORY, wait_until

ALERTS_PATH = REPOSITORY_DIRECTORY / "examples/alerts.yml"


def render_status_page(node, profile_directory, poll_interval_ms=1000):
    """Returns the page after three of its polls, by the browser's virtual time."""
    command = ["chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run"]
    command += ["--disable-background-networking", "--disable-component-update", "--disable-sync"]
    command += ["--no-proxy-server", f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {node.host}"]
    command += ["--no-sandbox"] * (os.geteuid() == 0)
    command += [f"--user-data-dir={profile_directory}", "--dump-dom"]
    command.append(f"--virtual-time-budget={poll_interval_ms * 5 // 2}")
    command.append(f"http://{node.host}:{node.http_port}/")
    result = subprocess.run(command, capture_output=True, text=True, timeout=DEFAULT_TIMEOUT)
    return result.stdout.split("<script>")[0]


@pytest.mark.sanitizer
def test_status_document(shared_cluster):
    status = shared_cluster.find_sequencer().get_status()
    assert sorted(status["members"]) == ["central-1", "east-1", "west-1"]
    assert status["durable_sequence_number"] > 0 and status["applied_sequence_number"] > 0
    assert status["view_id"] > 0 and "last_transfer" in status
    assert len(status["links"]) == 2


@pytest.mark.sanitizer
def test_http_is_read_only_and_outlasts_bad_clients(shared_cluster):
    node = shared_cluster.nodes[0]

    def send_request(method, path):
        connection = http.client.HTTPConnection(node.host, node.http_port, timeout=30)
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read()

    idle_connections = [socket.create_connection((node.host, node.http_port)) for _ in range(50)]
    idle_connections[0].sendall(b"GET /" + b"x" * 20_000)
    idle_connections[1].sendall(b"\x00\xff not HTTP\r\n\r\n")
    assert send_request("GET", "/ready?probe=1") == (200, b"synced\n")
    assert send_request("HEAD", "/live") == (200, b"")
    assert send_request("POST", "/status")[0] == 405
    assert send_request("GET", "/missing")[0] == 404
    idle_connections[-1].settimeout(DEFAULT_TIMEOUT)
    assert idle_connections[-1].recv(1) == b""
    for connection in idle_connections:
        connection.close()


def test_metrics_count_commits(shared_cluster):
    node = shared_cluster.nodes[0]
    node.execute_sql("CREATE TABLE counted (k int PRIMARY KEY)")
    before = node.get_metrics()
    for key in range(5):
        node.execute_sql("INSERT INTO counted VALUES (%s)", [key])
    after = node.get_metrics()
    for name in ("quorate_commits_total", "quorate_commit_wait_seconds_count"):
        assert after[name] - before[name] == 5
    text = node.fetch_http("/metrics")[1]
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)


def test_alert_rules_use_exported_metrics(shared_cluster):
    subprocess.run(["promtool", "check", "rules", ALERTS_PATH], check=True)
    rule_tests = REPOSITORY_DIRECTORY / "tests/cluster/operations/data/alerts_test.yml"
    subprocess.run(["promtool", "test", "rules", rule_tests], check=True)
    exported_names = {name.split("{")[0] for name in shared_cluster.nodes[0].get_metrics()}
    assert set(re.findall(r"\b(?:quorate|process)_\w+", ALERTS_PATH.read_text())) <= exported_names


def test_metrics_follow_the_backup_and_its_archive(shared_cluster, tmp_path):
    def get_latest_time(kind):
        name = f"quorate_{kind}_timestamp_seconds"
        return max(node.get_metrics()[name] for node in shared_cluster.nodes)

    for kind, options in [("backup", []), ("archive", ["--once"])]:
        assert get_latest_time(kind) == 0
        start_time = get_latest_time("backup") or time.time()
        shared_cluster.run_command(kind, "--directory", tmp_path / "backup", *options)
        assert start_time - 60 < get_latest_time(kind) <= time.time() + 1


@pytest.mark.sanitizer
def test_sessions_have_distinct_identifiers_and_show_their_waits(shared_cluster):
    nodes = shared_cluster.nodes
    assert len({node.execute_sql("SELECT pg_backend_pid() / 10000000")[0] for node in nodes}) == 3
    statements = {
        "PgSleep": b"SELECT pg_sleep(1000)",
        "ClientWrite": b"SELECT repeat('x', 1000) FROM generate_series(1, 1000000)",
    }
    connections = [nodes[0].open_connection() for _ in statements]
    for connection, statement in zip(connections, statements.values(), strict=True):
        connection.pgconn.send_query(statement)
    query = "SELECT array_agg(wait_event) FROM pg_stat_activity"
    wait_until(lambda: set(nodes[0].execute_sql(query)[0][0]) > set(statements), "both wait")
    for connection in connections:
        connection.close()


def test_tolerated_failures_follow_the_membership(cluster):
    def wait_for_tolerated_count(expected_count):
        wait_until(
            lambda: cluster.nodes[0].get_metrics()["quorate_tolerated_failures"] == expected_count,
            f"quorate_tolerated_failures is {expected_count}",
        )

    wait_for_tolerated_count(1)
    cluster.nodes[2].kill_process()
    wait_for_tolerated_count(0)
    result = cluster.run_command("status", "--wait", 0, check=False)
    assert result.returncode == 1 and "not every node is synced" in result.stderr
    cluster.nodes[2].start_process()
    assert "unreachable" not in cluster.run_command("status", "--wait", 120).stdout
    wait_for_tolerated_count(1)


@pytest.mark.sanitizer
def test_node_commits_and_stops_while_its_standard_error_is_blocked(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    [node] = cluster.nodes
    pipe_path = tmp_path / "pipe"
    os.mkfifo(pipe_path)
    with open(pipe_path, "r+b", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        node.start_process(["sh", "-c", 'exec "$@" 2>"$0"', str(pipe_path)])
        node.wait_for_state("uninitialized")
        cluster.initialize_cluster()
        node.execute_sql("CREATE TABLE items (id int)")
        node.stop_process()


@pytest.mark.sanitizer
def test_slow_queries_are_logged_without_secrets(create_cluster):
    cluster = create_cluster(node_count=1, settings={"slow_query_threshold": "1h"})
    [node] = cluster.initialize_cluster().nodes
    node.execute_sql("SELECT 1 AS below_threshold")
    node.stop_process()
    cluster.settings["slow_query_threshold"] = "0s"
    cluster.write_configuration()
    cluster.start_nodes()
    with node.open_connection() as connection:
        connection.execute("CREATE ROLE clerk LOGIN PASSWORD 'secret-password'")
        connection.execute("SELECT %s::text AS with_parameter", ["secret-parameter"])
        connection.execute("SELECT 1 AS first_line,\n2 AS second_line")
    wait_until(lambda: "second_line" in node.read_log(), "the last statement is logged")
    lines = [line for line in node.read_log().splitlines() if "slow query: duration_ms=" in line]
    assert len(lines) == 3 and all('user="admin"' in line for line in lines)
    assert "$1::text AS with_parameter" in lines[1] and "second_line" in lines[2]
    assert "secret" not in node.read_log() and "below_threshold" not in node.read_log()
    assert node.get_metrics()["quorate_slow_statements_total"] == 3


def test_slow_queries_are_logged_without_literals(create_cluster):
    cluster = create_cluster(node_count=1, settings={"slow_query_threshold": "0s"})
    [node] = cluster.initialize_cluster().nodes
    statements = [
        "SELECT 'Harbour Street', 987654321 -- Harbour",
        "SELECT 'it''s Harbour', E'\\' Harbour', $tag$ ' Harbour $tag$, U&'Harbour'",
        "SELECT /* /* */ ' */ 'Harbour'",
        "SELECT -- '\r'Harbour\nHarbour'",
        "SELECT E'a' -- '\n'\\' Harbour'",
        "SELECT 1 AS a$b$, '$b$ Harbour'",
        "DO $$ BEGIN PERFORM 'Harbour'; END $$",
        f"SELECT '{'Harbour ' * 2000}'",
        "SELECT 1 AS last_statement",
    ]
    with node.open_connection() as connection:
        for statement in statements:
            connection.execute(statement)
    wait_until(lambda: "AS last_statement" in node.read_log(), "the last statement is logged")
    log = node.read_log()
    assert log.count("slow query") == len(statements) and '"SELECT $1, $2"' in log
    assert "Harbour" not in log and "987654321" not in log


def test_status_page_shows_statements_and_health_without_data(shared_cluster, tmp_path):
    node = shared_cluster.nodes[0]
    node.execute_sql("CREATE TABLE secret_table (note text)")
    node.execute_sql("INSERT INTO secret_table SELECT 'secret_value' FROM pg_sleep(1)")
    [(query_id,)] = node.execute_sql(
        "SELECT query_id FROM quorate.statement_statistics WHERE query LIKE 'INSERT INTO secret%'"
    )
    page = render_status_page(node, tmp_path, poll_interval_ms=5000)
    statements = page.split('<tbody id="statements">')[1].split("</tbody>")[0]
    assert f"<td>{query_id}</td><td>INSERT</td><td>1</td>" in statements
    assert "secret" not in page
    assert page.count('<td class="serving">serving') == 3


def test_status_page_shows_both_sides_of_a_partition(create_cluster, tmp_path):
    cluster = create_cluster(node_count=5, is_emulated=True).initialize_cluster()
    minority, majority = cluster.get_node("east-1"), cluster.get_node("central-1")
    cluster.run_emulator("set", "--site", "east", "--cut")
    minority.wait_for_state("non_primary")
    wait_until(lambda: len(majority.get_status()["members"]) == 3, "the view excludes east")
    page = render_status_page(majority, tmp_path / "majority")
    assert "In the primary component: 3 of 5 nodes" in page
    assert page.count('<td class="unreachable">unreachable') == 2
    assert "<polyline" in page and "aborts: " in page and "GB available" in page
    page = render_status_page(minority, tmp_path / "minority")
    assert "Outside the primary component" in page
    assert page.count('<td class="unreachable">unreachable') == 3
