"""A write that leaves its row unchanged waits for the row's holder."""

import pytest
from cluster import wait_until
from lock_sessions import BEGIN
from outcomes import SUCCESS, try_execute

READ_COMMITTED = "SET default_transaction_isolation = 'read committed'"
SCHEMA = """
    CREATE TABLE series (id int PRIMARY KEY, n int); INSERT INTO series VALUES (1, 0);
    CREATE TABLE invoices (number bigint);
    CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE TRIGGER skip_row BEFORE UPDATE OR DELETE ON series
      FOR EACH ROW EXECUTE FUNCTION skip_row();"""
ISSUE_INVOICE = "INSERT INTO invoices SELECT count(*) + 1 FROM invoices"
WRITES = {
    "upsert": "INSERT INTO series VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE false",
    "update": "UPDATE series SET n = 0",
    "delete": "DELETE FROM series",
}


@pytest.mark.parametrize("form", ["{}", "DO 'BEGIN {}; END'"], ids=["statements", "routine"])
@pytest.mark.parametrize("write", WRITES)
def test_implicit_transaction_waits_for_holder(sessions, write, form):
    sessions.create_schema(SCHEMA)
    statements = form.format(f"{WRITES[write]}; {ISSUE_INVOICE}")
    holder = sessions.begin_block(0, statements)
    caller = sessions.open_connection(1, READ_COMMITTED)
    call = sessions.start_blocked_statement(caller, statements, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE invoices ORDER BY 1") == [(1,), (2,)]


@pytest.mark.parametrize(
    "level",
    ["serializable", "repeatable read", "read committed"],
    ids=["serializable", "repeatable_read", "read_committed"],
)
@pytest.mark.parametrize("write", WRITES)
def test_write_waits_for_holder_at_every_level(sessions, write, level):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(0, "SELECT FROM series FOR UPDATE")
    caller = sessions.open_connection(
        1, f"SET default_transaction_isolation = '{level}'; SET lock_timeout = '50ms'"
    )
    assert try_execute(caller, f"{WRITES[write]}; {ISSUE_INVOICE}").sqlstate == "55P03"


@pytest.mark.parametrize("write", WRITES)
def test_serializable_transaction_follows_holder(sessions, write):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, f"SELECT FROM series FOR NO KEY UPDATE; {ISSUE_INVOICE}")
    statements = f"{WRITES[write]}; {ISSUE_INVOICE}"
    call = sessions.start_blocked_statement(sessions.open_connection(1), statements, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE invoices ORDER BY 1") == [(1,), (2,)]


@pytest.mark.parametrize(
    ("write", "expected_sqlstate"), [("upsert", SUCCESS), ("update", SUCCESS), ("delete", "55P03")]
)
def test_only_skipped_deletion_waits_for_key_share(sessions, write, expected_sqlstate):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(0, "SELECT FROM series FOR KEY SHARE")
    caller = sessions.open_connection(1, "SET lock_timeout = '50ms'")
    assert try_execute(caller, f"{WRITES[write]}; {ISSUE_INVOICE}").sqlstate == expected_sqlstate


def test_serializable_block_waits_for_row_before_later_lock(sessions):
    sessions.create_schema(SCHEMA)
    lock = "SELECT pg_advisory_xact_lock(1)"
    holder = sessions.begin_block(0, "SELECT FROM series FOR UPDATE")
    statements = f"BEGIN; {WRITES['upsert']}; {lock}; INSERT INTO invoices VALUES (1); COMMIT"
    call = sessions.start_blocked_statement(sessions.open_connection(1), statements, holder)
    assert try_execute(holder, f"{lock}; COMMIT").sqlstate == SUCCESS
    assert call.result().sqlstate == SUCCESS


@pytest.mark.parametrize("write", WRITES)
def test_search_sees_job_of_holder(sessions, write):
    sessions.create_schema(f"{SCHEMA} CREATE TABLE jobs (id int)")
    holder = sessions.begin_block(0, f"{WRITES[write]}; INSERT INTO jobs VALUES (1)")
    caller = sessions.open_connection(1, READ_COMMITTED)
    search = "INSERT INTO invoices SELECT id FROM jobs FOR UPDATE SKIP LOCKED"
    call = sessions.start_blocked_statement(caller, f"{WRITES[write]}; {search}", holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE invoices") == [(1,)]


def test_unchanged_row_is_locked_before_later_lock(sessions):
    sessions.create_schema(SCHEMA)
    last_statements = f"SELECT pg_advisory_xact_lock(1); {ISSUE_INVOICE}"
    holder = sessions.begin_block(0, WRITES["upsert"])
    caller = sessions.open_connection(1, READ_COMMITTED)
    call = sessions.start_blocked_statement(
        caller, f"{WRITES['upsert']}; {last_statements}", holder
    )
    holder.execute(f"{last_statements}; COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE invoices ORDER BY 1") == [(1,), (2,)]


def test_undone_write_does_not_wait(sessions):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(0, WRITES["upsert"])
    block = f"""DO $$ BEGIN
                  BEGIN {WRITES["upsert"]}; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;
                  {ISSUE_INVOICE};
                END $$"""
    assert try_execute(sessions.open_connection(1, READ_COMMITTED), block).sqlstate == SUCCESS


LARGE_SCHEMA = f"""{SCHEMA} INSERT INTO series SELECT generate_series(2, 17000), 0;
    CREATE TABLE settings (id int PRIMARY KEY, n int); INSERT INTO settings VALUES (1, 0);
    CREATE TABLE items (id int PRIMARY KEY, n int);
    INSERT INTO items SELECT generate_series(1, 17000), 0;
    CREATE TABLE orders (item int REFERENCES items);"""
LARGE_WRITES = {
    "skipped_updates": WRITES["update"],
    "skipped_deletions": WRITES["delete"],
    "earlier_updates": f"UPDATE items SET n = 1; {WRITES['upsert']}",
    "later_updates": f"{WRITES['upsert']}; UPDATE items SET n = 1",
    "earlier_parents": f"INSERT INTO orders SELECT id FROM items; {WRITES['upsert']}",
    "earlier_search": f"""UPDATE items SET n = 1; SELECT FROM orders FOR UPDATE SKIP LOCKED;
                          {WRITES["upsert"]}""",
}


@pytest.mark.parametrize("write", LARGE_WRITES)
def test_write_beyond_key_limit_waits_for_holder(sessions, write):
    sessions.create_schema(LARGE_SCHEMA)
    holder = sessions.begin_block(0, f"{WRITES['upsert']}; {ISSUE_INVOICE}")
    caller = sessions.open_connection(1, READ_COMMITTED)
    statements = f"{LARGE_WRITES[write]}; {ISSUE_INVOICE}"
    call = sessions.start_blocked_statement(caller, statements, holder)
    # The waiting transaction holds none of its keys, so this completes no deadlock.
    holder.execute("SELECT FROM series WHERE id = 17000 FOR NO KEY UPDATE; COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE invoices ORDER BY 1") == [(1,), (2,)]


@pytest.mark.parametrize("row_count", [pytest.param(1000, id="control"), 17000])
def test_write_of_many_unchanged_rows_waits_for_holder(sessions, row_count):
    sessions.create_schema(f"{SCHEMA} INSERT INTO series SELECT generate_series(2, {row_count}), 0")
    sessions.begin_block(0, "SELECT FROM series WHERE id = 1 FOR UPDATE")
    caller = sessions.open_connection(1, f"{READ_COMMITTED}; SET lock_timeout = '100ms'")
    assert try_execute(caller, f"{WRITES['update']}; {ISSUE_INVOICE}").sqlstate == "55P03"


def test_write_beyond_key_limit_does_not_wait_for_other_table(sessions):
    """The keys of settings lie between those of series and items."""
    sessions.create_schema(LARGE_SCHEMA)
    sessions.begin_block(0, "UPDATE settings SET n = 1")
    caller = sessions.open_connection(1, READ_COMMITTED)
    assert try_execute(caller, f"{WRITES['update']}; UPDATE items SET n = 1").sqlstate == SUCCESS


@pytest.mark.parametrize("row_count", [1, 17000])
def test_undone_update_does_not_wait(sessions, row_count):
    sessions.create_schema(f"{SCHEMA} INSERT INTO series SELECT generate_series(2, {row_count}), 0")
    sessions.begin_block(0, WRITES["upsert"])
    block = f"""DO $$ BEGIN
                  BEGIN {WRITES["update"]}; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;
                  {ISSUE_INVOICE};
                END $$"""
    assert try_execute(sessions.open_connection(1, READ_COMMITTED), block).sqlstate == SUCCESS


@pytest.mark.parametrize(
    "lock",
    ["FROM invoices FOR UPDATE SKIP LOCKED", "pg_advisory_xact_lock(1)"],
    ids=["search", "lock"],
)
@pytest.mark.parametrize(
    "write", [WRITES["upsert"], "INSERT INTO orders VALUES (1)"], ids=["unchanged_row", "parent"]
)
def test_later_handler_does_not_catch_timeout_of_earlier_write(sessions, write, lock):
    sessions.create_schema(
        f"""{SCHEMA} CREATE TABLE orders (series int REFERENCES series); CREATE SEQUENCE progress"""
    )
    holder = sessions.begin_block(0, "SELECT FROM series FOR UPDATE")
    caller = sessions.open_connection(1, READ_COMMITTED)
    # A write within the routine could run again with write locks.
    block = f"""{write}; DO $$ BEGIN
                  BEGIN
                    SET LOCAL lock_timeout = '1ms'; PERFORM {lock}; SET LOCAL lock_timeout = 0;
                    {ISSUE_INVOICE};
                  EXCEPTION WHEN OTHERS THEN END;
                  PERFORM nextval('progress');
                END $$"""
    call = sessions.submit_call(try_execute, caller, block)
    wait_until(lambda: sessions.fetch_rows("SELECT is_called FROM progress")[0][0], "it has run")
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE invoices") == [(1,)]


SOFT_DELETE_SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, is_deleted boolean);
    INSERT INTO accounts VALUES (1, false), (2, false);
    CREATE TABLE payments (account int REFERENCES accounts);
    CREATE TABLE notes (content text);
    CREATE FUNCTION mark_deleted() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN UPDATE accounts SET is_deleted = true WHERE id = OLD.id; RETURN NULL; END';
    CREATE TRIGGER mark_deleted BEFORE DELETE ON accounts
      FOR EACH ROW EXECUTE FUNCTION mark_deleted()"""
STAGED_INSERT = "INSERT INTO notes SELECT repeat(md5(n::text), 30) FROM generate_series(1, 5000) n"


@pytest.mark.parametrize("other_write", ["", STAGED_INSERT], ids=["small", "staged"])
def test_soft_deletion_waits_for_key_share(sessions, other_write):
    sessions.create_schema(SOFT_DELETE_SCHEMA)
    sessions.begin_block(0, "INSERT INTO payments VALUES (1)")
    caller = sessions.open_connection(1, "SET lock_timeout = '1s'")
    statements = f"DELETE FROM accounts WHERE id = 1; {other_write}"
    assert try_execute(caller, statements).sqlstate == "55P03"


def test_deadlock_with_soft_deletion_is_detected(sessions):
    sessions.create_schema(SOFT_DELETE_SCHEMA)
    holder = sessions.begin_block(0, "INSERT INTO payments VALUES (1)")
    lock = "SELECT FROM accounts WHERE id = 2 FOR UPDATE"
    caller = sessions.open_connection(1, f"BEGIN; {lock}; DELETE FROM accounts WHERE id = 1")
    call = sessions.start_blocked_statement(caller, "COMMIT", holder)
    assert try_execute(holder, lock).sqlstate == "40P01"
    assert call.result().sqlstate == SUCCESS


KEYED_TABLES = {
    "plain": "CREATE TABLE codes (id int PRIMARY KEY, code int, n int, UNIQUE (code, id))",
    "partitioned": """
        CREATE TABLE codes (id int PRIMARY KEY, code int, n int, UNIQUE (code, id))
          PARTITION BY LIST (id);
        CREATE TABLE first_codes (n int, id int NOT NULL, code int);
        ALTER TABLE codes ATTACH PARTITION first_codes FOR VALUES IN (1)""",
}


@pytest.mark.parametrize("table", KEYED_TABLES)
@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO codes VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET {} = 2 WHERE false",
        "UPDATE codes SET {} = 2",
    ],
    ids=["upsert", "update"],
)
def test_omitted_assignment_of_unique_key_waits_for_key_share(sessions, write, table):
    sessions.create_schema(
        f"""{SCHEMA} {KEYED_TABLES[table]}; INSERT INTO codes VALUES (1, 1, 0);
        CREATE TRIGGER skip_row BEFORE UPDATE ON codes FOR EACH ROW EXECUTE FUNCTION skip_row()"""
    )
    sessions.begin_block(0, "SELECT FROM codes FOR KEY SHARE")
    for start in ["BEGIN", BEGIN, f"{BEGIN}; SET quorate.force_retry = final_run"]:
        for column, expected_sqlstate in [("n", SUCCESS), ("code", "55P03")]:
            timeout = "0" if expected_sqlstate == SUCCESS else "50ms"
            caller = sessions.open_connection(1, f"{start}; SET lock_timeout = '{timeout}'")
            outcome = try_execute(caller, f"{write.format(column)}; {ISSUE_INVOICE}; COMMIT")
            assert outcome.sqlstate == expected_sqlstate, f"{start=} {column=}"


@pytest.mark.parametrize("row_count", [500, 20000], ids=["keys", "ranges"])
def test_later_holders_of_unchanged_rows_do_not_starve_commit(sessions, row_count):
    """A later request for any of the rows queues behind the turn of the commit."""
    sessions.create_schema(
        f"""CREATE TABLE items (id int PRIMARY KEY, n int);
        INSERT INTO items SELECT generate_series(0, {row_count}), 0"""
    )
    upsert = f"""INSERT INTO items SELECT generate_series(0, {row_count}), 0
        ON CONFLICT (id) DO UPDATE SET n = 1 WHERE items.id = 0"""
    lock = "SELECT FROM items WHERE id = {} FOR UPDATE"
    holder = sessions.begin_block(0, lock.format(1))
    caller = sessions.open_connection(1)
    # A reservation of ranges ends after three times the duration of the attempt.
    delay = "SELECT pg_sleep(3);" if row_count > 500 else ""
    call = sessions.start_blocked_statement(caller, delay + upsert, holder)
    # The first wait takes no turn.
    second_holder = sessions.begin_block(0, lock.format(2))
    holder.execute("COMMIT")
    sessions.wait_until_blocked(call, caller, second_holder)
    third_holder = sessions.begin_block(0)
    third_call = sessions.start_blocked_statement(third_holder, lock.format(3), caller)
    second_holder.execute("COMMIT")
    assert third_call.result().sqlstate == SUCCESS
    third_holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS


@pytest.mark.parametrize("staged_write", ["", STAGED_INSERT], ids=["small", "staged"])
def test_commit_waits_only_for_unchanged_rows_within_ranges(sessions, staged_write):
    sessions.create_schema(
        """CREATE TABLE items (id int PRIMARY KEY, n int); CREATE TABLE notes (content text);
        INSERT INTO items SELECT generate_series(0, 40000), 0"""
    )
    statements = f"""INSERT INTO items SELECT generate_series(0, 40000, 2), 0
        ON CONFLICT (id) DO UPDATE SET n = 1 WHERE items.id = 0; {staged_write}"""
    sessions.begin_block(0, "UPDATE items SET n = 1 WHERE id < 6000 AND id % 2 = 1")
    holder = sessions.begin_block(0, "SELECT FROM items WHERE id = 4000 FOR UPDATE")
    call = sessions.start_blocked_statement(sessions.open_connection(1), statements, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
