"""A READ COMMITTED block sees a row's previous holder, or fails, after any schema statement."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute

LOCK_ROOM = "UPDATE rooms SET id = 1"


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("CREATE TABLE notes ()", id="control"),
        pytest.param("CREATE TABLE IF NOT EXISTS rooms ()", id="no_effect"),
        pytest.param("SAVEPOINT s; CREATE TABLE notes (); ROLLBACK TO s", id="rolled_back"),
    ],
)
def test_room_is_booked_once(sessions, statement):
    sessions.create_schema(
        """CREATE TABLE rooms (id int PRIMARY KEY); INSERT INTO rooms VALUES (1);
        CREATE TABLE bookings (room int)"""
    )
    block = sessions.begin_block(0, statement)
    sessions.begin_block(0, "SELECT FROM rooms FOR UPDATE; INSERT INTO bookings VALUES (1); COMMIT")
    block.execute(LOCK_ROOM)
    if fetch_value(block, "SELECT count(*) FROM bookings") == 0:
        block.execute("INSERT INTO bookings VALUES (1)")
    assert try_execute(block, "COMMIT").sqlstate in (SUCCESS, "40001")
    assert sessions.fetch_rows("TABLE bookings") == [(1,)]


def test_earlier_query_is_not_certified(sessions):
    sessions.create_schema("CREATE TABLE rooms (id int); CREATE TABLE bookings (room int)")
    block = sessions.begin_block(0, "TABLE rooms; CREATE TABLE IF NOT EXISTS bookings ()")
    sessions.open_connection(0, "INSERT INTO rooms VALUES (1)")
    assert try_execute(block, "INSERT INTO bookings VALUES (1); COMMIT").sqlstate == SUCCESS


def test_block_without_writes_is_not_certified(sessions):
    sessions.create_schema("CREATE TABLE rooms (id int)")
    block = sessions.begin_block(0, "CREATE TABLE IF NOT EXISTS rooms (); TABLE rooms")
    sessions.open_connection(0, "INSERT INTO rooms VALUES (1)")
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS


@pytest.mark.parametrize(
    "statement",
    [
        "TRUNCATE staged",
        "CREATE TABLE IF NOT EXISTS rooms ()",
    ],
)
def test_temporary_writes_certify_no_query(sessions, statement):
    sessions.create_schema("CREATE TABLE rooms (id int)")
    block = sessions.open_connection(0, "CREATE TEMP TABLE staged (id int)")
    block.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED; {statement}; TABLE rooms")
    sessions.open_connection(0, "INSERT INTO rooms VALUES (1)")
    assert try_execute(block, "INSERT INTO staged VALUES (1); COMMIT").sqlstate == SUCCESS
