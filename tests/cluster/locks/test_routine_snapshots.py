"""At READ COMMITTED, the statements of a routine see later commits and wait for other writers."""

import pytest
from cluster import wait_until
from outcomes import SUCCESS, fetch_value, try_execute
from sql_workloads import wait_for_blocked_statement

SCHEMA = """
    CREATE TABLE counters (id int PRIMARY KEY, n int CHECK (n >= 0));
    INSERT INTO counters VALUES (1, 0), (2, 0), (3, 0);
    CREATE TABLE jobs (id int PRIMARY KEY);
    CREATE SEQUENCE runs;
    CREATE FUNCTION has_job() RETURNS bool STABLE LANGUAGE sql AS 'SELECT count(*) > 0 FROM jobs';
    CREATE FUNCTION sleep_briefly() RETURNS void LANGUAGE sql AS 'SELECT pg_sleep(0.01)';"""
AUTOCOMMIT = "SET default_transaction_isolation = 'read committed'"
INCREMENT = "UPDATE counters SET n = n + 1 WHERE id = {}"
SLEEP = "PERFORM pg_sleep(0.01)"
WAIT_FOR_JOB = f"WHILE NOT has_job() LOOP {SLEEP}; END LOOP"
COUNTS = "SELECT n FROM counters ORDER BY id"


def define_function(body, clause=""):
    return f"""CREATE FUNCTION run_body() RETURNS int LANGUAGE plpgsql {clause}
               AS $$ DECLARE number int := 0; item record; BEGIN {body}; RETURN number; END $$;"""


def open_caller(sessions, is_in_block):
    return sessions.begin_block(0) if is_in_block else sessions.open_connection(0, AUTOCOMMIT)


def start_marked_statement(sessions, caller, statement):
    """Returns the future Outcome of `statement`, once that has called nextval('runs')."""
    future = sessions.submit_call(try_execute, caller, statement)
    wait_until(
        lambda: future.done() or sessions.fetch_rows("SELECT is_called FROM runs")[0][0],
        "the routine has started",
    )
    return future


POLLING_LOOPS = {
    "query": f"WHILE NOT EXISTS (SELECT FROM jobs) LOOP {SLEEP}; END LOOP",
    "stable_function": WAIT_FOR_JOB,
    "sleeping_callee": "WHILE NOT has_job() LOOP PERFORM sleep_briefly(); END LOOP",
    "without_sleep": "WHILE NOT has_job() LOOP END LOOP",
    "skip_locked": "LOOP PERFORM FROM jobs FOR UPDATE SKIP LOCKED; EXIT WHEN FOUND; END LOOP",
    "delete": f"LOOP DELETE FROM jobs; EXIT WHEN FOUND; {SLEEP}; END LOOP",
    "within_handler_block": """BEGIN WHILE NOT has_job() LOOP PERFORM sleep_briefly(); END LOOP;
                               EXCEPTION WHEN raise_exception THEN END""",
    "within_query_loop": f"FOR item IN SELECT * FROM counters LOOP {WAIT_FOR_JOB}; END LOOP",
}


@pytest.mark.parametrize("is_in_block", [True, False], ids=["block", "autocommit"])
@pytest.mark.parametrize("write", ["NULL", INCREMENT.format(1)], ids=["first", "after_write"])
@pytest.mark.parametrize("kind", POLLING_LOOPS)
def test_polling_loop_ends_after_commit(sessions, kind, write, is_in_block):
    sessions.create_schema(SCHEMA)
    caller = open_caller(sessions, is_in_block)
    block = f"""DO $$ DECLARE item record; BEGIN
        {write}; PERFORM nextval('runs'); {POLLING_LOOPS[kind]}; {INCREMENT.format(2)}; END $$"""
    call = start_marked_statement(sessions, caller, block)
    sessions.open_connection(1, "INSERT INTO jobs VALUES (7)")
    assert call.result().sqlstate == SUCCESS, call.result()
    caller.execute("COMMIT")
    assert sessions.fetch_rows(COUNTS) == [(int(write != "NULL"),), (1,), (0,)]


def define_trigger(body):
    return f"""CREATE FUNCTION run_trigger() RETURNS trigger LANGUAGE plpgsql
                 AS $$ DECLARE item record; BEGIN {body}; RETURN NEW; END $$;
               CREATE TRIGGER run_trigger BEFORE UPDATE ON counters
                 FOR EACH ROW EXECUTE FUNCTION run_trigger()"""


@pytest.mark.parametrize("is_in_block", [True, False], ids=["block", "autocommit"])
@pytest.mark.parametrize("kind", ["query", "without_sleep", "skip_locked", "delete"])
def test_polling_trigger_ends_after_commit(sessions, kind, is_in_block):
    sessions.create_schema(
        SCHEMA + define_trigger(f"PERFORM nextval('runs'); {POLLING_LOOPS[kind]}")
    )
    caller = open_caller(sessions, is_in_block)
    call = start_marked_statement(sessions, caller, INCREMENT.format(1))
    sessions.open_connection(1, "INSERT INTO jobs VALUES (7)")
    assert call.result().sqlstate == SUCCESS, call.result()
    caller.execute("COMMIT")
    assert sessions.fetch_rows(COUNTS) == [(1,), (0,), (0,)]


def test_calling_query_and_loop_keep_their_snapshots(sessions):
    body = f"""FOR item IN SELECT n FROM counters LOOP
                 {WAIT_FOR_JOB}; number := number + item.n;
               END LOOP"""
    sessions.create_schema(SCHEMA + define_function(body))
    query = "SELECT run_body(), n, has_job() FROM counters ORDER BY id"
    call = sessions.submit_call(try_execute, sessions.begin_block(0), query)
    wait_for_blocked_statement(sessions.open_connection(0))
    sessions.open_connection(1, "UPDATE counters SET n = 5; INSERT INTO jobs VALUES (7)")
    assert call.result().rows == [(0, 0, False), (15, 0, False), (15, 0, False)]


@pytest.mark.parametrize("is_in_block", [True, False], ids=["block", "autocommit"])
def test_routine_waits_in_its_second_run_with_its_earlier_rows(sessions, is_in_block):
    body = f"{SLEEP}; number := nextval('runs'); {INCREMENT.format(1)}; {INCREMENT.format(2)}"
    sessions.create_schema(SCHEMA + define_function(body))
    holder = sessions.begin_block(1, INCREMENT.format(2))
    caller = open_caller(sessions, is_in_block)
    call = sessions.start_blocked_statement(caller, "SELECT run_body()", holder)
    probe = try_execute(sessions.begin_block(1), f"{COUNTS} LIMIT 1 FOR UPDATE NOWAIT")
    assert probe.sqlstate == "55P03"
    holder.execute("COMMIT")
    assert call.result().rows == [(2,)]
    caller.execute("COMMIT")
    assert sessions.fetch_rows(COUNTS) == [(1,), (2,), (0,)]


def test_batch_is_locked_before_sleep_and_under_lock_timeout(sessions):
    batch = f"FOR i IN 1..100 LOOP INSERT INTO jobs VALUES (i); END LOOP; {INCREMENT.format(1)}"
    sessions.create_schema(SCHEMA + define_function(batch, "SET lock_timeout = '1s'"))
    sleeper = sessions.begin_block(0)
    call = sessions.submit_call(
        try_execute, sleeper, f"DO 'BEGIN {batch}; PERFORM pg_sleep(60); END'"
    )
    wait_for_blocked_statement(sessions.open_connection(0))
    probe = try_execute(sessions.begin_block(1), f"{COUNTS} FOR UPDATE NOWAIT")
    assert probe.sqlstate == "55P03"
    sleeper.cancel()
    assert call.result().sqlstate == "57014"
    sessions.begin_block(1, INCREMENT.format(1))
    assert try_execute(sessions.begin_block(0), "SELECT run_body()").sqlstate == "55P03"


@pytest.mark.parametrize("lock", ["NULL", "PERFORM FROM counters WHERE id = 2 FOR UPDATE"])
def test_handler_keeps_locks_of_earlier_writes(sessions, lock):
    body = f"""{INCREMENT.format(1)};
               BEGIN {lock}; PERFORM sleep_briefly(); RAISE 'undo';
               EXCEPTION WHEN raise_exception THEN END"""
    sessions.create_schema(SCHEMA + define_function(body))
    caller = sessions.begin_block(0, "SELECT run_body()")
    update = sessions.start_blocked_statement(sessions.begin_block(1), INCREMENT.format(1), caller)
    caller.execute("COMMIT")
    assert update.result().sqlstate == SUCCESS


@pytest.mark.parametrize(
    "refresh",
    ["PERFORM sleep_briefly()", "EXECUTE 'SELECT pg_sleep(0.2)'; PERFORM FROM jobs"],
    ids=["callee", "elapsed_time"],
)
def test_handler_does_not_catch_lock_timeout_of_earlier_write(sessions, refresh):
    body = f"{INCREMENT.format(1)}; BEGIN {refresh}; EXCEPTION WHEN OTHERS THEN END"
    sessions.create_schema(SCHEMA + define_function(body))
    sessions.begin_block(1, INCREMENT.format(1))
    caller = sessions.begin_block(0, "SET lock_timeout = '100ms'")
    assert try_execute(caller, "SELECT run_body()").sqlstate == "55P03"


def test_handler_block_after_write_reads_two_versions_of_row(sessions):
    read = "(SELECT n FROM counters WHERE id = 2)"
    body = f"""{INCREMENT.format(1)};
               BEGIN number := {read}; EXECUTE 'SELECT pg_sleep(2)'; number := {read} - number;
               EXCEPTION WHEN raise_exception THEN END"""
    sessions.create_schema(SCHEMA + define_function(body))
    call = sessions.submit_call(try_execute, sessions.begin_block(0), "SELECT run_body()")
    wait_for_blocked_statement(sessions.open_connection(0))
    sessions.open_connection(0, INCREMENT.format(2))
    assert call.result().rows == [(1,)]


def test_bulk_insert_is_validated_after_later_write_is_undone(sessions):
    """So many new keys take no locks."""
    body = f"""INSERT INTO jobs SELECT generate_series(1, 20000);
               BEGIN {INCREMENT.format(1)}; PERFORM sleep_briefly(); RAISE 'undo';
               EXCEPTION WHEN raise_exception THEN END"""
    sessions.create_schema(SCHEMA + define_function(body))
    caller = sessions.begin_block(0, "SELECT run_body()")
    sessions.open_connection(0, "INSERT INTO jobs VALUES (7)")
    assert try_execute(caller, "COMMIT").sqlstate == "40001"


def test_loop_that_began_under_lock_sees_previous_holder(sessions):
    """The loop reads most of its rows after its statement has taken a later snapshot."""
    body = f"""{INCREMENT.format(1)};
               FOR item IN SELECT n FROM counters ORDER BY id LOOP
                 PERFORM sleep_briefly(); number := number + item.n;
               END LOOP"""
    sessions.create_schema(SCHEMA + define_function(body))
    holder = sessions.begin_block(1, f"{COUNTS} LIMIT 1 FOR UPDATE; {INCREMENT.format(3)}")
    call = sessions.start_blocked_statement(sessions.begin_block(0), "SELECT run_body()", holder)
    holder.execute("COMMIT")
    assert call.result().rows == [(2,)]


@pytest.mark.parametrize("is_in_block", [True, False], ids=["block", "autocommit"])
def test_handler_catches_lock_timeout_of_write(sessions, is_in_block):
    body = f"""{INCREMENT.format(1)};
               BEGIN {INCREMENT.format(2)};
               EXCEPTION WHEN lock_not_available THEN number := 1; END"""
    sessions.create_schema(SCHEMA + define_function(body))
    holder = sessions.begin_block(1, INCREMENT.format(2))
    caller = open_caller(sessions, is_in_block)
    caller.execute("SET lock_timeout = '1s'")
    assert fetch_value(caller, "SELECT run_body()") == 1
    caller.execute("COMMIT")
    holder.execute("ROLLBACK")
    assert sessions.fetch_rows(COUNTS) == [(1,), (0,), (0,)]


@pytest.mark.parametrize("level", ["read committed", "repeatable read", "serializable"])
def test_lock_timeout_clause_ends_wait_of_autocommit_call(sessions, level):
    sessions.create_schema(
        SCHEMA + define_function(INCREMENT.format(1), "SET lock_timeout = '100ms'")
    )
    sessions.begin_block(1, INCREMENT.format(1))
    caller = sessions.open_connection(0, f"SET default_transaction_isolation = '{level}'")
    assert try_execute(caller, "SELECT run_body()").sqlstate == "55P03"


def test_write_waits_after_notices_have_been_sent(sessions):
    body = f"""{INCREMENT.format(1)};
               FOR i IN 1..100 LOOP RAISE NOTICE '%', repeat('x', 60000); PERFORM 1; END LOOP;
               {INCREMENT.format(2)}"""
    sessions.create_schema(SCHEMA + define_function(body))
    holder = sessions.begin_block(1, INCREMENT.format(2))
    caller = sessions.begin_block(0)
    notices = []
    caller.add_notice_handler(lambda notice: notices.append(notice.severity))
    call = sessions.start_blocked_statement(caller, "SELECT run_body()", holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert len(notices) == 100
    assert caller.execute(COUNTS).fetchall() == [(1,), (2,), (0,)]


def test_routine_that_locks_another_row_in_each_run_ends(sessions):
    body = """number := nextval('runs'); PERFORM FROM jobs WHERE id = number FOR UPDATE;
              PERFORM FROM counters; PERFORM count(*) FROM generate_series(1, 300000)"""
    sessions.create_schema(
        f"{SCHEMA} INSERT INTO jobs SELECT generate_series(1, 100); {define_function(body)}"
    )
    writer = sessions.open_connection(1)
    call = sessions.submit_call(try_execute, sessions.begin_block(0), "SELECT run_body()")
    while not call.done():
        writer.execute(INCREMENT.format(1))
    assert call.result().sqlstate == SUCCESS


def test_polling_routine_sees_new_table(sessions):
    body = f"""WHILE to_regclass('results') IS NULL LOOP {SLEEP}; END LOOP;
               UPDATE results SET n = n + 1 RETURNING n INTO number"""
    sessions.create_schema(SCHEMA + define_function(body))
    call = sessions.submit_call(try_execute, sessions.begin_block(0), "SELECT run_body()")
    wait_for_blocked_statement(sessions.open_connection(0))
    sessions.open_connection(1, "CREATE TABLE results AS SELECT 4 AS n")
    assert call.result().rows == [(5,)], call.result()


PARCELS = """
    CREATE TABLE parcels (id int PRIMARY KEY, obsolete int, weight int, price int);
    INSERT INTO parcels VALUES (1, -1, 40, 4000);"""
DROP_COLUMN = "ALTER TABLE parcels DROP obsolete"


@pytest.mark.parametrize(
    "query",
    [
        f"OPEN found_rows FOR SELECT * FROM parcels; {WAIT_FOR_JOB}; FETCH found_rows INTO parcel",
        "SELECT * INTO parcel FROM parcels WHERE wait_for_job()",
        "parcel.weight := (format('(1,%s,40,4000)', wait_for_job()::int)::parcels).weight",
    ],
    ids=["fetch", "select_into", "expression"],
)
def test_row_keeps_its_fields_after_concurrent_column_change(sessions, query):
    """In the last case, the second field of the text is the weight after the change."""
    body = f"""DECLARE found_rows refcursor; parcel parcels;
               BEGIN {query}; number := parcel.weight; END"""
    sessions.create_schema(
        f"""{SCHEMA} {PARCELS} {define_function(body)}
        CREATE FUNCTION wait_for_job() RETURNS bool LANGUAGE plpgsql
          AS $$ BEGIN {WAIT_FOR_JOB}; RETURN true; END $$"""
    )
    call = sessions.submit_call(try_execute, sessions.begin_block(0), "SELECT run_body()")
    migrator = sessions.open_connection(0)
    wait_for_blocked_statement(migrator)
    migrator.execute("CREATE INDEX ON parcels (price)")
    migrator.execute(
        f"{DROP_COLUMN}; ALTER TABLE parcels ADD note int; INSERT INTO jobs VALUES (7)"
    )
    assert call.result().rows == [(1 if "format" in query else 40,)], call.result()


def test_routine_fetches_from_cursor_that_precedes_column_change(sessions):
    body = """DECLARE found_rows refcursor := 'listed'; parcel parcels;
              BEGIN FETCH found_rows INTO parcel; number := parcel.weight; END"""
    sessions.create_schema(SCHEMA + PARCELS + define_function(body))
    reader = sessions.begin_block(0, "DECLARE listed CURSOR FOR SELECT * FROM parcels")
    sessions.open_connection(0, DROP_COLUMN)
    assert fetch_value(reader, "SELECT run_body()") == 40


@pytest.mark.parametrize(
    "change",
    [
        "TRUNCATE jobs; INSERT INTO jobs VALUES (7)",
        "ALTER TABLE jobs RENAME TO old_jobs; CREATE TABLE jobs AS SELECT 7 AS id",
    ],
    ids=["truncate", "swap"],
)
def test_migration_keeps_rows_that_it_has_not_seen(sessions, change):
    sessions.create_schema(SCHEMA)
    migration = f"""DO $$ BEGIN
        IF NOT has_job() THEN
          WHILE (SELECT sum(n) FROM counters) = 0 LOOP {SLEEP}; END LOOP;
          DROP TABLE jobs;
        END IF; END $$"""
    caller = sessions.begin_block(0)
    call = sessions.submit_call(try_execute, caller, migration)
    wait_for_blocked_statement(sessions.open_connection(0))
    sessions.open_connection(0, change).execute(INCREMENT.format(1))
    assert call.result().sqlstate in (SUCCESS, "40001")
    try_execute(caller, "COMMIT")
    assert sessions.fetch_rows("SELECT id FROM jobs") == [(7,)]


def test_transient_key_excludes_optimistic_holder_in_final_run(sessions):
    """The first run meets a locked row. The final run uses the key 1 of jobs as its mutex."""
    critical_section = """INSERT INTO jobs VALUES (1);
        INSERT INTO invoices SELECT count(*) + 1 FROM invoices;
        DELETE FROM jobs WHERE id = 1"""
    sessions.create_schema(
        f"""{SCHEMA} CREATE TABLE invoices (number int); CREATE TABLE orders (id int);
        CREATE FUNCTION create_invoice() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN
            {INCREMENT.format(1)};
            PERFORM pg_sleep(2);
            {critical_section};
            RETURN NEW;
          END $$;
        CREATE TRIGGER create_invoice AFTER INSERT ON orders
          FOR EACH ROW EXECUTE FUNCTION create_invoice()"""
    )
    holder, caller = sessions.begin_block(1, INCREMENT.format(1)), sessions.begin_block(0)
    call = sessions.start_blocked_statement(caller, "INSERT INTO orders VALUES (1)", holder)
    holder.execute("COMMIT")
    observer = sessions.open_connection(0)
    sleep_query = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    wait_until(lambda: observer.execute(sleep_query).rowcount, "the final run sleeps")
    sessions.open_connection(1, f"BEGIN ISOLATION LEVEL SERIALIZABLE; {critical_section}; COMMIT")
    assert call.result().sqlstate == SUCCESS
    caller.execute("COMMIT")
    assert sessions.fetch_rows("SELECT number FROM invoices ORDER BY 1") == [(1,), (2,)]
