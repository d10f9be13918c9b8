"""Blocks that lock rows in one order all commit, as in PostgreSQL 15."""

import pytest
from cluster import wait_until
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


@pytest.mark.parametrize(
    ("timing", "lock"),
    [
        ("AFTER UPDATE ON counters", "FROM totals FOR UPDATE"),
        ("BEFORE UPDATE ON counters FOR EACH ROW", "FROM totals FOR UPDATE"),
        ("AFTER UPDATE ON counters FOR EACH ROW", "pg_advisory_xact_lock(1)"),
        ("AFTER UPDATE ON counters", "1; LOCK totals IN EXCLUSIVE MODE"),
    ],
    ids=["after", "before", "advisory", "table"],
)
def test_trigger_locks_after_its_row(sessions, timing, lock):
    sessions.create_schema(
        f"""{COUNTERS}
        CREATE TABLE totals (id int PRIMARY KEY);
        INSERT INTO totals VALUES (1);
        CREATE FUNCTION lock_total() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM {lock}; RETURN NEW; END';
        CREATE TRIGGER lock_total {timing} EXECUTE FUNCTION lock_total()"""
    )
    holder = sessions.begin_block(0, "SELECT FROM counters WHERE id = 1 FOR UPDATE")
    update = "UPDATE counters SET n = n + 1 WHERE id = 1"
    assert run_in_both_blocks(sessions, holder, update) == (SUCCESS, SUCCESS)


def test_handler_keeps_lock_of_earlier_write_after_new_snapshot(sessions):
    """The loop takes new snapshots, before which the UPDATE is validated for the last time."""
    sessions.create_schema(
        f"""{COUNTERS}
        CREATE FUNCTION update_counter() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          UPDATE counters SET n = 1 WHERE id = 1;
          BEGIN
            PERFORM FROM counters WHERE id = 2 FOR UPDATE;
            WHILE clock_timestamp() < now() + '0.5 s' LOOP PERFORM FROM counters; END LOOP;
            RAISE 'rejected';
          EXCEPTION WHEN raise_exception THEN NULL; END;
        END $$"""
    )
    sessions.begin_block(1, "SELECT update_counter()")
    assert not is_row_free(sessions.open_connection(), 1)


@pytest.mark.parametrize("is_retried", [False, True], ids=["first_run", "retry"])
def test_handler_keeps_locks_of_earlier_writes(sessions, is_retried):
    """The block with the handler takes the locks of the earlier INSERT."""
    sessions.create_schema(
        f"""{COUNTERS}
        CREATE TABLE parcels (id int PRIMARY KEY, counter int REFERENCES counters);
        CREATE FUNCTION add_parcel() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO parcels VALUES (1, 1);
          BEGIN PERFORM FROM counters WHERE id = 2 FOR UPDATE; RAISE 'rejected';
          EXCEPTION WHEN raise_exception THEN NULL; END;
        END $$"""
    )
    holder = sessions.begin_block(0, "UPDATE counters SET n = 1 WHERE id = 2")
    call = sessions.start_blocked_statement(sessions.begin_block(1), "SELECT add_parcel()", holder)
    holder.execute("COMMIT" if is_retried else "ROLLBACK")
    assert call.result().sqlstate == SUCCESS
    for statement, expected_sqlstate in [
        ("SELECT FROM counters WHERE id = 2 FOR UPDATE", SUCCESS),
        ("SELECT FROM counters WHERE id = 1 FOR UPDATE NOWAIT", "55P03"),
        ("SET lock_timeout = '50ms'; INSERT INTO parcels VALUES (1)", "55P03"),
    ]:
        assert try_execute(sessions.begin_block(2), statement).sqlstate == expected_sqlstate


def test_handler_does_not_hide_timeout_of_earlier_write(sessions):
    sessions.create_schema(
        f"""{COUNTERS}
        CREATE TABLE parcels (id int PRIMARY KEY, counter int REFERENCES counters);
        CREATE FUNCTION lock_counter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          BEGIN PERFORM FROM counters WHERE id = 2 FOR UPDATE;
          EXCEPTION WHEN OTHERS THEN NULL; END;
          RETURN NULL;
        END $$;
        CREATE TRIGGER lock_counter AFTER INSERT ON parcels EXECUTE FUNCTION lock_counter()"""
    )
    sessions.begin_block(0, "DELETE FROM counters WHERE id = 1")
    writer = sessions.begin_block(1, "SET lock_timeout = '100ms'")
    assert try_execute(writer, "INSERT INTO parcels VALUES (1, 1)").sqlstate == "55P03"


def test_trigger_catches_timeout_of_write_in_its_own_block(sessions):
    sessions.create_schema(
        f"""{COUNTERS}
        CREATE TABLE parcels (id int PRIMARY KEY);
        CREATE FUNCTION increment() RETURNS void LANGUAGE plpgsql SET lock_timeout = '50ms'
          AS 'BEGIN UPDATE counters SET n = n + 1 WHERE id = 2; END';
        CREATE FUNCTION try_increment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          BEGIN PERFORM increment(); EXCEPTION WHEN lock_not_available THEN NULL; END;
          RETURN NULL;
        END $$;
        CREATE TRIGGER try_increment AFTER INSERT ON parcels EXECUTE FUNCTION try_increment()"""
    )
    sessions.begin_block(0, "SELECT FROM counters WHERE id = 2 FOR UPDATE")
    writer = sessions.begin_block(1)
    assert try_execute(writer, "INSERT INTO parcels VALUES (1); COMMIT").sqlstate == SUCCESS


@pytest.mark.parametrize("last_action", ["COMMIT", "ROLLBACK"])
def test_handler_keeps_parent_that_precedes_its_wait(sessions, last_action):
    """One request has reserved the parent and row 3, of which the wait for row 2 releases one."""
    sessions.create_schema(
        f"""{COUNTERS} INSERT INTO counters VALUES (3, 99), (4, 99);
        CREATE TABLE parcels (id int PRIMARY KEY, counter int REFERENCES counters);
        CREATE FUNCTION add_parcel() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO parcels VALUES (1, 4);
          BEGIN UPDATE counters SET n = n + 1 WHERE id IN (2, 3); RAISE 'rejected';
          EXCEPTION WHEN raise_exception THEN NULL; END;
          UPDATE counters SET n = n + 1 WHERE id IN (2, 3);
        END $$"""
    )
    holder = sessions.begin_block(2, "UPDATE counters SET n = 1 WHERE id = 2")
    call = sessions.start_blocked_statement(sessions.begin_block(1), "SELECT add_parcel()", holder)
    holder.execute(f"UPDATE counters SET n = 1 WHERE id = 3; {last_action}")
    assert call.result().sqlstate == SUCCESS
    assert not is_row_free(sessions.open_connection(), 4)


def test_waiting_insert_holds_no_later_key(sessions):
    sessions.create_schema(COUNTERS)
    holder = sessions.begin_block(0, "DELETE FROM counters WHERE id = 1")
    insert = "INSERT INTO counters VALUES (1), (3) ON CONFLICT DO NOTHING"
    assert run_in_both_blocks(sessions, holder, insert) == (SUCCESS, SUCCESS)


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


@pytest.mark.parametrize(
    "write", ["UPDATE counters SET n = 1", "DELETE FROM counters"], ids=["update", "delete"]
)
@pytest.mark.parametrize(
    "lock",
    ["FROM counters WHERE id = 2 FOR UPDATE", "pg_advisory_xact_lock(1)"],
    ids=["row", "advisory"],
)
def test_write_before_lock_does_not_deadlock(sessions, write, lock):
    sessions.create_schema(COUNTERS)
    last_statements = f"SELECT {lock}; COMMIT"
    first = sessions.open_connection(0, "BEGIN; SELECT FROM counters WHERE id = 1 FOR UPDATE")
    second = sessions.open_connection(1)
    future = sessions.start_blocked_statement(
        second, f"BEGIN; {write} WHERE id = 1; {last_statements}", first
    )
    first_sqlstate = try_execute(first, last_statements).sqlstate
    first.rollback()
    assert (first_sqlstate, future.result().sqlstate) == (SUCCESS, SUCCESS)


def test_written_keys_leave_room_for_explicit_locks(sessions):
    """The keys of all blocks together exceed the cluster's limit on locks."""
    sessions.create_schema("CREATE TABLE scans (id text PRIMARY KEY)")
    for block_index in range(250):
        sessions.open_connection(
            block_index % 3,
            f"""BEGIN;
            INSERT INTO scans SELECT {block_index} || repeat(md5(id::text), 4)
            FROM generate_series(1, 300) id;
            SELECT pg_advisory_xact_lock({block_index})""",
        )
    granted_locks = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND granted"
    assert sessions.fetch_rows(granted_locks) == [(250,)]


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


def is_row_free(connection, row_id):
    query = f"SELECT FROM counters WHERE id = {row_id} FOR UPDATE NOWAIT"
    sqlstate = try_execute(connection, f"{BEGIN}; {query}").sqlstate
    connection.execute("ROLLBACK")
    return sqlstate == SUCCESS


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT id FROM counters WHERE n = 0 ORDER BY id LIMIT 10 FOR UPDATE",
        "SELECT id FROM counters WHERE n = 0 ORDER BY id FOR UPDATE",
        "UPDATE counters SET n = 7 WHERE n = 0",
    ],
    ids=["limit", "all", "update"],
)
def test_retry_waits_without_later_rows(sessions, statement):
    """Row 1 begins to match while the statement waits for row 2."""
    sessions.create_schema(f"{COUNTERS} UPDATE counters SET n = 5 WHERE id = 1")
    first = sessions.begin_block(0, "UPDATE counters SET n = 0 WHERE id = 2")
    second = sessions.begin_block(1)
    future = sessions.start_blocked_statement(second, statement, first)
    sessions.open_connection(0, "UPDATE counters SET n = 0 WHERE id = 1")
    third = sessions.begin_block(2, "SELECT FROM counters WHERE id = 1 FOR UPDATE")
    first.execute("COMMIT")
    sessions.wait_until_blocked(future, second, third)
    third.execute("UPDATE counters SET n = 0 WHERE id = 2; COMMIT")
    assert future.result().message.endswith(" 2"), future.result()
    observer = sessions.open_connection()
    assert not is_row_free(observer, 1) and not is_row_free(observer, 2)


def test_retry_keeps_earlier_rows_of_one_request(sessions):
    """The first run locks rows 1 and 3 together. The second one needs row 2 between them."""
    sessions.create_schema(
        f"""{COUNTERS} INSERT INTO counters VALUES (3, 0);
        CREATE TABLE choices AS SELECT ARRAY[1, 3] ids;
        CREATE FUNCTION lock_counters() RETURNS void LANGUAGE plpgsql AS $$
          DECLARE chosen int[] := (SELECT ids FROM choices);
          BEGIN
            PERFORM FROM counters WHERE id = ANY (chosen) ORDER BY id LIMIT 2 FOR UPDATE;
            PERFORM FROM counters WHERE id = 2 FOR UPDATE;
          END $$"""
    )
    first = sessions.begin_block(
        0, "UPDATE counters SET n = 1 WHERE id = 1; UPDATE choices SET ids = '{1}'"
    )
    third = sessions.begin_block(2, "SELECT FROM counters WHERE id = 2 FOR UPDATE")
    second = sessions.begin_block(1)
    call = sessions.start_blocked_statement(second, "SELECT lock_counters()", first)
    first.execute("COMMIT")
    sessions.wait_until_blocked(call, second, third)
    observer = sessions.open_connection()
    wait_until(lambda: is_row_free(observer, 3), "row 3 is released")
    assert not is_row_free(observer, 1)
    third.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert try_execute(second, "COMMIT").sqlstate == SUCCESS
