"""LISTEN and NOTIFY across nodes."""

import concurrent.futures
import contextlib
import select

import psycopg
import pytest
from cluster import DEFAULT_TIMEOUT
from postgres_server import run_postgres


def read_payloads(connection, last_payload):
    """Returns the payloads before `last_payload`, without sending anything."""
    payloads = []
    while True:
        while notification := connection.pgconn.notifies():
            if notification.extra.decode() == last_payload:
                return payloads
            payloads.append(notification.extra.decode())
        assert select.select([connection], [], [], DEFAULT_TIMEOUT)[0]
        connection.pgconn.consume_input()


SCRIPT = [
    "LISTEN a; NOTIFY a, 'own'",
    "BEGIN",
    "NOTIFY a, 'x'; NOTIFY a, 'y'; NOTIFY a, 'x'; NOTIFY b; NOTIFY a",
    "SAVEPOINT s; LISTEN c; UNLISTEN a; NOTIFY a, 'undone'; ROLLBACK TO s; LISTEN b",
    "SELECT pg_listening_channels()",
    "COMMIT",
    "SELECT * FROM pg_listening_channels() ORDER BY 1",
    "NOTIFY a, 'failed'; UNLISTEN *; SELECT 1 / 0",
    "SELECT pg_notify('a', i::text) FROM generate_series(1, 3) i",
    "SELECT pg_notify('a', NULL)",
    "SELECT pg_notify(NULL, '')",
    "SELECT pg_notify(repeat('a', 64), '')",
    "SELECT pg_notify('a', repeat('a', 7999))",
    "SELECT pg_notify('a', repeat('a', 8000))",
    "DO $$ BEGIN NOTIFY a, 'kept'; BEGIN NOTIFY a, 'lost'; UNLISTEN b; RAISE 'e'; "
    "EXCEPTION WHEN OTHERS THEN PERFORM pg_notify('b', 'handler'); END; END $$",
    "BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; NOTIFY a, '1'; SELECT pg_notify('a', '2')",
    "COMMIT",
    "NOTIFY b, 'unheard'; UNLISTEN b",
    "DISCARD ALL",
    "NOTIFY a, 'discarded'",
]


def run_script(connection_string):
    events = []
    with psycopg.connect(connection_string, autocommit=True) as connection:
        own_pid = connection.info.backend_pid
        connection.add_notify_handler(
            lambda event: events.append((event.channel, event.payload, event.pid == own_pid))
        )
        for statement in SCRIPT:
            try:
                cursor = connection.execute(statement)
                events.append((statement, cursor.description and cursor.fetchall()))
            except psycopg.Error as error:
                events.append((statement, error.sqlstate))
    return events


def test_script_matches_postgres(shared_cluster):
    with run_postgres() as postgres:
        expected = run_script(postgres)
    for mode in ("off", "statement", "transaction", "replay"):
        options = f"-c quorate.force_retry={mode}"
        assert (
            run_script(shared_cluster.nodes[1].get_connection_string(options=options)) == expected
        )


@pytest.mark.sanitizer
def test_idle_listeners_receive_each_commit_once_in_order(shared_cluster):
    nodes = shared_cluster.nodes
    nodes[0].execute_sql("CREATE TABLE counter AS SELECT 0 AS n")

    def increment_counter(node):
        with node.open_connection() as connection:
            for _ in range(100):
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    connection.execute(
                        "UPDATE counter SET n = n + 1 RETURNING pg_notify('counter', n::text)"
                    )

    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(node.open_connection()) for node in nodes]
        for listener in listeners:
            listener.execute("LISTEN counter")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(increment_counter, nodes))
        nodes[0].execute_sql("NOTIFY counter, 'end'")
        [(count,)] = nodes[0].execute_sql("SELECT n FROM counter")
        for listener in listeners:
            assert read_payloads(listener, "end") == [str(n + 1) for n in range(count)]


def test_staged_transaction_keeps_the_order(shared_cluster):
    with shared_cluster.nodes[2].open_connection() as listener:
        listener.execute("LISTEN large")
        shared_cluster.nodes[0].execute_sql(
            "SELECT count(pg_notify('large', lpad(i::text, 300))) FROM generate_series(1, 20000) i;"
            "NOTIFY large, 'end'"
        )
        assert list(map(int, read_payloads(listener, "end"))) == list(range(1, 20001))


def test_listener_that_falls_behind_is_disconnected(shared_cluster):
    node = shared_cluster.nodes[0]
    with node.open_connection() as listener:
        listener.execute("LISTEN flood")
        listener.execute("BEGIN")
        node.execute_sql(
            "SELECT count(pg_notify('flood', lpad(i::text, 7999))) FROM generate_series(1, 8500) i"
        )
        with pytest.raises(psycopg.OperationalError, match="would miss notifications"):
            listener.execute("COMMIT")
    assert node.execute_sql("SELECT pg_notification_queue_usage()") == [(0,)]
