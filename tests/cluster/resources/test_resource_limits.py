"""Clients that would take all of a node's memory, descriptors or threads."""

import contextlib
import re
from pathlib import Path

import psycopg
import pytest
from cluster import wait_until

MEMORY_BUDGET = 512 << 20


@pytest.fixture
def node(create_cluster):
    """A node whose peak memory must stay within its budget."""
    [node] = create_cluster(node_count=1).initialize_cluster().nodes
    yield node
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10 < MEMORY_BUDGET


@pytest.fixture
def open_connections(node):
    with contextlib.ExitStack() as stack:
        yield lambda count: [
            stack.enter_context(contextlib.closing(node.open_connection())) for _ in range(count)
        ]


def test_unread_results_are_refused_and_small_statements_still_run(node, open_connections):
    for connection in open_connections(60):
        connection.pgconn.send_query(b"SELECT repeat('x', 20000000)")
    wait_until(
        lambda: node.get_metrics()["quorate_statement_errors_total"] >= 40,
        "the statements that exceed the budget are refused",
    )
    assert node.execute_sql("SELECT 1") == [(1,)]


@pytest.mark.parametrize("is_concurrent", [True, False], ids=["concurrent", "sequential"])
def test_unread_errors_do_not_keep_the_values_that_they_quote(
    node, open_connections, is_concurrent
):
    connections = open_connections(60)
    for sent_count, connection in enumerate(connections, 1):
        connection.pgconn.send_query("SELECT repeat('€', 7000000)::int".encode())
        if not is_concurrent or sent_count == len(connections):
            wait_until(
                lambda n=sent_count: node.get_metrics()["quorate_statement_errors_total"] >= n,
                f"{sent_count} statements have failed",
            )
    messages = [connection.pgconn.get_result().error_message.decode() for connection in connections]
    other_messages = [text for text in messages if 'syntax for type integer: "€€' not in text]
    # Any of the concurrent statements may be refused before its cast.
    assert len(other_messages) < (len(connections) if is_concurrent else 1), other_messages
    assert all("memory_budget" in text for text in other_messages), other_messages


def test_idle_connections_do_not_keep_large_plans(node, open_connections):
    values = ",".join(f"({index},1,'a','b','c')" for index in range(10_000))
    for connection in open_connections(40):
        connection.execute(f"SELECT count(*) + %s FROM (VALUES {values}) v", [1])


def test_open_cursors_are_counted(node, open_connections):
    [connection] = open_connections(1)
    connection.execute("BEGIN")
    query = "SELECT " + ", ".join(["repeat('x', 50000 + i)"] * 10) + " FROM generate_series(1, 2) i"
    with pytest.raises(psycopg.errors.OutOfMemory):
        connection.execute(
            "".join(f"DECLARE c{index} CURSOR FOR {query}; MOVE c{index};" for index in range(1500))
        )
    connection.execute("ROLLBACK")
    assert node.get_metrics()["quorate_request_memory_bytes"] == 0


@pytest.mark.parametrize("is_held", [False, True])
def test_parse_trees_of_cursors_are_counted(open_connections, is_held):
    [connection] = open_connections(1)
    connection.autocommit = is_held
    option = "WITH HOLD" if is_held else ""
    query = f"SELECT 1 WHERE 1 IN ({'1,' * 20_000}1)"
    with pytest.raises(psycopg.errors.OutOfMemory):
        for index in range(200):
            connection.execute(f"DECLARE c{index} CURSOR {option} FOR {query}")
    assert index > 0


def test_block_does_not_keep_statements_too_large_to_replay(node, open_connections):
    [connection] = open_connections(1)
    connection.execute("CREATE TABLE items (id int PRIMARY KEY, body text)")
    connection.execute("SET quorate.replay_transactions = on")
    statement = f"UPDATE items SET body = left('{'x' * 1_000_000}', 1) WHERE id = 1"
    with connection.transaction():
        for _ in range(40):
            connection.execute(statement, prepare=False)
        assert node.get_metrics()["quorate_request_memory_bytes"] < 20 * len(statement)


def test_json_elements_are_streamed(node):
    document = "('[' || repeat('1,', 20000000) || '1]')::json"
    assert node.execute_sql(f"SELECT count(*) FROM json_array_elements({document})") == [
        (20000001,)
    ]


@pytest.mark.parametrize(
    "expression",
    [
        "('[' || repeat('1,', 30000000) || '1]')::jsonb - 0",
        "('{' || repeat('1,', 45000000) || '1}')::int[]",
        "string_to_array(repeat('abcdefghijklmnopqrstuvwxyz,', 7000000), ',')",
        "repeat('x', 250000000) || repeat('y', 1000)",
    ],
)
def test_values_beyond_the_budget_are_refused(node, expression):
    with pytest.raises(psycopg.errors.OutOfMemory):
        node.execute_sql(f"SELECT ({expression}) IS NULL")


@pytest.mark.sanitizer
def test_clients_cannot_take_the_reserved_descriptors(create_cluster):
    cluster = create_cluster(node_count=1)
    [node] = cluster.nodes
    node.start_process(["prlimit", "--nofile=512"])
    node.wait_for_state("uninitialized")
    cluster.initialize_cluster()
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(node.open_connection()) for _ in range(128)]
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            node.open_connection()
        connections[0].execute("CREATE TABLE items (id int)")
        assert node.get_status()["state"] == "synced"
