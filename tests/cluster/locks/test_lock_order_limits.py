"""Blocks that lock rows in one order, near the limits of docs/locks.md."""

import pytest
from outcomes import SUCCESS, try_execute

COUNTERS = """CREATE TABLE counters (id int PRIMARY KEY, n int);
    INSERT INTO counters SELECT generate_series(1, 1100), 5;
    CREATE TABLE scans (id int PRIMARY KEY);"""
LOCK_ROW = "FROM counters WHERE id = {} FOR UPDATE"
LOCK_ZERO_ROWS = "FROM counters WHERE n = 0 ORDER BY id FOR UPDATE"


def define_function(body, clause=""):
    return f"""CREATE FUNCTION run_body() RETURNS int LANGUAGE plpgsql {clause}
               AS $$ BEGIN {body}; RETURN 0; END $$;"""


def check_holder_can_lock_later_row(holder, call, row_id):
    sqlstate = try_execute(holder, f"SELECT {LOCK_ROW.format(row_id)}").sqlstate
    holder.execute("COMMIT")
    assert (sqlstate, call.result().sqlstate) == (SUCCESS, SUCCESS)


@pytest.mark.parametrize(
    "statement", [f"SELECT {LOCK_ZERO_ROWS}", "SELECT run_body()"], ids=["statement", "routine"]
)
def test_final_run_waits_without_later_rows(sessions, statement):
    """While the first run waits, an earlier row begins to match."""
    function = define_function(f"PERFORM {LOCK_ZERO_ROWS}", "SET lock_timeout = '1min'")
    sessions.create_schema(COUNTERS + function)
    writer, caller = sessions.open_connection(1), sessions.begin_block(1)
    holder = call = None
    for row_id in (2, 1):
        update = f"UPDATE counters SET n = 0 WHERE id = {row_id}"
        writer.execute(update)
        previous_holder, holder = holder, sessions.begin_block(0, update)
        if previous_holder is None:
            call = sessions.submit_call(try_execute, caller, statement)
        else:
            previous_holder.execute("COMMIT")
        sessions.wait_until_blocked(call, caller, holder)
    check_holder_can_lock_later_row(holder, call, 2)


@pytest.mark.parametrize("lock_count", [pytest.param(3, id="control"), 1024])
def test_write_is_locked_before_later_lock(sessions, lock_count):
    body = f"""FOR i IN 1..{lock_count} LOOP
                 INSERT INTO scans VALUES (i); PERFORM {LOCK_ROW.format("i + 2")};
               END LOOP;
               UPDATE counters SET n = 0 WHERE id = 1; PERFORM {LOCK_ROW.format(2)}"""
    sessions.create_schema(COUNTERS + define_function(body))
    holder = sessions.begin_block(0, f"SELECT {LOCK_ROW.format(1)}")
    call = sessions.start_blocked_statement(
        sessions.begin_block(2), "INSERT INTO scans SELECT run_body()", holder
    )
    check_holder_can_lock_later_row(holder, call, 2)


@pytest.mark.known_bug("at most 1,024 unlocked writes are locked before a lock")
@pytest.mark.parametrize("write_count", [pytest.param(3, id="control"), 1100])
def test_unlocked_write_is_locked_before_later_lock(sessions, write_count):
    sessions.create_schema(COUNTERS)
    holder = sessions.begin_block(0, f"SELECT {LOCK_ROW.format(1)}")
    statements = f"""BEGIN ISOLATION LEVEL SERIALIZABLE;
        INSERT INTO scans SELECT generate_series(1, {write_count});
        UPDATE counters SET n = 0 WHERE id = 1; SELECT {LOCK_ROW.format(2)}; COMMIT"""
    call = sessions.start_blocked_statement(sessions.open_connection(1), statements, holder)
    check_holder_can_lock_later_row(holder, call, 2)


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("SELECT run_body()", id="control"),
        pytest.param("INSERT INTO scans SELECT run_body()", id="called_by_write"),
    ],
)
def test_handler_releases_lock_of_undone_write(sessions, statement):
    body = f"""UPDATE counters SET n = 0 WHERE id = 1;
               BEGIN
                 UPDATE counters SET n = 0 WHERE id = 2; PERFORM {LOCK_ROW.format(3)}; RAISE 'undo';
               EXCEPTION WHEN raise_exception OR deadlock_detected THEN END"""
    sessions.create_schema(COUNTERS + define_function(body))
    sessions.begin_block(0, statement)
    other = sessions.begin_block(1)
    assert try_execute(other, f"SELECT {LOCK_ROW.format(2)} NOWAIT").sqlstate == SUCCESS
    assert try_execute(other, f"SELECT {LOCK_ROW.format(1)} NOWAIT").sqlstate == "55P03"


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(f"PERFORM {LOCK_ROW.format(1)}", id="control"),
        pytest.param("UPDATE counters SET n = 0 WHERE id = 1", id="write"),
    ],
)
def test_write_is_locked_before_schema_statement(sessions, statement):
    sessions.create_schema(f"{COUNTERS} INSERT INTO scans VALUES (0)")
    holder = sessions.begin_block(0, f"SELECT {LOCK_ROW.format(1)}")
    block = f"DO $$ BEGIN {statement}; TRUNCATE scans; END $$; COMMIT"
    call = sessions.start_blocked_statement(sessions.begin_block(2), block, holder)
    sqlstate = try_execute(holder, "INSERT INTO scans VALUES (1); COMMIT").sqlstate
    assert "40P01" not in (sqlstate, call.result().sqlstate)
