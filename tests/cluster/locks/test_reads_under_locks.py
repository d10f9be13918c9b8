"""At READ COMMITTED, what a routine reads after a lock includes the previous holder's commit."""

import signal

import pytest
from cluster import wait_until
from lock_sessions import BEGIN
from outcomes import RETRYABLE, SUCCESS, fetch_value, try_execute

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, trailer int);
    CREATE TABLE trailers (id int PRIMARY KEY, visit_count int);
    CREATE TABLE loads (parcel int PRIMARY KEY, trailer int);
    CREATE TABLE jobs (id int PRIMARY KEY);
    INSERT INTO parcels VALUES (1, 2);
    INSERT INTO trailers VALUES (1, 0), (2, 0);"""
ROW_LOCK = "SELECT FROM trailers WHERE id = 1 FOR UPDATE"
ADVISORY_LOCK = "SELECT pg_advisory_xact_lock(1)"
TABLE_LOCK = "LOCK TABLE trailers IN EXCLUSIVE MODE"
# The lock of the previous holder, and the routine's own.
LOCKS = {
    "row": (ROW_LOCK, ROW_LOCK),
    "advisory": (ADVISORY_LOCK, ADVISORY_LOCK),
    "table": (TABLE_LOCK, TABLE_LOCK),
    "write": (ROW_LOCK, "UPDATE trailers SET visit_count = 1 WHERE id = 1"),
}
COUNT_LOADS = "RETURN (SELECT count(*) FROM loads)"
ADD_LOAD = "INSERT INTO loads VALUES (1, 1); COMMIT"


def define_function(body, result_type="bigint"):
    statements = body.replace("SELECT FROM", "PERFORM FROM").replace("SELECT pg_", "PERFORM pg_")
    return f"""CREATE FUNCTION run_body() RETURNS {result_type} LANGUAGE plpgsql
               AS $$ DECLARE result refcursor := 'loaded'; BEGIN {statements}; END $$"""


@pytest.mark.sanitizer
@pytest.mark.parametrize("kind", LOCKS)
def test_retried_routine_sees_holder_of_later_lock(sessions, kind):
    """Only the second run reaches the trailer's lock."""
    holder_lock, own_lock = LOCKS[kind]
    body = f"SELECT FROM parcels FOR UPDATE; {own_lock}; {COUNT_LOADS}"
    sessions.create_schema(SCHEMA + define_function(body))
    scanner = sessions.begin_block(0, "UPDATE parcels SET trailer = 1")
    holder, waiter = sessions.begin_block(1, holder_lock), sessions.begin_block(2)
    call = sessions.start_blocked_statement(waiter, "SELECT run_body()", scanner)
    scanner.execute("COMMIT")
    sessions.wait_until_blocked(call, waiter, holder)
    holder.execute(ADD_LOAD)
    assert call.result().rows == [(1,)], call.result()


@pytest.mark.parametrize("kind", LOCKS)
def test_routine_sees_holder_after_empty_skip_locked(sessions, kind):
    holder_lock, own_lock = LOCKS[kind]
    body = f"SELECT FROM jobs FOR UPDATE SKIP LOCKED; {own_lock}; {COUNT_LOADS}"
    sessions.create_schema(SCHEMA + define_function(body))
    holder = sessions.begin_block(1, holder_lock)
    call = sessions.start_blocked_statement(sessions.begin_block(2), "SELECT run_body()", holder)
    holder.execute(ADD_LOAD)
    assert call.result().rows == [(1,)], call.result()


@pytest.mark.parametrize("kind", LOCKS)
def test_retried_routine_sees_holder_for_which_it_has_not_waited(sessions, kind):
    """The holder comes and goes between the second run's snapshot and its request."""
    holder_lock, own_lock = LOCKS[kind]
    count_locks = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = {}"
    body = f"""SELECT FROM jobs FOR UPDATE SKIP LOCKED; SELECT pg_advisory_xact_lock(50);
               WHILE ({count_locks.format(51)}) = 0 LOOP SELECT pg_sleep(0.01); END LOOP;
               {own_lock}; {COUNT_LOADS}"""
    sessions.create_schema(SCHEMA + define_function(body))
    holder = sessions.open_connection(0)
    call = sessions.submit_call(fetch_value, sessions.begin_block(0), "SELECT run_body()")
    wait_until(lambda: fetch_value(holder, count_locks.format(50)), "the second run has begun")
    holder.execute(f"{BEGIN}; {holder_lock}; {ADD_LOAD}")
    holder.execute(f"{BEGIN}; SELECT pg_advisory_xact_lock(51)")
    assert call.result() == 1


def test_retried_routine_keeps_its_table_lock(sessions):
    body = """LOCK TABLE invoices IN EXCLUSIVE MODE;
              INSERT INTO invoices SELECT count(*) FROM invoices;
              RETURN (SELECT max(number) FROM invoices)"""
    sessions.create_schema("CREATE TABLE invoices (number int);" + define_function(body))
    holder = sessions.begin_block(0, "SELECT run_body()")
    first, second = sessions.begin_block(1), sessions.begin_block(2)
    first_call = sessions.start_blocked_statement(first, "SELECT run_body()", holder)
    second_call = sessions.start_blocked_statement(second, "SELECT run_body()", holder)
    holder.execute("COMMIT")
    assert first_call.result().rows == [(1,)]
    assert not second_call.done()
    first.execute("COMMIT")
    assert second_call.result().rows == [(2,)]


@pytest.mark.parametrize("kind", LOCKS)
@pytest.mark.parametrize("movement", ["NULL", "MOVE result"], ids=["unread", "moved"])
def test_cursor_of_routine_sees_previous_holder(sessions, kind, movement):
    holder_lock, own_lock = LOCKS[kind]
    query = "SELECT parcel FROM loads ORDER BY 1"
    body = f"{own_lock}; OPEN result FOR {query}; {movement}; RETURN result"
    sessions.create_schema(
        SCHEMA + "INSERT INTO loads VALUES (0, 0);" + define_function(body, "refcursor")
    )
    holder, waiter = sessions.begin_block(1, holder_lock), sessions.begin_block(2)
    call = sessions.start_blocked_statement(waiter, "SELECT run_body()", holder)
    holder.execute(ADD_LOAD)
    assert call.result().sqlstate == SUCCESS
    assert waiter.execute("FETCH ALL loaded").fetchall()[-1:] == [(1,)]


@pytest.mark.parametrize(
    "lock",
    [
        "SELECT FROM trailers LIMIT 1 FOR UPDATE SKIP LOCKED",
        "SELECT pg_advisory_xact_lock(nextval('keys'))",
        f"BEGIN {ROW_LOCK}; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END",
        f"BEGIN RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END; {TABLE_LOCK}",
    ],
    ids=["skip_locked", "new_key_in_each_run", "released_lock", "lock_after_handler"],
)
def test_retries_for_cursor_of_routine_end(sessions, lock):
    body = f"{lock}; OPEN result FOR SELECT id FROM parcels; RETURN result"
    sessions.create_schema(SCHEMA + "CREATE SEQUENCE keys;" + define_function(body, "refcursor"))
    assert fetch_value(sessions.begin_block(0, "SELECT run_body()"), "FETCH loaded") == 1


@pytest.mark.parametrize(
    "pause",
    ["EXECUTE 'SELECT PG_SLEEP(0.1)'", "SELECT pg_sleep(0.1)"],
    ids=["shared_snapshot", "statement_snapshots"],
)
def test_worker_keeps_job_while_it_reads_busy_rows(sessions, pause):
    body = f"""SELECT FROM trailers LIMIT 1 FOR UPDATE SKIP LOCKED; SELECT FROM parcels;
              {pause}; RETURN nextval('runs')"""
    sessions.create_schema(SCHEMA + "CREATE SEQUENCE runs;" + define_function(body))
    writer = sessions.open_connection(1)
    call = sessions.submit_call(fetch_value, sessions.begin_block(0), "SELECT run_body()")
    while not call.done():
        writer.execute("UPDATE parcels SET trailer = trailer + 1")
    assert call.result() <= 2


def test_routine_in_older_cursor_sees_previous_holder(sessions):
    sessions.create_schema(SCHEMA + define_function(COUNT_LOADS))
    holder = sessions.begin_block(1, ROW_LOCK)
    waiter = sessions.begin_block(2, "DECLARE counts CURSOR FOR SELECT run_body() FROM parcels")
    lock = sessions.start_blocked_statement(waiter, ROW_LOCK, holder)
    holder.execute(ADD_LOAD)
    assert lock.result().sqlstate == SUCCESS
    assert fetch_value(waiter, "FETCH counts") == 1


@pytest.mark.parametrize(
    "ending", [COUNT_LOADS, "RETURN 1 / (SELECT count(*) FROM loads)"], ids=["result", "error"]
)
@pytest.mark.parametrize("consistency", ["linearizable", "prefix"])
def test_autocommit_routine_sees_previous_holder(sessions, consistency, ending):
    sessions.create_schema(SCHEMA + define_function(f"{ADVISORY_LOCK}; {ending}"))
    holder = sessions.begin_block(1, ADVISORY_LOCK)
    waiter = sessions.open_connection(2, "SET default_transaction_isolation = 'read committed'")
    waiter.execute(f"SET quorate.read_consistency = '{consistency}'")
    call = sessions.start_blocked_statement(waiter, "SELECT run_body()", holder)
    holder.execute(ADD_LOAD)
    assert call.result().rows == [(1,)], call.result()


def test_generated_keys_do_not_repeat_validation(sessions):
    """Each run of the trigger locks a new audit row, and reads rows that others keep changing."""
    sessions.create_schema(
        """CREATE TABLE routes (id int PRIMARY KEY);
        CREATE TABLE parcels (id int PRIMARY KEY, route int REFERENCES routes, weight int);
        CREATE TABLE audit (id bigserial PRIMARY KEY, weight int);
        INSERT INTO routes VALUES (1), (2);
        INSERT INTO parcels VALUES (1, 2, 0);
        CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit (weight) SELECT weight FROM parcels;
          PERFORM pg_sleep(0.1);
          RETURN NULL;
        END $$;
        CREATE TRIGGER audit_row AFTER DELETE ON routes FOR EACH ROW EXECUTE FUNCTION audit_row()"""
    )
    writer, deleter = sessions.open_connection(1), sessions.begin_block(0)
    deletion = sessions.submit_call(try_execute, deleter, "DELETE FROM routes WHERE id = 1")
    while not deletion.done():
        writer.execute("UPDATE parcels SET weight = weight + 1")
    assert deletion.result().sqlstate == SUCCESS


def test_cursor_of_do_block_is_linearizable(cluster):
    """The reader's node is paused during each commit, so its snapshot lags."""
    writer_node, reader_node = cluster.find_sequencer(), cluster.find_follower()
    writer_node.execute_sql("CREATE TABLE scans (id bigserial PRIMARY KEY)")
    reader = reader_node.open_connection(options="-c quorate.read_consistency=linearizable")
    for batch_count in range(1, 4):
        reader.execute(f"{BEGIN}; SELECT 1")
        reader_node.send_signal(signal.SIGSTOP)
        writer_node.execute_sql("INSERT INTO scans SELECT FROM generate_series(1, 20000)")
        reader_node.send_signal(signal.SIGCONT)
        outcome = try_execute(
            reader,
            """DO $$ DECLARE c refcursor := 'rows'; BEGIN
                 OPEN c FOR SELECT count(*) FROM scans; END $$;
               FETCH rows""",
        )
        assert outcome.rows == [(20000 * batch_count,)] or outcome.sqlstate in RETRYABLE, outcome
        reader.execute("ROLLBACK")
        cluster.wait_until_synced()
