"""A transaction that has left READ COMMITTED commits no stale read that follows a write."""

import pytest
from lock_sessions import BEGIN
from outcomes import SUCCESS, fetch_value, try_execute

SCHEMA = """
    CREATE TABLE rooms (id int PRIMARY KEY, visit_count int); INSERT INTO rooms VALUES (1, 0);
    CREATE TABLE bookings (room int)"""
LOCK_ROOM = "UPDATE rooms SET visit_count = visit_count + 1"
BOOK_ROOM = "INSERT INTO bookings VALUES (1)"
COUNT_BOOKINGS = "SELECT count(*) FROM bookings"
NO_EFFECT = "CREATE TABLE IF NOT EXISTS rooms ()"
REPLAY = "SET quorate.replay_transactions = on"
BLOCK_STARTS = {
    "replayed": f"{REPLAY}; {BEGIN}; {{write}}",
    "write_before_begin": "{write}; BEGIN",
    "after_schema_statement": f"{BEGIN}; {NO_EFFECT}; {{write}}",
}


def open_session(sessions):
    return sessions.open_connection(0, "SET default_transaction_isolation = 'read committed'")


def book_under_lock(sessions):
    sessions.begin_block(1, f"SELECT FROM rooms FOR UPDATE; {BOOK_ROOM}; COMMIT")


@pytest.mark.parametrize(
    "statement",
    ["SELECT", NO_EFFECT, "SAVEPOINT s; CREATE TABLE notes (); ROLLBACK TO s"],
    ids=["no_schema_statement", "no_effect", "rolled_back"],
)
@pytest.mark.parametrize("start", BLOCK_STARTS.values(), ids=BLOCK_STARTS)
@pytest.mark.parametrize(
    "write",
    [LOCK_ROOM, "INSERT INTO rooms VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1 WHERE false"],
    ids=["update", "unchanged_row"],
)
def test_room_is_booked_once(sessions, write, start, statement):
    sessions.create_schema(SCHEMA)
    block = open_session(sessions)
    block.execute(f"{start.format(write=write)}; {statement}")
    book_under_lock(sessions)
    if fetch_value(block, COUNT_BOOKINGS) == 0:
        block.execute(BOOK_ROOM)
    assert try_execute(block, "COMMIT").sqlstate in (SUCCESS, "40001")
    assert sessions.fetch_rows("TABLE bookings") == [(1,)]


def test_implicit_transaction_counts_booking_of_holder(sessions):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, f"SELECT FROM rooms FOR UPDATE; {BOOK_ROOM}")
    statements = f"{LOCK_ROOM}; {BOOK_ROOM}; {COUNT_BOOKINGS}"
    call = sessions.start_blocked_statement(open_session(sessions), statements, holder)
    holder.execute("COMMIT")
    assert call.result().rows == [(2,)], call.result()


@pytest.mark.parametrize("start", BLOCK_STARTS.values(), ids=BLOCK_STARTS)
def test_query_before_write_is_not_certified(sessions, start):
    sessions.create_schema(SCHEMA)
    block = open_session(sessions)
    block.execute(f"{COUNT_BOOKINGS}; {start.format(write=LOCK_ROOM)}")
    book_under_lock(sessions)
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS


def test_replay_repeats_query_after_write(sessions):
    sessions.create_schema(SCHEMA)
    block = open_session(sessions)
    block.execute(f"{REPLAY}; {BEGIN}; {LOCK_ROOM}; SELECT count(*) FROM rooms")
    sessions.open_connection(0, LOCK_ROOM)
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE rooms") == [(1, 2)]


def test_explicit_repeatable_read_certifies_no_query(sessions):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, "LOCK bookings IN ACCESS SHARE MODE")
    block.execute(f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; {LOCK_ROOM}; {COUNT_BOOKINGS}")
    book_under_lock(sessions)
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS


@pytest.mark.parametrize(("column", "expected"), [("id", SUCCESS), ("visit_count", "40001")])
def test_lock_replays_query_after_write(sessions, column, expected):
    sessions.create_schema(SCHEMA)
    block = open_session(sessions)
    block.execute(f"{REPLAY}; {BEGIN}; {BOOK_ROOM}; SELECT {column} FROM rooms")
    sessions.open_connection(0, LOCK_ROOM)
    assert try_execute(block, "SELECT FROM rooms FOR UPDATE; COMMIT").sqlstate == expected
