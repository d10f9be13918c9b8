"""At READ COMMITTED, a routine that holds a session's advisory lock waits for other writers."""

import pytest
from outcomes import SUCCESS, try_execute

READ_COMMITTED = "SET default_transaction_isolation = 'read committed'"
LOCK = "PERFORM pg_advisory_lock(1)"
UNLOCK = "PERFORM pg_advisory_unlock(1)"
INCREMENT = "UPDATE counters SET n = n + 1"
INSERT_BATCH = "FOR i IN 1..100 LOOP INSERT INTO entries VALUES (i); END LOOP"
QUERY_BATCH = "FOR i IN 1..100 LOOP PERFORM FROM entries; END LOOP"
BODIES = {
    "plain": f"{LOCK}; {INCREMENT}; {UNLOCK}",
    "handler": f"""{LOCK};
                   BEGIN {INCREMENT}; EXCEPTION WHEN OTHERS THEN {UNLOCK}; RAISE; END; {UNLOCK}""",
    "batch": f"{LOCK}; {INSERT_BATCH}; {INCREMENT}; {UNLOCK}",
    "queries": f"{LOCK}; {QUERY_BATCH}; {INCREMENT}; {UNLOCK}",
    "callee": f"{LOCK}; {INCREMENT}; PERFORM release_lock()",
    "write_after_release": f"{LOCK}; {UNLOCK}; {INCREMENT}",
}
CALLS = {
    "autocommit": "SELECT run_function()",
    "block": "BEGIN; SELECT run_function(); COMMIT",
    "procedure": "CALL run_procedure()",
}


def create_routines(sessions, body):
    definition = f"LANGUAGE plpgsql AS $$ BEGIN {body}; END $$"
    sessions.create_schema(
        f"""CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0);
        CREATE TABLE entries (id int);
        CREATE FUNCTION release_lock() RETURNS bool LANGUAGE sql AS 'SELECT pg_advisory_unlock(1)';
        CREATE FUNCTION run_function() RETURNS void {definition};
        CREATE PROCEDURE run_procedure() {definition}"""
    )


def check_call_follows_holder(sessions, statement, holder_statement):
    holder = sessions.begin_block(0, holder_statement)
    caller = sessions.open_connection(1, READ_COMMITTED)
    call = sessions.start_blocked_statement(caller, statement, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("SELECT n FROM counters") == [(2,)]
    assert caller.execute("SELECT pg_advisory_unlock(1)").fetchall() == [(False,)]


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("body", BODIES)
@pytest.mark.parametrize("lock", ["pg_advisory_xact_lock(1)", "NULL"], ids=["advisory", "row"])
def test_routine_sees_commit_of_holder(sessions, lock, body, call):
    create_routines(sessions, BODIES[body])
    check_call_follows_holder(sessions, CALLS[call], f"SELECT {lock}; {INCREMENT}")


def test_concurrent_calls_commit(sessions):
    create_routines(sessions, BODIES["plain"])

    def run_calls(connection):
        return {try_execute(connection, CALLS["autocommit"]).sqlstate for _ in range(20)}

    connections = [sessions.open_connection(index % 3, READ_COMMITTED) for index in range(4)]
    futures = [sessions.submit_call(run_calls, connection) for connection in connections]
    assert [future.result() for future in futures] == [{SUCCESS}] * 4
    assert sessions.fetch_rows("SELECT n FROM counters") == [(80,)]


def test_linearizable_queries_share_round_trips(start_cluster):
    """A round trip between the sites for each query would take many minutes."""
    cluster = start_cluster(memory_budget_mib=256, emulate_network=True)
    connection = cluster.execute_setup(
        "CREATE TABLE entries (id int)",
        READ_COMMITTED,
        "SET quorate.read_consistency = 'linearizable'",
        "SET statement_timeout = '60s'",
    )
    queries = "FOR i IN 1..200000 LOOP PERFORM FROM entries; END LOOP"
    block = f"DO $$ BEGIN {LOCK}; {queries}; {UNLOCK}; END $$"
    assert try_execute(connection, block).sqlstate == SUCCESS


@pytest.mark.parametrize(
    "ending",
    [
        f"{INCREMENT}; DECLARE is_released bool; BEGIN is_released := pg_advisory_unlock(1); END",
        f"{INCREMENT}; IF NOT pg_advisory_unlock(1) THEN RAISE 'lock 1 is not held'; END IF",
        f"BEGIN {INCREMENT}; {UNLOCK}; EXCEPTION WHEN OTHERS THEN {UNLOCK}; RAISE; END",
    ],
    ids=["assignment", "condition", "exception_block"],
)
def test_batch_is_locked_before_release(sessions, ending):
    create_routines(sessions, f"{LOCK}; {INSERT_BATCH}; {ending}")
    check_call_follows_holder(sessions, CALLS["autocommit"], INCREMENT)


def test_trigger_sees_commit_of_holder(sessions):
    create_routines(sessions, "NULL")
    sessions.open_connection(
        1,
        f"""CREATE FUNCTION run_trigger() RETURNS trigger LANGUAGE plpgsql
              AS $$ BEGIN {BODIES["plain"]}; RETURN NEW; END $$;
            CREATE TRIGGER run_trigger BEFORE INSERT ON entries
              FOR EACH ROW EXECUTE FUNCTION run_trigger()""",
    )
    check_call_follows_holder(sessions, "INSERT INTO entries VALUES (1)", INCREMENT)
