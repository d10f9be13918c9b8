"""A write statement that is still scanning is refused after the loss of the quorum."""

import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute


@pytest.mark.parametrize("is_prepared", [False, True], ids=["direct", "execute"])
def test_scanning_write_is_refused_within_5_seconds(start_cluster, is_prepared):
    """The scan takes 10 s, and only its last row is written."""
    cluster = start_cluster()
    writer = cluster.execute_setup("CREATE TABLE scans (id int)")
    observer = cluster.open_connection()
    insert = (
        "INSERT INTO scans SELECT id FROM generate_series(1, 100) id"
        " WHERE pg_sleep(0.1)::text || id = '100'"
    )
    if is_prepared:
        writer.execute(f"PREPARE scan AS {insert}")
        insert = "EXECUTE scan"
    activity_query = "SELECT count(*) FROM pg_stat_activity WHERE query ~ '^(INSERT|EXECUTE)'"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(try_execute, writer, insert)
        assert poll_until(lambda: fetch_value(observer, activity_query), 10)
        for node in (1, 2):
            cluster.send_signal(node, signal.SIGSTOP)
        is_answered = poll_until(future.done, 5)

    assert is_answered and future.result().sqlstate != SUCCESS, future.result()


SLOW_CONDITION = "pg_sleep(0.1)::text || id = '100'"
SETVAL_QUERY = f"SELECT setval('ids', id) FROM scans WHERE {SLOW_CONDITION}"


@pytest.mark.parametrize(
    ("query", "statement"),
    [
        (None, f"COPY (DELETE FROM scans WHERE {SLOW_CONDITION} RETURNING id) TO STDOUT"),
        (None, SETVAL_QUERY),
        (None, f"COPY ({SETVAL_QUERY}) TO STDOUT"),
        (f"SELECT FROM scans WHERE {SLOW_CONDITION} FOR UPDATE", "FETCH c"),
        (SETVAL_QUERY, "FETCH c"),
        (None, f"SELECT nextval('ids') FROM scans WHERE {SLOW_CONDITION}"),
        (None, f"EXPLAIN ANALYZE {SETVAL_QUERY}"),
        (None, f"SELECT pg_advisory_lock(id) FROM scans WHERE {SLOW_CONDITION}"),
    ],
    ids=[
        "copy_delete",
        "setval",
        "copy_setval",
        "locking_cursor",
        "setval_cursor",
        "nextval",
        "explain_setval",
        "advisory_lock",
    ],
)
def test_indirect_write_is_refused_within_5_seconds(start_cluster, query, statement):
    cluster = start_cluster()
    writer = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY); CREATE SEQUENCE ids",
        "INSERT INTO scans SELECT generate_series(1, 100)",
    )
    if query:
        writer.execute(f"BEGIN; DECLARE c CURSOR FOR {query}")

    def run_statement():
        if not statement.startswith("COPY"):
            return try_execute(writer, statement).sqlstate
        try:
            with writer.cursor().copy(statement) as copy:
                list(copy)
        except psycopg.Error as error:
            return error.sqlstate
        return SUCCESS

    observer = cluster.open_connection()
    activity_query = "SELECT count(*) FROM pg_stat_activity WHERE query = %s"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_statement)
        assert poll_until(lambda: observer.execute(activity_query, [statement]).fetchone()[0], 10)
        for node in (1, 2):
            cluster.send_signal(node, signal.SIGSTOP)
        is_answered = poll_until(future.done, 5)

    assert is_answered and future.result() == "25006", future.result()
