"""A lock lasts while anything relies on it, and table locks exclude schema changes."""

import pytest
from lock_sessions import BEGIN
from outcomes import SUCCESS, try_execute

SCHEMA = """CREATE TABLE counters (id int PRIMARY KEY, n int);
            INSERT INTO counters VALUES (1, 0), (2, 0)"""
DECLARE = "DECLARE rows CURSOR FOR SELECT id, n FROM counters ORDER BY id FOR UPDATE"
INCREMENT = "UPDATE counters SET n = n + 100 WHERE id = 2"


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    "first_fetch",
    [
        "SAVEPOINT first_row; FETCH rows; ROLLBACK TO first_row",
        """DO $$ DECLARE c refcursor := 'rows'; BEGIN
             BEGIN MOVE c; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;
           END $$""",
    ],
    ids=["savepoint", "handler"],
)
@pytest.mark.parametrize("level", ["READ COMMITTED", "SERIALIZABLE"])
def test_cursor_keeps_locks_of_unfetched_rows(sessions, level, first_fetch):
    sessions.create_schema(SCHEMA)
    holder = sessions.open_connection(0, f"BEGIN ISOLATION LEVEL {level}; {DECLARE}; {first_fetch}")
    assert holder.execute("FETCH rows").fetchall() == [(2, 0)]
    increment = sessions.start_blocked_statement(sessions.open_connection(1), INCREMENT, holder)
    holder.execute("UPDATE counters SET n = 1 WHERE id = 2; COMMIT")
    assert increment.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("SELECT n FROM counters WHERE id = 2") == [(101,)]


@pytest.mark.parametrize("level", ["READ COMMITTED", "SERIALIZABLE"])
def test_error_keeps_locks_of_unfetched_rows(sessions, level):
    sessions.create_schema(SCHEMA)
    holder = sessions.open_connection(0, f"BEGIN ISOLATION LEVEL {level}; {DECLARE}")
    assert try_execute(holder, "SAVEPOINT s; FETCH rows; SELECT 1 / 0").sqlstate == "22012"
    increment = sessions.start_blocked_statement(sessions.open_connection(1), INCREMENT, holder)
    holder.execute("ROLLBACK TO s")
    assert holder.execute("FETCH rows").fetchall() == [(2, 0)]
    holder.execute("UPDATE counters SET n = 1 WHERE id = 2; COMMIT")
    assert increment.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("SELECT n FROM counters WHERE id = 2") == [(101,)]


def test_error_releases_locks_of_cursor_that_follows_savepoint(sessions):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, f"SAVEPOINT s; {DECLARE}; FETCH rows")
    assert try_execute(holder, "SELECT 1 / 0").sqlstate == "22012"
    assert try_execute(sessions.open_connection(1), INCREMENT).sqlstate == SUCCESS


def test_rollback_releases_locks_of_exhausted_cursor(sessions):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(0, f"{DECLARE}; SAVEPOINT s; FETCH ALL rows; ROLLBACK TO s")
    sessions.open_connection(1, INCREMENT)


@pytest.mark.parametrize("mode", ["ROW SHARE", "SHARE"])
@pytest.mark.parametrize("change", ["TRUNCATE counters", "ALTER TABLE counters ADD note text"])
def test_schema_change_waits_for_shared_table_lock(sessions, mode, change):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, f"LOCK TABLE counters IN {mode} MODE")
    waiting_change = sessions.start_blocked_statement(sessions.open_connection(1), change, holder)
    assert (
        try_execute(holder, f"{INCREMENT if mode == 'SHARE' else ''}; COMMIT").sqlstate == SUCCESS
    )
    assert waiting_change.result().sqlstate == SUCCESS


@pytest.mark.parametrize("mode", ["ROW SHARE", "SHARE"])
def test_shared_table_lock_waits_for_schema_change(sessions, mode):
    sessions.create_schema(SCHEMA)
    migration = sessions.begin_block(0, "ALTER TABLE counters ADD note text")
    lock = f"LOCK TABLE counters IN {mode} MODE"
    assert try_execute(sessions.begin_block(0), f"{lock} NOWAIT").sqlstate == "55P03"
    waiter = sessions.start_blocked_statement(
        sessions.begin_block(0), f"{lock}; SELECT note FROM counters; COMMIT", migration
    )
    migration.execute("COMMIT")
    assert waiter.result().sqlstate == SUCCESS, waiter.result()


@pytest.mark.parametrize(
    "rollback",
    [
        "SAVEPOINT later; ROLLBACK TO later",
        "DO 'BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END'",
    ],
    ids=["savepoint", "handler"],
)
def test_schema_change_keeps_lock_after_later_rollback(sessions, rollback):
    sessions.create_schema(SCHEMA)
    migration = sessions.begin_block(0, f"ALTER TABLE counters ADD note text; {rollback}")
    write = sessions.start_blocked_statement(
        sessions.open_connection(1), f"{BEGIN}; {INCREMENT}; COMMIT", migration
    )
    migration.execute("COMMIT")
    assert write.result().sqlstate == SUCCESS


def test_rollback_of_schema_change_releases_its_lock(sessions):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(0, "SAVEPOINT s; ALTER TABLE counters ADD note text; ROLLBACK TO s")
    sessions.begin_block(1, f"{INCREMENT}; COMMIT")
