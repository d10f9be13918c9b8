"""An unchanged row is locked although a schema statement ends READ COMMITTED in its statement."""

import pytest
from outcomes import SUCCESS, try_execute

READ_COMMITTED = "SET default_transaction_isolation = 'read committed'"
SCHEMA_STATEMENT = "CREATE TABLE IF NOT EXISTS invoices ()"
ISSUE_INVOICE = "INSERT INTO invoices SELECT count(*) + 1 FROM invoices"
UPSERT = "INSERT INTO series VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1 WHERE false"
UNDO = "RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END"
SCHEMA = f"""
    CREATE TABLE series (id int PRIMARY KEY); INSERT INTO series VALUES (1);
    CREATE TABLE invoices (number bigint);
    CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      IF TG_OP = 'UPDATE' THEN {SCHEMA_STATEMENT}; END IF; RETURN NULL;
    END $$;
    CREATE TRIGGER skip_row BEFORE UPDATE OR DELETE ON series
      FOR EACH ROW EXECUTE FUNCTION skip_row();
    CREATE FUNCTION use_advisory_lock() RETURNS void LANGUAGE plpgsql AS
      'BEGIN PERFORM pg_advisory_lock(7); PERFORM pg_advisory_unlock(7); END';"""
HOLD_ROW = "SELECT FROM series FOR UPDATE"
STATEMENTS = {
    "no_effect": f"{UPSERT}; {SCHEMA_STATEMENT}",
    "temporary_table": f"{UPSERT}; CREATE TEMP TABLE staged (id int) ON COMMIT DROP",
    "skipped_deletion": f"DELETE FROM series; {SCHEMA_STATEMENT}",
    "within_trigger": "UPDATE series SET id = 1",
    "undone_schema_statement": f"{UPSERT}; BEGIN {SCHEMA_STATEMENT}; {UNDO}",
}


def create_routine(sessions, statements):
    sessions.create_schema(
        f"""{SCHEMA} CREATE FUNCTION issue_invoice() RETURNS void LANGUAGE plpgsql AS
              $$ BEGIN {statements}; {ISSUE_INVOICE}; END $$"""
    )


@pytest.mark.parametrize("statements", STATEMENTS.values(), ids=STATEMENTS)
def test_block_waits_for_holder(sessions, statements):
    create_routine(sessions, statements)
    holder = sessions.begin_block(0, f"{HOLD_ROW}; {ISSUE_INVOICE}")
    caller = sessions.open_connection(1, READ_COMMITTED)
    call = sessions.start_blocked_statement(caller, "BEGIN; SELECT issue_invoice(); COMMIT", holder)
    holder.execute("COMMIT")
    outcome = (call.result().sqlstate, sessions.fetch_rows("TABLE invoices ORDER BY 1"))
    assert outcome in [(SUCCESS, [(1,), (2,)]), ("40001", [(1,)])]


def test_call_that_runs_again_with_write_locks_waits_for_holder(sessions):
    create_routine(sessions, f"{UPSERT}; {SCHEMA_STATEMENT}; PERFORM use_advisory_lock()")
    holder = sessions.begin_block(0, f"{HOLD_ROW}; {ISSUE_INVOICE}")
    caller = sessions.open_connection(1, READ_COMMITTED)
    call = sessions.start_blocked_statement(caller, "SELECT issue_invoice()", holder)
    holder.execute("COMMIT")
    outcome = (call.result().sqlstate, sessions.fetch_rows("TABLE invoices ORDER BY 1"))
    assert outcome in [(SUCCESS, [(1,), (2,)]), ("40001", [(1,)])]


def test_skipped_deletion_waits_for_key_share_holder(sessions):
    create_routine(sessions, STATEMENTS["skipped_deletion"])
    holder = sessions.begin_block(0, "SELECT FROM series FOR KEY SHARE")
    caller = sessions.open_connection(1, READ_COMMITTED)
    call = sessions.start_blocked_statement(caller, "BEGIN; SELECT issue_invoice(); COMMIT", holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS


@pytest.mark.parametrize(
    ("statements", "block"),
    [
        (f"BEGIN {UPSERT}; {SCHEMA_STATEMENT}; {UNDO}", "SELECT issue_invoice()"),
        (
            f"{UPSERT}; {SCHEMA_STATEMENT}",
            f"SAVEPOINT s; SELECT issue_invoice(); ROLLBACK TO s; {ISSUE_INVOICE}",
        ),
    ],
    ids=["handler", "savepoint"],
)
def test_undone_write_releases_its_row(sessions, statements, block):
    create_routine(sessions, statements)
    caller = sessions.begin_block(1, block)
    assert try_execute(sessions.begin_block(0), f"{HOLD_ROW} NOWAIT").sqlstate == SUCCESS
    assert try_execute(caller, "COMMIT").sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE invoices") == [(1,)]


def test_locked_unchanged_row_certifies_no_query(sessions):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, f"{UPSERT}; {SCHEMA_STATEMENT}; TABLE invoices")
    sessions.open_connection(0, ISSUE_INVOICE)
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS
