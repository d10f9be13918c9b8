"""SKIP LOCKED returns only current rows."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import (
    SUCCESS,
    fetch_value,
    try_execute,
)
from sql_workloads import (
    LOCK_DEPOT,
    QUEUE_TABLES,
    execute_all,
    lose_conflict_on_depot,
)

CLAIM_JOB = """
    SELECT j.id FROM jobs j JOIN depots d ON d.id = j.depot
    WHERE j.id = {job} AND j.state = 'new' AND d.is_open FOR UPDATE OF j {policy}"""


@pytest.mark.parametrize(
    "policy", [pytest.param("SKIP LOCKED", id="skip_locked"), pytest.param("", id="control_wait")]
)
def test_workers_complete_each_job_once(start_cluster, policy):
    """Six SERIALIZABLE workers try to claim every job, and retry after 40001."""
    cluster = start_cluster()
    reader = cluster.execute_setup(QUEUE_TABLES)

    def run_worker(connection):
        job = 0
        while job < 300:
            connection.execute("BEGIN")
            outcome = try_execute(connection, CLAIM_JOB.format(job=job, policy=policy))
            if outcome.rows:
                outcome = try_execute(
                    connection,
                    f"""UPDATE jobs SET state = 'done' WHERE id = {job};
                    INSERT INTO completions VALUES ({job});
                    UPDATE depots SET job_count = job_count + 1 WHERE id = {job % 3}""",
                )
            commit = try_execute(connection, "COMMIT")
            job += outcome.sqlstate == commit.sqlstate == SUCCESS

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(run_worker, [cluster.open_connection(index % 3) for index in range(6)]))
    reader.execute("SET quorate.read_consistency = 'linearizable'")
    counts = collections.Counter(job for (job,) in reader.execute("TABLE completions"))
    assert [job for job, count in counts.items() if count > 1] == []


@pytest.mark.parametrize(
    "has_conflict", [pytest.param(True, id="after_conflict"), pytest.param(False, id="control")]
)
def test_skip_locked_does_not_return_completed_job(start_cluster, has_conflict):
    cluster = start_cluster(node_count=1)
    first = cluster.execute_setup(QUEUE_TABLES)
    second = cluster.open_connection()
    claim_job = CLAIM_JOB.format(job=0, policy="SKIP LOCKED")
    complete_job = "UPDATE jobs SET state = 'done' WHERE id = 0; INSERT INTO completions VALUES (0)"
    if has_conflict:
        lose_conflict_on_depot(second, first)
    execute_all(first, "BEGIN", LOCK_DEPOT, claim_job, complete_job)
    second.execute("BEGIN")
    with ThreadPoolExecutor(1) as executor:
        claim = executor.submit(try_execute, second, claim_job)
        time.sleep(0.3)
        first.execute("COMMIT")
    if claim.result().rows:
        try_execute(second, complete_job)
    try_execute(second, "COMMIT")
    assert fetch_value(first, "SELECT count(*) FROM completions") == 1


@pytest.mark.parametrize("consistency", ["prefix", "linearizable"])
@pytest.mark.parametrize("has_older_job", [True, False], ids=["older_job", "empty_queue"])
@pytest.mark.parametrize(
    "lock",
    ["PERFORM FROM depots FOR UPDATE", "UPDATE depots SET is_closed = false"],
    ids=["lock", "write"],
)
def test_autocommit_function_sees_job_of_lock_holder(sessions, consistency, has_older_job, lock):
    sessions.create_schema(
        f"""CREATE TABLE depots (id int PRIMARY KEY, is_closed bool);
        INSERT INTO depots VALUES (1, false);
        CREATE TABLE jobs (priority int PRIMARY KEY);
        INSERT INTO jobs SELECT 9 WHERE {has_older_job};
        CREATE FUNCTION take_job() RETURNS int LANGUAGE plpgsql AS $$ DECLARE job int; BEGIN
          {lock};
          SELECT priority INTO job FROM jobs ORDER BY priority LIMIT 1 FOR UPDATE SKIP LOCKED;
          DELETE FROM jobs WHERE priority = job;
          UPDATE depots SET is_closed = true WHERE job IS NULL;
          RETURN job;
        END $$"""
    )
    holder = sessions.begin_block(0, "SELECT FROM depots FOR UPDATE; INSERT INTO jobs VALUES (1)")
    caller = sessions.open_connection(
        1,
        "SET default_transaction_isolation = 'read committed';"
        f"SET quorate.read_consistency = {consistency}",
    )
    call = sessions.start_blocked_statement(caller, "SELECT take_job()", holder)
    holder.execute("COMMIT")
    assert call.result().rows == [(1,)], call.result()
    assert sessions.fetch_rows("SELECT is_closed FROM depots") == [(False,)]


DEPOT_SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY, is_closed bool);
    INSERT INTO depots VALUES (1, false);
    CREATE TABLE jobs (id int);
    CREATE FUNCTION close_idle_depot() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
      PERFORM FROM jobs FOR UPDATE SKIP LOCKED;
      IF NOT FOUND THEN UPDATE depots SET is_closed = true; END IF;
    END $$"""
ADD_JOB = "SELECT FROM depots FOR UPDATE; INSERT INTO jobs VALUES (1)"


def test_function_after_write_of_earlier_statement_sees_job_of_lock_holder(sessions):
    sessions.create_schema(DEPOT_SCHEMA)
    holder = sessions.begin_block(0, ADD_JOB)
    caller = sessions.open_connection(1, "SET default_transaction_isolation = 'read committed'")
    call = sessions.start_blocked_statement(
        caller, "UPDATE depots SET is_closed = false; SELECT close_idle_depot()", holder
    )
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("SELECT is_closed FROM depots") == [(False,)]


@pytest.mark.parametrize(
    "lock",
    [
        "SELECT FROM depots FOR UPDATE",
        "SELECT FROM depots FOR UPDATE; CREATE TABLE IF NOT EXISTS jobs ()",
        "CREATE TABLE IF NOT EXISTS jobs (); UPDATE depots SET is_closed = false",
    ],
    ids=["lock", "lock_before_schema_change", "write_after_schema_change"],
)
def test_search_under_lost_lock_is_validated(sessions, lock):
    sessions.create_schema(DEPOT_SCHEMA)
    closer = sessions.begin_block(0, f"{lock}; SELECT close_idle_depot()")
    sessions.end_row_locks()
    sessions.begin_block(1, f"{ADD_JOB}; COMMIT")
    assert try_execute(closer, "COMMIT").sqlstate == "40001"
