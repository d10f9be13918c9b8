"""Sessions, statistics, reloads, drains and the sequencer's role, from any node."""

import signal
import socket
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    shared_cluster.nodes[0].execute_sql(
        "CREATE USER clerk PASSWORD 'secret'; CREATE USER other PASSWORD 'secret';"
        "CREATE USER supervisor IN ROLE pg_monitor, pg_signal_backend PASSWORD 'secret'"
    )
    return shared_cluster


def open_session(node, user):
    return node.open_connection(user=user, password="secret")


def fetch_value(connection, sql, *parameters):
    return connection.execute(sql, parameters).fetchone()[0]


@pytest.mark.sanitizer
def test_blocker_is_found_and_ended_from_a_third_node(cluster):
    first, second, third = cluster.nodes
    with (
        ThreadPoolExecutor() as pool,
        open_session(first, "clerk") as blocker,
        open_session(second, "clerk") as waiter,
        open_session(third, "supervisor") as supervisor,
    ):
        blocker_id, waiter_id = blocker.info.backend_pid, waiter.info.backend_pid
        blocker.execute("SELECT pg_advisory_lock(1)")
        waiter.execute("SET lock_timeout = '60s'")

        def start_waiting():
            future = pool.submit(waiter.execute, "SELECT pg_advisory_lock(1)")
            query = "SELECT pid, node FROM quorate.sessions WHERE pid = ANY (pg_blocking_pids(%s))"
            assert wait_until(
                lambda: supervisor.execute(query, [waiter_id]).fetchall(), "the lock wait"
            ) == [(blocker_id, first.name)]
            return future

        future = start_waiting()
        assert fetch_value(supervisor, "SELECT pg_cancel_backend(%s)", waiter_id)
        assert isinstance(future.exception(), psycopg.errors.QueryCanceled)
        future = start_waiting()
        assert fetch_value(supervisor, "SELECT pg_terminate_backend(%s)", blocker_id)
        future.result()
        assert not fetch_value(supervisor, "SELECT pg_terminate_backend(%s)", blocker_id + 100_000)
        assert not fetch_value(supervisor, "SELECT pg_terminate_backend(0)")


def test_sessions_of_other_roles_need_a_privilege(cluster):
    first, second, _ = cluster.nodes
    with (
        first.open_connection() as admin,
        open_session(first, "clerk") as clerk,
        open_session(second, "other") as other,
        open_session(second, "supervisor") as supervisor,
    ):
        assert other.execute("SELECT usename FROM quorate.sessions").fetchall() == [("other",)]
        for caller, target in ((other, clerk), (supervisor, admin)):
            for function in ("pg_cancel_backend", "pg_terminate_backend"):
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    caller.execute(f"SELECT {function}({target.info.backend_pid})")
            target.execute("SELECT 1")


def test_accesses_are_counted_by_node_table_index_and_database(cluster):
    first, second, third = cluster.nodes
    first.execute_sql("CREATE DATABASE counted")
    options = {"dbname": "counted", "options": "-c quorate.read_consistency=linearizable"}
    with first.open_connection(**options) as writer, second.open_connection(**options) as reader:
        writer.execute(
            "CREATE TABLE t (id int PRIMARY KEY, used int UNIQUE, unused int UNIQUE, padding text)"
        )
        writer.execute("INSERT INTO t SELECT n, n, n FROM generate_series(1, 1000) n")
        writer.execute("UPDATE t SET padding = 'x' WHERE id = 1")
        writer.execute("BEGIN; DELETE FROM t WHERE id = 2; ROLLBACK")
        reader.execute("SELECT * FROM t WHERE used = 5")
        reader.execute("SELECT count(padding) FROM t")
        columns = "seq_scan, seq_tup_read, idx_scan, idx_tup_fetch, n_tup_ins, n_tup_upd, n_tup_del"
        rows = reader.execute(f"SELECT node, {columns} FROM quorate.table_statistics").fetchall()
        assert {row[0]: row[1:] for row in rows} == {
            first.name: (0, 0, 2, 2, 1000, 1, 1),
            second.name: (1, 1000, 1, 1, 0, 0, 0),
            third.name: (0,) * 7,
        }
        assert reader.execute(f"SELECT {columns} FROM pg_stat_user_tables").fetchall() == [
            (1, 1000, 1, 1, 0, 0, 0)
        ]
        query = "SELECT indexrelname, sum(idx_scan) FROM {} GROUP BY 1"
        assert dict(writer.execute(query.format("quorate.index_statistics")).fetchall()) == {
            "t_pkey": 2,
            "t_used_key": 1,
            "t_unused_key": 0,
        }
        assert (
            dict(writer.execute(query.format("pg_stat_user_indexes")).fetchall())["t_used_key"] == 0
        )
        query = "SELECT xact_commit, xact_rollback, tup_inserted FROM pg_stat_database"
        query += " WHERE datname = 'counted'"
        assert writer.execute(query).fetchall() == [(5, 1, 1000)]


def test_postgres_exporter_scrapes_as_pg_monitor(cluster):
    node = cluster.nodes[0]
    node.execute_sql("CREATE TABLE exported (id int); INSERT INTO exported VALUES (1), (2)")
    address = f"{node.host}:{node.http_port + 19}"
    source = node.get_connection_string(user="supervisor", password="secret", sslmode="require")
    with subprocess.Popen(
        ["prometheus-postgres-exporter", f"--web.listen-address={address}"],
        env={"DATA_SOURCE_NAME": source},
        stderr=subprocess.PIPE,
        text=True,
    ) as exporter:

        def fetch_metrics():
            try:
                return (
                    urllib.request.build_opener(urllib.request.ProxyHandler({}))
                    .open(f"http://{address}/metrics")
                    .read()
                    .decode()
                )
            except OSError:
                return None

        try:
            metrics = wait_until(fetch_metrics, "the exporter")
        finally:
            exporter.kill()
        assert "level=error" not in exporter.communicate()[1]
    assert "\npg_up 1\n" in metrics
    assert "\npg_exporter_last_scrape_error 0\n" in metrics
    assert any(
        line.startswith("pg_stat_database_tup_inserted") and line.endswith(" 2")
        for line in metrics.splitlines()
    )


def test_reload_applies_settings_and_names_those_that_need_a_restart(cluster):
    node = cluster.nodes[0]
    with node.open_connection() as connection:
        node.settings |= {
            "slow_query_threshold": "1ms",
            "slow_query_literals": True,
            "max_connections": 1,
            "sql_thread_count": 3,
        }
        cluster.write_configuration()
        node.send_signal(signal.SIGHUP)
        summary = "applied max_connections, slow_query_threshold, slow_query_literals"
        summary += "; a restart is needed for sql_thread_count"
        wait_until(lambda: summary in node.read_log(), "the reload")
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            node.open_connection()
        connection.execute("SELECT pg_sleep(0.0123)")
        wait_until(lambda: "pg_sleep(0.0123)" in node.read_log(), "the slow query")
        node.settings.clear()
        cluster.write_configuration()
        assert "restart" not in cluster.run_command("config", "reload").stdout
        node.execute_sql("SELECT 1")


@pytest.mark.sanitizer
def test_drained_node_finishes_transactions_and_keeps_voting(cluster):
    node = cluster.nodes[1]
    node.settings |= {"drain_delay": "0s", "drain_timeout": "60s"}
    cluster.write_configuration()
    cluster.run_command("config", "reload")
    with ThreadPoolExecutor() as pool, node.open_connection() as connection:
        connection.execute("BEGIN; CREATE TABLE drained (id int)")
        drain = pool.submit(cluster.run_command, "node", "drain", "--node", node.name)
        wait_until(lambda: node.fetch_http("/balancer")[0] == 404, "the drain")
        assert not drain.done()
        with socket.create_connection((node.host, node.sql_port)) as late_client:
            wait_until(lambda: node.get_status()["connection_count"] == 2, "the late client")
            connection.execute("COMMIT")
            drain.result()
            # The drain has not waited for the timeout of its handshake.
            with pytest.raises(BlockingIOError):
                late_client.recv(1, socket.MSG_DONTWAIT)
    with pytest.raises(psycopg.OperationalError, match="the node is drained"):
        node.open_connection()
    assert "synced, drained" in cluster.run_command("status").stdout
    cluster.nodes[2].stop_process()
    cluster.nodes[0].execute_sql("INSERT INTO drained VALUES (1)")
    cluster.start_nodes()
    cluster.run_command("node", "resume", "--node", node.name)
    assert node.fetch_http("/ready")[0] == 200
    assert node.execute_sql("TABLE drained") == [(1,)]


def test_index_build_outlives_its_stopped_node(cluster):
    node, other, _ = cluster.nodes
    node.settings["drain_timeout"] = "0s"
    cluster.write_configuration()
    cluster.run_command("config", "reload")
    node.execute_sql(
        "CREATE TABLE built AS SELECT n FROM generate_series(1, 2000) n;"
        "CREATE TABLE delays AS SELECT 0.05 AS seconds;"
        "CREATE FUNCTION delay_key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS"
        " 'BEGIN PERFORM pg_sleep(seconds) FROM public.delays; RETURN n; END'"
    )
    query = "SELECT indisvalid FROM pg_index WHERE indrelid = 'built'::regclass"
    with ThreadPoolExecutor() as pool:
        build = pool.submit(node.execute_sql, "CREATE INDEX ON built (delay_key(n))")
        assert wait_until(lambda: other.execute_sql(query), "the build") == [(False,)]
        node.stop_process()
        assert isinstance(build.exception(), psycopg.errors.TransactionResolutionUnknown)
    other.execute_sql("DELETE FROM delays")
    wait_until(lambda: other.execute_sql(query) != [(False,)], "the end of the build")
    assert other.execute_sql(query) == [(True,)]
    cluster.start_nodes()


def test_sequencer_moves_to_each_synced_node_under_load(cluster):
    benchmark = cluster.start_benchmark()
    for node in cluster.nodes:
        cluster.run_command("sequencer", "move", "--node", node.name)
        assert cluster.find_sequencer() is node
    benchmark.collect_report()
    cluster.nodes[0].stop_process()
    result = cluster.run_command("sequencer", "move", "--node", cluster.nodes[0].name, check=False)
    assert "only a synced voter" in result.stderr
    cluster.start_nodes()


def test_paused_node_gives_a_warning(cluster):
    """It is last, because a resumed node's status is outdated at first."""
    paused = cluster.find_follower()
    with cluster.find_sequencer().open_connection(
        options="-c quorate.allow_stale_reads=on"
    ) as connection:
        warnings = []
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        paused.send_signal(signal.SIGSTOP)
        try:
            wait_until(
                lambda: connection.execute("TABLE quorate.sessions").fetchall() and warnings,
                "a warning",
            )
        finally:
            paused.send_signal(signal.SIGCONT)
    assert any(text.startswith(f"node {paused.name} ") for text in warnings)
