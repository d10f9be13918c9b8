"""SKIP LOCKED in a READ COMMITTED transaction whose earlier writes have taken no lock."""

import pytest
from lock_sessions import BEGIN
from outcomes import SUCCESS, fetch_value, try_execute

READ_COMMITTED = "SET default_transaction_isolation = 'read committed'"
# The block takes no write locks after this statement.
SCHEMA_CHANGE = "CREATE TABLE IF NOT EXISTS closures ()"
SEARCH = "SELECT id FROM jobs FOR UPDATE SKIP LOCKED"
CLOSE_IF_IDLE = f"INSERT INTO closures SELECT 1 WHERE NOT EXISTS ({SEARCH})"
UPDATE_DEPOT = "UPDATE depots SET n = n + 1"
LOCK_DEPOT = "SELECT FROM depots FOR UPDATE"
ADD_JOB = "INSERT INTO jobs VALUES (1)"
SCHEMA = f"""
    CREATE TABLE depots (id int PRIMARY KEY, n int); INSERT INTO depots VALUES (1, 0);
    CREATE TABLE visits (id serial PRIMARY KEY, depot int REFERENCES depots);
    CREATE TABLE jobs (id int PRIMARY KEY);
    CREATE TABLE closures (id int);
    CREATE FUNCTION close_if_idle() RETURNS void LANGUAGE sql AS '{CLOSE_IF_IDLE}';
    CREATE FUNCTION close_in_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      {CLOSE_IF_IDLE}; RETURN NEW;
    END $$;
    CREATE FUNCTION close_with_write_locks() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
      {CLOSE_IF_IDLE};
    EXCEPTION WHEN deadlock_detected THEN RAISE;
    END $$;
    CREATE FUNCTION close_in_handler() RETURNS void LANGUAGE plpgsql AS $$ DECLARE job int; BEGIN
      SELECT id INTO STRICT job FROM jobs FOR UPDATE SKIP LOCKED;
    EXCEPTION WHEN no_data_found THEN INSERT INTO closures VALUES (1);
    END $$;
    CREATE FUNCTION take_job() RETURNS int LANGUAGE plpgsql AS $$ DECLARE job int; BEGIN
      SELECT id INTO job FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
      DELETE FROM jobs WHERE id = job;
      RETURN job;
    END $$"""
WRITES = {"update": UPDATE_DEPOT, "reference": "INSERT INTO visits (depot) VALUES (1)"}
DECISIONS = {
    "statement": CLOSE_IF_IDLE,
    "function": "SELECT close_if_idle()",
    "function_with_write_locks": "SELECT close_with_write_locks()",
    "handler": "SELECT close_in_handler()",
}
TRANSACTIONS = {
    "implicit": "{}; {}",
    "late_block": "{}; BEGIN; {}; COMMIT",
    "schema_change": f"BEGIN; {SCHEMA_CHANGE}; {{}}; {{}}; COMMIT",
    "replayed_block": "BEGIN; SET LOCAL quorate.replay_transactions = on; {}; {}; COMMIT",
}


def check_decision_follows_holder(sessions, statements, lock=LOCK_DEPOT):
    holder = sessions.begin_block(0, f"{lock}; {ADD_JOB}")
    caller = sessions.open_connection(1, READ_COMMITTED)
    call = sessions.start_blocked_statement(caller, statements, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE closures") == []


@pytest.mark.parametrize("transaction", TRANSACTIONS)
@pytest.mark.parametrize("decision", DECISIONS)
@pytest.mark.parametrize("write", WRITES)
def test_search_sees_job_of_lock_holder(sessions, write, decision, transaction):
    sessions.create_schema(SCHEMA)
    check_decision_follows_holder(
        sessions, TRANSACTIONS[transaction].format(WRITES[write], DECISIONS[decision])
    )


def test_search_sees_job_of_earlier_writer(sessions):
    sessions.create_schema(SCHEMA)
    check_decision_follows_holder(sessions, f"{UPDATE_DEPOT}; {CLOSE_IF_IDLE}", UPDATE_DEPOT)
    assert sessions.fetch_rows("SELECT n FROM depots") == [(2,)]


@pytest.mark.parametrize("timing", ["BEFORE", "AFTER"])
def test_search_of_trigger_sees_job_of_lock_holder(sessions, timing):
    sessions.create_schema(
        f"""{SCHEMA}; CREATE TRIGGER close {timing} UPDATE ON depots
        FOR EACH ROW EXECUTE FUNCTION close_in_trigger()"""
    )
    check_decision_follows_holder(sessions, UPDATE_DEPOT)


def test_search_after_more_writes_than_lock_limit_sees_job_of_lock_holder(sessions):
    sessions.create_schema(f"{SCHEMA}; INSERT INTO depots SELECT generate_series(2, 17000), 0")
    check_decision_follows_holder(
        sessions, f"{UPDATE_DEPOT}; {CLOSE_IF_IDLE}", "SELECT FROM depots WHERE id = 1 FOR UPDATE"
    )


def test_search_sees_job_of_holder_that_has_committed_since_write(sessions):
    sessions.create_schema(f"{SCHEMA}; INSERT INTO jobs VALUES (9)")
    caller = sessions.begin_block(0, f"{SCHEMA_CHANGE}; {UPDATE_DEPOT}")
    sessions.begin_block(1, f"{LOCK_DEPOT}; {ADD_JOB}; COMMIT")
    assert fetch_value(caller, "SELECT take_job()") == 1
    assert try_execute(caller, "COMMIT").sqlstate == SUCCESS


@pytest.mark.parametrize(
    "search",
    [SEARCH, DECISIONS["handler"], f"SAVEPOINT s; {SEARCH}; ROLLBACK TO s"],
    ids=["statement", "handler", "savepoint"],
)
def test_write_stays_locked_after_search(sessions, search):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(0, f"{SCHEMA_CHANGE}; {UPDATE_DEPOT}; {search}")
    assert try_execute(sessions.begin_block(1), f"{LOCK_DEPOT} NOWAIT").sqlstate == "55P03"


@pytest.mark.parametrize("write", WRITES)
def test_rollback_of_write_releases_its_lock(sessions, write):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(
        0, f"{SCHEMA_CHANGE}; SAVEPOINT s; {WRITES[write]}; {SEARCH}; ROLLBACK TO s"
    )
    assert try_execute(sessions.begin_block(1), f"{LOCK_DEPOT} NOWAIT").sqlstate == SUCCESS


@pytest.mark.parametrize(
    "claim",
    [
        "SELECT take_job()",
        "DELETE FROM jobs WHERE id ="
        " (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
    ],
    ids=["function", "statement"],
)
def test_worker_with_earlier_write_ignores_skipped_job(sessions, claim):
    sessions.create_schema(f"{SCHEMA}; INSERT INTO jobs VALUES (1), (2)")
    first = sessions.open_connection(0, f"{BEGIN}; {WRITES['reference']}; {claim}")
    second = sessions.begin_block(1, f"{SCHEMA_CHANGE}; {WRITES['reference']}")
    assert fetch_value(second, claim) == 2
    first.execute("COMMIT")
    assert try_execute(second, "COMMIT").sqlstate == SUCCESS


def test_searches_do_not_repeat_wait_that_has_timed_out(sessions):
    """Without a timeout, the second search would wait until the statement's timeout."""
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, f"{LOCK_DEPOT}; {ADD_JOB}")
    caller = sessions.begin_block(
        1, f"{SCHEMA_CHANGE}; {UPDATE_DEPOT}; SET lock_timeout = '1ms'; {SEARCH}"
    )
    assert try_execute(caller, f"SET lock_timeout = 0; {CLOSE_IF_IDLE}").sqlstate == SUCCESS
    holder.execute("COMMIT")
    assert try_execute(caller, "COMMIT").sqlstate == "40001"
