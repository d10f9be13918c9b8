"""ROLLBACK TO discards the conflicts and the locks of the statements that it undoes."""

import pytest
from outcomes import SUCCESS, poll_until, try_execute

ROUTES = """CREATE TABLE routes (id int PRIMARY KEY, n int);
    INSERT INTO routes VALUES (1, 0), (2, 0);"""


def test_savepoint_recovers_from_conflict_of_update(sessions):
    sessions.create_schema(ROUTES)
    block = sessions.open_connection(
        0, "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE routes SET n = 1 WHERE id = 2"
    )
    sessions.open_connection(0, "UPDATE routes SET n = 5 WHERE id = 1")
    block.execute("SAVEPOINT attempt")
    assert try_execute(block, "UPDATE routes SET n = n + 1 WHERE id IN (1, 99)").sqlstate == "40001"
    block.execute("ROLLBACK TO attempt")
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS


def test_savepoint_recovers_from_conflict_with_expiry(sessions):
    sessions.create_schema(
        f"{ROUTES} CREATE TABLE holds (id int PRIMARY KEY, is_open bool) WITH (ttl = '2 seconds')"
    )
    block = sessions.open_connection(0, "INSERT INTO holds VALUES (1, false)")
    block.execute("BEGIN; INSERT INTO routes VALUES (3); SAVEPOINT attempt")
    assert poll_until(lambda: not sessions.fetch_rows("TABLE holds"), 20)
    assert try_execute(block, "DELETE FROM holds WHERE is_open").sqlstate == "40001"
    block.execute("ROLLBACK TO attempt")
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS


def test_rollback_to_savepoint_releases_parent_lock(sessions):
    sessions.create_schema(f"{ROUTES} CREATE TABLE parcels (route int REFERENCES routes)")
    holder = sessions.open_connection(0, "BEGIN; SELECT FROM routes WHERE id = 2 FOR UPDATE")
    holder.execute("SAVEPOINT child; INSERT INTO parcels VALUES (1); ROLLBACK TO child")
    deleter = sessions.open_connection(1, "SET lock_timeout = '2s'")
    assert try_execute(deleter, "DELETE FROM routes WHERE id = 1").sqlstate == SUCCESS


def test_rolled_back_parent_is_not_locked_later(sessions):
    sessions.create_schema(f"{ROUTES} CREATE TABLE parcels (route int REFERENCES routes)")
    holder = sessions.open_connection(0, "BEGIN; SAVEPOINT child; INSERT INTO parcels VALUES (1)")
    holder.execute("ROLLBACK TO child; SELECT FROM routes WHERE id = 2 FOR UPDATE")
    lock_parent = "SELECT FROM routes WHERE id = 1 FOR UPDATE NOWAIT"
    other = sessions.open_connection(1)
    assert try_execute(other, lock_parent).sqlstate == SUCCESS
    holder.execute("INSERT INTO parcels VALUES (1); SELECT pg_advisory_xact_lock(1)")
    assert try_execute(other, lock_parent).sqlstate == "55P03"


@pytest.mark.parametrize(
    "earlier_statements",
    [
        "SELECT FROM routes WHERE id = 1",
        "SAVEPOINT seen; UPDATE routes SET n = 2 WHERE id = 1 RETURNING n; ROLLBACK TO seen",
    ],
    ids=["read", "undone_write"],
)
def test_savepoint_keeps_conflict_of_earlier_statement(sessions, earlier_statements):
    sessions.create_schema(ROUTES)
    block = sessions.open_connection(
        0, f"BEGIN; UPDATE routes SET n = 1 WHERE id = 2; {earlier_statements}"
    )
    sessions.open_connection(0, "UPDATE routes SET n = 5 WHERE id = 1")
    block.execute("SAVEPOINT attempt")
    assert try_execute(block, "UPDATE routes SET n = n + 1 WHERE id IN (1, 99)").sqlstate == "40001"
    block.execute("ROLLBACK TO attempt")
    assert try_execute(block, "COMMIT").sqlstate == "40001"
