"""At READ COMMITTED, a trigger's handler catches only the lock timeouts of its own block."""

import pytest
from outcomes import SUCCESS, try_execute

SETTINGS = "SET default_transaction_isolation = 'read committed'; SET lock_timeout = '100ms'"
UPDATE_TOTAL = "UPDATE totals SET n = n + 1"
FORMS = {"block": "BEGIN; {}; COMMIT", "autocommit": "{}"}


def create_trigger(sessions, timing, body):
    sessions.create_schema(
        f"""CREATE TABLE counters (id int PRIMARY KEY, n int);
        INSERT INTO counters VALUES (1, 0), (2, 0);
        CREATE TABLE totals (n int); INSERT INTO totals VALUES (0);
        CREATE TABLE timeouts (id int);
        CREATE FUNCTION run_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          BEGIN {body};
          EXCEPTION WHEN lock_not_available THEN INSERT INTO timeouts VALUES (NEW.id); END;
          RETURN NEW;
        END $$;
        CREATE TRIGGER run_trigger {timing} UPDATE ON counters
          FOR EACH ROW EXECUTE FUNCTION run_trigger()"""
    )


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("timing", ["BEFORE", "AFTER"])
@pytest.mark.parametrize(
    "body",
    [UPDATE_TOTAL, f"{UPDATE_TOTAL}; PERFORM pg_advisory_xact_lock(1)"],
    ids=["write", "write_before_lock"],
)
def test_handler_catches_timeout_of_its_write(sessions, body, timing, form):
    create_trigger(sessions, timing, body)
    sessions.begin_block(0, "SELECT FROM totals FOR UPDATE")
    caller = sessions.open_connection(1, SETTINGS)
    outcome = try_execute(caller, FORMS[form].format("UPDATE counters SET n = 1"))
    assert outcome.sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE timeouts ORDER BY 1") == [(1,), (2,)]
    assert sessions.fetch_rows("SELECT n FROM counters UNION ALL TABLE totals") == [
        (1,),
        (1,),
        (0,),
    ]


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("timing", ["BEFORE", "AFTER"])
def test_handler_does_not_catch_timeout_of_changed_row(sessions, timing, form):
    create_trigger(sessions, timing, UPDATE_TOTAL)
    sessions.begin_block(0, "SELECT FROM counters WHERE id = 2 FOR UPDATE")
    caller = sessions.open_connection(1, SETTINGS)
    assert try_execute(caller, FORMS[form].format("UPDATE counters SET n = 1")).sqlstate == "55P03"


@pytest.mark.parametrize(
    "action",
    ["NULL", "PERFORM FROM totals FOR UPDATE SKIP LOCKED"],
    ids=["write", "search"],
)
def test_timeout_of_trigger_does_not_undo_its_block_for_changed_row(sessions, action):
    create_trigger(
        sessions,
        "AFTER",
        f"SET LOCAL lock_timeout = '1ms'; {action}; {UPDATE_TOTAL}; SET LOCAL lock_timeout = 0",
    )
    holder = sessions.begin_block(0, "SELECT FROM counters WHERE id = 1 FOR UPDATE")
    caller = sessions.open_connection(1, "SET default_transaction_isolation = 'read committed'")
    call = sessions.start_blocked_statement(
        caller, "UPDATE counters SET n = 1 WHERE id = 1", holder
    )
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE timeouts") == []
    assert sessions.fetch_rows("TABLE totals") == [(1,)]
