"""A READ COMMITTED block requests the locks of a driver's batch together."""

import socket

import psycopg
import pytest
from lock_sessions import BEGIN
from outcomes import SUCCESS, try_execute
from wire_client import (
    FLUSH,
    SYNC,
    WireClient,
    make_bind,
    make_execute,
    make_parse,
    make_query,
    make_statement,
)

SCHEMA = """
    CREATE TABLE docks (id int PRIMARY KEY, n int DEFAULT 0 CHECK (n < 9), code int UNIQUE);
    INSERT INTO docks SELECT generate_series(1, 9)"""
INCREMENT = "UPDATE docks SET n = n + 1 WHERE id = %s"
LIST_FREE_DOCKS = "SELECT id FROM docks ORDER BY id FOR UPDATE SKIP LOCKED"
# By name: the statement, its parameters, and the number of executions that share a round trip.
BATCHES = {
    "updates": (INCREMENT, [1, 2, 3, 4], 4),
    "repeated_row": (INCREMENT, [1, 2, 1, 2, 3], 3),
    "missing_rows": (INCREMENT, [1, 20, 2, 21], 2),
    "failed_condition": (f"{INCREMENT} AND id <> 2 + n", [1, 2, 3], 2),
    "null_key": (INCREMENT, [1, 2, None, 3], 2),
    "inserts": ("INSERT INTO docks VALUES (%s, 0, %s)", [11, 12, 13], 3),
    "further_key": ("UPDATE docks SET code = id WHERE id = %s", [1, 2, 3], 0),
    "range": ("UPDATE docks SET n = 1 WHERE id > %s", [8, 7, 6], 0),
}


def run_batch(block, statement, keys):
    """Sends all executions with one system call, and returns their row counts."""
    connection = block.pgconn
    connection.prepare(b"", statement.replace("%s", "$1").encode())
    connection.enter_pipeline_mode()
    for key in keys:
        connection.send_query_prepared(b"", [None if key is None else str(key).encode()])
    connection.pipeline_sync()
    results = []
    for _ in keys:
        results.append(connection.get_result())
        connection.get_result()
    connection.get_result()
    connection.exit_pipeline_mode()
    field = psycopg.pq.DiagnosticField.SQLSTATE
    return [result.error_field(field) or result.command_tuples for result in results]


def list_free_docks(sessions):
    """The holder's releases precede the request of its own node's observer."""
    observer = sessions.open_connection(0, "SELECT pg_advisory_xact_lock(1)")
    return [dock_id for (dock_id,) in observer.execute(LIST_FREE_DOCKS)]


@pytest.mark.parametrize("name", BATCHES)
def test_batch_has_the_results_and_locks_of_final_runs(sessions, name):
    statement, keys, expected_count = BATCHES[name]
    sessions.create_schema(SCHEMA)
    outcomes, counts = [], []
    for run in ("off", "final_run"):
        initial_count = sessions.nodes[0].get_metrics()["quorate_pipelined_locks_total"]
        block = sessions.begin_block(0, f"SET quorate.force_retry = {run}")
        row_counts = run_batch(block, statement, keys)
        rows = block.execute("TABLE docks ORDER BY id").fetchall()
        outcomes.append((row_counts, rows, list_free_docks(sessions)))
        block.execute("ROLLBACK; SELECT pg_advisory_xact_lock(1)")
        counts.append(
            sessions.nodes[0].get_metrics()["quorate_pipelined_locks_total"] - initial_count
        )
    assert outcomes[0] == outcomes[1]
    assert counts == [expected_count, 0]


def test_batch_in_separate_records_is_requested_together(sessions):
    """psycopg sends each execution by itself. They arrive while the first one waits."""
    sessions.create_schema(f"{SCHEMA}; INSERT INTO docks SELECT generate_series(10, 600)")
    holder, block = sessions.begin_block(1, INCREMENT % 1), sessions.begin_block(0)
    initial_count = sessions.nodes[0].get_metrics()["quorate_pipelined_locks_total"]
    keys = [[str(dock_id)] for dock_id in range(1, 601)]
    call = sessions.submit_call(block.cursor().executemany, INCREMENT, keys)
    sessions.wait_until_blocked(call, block, holder)
    holder.execute("COMMIT")
    call.result()
    assert sessions.nodes[0].get_metrics()["quorate_pipelined_locks_total"] > initial_count + 300
    assert block.execute("SELECT sum(n), min(n) FROM docks").fetchall() == [(601, 1)]


@pytest.mark.parametrize("holder_node", [0, 1], ids=["same_node", "other_node"])
def test_batch_waits_without_its_later_rows(sessions, holder_node):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0)
    holder = sessions.begin_block(holder_node, INCREMENT % 3)
    call = sessions.submit_call(run_batch, block, INCREMENT, [1, 2, 3, 4, 5])
    sessions.wait_until_blocked(call, block, holder)
    assert try_execute(holder, f"{INCREMENT % 5}; COMMIT").sqlstate == SUCCESS
    assert call.result() == [1] * 5
    block.execute("COMMIT")
    assert sessions.fetch_rows("SELECT n FROM docks WHERE id < 6 ORDER BY id") == [
        (n,) for n in (1, 1, 2, 1, 2)
    ]


def test_error_releases_the_rows_of_later_statements(sessions):
    sessions.create_schema(f"{SCHEMA}; UPDATE docks SET n = 8 WHERE id = 3")
    block = sessions.begin_block(0, f"{INCREMENT % 1}; SAVEPOINT s")
    assert run_batch(block, INCREMENT, [2, 3, 4]) == [1, b"23514", None]
    assert list_free_docks(sessions) == list(range(2, 10))


def test_concurrent_batches_lose_no_increment(sessions):
    sessions.create_schema(SCHEMA.replace("CHECK (n < 9)", ""))

    def run_blocks(node_index):
        block = sessions.open_connection(node_index % 3)
        for index in range(30):
            block.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            assert run_batch(block, INCREMENT, [1 + (index + node_index) % 6, 7, 8]) == [1] * 3
            block.execute("COMMIT")

    for call in [sessions.submit_call(run_blocks, index) for index in range(4)]:
        call.result()
    assert sessions.fetch_rows("SELECT sum(n) FROM docks") == [(4 * 30 * 3,)]


@pytest.mark.parametrize("is_encrypted", [False, True], ids=["plain", "tls"])
@pytest.mark.parametrize(
    "ending",
    [make_statement("COMMIT") + SYNC + FLUSH, SYNC + make_query("COMMIT")],
    ids=["flush", "query"],
)
def test_half_close_does_not_discard_buffered_batch(sessions, ending, is_encrypted):
    sessions.create_schema(SCHEMA)
    open_client = WireClient.open_encrypted if is_encrypted else WireClient.open_authenticated
    with open_client(sessions.nodes[0].get_connection_string()) as client:
        client.exchange(make_query(BEGIN))
        client.exchange(make_parse("INSERT INTO docks VALUES ($1, 0, $1)", "insert") + SYNC)
        executions = (
            make_bind(b"%d" % key, statement="insert") + make_execute() for key in range(11, 16)
        )
        # The end of the stream then arrives in the segment of the messages.
        client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        client.socket.sendall(b"".join(executions) + ending)
        # SSLSocket.shutdown() would stop decrypting the replies.
        socket.socket.shutdown(client.socket, socket.SHUT_WR)
        replies = list(iter(client.read_message, "closed"))
    assert any("COMMIT" in reply for reply in replies), replies
    assert sessions.fetch_rows("SELECT count(*) FROM docks WHERE id > 10") == [(5,)]
