"""Replays that meet a lock wait on the sequencer, and run between two of its holders."""

import signal

import pytest
from cluster import wait_until
from lock_sessions import BEGIN
from node_operations import get_sequencer_and_followers, signal_until_exit
from outcomes import SUCCESS, try_execute

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, scan_count int DEFAULT 0, route int DEFAULT 0);
    INSERT INTO parcels VALUES (1), (2)"""
FORCE_REPLAY = "SET quorate.force_retry = replay"
INCREMENT = "UPDATE parcels SET scan_count = scan_count + 1 WHERE id = 1"
REROUTE = "UPDATE parcels SET route = route + 1 WHERE id = 1"
PARKED_COUNT = "quorate_parked_replays_total"


def count_parked_replays(sessions):
    return sum(node.get_metrics()[PARKED_COUNT] for node in sessions.nodes)


@pytest.mark.parametrize("kills_sequencer", [False, True], ids=["steady", "failover"])
def test_increments_and_lock_holders_both_progress(start_cluster, kills_sequencer):
    cluster = start_cluster()
    cluster.execute_setup(SCHEMA)
    sequencer, *followers = get_sequencer_and_followers(cluster)

    def run_increment(connection):
        connection.execute(FORCE_REPLAY)
        return try_execute(connection, INCREMENT).sqlstate

    def run_block(connection):
        return try_execute(
            connection, f"{BEGIN}; {REROUTE}; SELECT pg_sleep(0.01); COMMIT"
        ).sqlstate

    with (
        cluster.run_loops(run_increment, followers * 4) as increments,
        cluster.run_loops(run_block, followers * 3) as blocks,
    ):
        wait_until(lambda: cluster.get_metric(sequencer, PARKED_COUNT) > 50, "replays are parked")
        if kills_sequencer:
            signal_until_exit(cluster, sequencer, signal.SIGKILL)
        increment_count, block_count = len(increments) + 100, len(blocks) + 30
        wait_until(
            lambda: len(increments) > increment_count and len(blocks) > block_count,
            "both kinds of writers commit",
        )

    assert set(increments) == {SUCCESS}
    # A block's early grant can end with the killed sequencer.
    assert set(blocks) <= ({SUCCESS, "40001", "25P02"} if kills_sequencer else {SUCCESS})
    totals = cluster.try_execute(followers[0], "SELECT scan_count, route FROM parcels WHERE id = 1")
    assert totals.rows == [(len(increments), blocks.count(SUCCESS))]


@pytest.mark.parametrize(
    ("setting", "expected_sqlstate"), [("lock_timeout", "55P03"), ("statement_timeout", "57014")]
)
def test_timeout_ends_the_wait_for_a_long_holder(sessions, setting, expected_sqlstate):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(1, REROUTE)
    writer = sessions.open_connection(0, f"{FORCE_REPLAY}; SET {setting} = '1s'")
    initial_count = count_parked_replays(sessions)
    assert try_execute(writer, INCREMENT).sqlstate == expected_sqlstate
    assert count_parked_replays(sessions) > initial_count
    holder.execute("COMMIT")
    assert sessions.fetch_rows("SELECT scan_count, route FROM parcels WHERE id = 1") == [(0, 1)]


def test_replay_outwaits_a_long_holder(sessions):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(1, INCREMENT)
    writer = sessions.open_connection(0, FORCE_REPLAY)
    increment = sessions.start_blocked_statement(writer, INCREMENT, holder)
    holder.execute("COMMIT")
    assert increment.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("SELECT scan_count FROM parcels WHERE id = 1") == [(2,)]


def test_replay_that_holds_a_lock_is_not_parked(sessions):
    """Its wait must reach the deadlock detection."""
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(1, REROUTE)
    writer = sessions.open_connection(0, f"{FORCE_REPLAY}; SELECT pg_advisory_lock(1)")
    initial_count = count_parked_replays(sessions)
    increment = sessions.start_blocked_statement(writer, INCREMENT, holder)
    assert try_execute(holder, "SELECT pg_advisory_xact_lock(1)").sqlstate == "40P01"
    assert increment.result().sqlstate == SUCCESS
    assert count_parked_replays(sessions) == initial_count
