"""At READ COMMITTED, a trigger beside concurrent writers. The expected values are PostgreSQL's."""

import pytest
from lock_sessions import BEGIN
from outcomes import SUCCESS, try_execute
from sql_workloads import wait_for_blocked_statement

INSERT = "INSERT INTO scans VALUES (0) RETURNING n"
UPDATE = "UPDATE counters SET n = n + 1"


def create_trigger(sessions, body, clause=""):
    sessions.create_schema(
        f"""CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0);
        CREATE TABLE scans (n int);
        CREATE FUNCTION run_trigger() RETURNS trigger LANGUAGE plpgsql {clause}
          AS $$ BEGIN {body}; RETURN NEW; END $$;
        CREATE TRIGGER run_trigger BEFORE INSERT ON scans
          FOR EACH ROW EXECUTE FUNCTION run_trigger()"""
    )


def test_trigger_reads_two_versions_of_row(sessions):
    read = "(SELECT n FROM counters)"
    create_trigger(sessions, f"NEW.n := {read}; PERFORM pg_sleep(2); NEW.n := {read} - NEW.n")
    call = sessions.submit_call(try_execute, sessions.begin_block(0), INSERT)
    wait_for_blocked_statement(sessions.open_connection(0))
    sessions.open_connection(0, UPDATE)
    assert call.result().rows == [(1,)]


@pytest.mark.parametrize("notice_count", [10, 100])
def test_trigger_waits_after_notices(sessions, notice_count):
    notices = f"FOR i IN 1..{notice_count} LOOP RAISE NOTICE '%', repeat('x', 60000); END LOOP"
    create_trigger(sessions, f"{notices}; {UPDATE}")
    holder = sessions.begin_block(1, UPDATE)
    call = sessions.start_blocked_statement(sessions.begin_block(0), INSERT, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS


def test_lock_timeout_of_trigger_ends_wait_of_its_write(sessions):
    create_trigger(sessions, UPDATE, "SET lock_timeout = '100ms'")
    sessions.begin_block(1, UPDATE)
    caller = sessions.begin_block(0, "SET statement_timeout = '3s'")
    assert try_execute(caller, INSERT).sqlstate == "55P03"


def test_trigger_that_locks_another_row_in_each_run_ends(sessions):
    create_trigger(
        sessions,
        """NEW.n := nextval('runs'); PERFORM FROM jobs WHERE id = NEW.n FOR UPDATE;
           PERFORM FROM counters; PERFORM pg_sleep(0.05)""",
    )
    caller = sessions.open_connection(
        0,
        """CREATE SEQUENCE runs; CREATE TABLE jobs (id int PRIMARY KEY);
           INSERT INTO jobs SELECT generate_series(1, 100)""",
    )
    writer = sessions.open_connection(0)
    call = sessions.submit_call(try_execute, caller, f"{BEGIN}; {INSERT}")
    while not call.done():
        writer.execute(UPDATE)
    assert call.result().sqlstate == SUCCESS


def test_deferred_trigger_that_cannot_run_again_sees_previous_holder(sessions):
    sessions.create_schema(
        """CREATE TABLE counters AS SELECT 0 AS n; CREATE TABLE scans (n int);
        CREATE FUNCTION run_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          PERFORM pg_advisory_unlock_all(); LOCK TABLE counters; PERFORM FROM counters; RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER run_trigger AFTER INSERT ON scans INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION run_trigger()"""
    )
    holder = sessions.begin_block(1, UPDATE)
    commit = sessions.start_blocked_statement(sessions.begin_block(0, INSERT), "COMMIT", holder)
    holder.execute("COMMIT")
    assert commit.result().sqlstate == SUCCESS
