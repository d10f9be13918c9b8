"""A replay differs in nothing that its client has seen, and passes no lock."""

import signal
import threading

import pytest
from outcomes import SUCCESS, try_execute
from wire_client import WireClient, make_bind, make_execute, make_message, make_parse, make_query

INCREMENT = "UPDATE docks SET n = n + 1 WHERE id = 1"
SCHEMA = """
    CREATE TABLE trailers (id int PRIMARY KEY, code int UNIQUE);
    CREATE TABLE docks (id int PRIMARY KEY, trailer int, n int, site text);
    CREATE TABLE loads (id int PRIMARY KEY, trailer int REFERENCES trailers (code));
    INSERT INTO trailers VALUES (1, 1), (2, 2);
    INSERT INTO docks VALUES (1, 1, 0), (2, 1, 0)"""
SYNC = make_message("S")


def test_replay_does_not_read_listed_view_of_sequencer(sessions):
    sessions.create_schema(SCHEMA)
    block = sessions.open_connection(0, "SET quorate.replay_transactions = on")
    block.execute(
        """BEGIN; UPDATE docks SET n = n + 1,
           site = (SELECT name FROM pg_catalog.quorate_nodes WHERE is_local) WHERE id = 1"""
    )
    sessions.open_connection(0, INCREMENT)
    is_committed = try_execute(block, "COMMIT").sqlstate == SUCCESS
    expected = sessions.nodes[0].name if is_committed else None
    assert sessions.fetch_rows("SELECT site FROM docks WHERE id = 1") == [(expected,)]


def test_suspended_portal_is_not_replayed(sessions):
    """Its second row would have the number that the other transaction has drawn."""
    sessions.create_schema(SCHEMA)
    with WireClient.open_authenticated(sessions.nodes[0].get_connection_string()) as block:
        block.exchange(make_query("SET quorate.replay_transactions = on; BEGIN"))
        block.exchange(
            make_parse("UPDATE docks SET n = n + 1 WHERE id IN (1, 2) RETURNING n")
            + make_bind(portal="numbers")
            + make_execute("numbers", 1)
            + SYNC
        )
        sessions.open_connection(0, "UPDATE trailers SET code = code")
        sessions.open_connection(0, "UPDATE docks SET n = n + 1 WHERE id = 2")
        replies = block.exchange(make_query("SELECT FROM trailers WHERE id = 1 FOR UPDATE"))
        replies += block.exchange(make_execute("numbers") + SYNC)
        replies += block.exchange(make_query("COMMIT"))
    assert any("40001" in reply for reply in replies), replies


@pytest.mark.parametrize(
    ("statement", "lock_mode"),
    [
        ("INSERT INTO loads SELECT 1, trailer FROM docks WHERE id = 1", "UPDATE"),
        (
            "UPDATE trailers SET code = 9 WHERE id = (SELECT trailer FROM docks WHERE id = 1)",
            "KEY SHARE",
        ),
    ],
    ids=["reference", "changed_unique_key"],
)
def test_replay_passes_no_lock_on_row_that_only_it_uses(sessions, statement, lock_mode):
    sessions.create_schema(SCHEMA)
    block = sessions.open_connection(0, "SET quorate.replay_transactions = on")
    block.execute(f"BEGIN; {statement}")
    sessions.open_connection(0, "UPDATE docks SET trailer = 2 WHERE id = 1")
    sessions.begin_block(0, f"SELECT FROM trailers WHERE id = 2 FOR {lock_mode}")
    assert try_execute(block, "COMMIT").sqlstate == "40001"


@pytest.mark.parametrize(
    ("later_write", "violation_query"),
    [
        pytest.param(
            INCREMENT + "; INSERT INTO loads VALUES ({0} + 3, 1)",
            "SELECT n FROM docks WHERE id = 1 AND n <> (SELECT count(*) FROM loads)",
            id="lost_increment",
        ),
        pytest.param(
            "DELETE FROM trailers WHERE id = {0}",
            "SELECT id FROM loads WHERE trailer NOT IN (SELECT code FROM trailers)",
            id="deleted_parent",
        ),
    ],
)
def test_abandoned_replay_precedes_later_lock_of_its_session(cluster, later_write, violation_query):
    """A statement times out while the sequencer is paused, and its session begins a block."""
    cluster.nodes[0].execute_sql(
        f"{SCHEMA}; INSERT INTO trailers SELECT i, i FROM generate_series(3, 30) i"
    )
    # The subquery makes the replay last a few milliseconds.
    increment = f"""
        WITH updated AS ({INCREMENT} AND (SELECT count(*) FROM generate_series(1, 100000)) > 0
                         RETURNING 1)
        INSERT INTO loads SELECT {{}}, {{}} FROM updated"""
    for load_id in range(4, 24, 4):
        cluster.wait_until_synced()
        sequencer, node = cluster.find_sequencer(), cluster.find_follower()
        node.execute_sql("TABLE docks")
        client, other = node.open_connection(), node.open_connection()
        # A conflict makes the row hot, so that the next increment is replayed.
        try_execute(client, "BEGIN; " + increment.format(load_id, 1))
        try_execute(other, increment.format(load_id + 1, 1))
        try_execute(client, "COMMIT")
        client.execute("SET statement_timeout = '100ms'")
        sequencer.send_signal(signal.SIGSTOP)
        resumption = threading.Timer(0.45, sequencer.send_signal, [signal.SIGCONT])
        resumption.start()
        try_execute(client, increment.format(load_id + 2, load_id))
        try_execute(client, "SET statement_timeout = '30s'")
        try_execute(client, "BEGIN ISOLATION LEVEL READ COMMITTED")
        try_execute(client, f"{later_write.format(load_id)}; SELECT pg_sleep(0.3)")
        try_execute(client, "COMMIT")
        resumption.join()
    cluster.wait_until_synced()
    assert cluster.nodes[0].execute_sql(violation_query) == []
