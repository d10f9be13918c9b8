"""REFRESH certifies none of its reads, unless they must follow the previous holder of a lock."""

import pytest
from outcomes import SUCCESS, try_execute

SCHEMA = """CREATE TABLE mutex AS SELECT 1 AS id, 0 AS run_count; CREATE TABLE scans (id int);
    CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans;
    CREATE MATERIALIZED VIEW other_total AS SELECT count(*) FROM scans"""
INSERT = "INSERT INTO scans VALUES (1)"
REFRESH = "REFRESH MATERIALIZED VIEW total"
LOCK_ROW = "SELECT FROM mutex FOR UPDATE"
UPDATE_ROW = "UPDATE mutex SET run_count = run_count + 1"
LOCK_KEY = "SELECT pg_advisory_xact_lock(1)"


@pytest.mark.parametrize(
    "statement", [LOCK_ROW, UPDATE_ROW, LOCK_KEY, "REFRESH MATERIALIZED VIEW other_total"]
)
def test_later_write_to_the_source_aborts_no_block(sessions, statement):
    sessions.create_schema(SCHEMA)
    refresher = sessions.begin_block(0, statement)
    refresher.execute(REFRESH)
    sessions.open_connection(1, INSERT)
    assert try_execute(refresher, "COMMIT").sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE total") == [(0,)]


@pytest.mark.parametrize("lock", [LOCK_ROW, UPDATE_ROW, LOCK_KEY, "LOCK TABLE mutex"])
def test_refresh_after_a_wait_includes_the_commit_of_the_holder(sessions, lock):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(1, f"{lock}; {INSERT}")
    refresher = sessions.begin_block(0, "SELECT")
    future = sessions.start_blocked_statement(refresher, f"{lock}; {REFRESH}; COMMIT", holder)
    holder.execute("COMMIT")
    assert future.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE total") == [(1,)]


def test_refresh_after_an_unlocked_write_waits_for_the_holder_of_its_row(sessions):
    """A block takes no write locks after a schema statement."""
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(1, f"{LOCK_ROW}; {INSERT}")
    refresher = sessions.begin_block(0, f"CREATE TABLE runs (); {UPDATE_ROW}")
    future = sessions.start_blocked_statement(refresher, f"{REFRESH}; COMMIT", holder)
    holder.execute("COMMIT")
    assert future.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE total") == [(1,)]


def test_refresh_does_not_commit_after_another_block_has_held_its_lost_lock(sessions):
    sessions.create_schema(SCHEMA)
    refresher = sessions.begin_block(0, f"{LOCK_ROW}; {REFRESH}")
    sessions.end_row_locks()
    sessions.begin_block(1, f"{LOCK_ROW}; {INSERT}; COMMIT")
    assert try_execute(refresher, "COMMIT").sqlstate == "40001"
