"""An interrupted online schema change is removed. One whose node has failed is taken over."""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from node_operations import (
    get_log_path,
    restore_backup,
    run_command,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import CONNECTION_FAILURE, fetch_value, poll_until, try_execute
from sql_workloads import QUERY_CANCELED, count_constraints, wait_for_constraint

PRICES_SCHEMA = [
    "CREATE TABLE prices (id int PRIMARY KEY, amount int)",
    "INSERT INTO prices SELECT id, 7 FROM generate_series(1, 100000) id",
]
# No scan that evaluates it completes a step within a test.
SLOW_ZERO = f"0 * length(concat({', '.join(['md5(repeat(id::text, 2000000))'] * 20)}))"
SLOW_REWRITE = f"ALTER TABLE prices ALTER amount TYPE numeric USING {SLOW_ZERO}"
SLOW_CHECK = f"ALTER TABLE prices ADD CONSTRAINT slow CHECK ({SLOW_ZERO} = 0)"
TIMEOUT_S = 60


@pytest.fixture
def executor():
    """Does not wait for its statements, which end with the cluster."""
    pool = ThreadPoolExecutor()
    yield pool
    pool.shutdown(wait=False)


def close_socket(connection):
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client_socket:
        client_socket.shutdown(socket.SHUT_RDWR)


def is_being_rewritten(connection, table="prices"):
    outcome = try_execute(connection, f"BEGIN; COMMENT ON TABLE {table} IS 'probe'")
    connection.execute("ROLLBACK")
    return outcome.sqlstate == "55P03"


def start_rewrite(executor, connection, observer):
    future = executor.submit(try_execute, connection, SLOW_REWRITE)
    assert poll_until(lambda: is_being_rewritten(observer), TIMEOUT_S)
    return future


def count_takeovers(cluster):
    logs = [get_log_path(cluster, node).read_text() for node in range(len(cluster.nodes))]
    return "".join(logs).count("resuming online schema change")


@pytest.mark.parametrize("trigger", ["terminate_backend", "disconnect", "sigterm", "cancel"])
def test_interrupted_online_rewrite_is_not_applied(executor, start_cluster, trigger):
    cluster = start_cluster(drain_timeout="100ms")
    observer = cluster.execute_setup(*PRICES_SCHEMA)
    observer.execute("SET quorate.read_consistency = 'linearizable'")
    connection, operator = cluster.open_connection(1), cluster.open_connection(1)
    backend_pid = connection.info.backend_pid
    future = start_rewrite(executor, connection, observer)
    if trigger == "terminate_backend":
        operator.execute(f"SELECT pg_terminate_backend({backend_pid})")
    elif trigger == "disconnect":
        close_socket(connection)
    elif trigger == "sigterm":
        cluster.send_signal(1, signal.SIGTERM)
    else:
        operator.execute(f"SELECT pg_cancel_backend({backend_pid})")
    outcome = future.result(TIMEOUT_S)
    if trigger == "disconnect":
        poll_until(lambda: not is_being_rewritten(observer), TIMEOUT_S)
    elif trigger == "cancel":
        assert outcome.sqlstate == QUERY_CANCELED
    else:
        assert outcome.sqlstate in ("57P01", CONNECTION_FAILURE)
    assert not is_being_rewritten(observer)
    assert fetch_value(observer, "SELECT min(amount) FROM prices") == 7


def test_interrupted_rewrites_are_not_completed_later(executor, start_cluster):
    """Each rewrite would end within seconds, if a node resumed it."""
    cluster = start_cluster(drain_timeout="100ms")
    tables = ["terminated", "disconnected", "drained"]
    observer = cluster.execute_setup(
        *[
            f"CREATE TABLE {t} AS SELECT id, 1 AS amount FROM generate_series(1, 20000) id"
            for t in tables
        ]
    )
    for table in tables:
        connection, operator = cluster.open_connection(1), cluster.open_connection(1)
        backend_pid = connection.info.backend_pid
        rewrite = f"""ALTER TABLE {table} ALTER amount TYPE numeric
            USING amount * 100 + length(md5(repeat(id::text, 40000))) - 32"""
        future = executor.submit(try_execute, connection, rewrite)
        assert poll_until(lambda name=table: is_being_rewritten(observer, name), TIMEOUT_S)
        if table == "terminated":
            operator.execute(f"SELECT pg_terminate_backend({backend_pid})")
        elif table == "disconnected":
            close_socket(connection)
        else:
            cluster.send_signal(1, signal.SIGTERM)
        assert future.result(TIMEOUT_S).sqlstate in ("57P01", CONNECTION_FAILURE)
    query = " UNION ".join(f"SELECT max(amount) FROM {table}" for table in tables)
    assert not poll_until(lambda: observer.execute(query).fetchall() != [(1,)], 30)


def test_cancellation_without_quorum_has_unknown_outcome(executor, start_cluster):
    cluster = start_cluster()
    observer = cluster.execute_setup(*PRICES_SCHEMA)
    connection = cluster.open_connection()
    future = start_rewrite(executor, connection, observer)
    for node in (1, 2):
        signal_until_exit(cluster, node, signal.SIGKILL)
    connection.cancel()
    assert future.result(TIMEOUT_S).sqlstate == "08007"


def test_restore_removes_pending_changes(executor, start_cluster):
    cluster = start_cluster(memory_budget_mib=256)
    backup_directory = cluster.directory / "backup"
    observer = cluster.execute_setup(
        *PRICES_SCHEMA,
        "CREATE TABLE scans AS SELECT id FROM prices",
        f"ALTER TABLE scans ADD CONSTRAINT kept CHECK ({SLOW_ZERO} = 0) NOT VALID",
    )
    run_command(cluster, "backup", "--directory", backup_directory)
    connections = [cluster.open_connection(), cluster.open_connection()]
    futures = [
        executor.submit(try_execute, connections[0], "ALTER TABLE scans VALIDATE CONSTRAINT kept"),
        start_rewrite(executor, connections[1], observer),
    ]
    target_time = datetime.now(UTC)
    for connection, future in zip(connections, futures, strict=True):
        connection.cancel()
        assert future.result(TIMEOUT_S).sqlstate == QUERY_CANCELED
    run_command(cluster, "archive", "--once", "--directory", backup_directory)

    restore_backup(cluster, backup_directory, "--time", target_time.isoformat())
    observer = cluster.open_connection()
    assert poll_until(lambda: not is_being_rewritten(observer), 30)
    assert fetch_value(observer, "SELECT min(amount) FROM prices") == 7
    assert not fetch_value(
        observer, "SELECT convalidated FROM pg_constraint WHERE conname = 'kept'"
    )
    assert count_constraints(observer, "kept") == 1


def test_slow_change_is_taken_over_only_after_its_node_fails(executor, start_cluster):
    """Its takeover does not delay that of a second change."""
    cluster = start_cluster()
    monitor = cluster.execute_setup(*PRICES_SCHEMA, "CREATE TABLE scans AS TABLE prices")
    executor.submit(try_execute, cluster.open_connection(2), SLOW_CHECK)
    wait_for_constraint(monitor, "slow")
    time.sleep(10)  # The limit of a takeover's delay.
    assert count_takeovers(cluster) == 0
    check = "ALTER TABLE scans ADD CONSTRAINT k CHECK (md5(repeat('x', amount * 1000)) <> '')"
    executor.submit(try_execute, cluster.open_connection(2), check)
    wait_for_constraint(monitor, "k")
    signal_until_exit(cluster, 2, signal.SIGKILL)
    query = "SELECT convalidated FROM pg_constraint WHERE conname = 'k'"
    assert poll_until(lambda: try_execute(monitor, query).rows == [(True,)], 25)
    assert count_constraints(monitor, "slow") == 1


def test_change_is_removed_after_takeovers_without_progress(executor, start_cluster):
    """The node fails whenever it runs the change, as if the change had exhausted its memory."""
    cluster = start_cluster(node_count=1)
    monitor = cluster.execute_setup(*PRICES_SCHEMA)
    executor.submit(try_execute, cluster.open_connection(), SLOW_CHECK)
    wait_for_constraint(monitor, "slow")
    query = "SELECT FROM pg_constraint WHERE conname = 'slow'"

    def is_removed():
        return cluster.try_execute(0, query).message == "SELECT 0"

    # The first takeover makes progress if it is the one that stores the partitions.
    for takeover_count in range(4):
        signal_until_exit(cluster, 0, signal.SIGKILL)
        start_node(cluster, 0)
        assert wait_until_synced(cluster, [0])
        assert poll_until(
            lambda count=takeover_count: count_takeovers(cluster) > count or is_removed(), TIMEOUT_S
        )
        if is_removed():
            break
    assert is_removed()
