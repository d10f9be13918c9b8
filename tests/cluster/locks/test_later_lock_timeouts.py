"""At READ COMMITTED, a lock_timeout that a routine sets does not apply to its earlier writes."""

import pytest
from cluster import wait_until
from outcomes import SUCCESS, fetch_value, try_execute

SET_TIMEOUT = "SET LOCAL lock_timeout = '1ms'"


def check_call_outlasts_timeout(sessions, statement):
    holder = sessions.begin_block(0, "UPDATE counters SET n = n + 1")
    caller = sessions.open_connection(1, "SET default_transaction_isolation = 'read committed'")
    call = sessions.submit_call(try_execute, caller, statement)
    observer = sessions.open_connection(1)
    has_outlasted_timeout = f"""SELECT count(*) FROM pg_stat_activity
        WHERE pid = {caller.info.backend_pid} AND clock_timestamp() > query_start + '0.3 s'
          AND {holder.info.backend_pid} = ANY (pg_blocking_pids(pid))"""
    wait_until(
        lambda: call.done() or fetch_value(observer, has_outlasted_timeout), "the write waits"
    )
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS


def check_write_outlasts_timeout(sessions, form, set_timeout, condition):
    sessions.create_schema(
        """CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0);
        CREATE TABLE reports (id int)"""
    )
    block = f"""DO $$ BEGIN
                  UPDATE counters SET n = n + 1;
                  BEGIN
                    {set_timeout}; PERFORM pg_advisory_xact_lock(1);
                    INSERT INTO reports VALUES (1); SET LOCAL lock_timeout = 0;
                  EXCEPTION WHEN {condition} THEN END;
                END $$"""
    check_call_outlasts_timeout(sessions, form.format(block))
    assert sessions.fetch_rows("SELECT n, reports.id FROM counters, reports") == [(2, 1)]


@pytest.mark.parametrize("form", ["{}", "BEGIN; {}; COMMIT"], ids=["autocommit", "block"])
@pytest.mark.parametrize("condition", ["lock_not_available", "OTHERS"])
def test_set_statement_does_not_bound_earlier_write(sessions, form, condition):
    check_write_outlasts_timeout(sessions, form, SET_TIMEOUT, condition)


@pytest.mark.parametrize(
    ("form", "set_timeout"),
    [
        ("BEGIN; {}; COMMIT", "PERFORM set_config('lock_timeout', '1ms', true)"),
        ("BEGIN; SET LOCAL lock_timeout = '1min'; {}; COMMIT", SET_TIMEOUT),
    ],
    ids=["set_config", "shorter_timeout"],
)
def test_other_change_of_timeout_does_not_bound_earlier_write(sessions, form, set_timeout):
    check_write_outlasts_timeout(sessions, form, set_timeout, "OTHERS")


@pytest.mark.parametrize("form", ["{}", "BEGIN; {}; COMMIT"], ids=["autocommit", "control"])
def test_row_lock_of_function_does_not_bound_earlier_write(sessions, form):
    sessions.create_schema(
        f"""CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0);
        CREATE TABLE reports (id int PRIMARY KEY); INSERT INTO reports VALUES (1);
        CREATE FUNCTION count_report() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          UPDATE counters SET n = n + 1; {SET_TIMEOUT}; PERFORM FROM reports FOR UPDATE;
        END $$"""
    )
    check_call_outlasts_timeout(sessions, form.format("SELECT count_report()"))
