"""Routines beside concurrent writers. The expected values are those of PostgreSQL 15."""

from outcomes import SUCCESS, fetch_value, try_execute
from psycopg import pq
from sql_workloads import wait_for_blocked_statement

SCHEMA = """
CREATE TABLE counters (id int PRIMARY KEY, n int CHECK (n >= 0));
INSERT INTO counters VALUES (1, 0), (2, 0);
CREATE FUNCTION increment_counter(notice_size int DEFAULT 0) RETURNS int LANGUAGE plpgsql AS $$
  DECLARE result int;
  BEGIN
    IF notice_size > 0 THEN RAISE NOTICE '%', repeat('x', notice_size); END IF;
    UPDATE counters SET n = n + 1 WHERE id = 1 RETURNING n INTO result;
    RETURN result;
  END $$;"""
UPDATE = "UPDATE counters SET n = 10 WHERE id = 1"


def run_beside_update(sessions, caller, statement):
    """Commits UPDATE while `statement` is in pg_sleep(). Returns the Outcome of `statement`."""
    writer = sessions.open_connection()
    future = sessions.submit_call(try_execute, caller, statement)
    wait_for_blocked_statement(writer)
    writer.execute(UPDATE)
    return future.result()


def test_routine_sees_later_commit_at_read_committed(sessions):
    sessions.create_schema(
        f"""{SCHEMA}
        CREATE FUNCTION read_counter_later() RETURNS int LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_sleep(2); RETURN (SELECT n FROM counters WHERE id = 1); END'"""
    )
    outcome = run_beside_update(sessions, sessions.begin_block(), "SELECT read_counter_later()")
    assert outcome.rows == [(10,)], outcome


def test_select_into_locks_only_its_row(sessions):
    sessions.create_schema(
        f"""{SCHEMA}
        CREATE FUNCTION claim_counter() RETURNS int LANGUAGE plpgsql AS $$
          DECLARE result int;
          BEGIN
            SELECT id INTO result FROM counters ORDER BY id FOR UPDATE SKIP LOCKED;
            RETURN result;
          END $$"""
    )
    workers = [sessions.begin_block(node_index) for node_index in range(2)]
    assert [fetch_value(worker, "SELECT claim_counter()") for worker in workers] == [1, 2]


def test_failed_function_call_sends_no_result(sessions):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(0, UPDATE)
    client = sessions.begin_block(1, "SET lock_timeout = '200ms'").pgconn
    client.nonblocking = 0
    client.enter_pipeline_mode()
    client.send_query_params(b"SELECT increment_counter()", [])
    client.send_query_params(b"SELECT 42", [])
    client.pipeline_sync()
    # Each statement has a result and a terminating None. The fifth result is that of the Sync.
    results = [client.get_result() for _ in range(5)]
    client.exit_pipeline_mode()
    statuses = [pq.ExecStatus(result.status).name for result in results if result is not None]
    assert statuses == ["FATAL_ERROR", "PIPELINE_ABORTED", "PIPELINE_SYNC"]


def test_lock_timeout_of_routine_ends_wait_of_its_write(sessions):
    sessions.create_schema(f"{SCHEMA} ALTER FUNCTION increment_counter SET lock_timeout = '100ms'")
    sessions.begin_block(0, UPDATE)
    caller = sessions.begin_block(1, "SET statement_timeout = '2s'")
    assert try_execute(caller, "SELECT increment_counter()").sqlstate == "55P03"


def test_large_notice_causes_no_conflict_at_read_committed(sessions):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, UPDATE)
    call = sessions.start_blocked_statement(
        sessions.begin_block(1), "SELECT increment_counter(70000)", holder
    )
    holder.execute("COMMIT")
    assert call.result().rows == [(11,)], call.result()


def test_procedure_part_with_stale_error_runs_again(sessions):
    """The CHECK fails only on the snapshot of the second part, which precedes UPDATE."""
    sessions.create_schema(
        f"""{SCHEMA}
        CREATE PROCEDURE decrement_counter() LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO counters VALUES (3, 0);
          COMMIT;
          PERFORM pg_sleep(2);
          UPDATE counters SET n = n - 1 WHERE id = 1;
        END $$"""
    )
    outcome = run_beside_update(sessions, sessions.open_connection(), "CALL decrement_counter()")
    assert outcome.sqlstate == SUCCESS, outcome
    assert sessions.fetch_rows("SELECT n FROM counters ORDER BY id") == [(9,), (0,), (0,)]


def test_handler_releases_lock_after_statement_retry(sessions):
    sessions.create_schema(
        f"""{SCHEMA}
        CREATE FUNCTION reject_counter() RETURNS void LANGUAGE plpgsql AS $$
          BEGIN PERFORM FROM counters WHERE id = 1 FOR UPDATE; RAISE 'rejected';
          EXCEPTION WHEN raise_exception THEN NULL; END $$"""
    )
    holder = sessions.begin_block(0, UPDATE)
    call = sessions.start_blocked_statement(
        sessions.begin_block(), "SELECT reject_counter()", holder
    )
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    observer = sessions.begin_block(0, "SET lock_timeout = '1s'")
    assert try_execute(observer, "SELECT FROM counters FOR UPDATE").sqlstate == SUCCESS
