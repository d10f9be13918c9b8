"""Blocks that lock rows in one order all commit, as in PostgreSQL 15."""

from concurrent.futures import wait

import pytest
from lock_sessions import BEGIN
from outcomes import SUCCESS, try_execute

COUNTERS = """CREATE TABLE counters (id int PRIMARY KEY, n int);
    INSERT INTO counters VALUES (1, 0), (2, 0);"""


def run_in_both_blocks(sessions, holder, statement):
    """Runs `statement` in a block that waits for `holder`, and then in `holder`."""
    waiter = sessions.begin_block(1)
    future = sessions.start_blocked_statement(waiter, statement, holder)
    holder_sqlstate = try_execute(holder, statement).sqlstate
    holder.execute("COMMIT")
    return holder_sqlstate, future.result().sqlstate


@pytest.mark.known_bug("a statement's rows are locked after its triggers have run", strict=False)
def test_trigger_locks_after_its_row(sessions):
    sessions.create_schema(
        f"""{COUNTERS}
        CREATE TABLE totals (id int PRIMARY KEY);
        INSERT INTO totals VALUES (1);
        CREATE FUNCTION lock_total() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM FROM totals FOR UPDATE; RETURN NULL; END';
        CREATE TRIGGER lock_total AFTER UPDATE ON counters EXECUTE FUNCTION lock_total()"""
    )
    holder = sessions.begin_block(0, "SELECT FROM counters WHERE id = 1 FOR UPDATE")
    update = "UPDATE counters SET n = n + 1 WHERE id = 1"
    assert run_in_both_blocks(sessions, holder, update) == (SUCCESS, SUCCESS)


@pytest.mark.known_bug("a waiting INSERT holds the locks of its later keys", strict=False)
def test_waiting_insert_holds_no_later_key(sessions):
    sessions.create_schema(COUNTERS)
    holder = sessions.begin_block(0, "DELETE FROM counters WHERE id = 1")
    insert = "INSERT INTO counters VALUES (1), (3) ON CONFLICT DO NOTHING"
    assert run_in_both_blocks(sessions, holder, insert) == (SUCCESS, SUCCESS)


@pytest.mark.known_bug("a retried statement keeps the locks of its earlier run", strict=False)
def test_single_row_upsert_and_delete_do_not_deadlock(sessions):
    """pg_sleep() widens the interval between the two lock requests of the DELETE."""
    upsert = "INSERT INTO parcels (code) VALUES (1) ON CONFLICT (code) DO UPDATE SET n = 1"
    sessions.create_schema(
        f"CREATE TABLE parcels (id bigserial PRIMARY KEY, code int UNIQUE, n int); {upsert}"
    )
    replacer = sessions.begin_block(0, f"DELETE FROM parcels WHERE code = 1; {upsert}")
    deleter, upserter = sessions.begin_block(1), sessions.begin_block(2)
    deletion = sessions.start_blocked_statement(
        deleter, "DELETE FROM parcels WHERE code = 1 AND pg_sleep(1) IS NOT NULL; COMMIT", replacer
    )
    replacer.execute("COMMIT")
    upsert_sqlstate = try_execute(upserter, f"{upsert}; COMMIT").sqlstate
    assert (deletion.result().sqlstate, upsert_sqlstate) == (SUCCESS, SUCCESS)


@pytest.mark.known_bug("above READ COMMITTED, a write is locked with later requests", strict=False)
def test_update_before_locking_query_does_not_deadlock(sessions):
    sessions.create_schema(COUNTERS)
    last_statements = "SELECT FROM counters WHERE id = 2 FOR UPDATE; COMMIT"
    first = sessions.open_connection(0, "BEGIN; SELECT FROM counters WHERE id = 1 FOR UPDATE")
    second = sessions.open_connection(1)
    future = sessions.start_blocked_statement(
        second, f"BEGIN; UPDATE counters SET n = 1 WHERE id = 1; {last_statements}", first
    )
    first_sqlstate = try_execute(first, last_statements).sqlstate
    first.rollback()
    assert (first_sqlstate, future.result().sqlstate) == (SUCCESS, SUCCESS)


@pytest.mark.known_bug("a migration keeps the snapshot from before its wait", strict=False)
def test_migration_sees_writer_for_which_it_waited(sessions):
    sessions.create_schema(COUNTERS)
    writer = sessions.begin_block(1, "INSERT INTO counters VALUES (3, 0)")
    migration = sessions.start_blocked_statement(
        sessions.open_connection(),
        f"{BEGIN}; ALTER TABLE counters ADD total int; UPDATE counters SET total = id; COMMIT",
        writer,
    )
    writer.execute("COMMIT")
    assert migration.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("SELECT sum(total) FROM counters") == [(6,)]


@pytest.mark.known_bug("a retried statement keeps the locks of its earlier run", strict=False)
def test_ordered_locking_query_does_not_deadlock(sessions):
    """Row 1 begins to match while the query waits for row 2."""
    sessions.create_schema(f"{COUNTERS} UPDATE counters SET n = 5 WHERE id = 1")
    first = sessions.begin_block(0, "UPDATE counters SET n = 0 WHERE id = 2")
    second = sessions.begin_block(1)
    selection = sessions.start_blocked_statement(
        second, "SELECT id FROM counters WHERE n = 0 ORDER BY id LIMIT 10 FOR UPDATE; COMMIT", first
    )
    sessions.open_connection(0, "UPDATE counters SET n = 0 WHERE id = 1")
    third = sessions.begin_block(2, "SELECT FROM counters WHERE id = 1 FOR UPDATE")
    first.execute("COMMIT")
    wait([selection], timeout=1)
    update_sqlstate = try_execute(third, "UPDATE counters SET n = 1 WHERE id = 2; COMMIT").sqlstate
    assert (selection.result().sqlstate, update_sqlstate) == (SUCCESS, SUCCESS)
