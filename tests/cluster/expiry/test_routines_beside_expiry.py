"""At READ COMMITTED, a routine outlasts the rows that its queries have read."""

import pytest
from outcomes import SUCCESS, try_execute

# One row expires every 200 ms, for ten minutes.
SCHEMA = """
    CREATE TABLE scans (id int PRIMARY KEY, at timestamptz)
      WITH (ttl = '1 second', ttl_column = 'at');
    INSERT INTO scans SELECT i, now() + i * interval '200ms' FROM generate_series(1, 3000) i;
    CREATE TABLE reports (n bigint)"""
SETTINGS = "SET default_transaction_isolation = 'read committed'; SET statement_timeout = '30s'"
COUNT = "(SELECT count(*) FROM scans)"
REPORT = "INSERT INTO reports VALUES (n)"


def make_block(loop_body, last_statement):
    return f"""DO $$ DECLARE n bigint := {COUNT}; BEGIN
                 WHILE {COUNT} > n - 2 LOOP {loop_body}; END LOOP; {last_statement};
               END $$"""


def test_routine_without_writes_sees_rows_expire(sessions):
    sessions.create_schema(SCHEMA)
    caller = sessions.open_connection(0, SETTINGS)
    block = make_block("NULL", f"IF n = 0 THEN {REPORT}; END IF")
    assert try_execute(caller, block).sqlstate == SUCCESS


@pytest.mark.parametrize("form", ["{}", "BEGIN; {}; COMMIT"], ids=["autocommit", "block"])
def test_routine_writes_after_rows_of_its_queries_have_expired(sessions, form):
    sessions.create_schema(SCHEMA)
    caller = sessions.open_connection(0, SETTINGS)
    block = make_block("PERFORM pg_sleep(0.01)", REPORT)
    assert try_execute(caller, form.format(block)).sqlstate == SUCCESS
    assert sessions.fetch_rows("SELECT count(*) FROM reports") == [(1,)]


@pytest.mark.parametrize(
    "write",
    [f"INSERT INTO reports SELECT {COUNT}", "INSERT INTO reports SELECT count_scans()"],
    ids=["subquery", "function"],
)
def test_rows_that_write_has_read_must_not_expire(sessions, write):
    sessions.create_schema(
        f"""{SCHEMA};
        CREATE FUNCTION count_scans() RETURNS bigint LANGUAGE plpgsql
          AS 'BEGIN RETURN {COUNT}; END'"""
    )
    # The unlock prevents another run.
    block = f"""BEGIN; DO $$ DECLARE n bigint; BEGIN
                  PERFORM pg_advisory_unlock_all(); {write}; SELECT reports.n INTO n FROM reports;
                  WHILE {COUNT} >= n LOOP PERFORM pg_sleep(0.01); END LOOP;
                END $$; COMMIT"""
    assert try_execute(sessions.open_connection(0, SETTINGS), block).sqlstate == "40001"
