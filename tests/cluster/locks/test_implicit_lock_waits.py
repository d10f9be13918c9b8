"""A lock that nobody asked for delays others only briefly."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from node_operations import signal_until_exit, wait_for_state
from outcomes import (
    SUCCESS,
    try_execute,
)
from sql_workloads import (
    INCREMENT_DEPOT,
    LOCK_DEPOT,
    QUEUE_TABLES,
    execute_all,
    lose_conflict_on_depot,
)


@pytest.mark.parametrize(
    "has_conflict", [pytest.param(True, id="after_conflict"), pytest.param(False, id="control")]
)
def test_plain_select_does_not_wait_for_row_lock(start_cluster, has_conflict):
    """The conflict is that of another session, which does not retry."""
    cluster = start_cluster()
    holder = cluster.execute_setup(QUEUE_TABLES)
    if has_conflict:
        lose_conflict_on_depot(cluster.open_connection(1), holder)
    execute_all(holder, "BEGIN", LOCK_DEPOT)
    time.sleep(0.3)
    reader = cluster.open_connection(1)
    execute_all(reader, "SET statement_timeout = '5s'", "BEGIN")
    assert try_execute(reader, "SELECT * FROM depots WHERE id = 0").sqlstate == SUCCESS


@pytest.mark.parametrize(
    "has_conflict", [pytest.param(True, id="after_conflict"), pytest.param(False, id="control")]
)
def test_retry_of_table_scan_does_not_stop_job_queue(start_cluster, has_conflict):
    """One worker holds job 0. The retry's implicit lock may last about 100 ms."""
    cluster = start_cluster(node_count=1)
    take_job = "SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
    count_jobs = "INSERT INTO completions SELECT count(*) FROM jobs WHERE state = 'new'"
    busy_worker = cluster.execute_setup(QUEUE_TABLES, "BEGIN", take_job)
    idle_worker = cluster.open_connection()
    reporter = cluster.open_connection()
    execute_all(reporter, "BEGIN", count_jobs)
    if has_conflict:
        idle_worker.execute("UPDATE jobs SET state = 'done' WHERE id = 299")
    assert try_execute(reporter, "COMMIT").sqlstate == ("40001" if has_conflict else SUCCESS)
    reporter.execute("BEGIN")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(try_execute, reporter, count_jobs)
        time.sleep(5)
        rows = idle_worker.execute(take_job).fetchall()
        busy_worker.execute("COMMIT")
    assert rows == [(1,)]


@pytest.mark.parametrize("lock_count", [5000, 100], ids=["exhausted", "control"])
def test_row_locks_of_one_session_do_not_exhaust_lock_table(start_cluster, lock_count):
    """Keys of 2,000 bytes shorten the test. The row with id 0 is never locked by `holder`."""
    cluster = start_cluster(node_count=1)
    key = "repeat('x', 2000) || '{:04}'"
    holder = cluster.execute_setup(
        "CREATE TABLE labels (key text PRIMARY KEY)",
        "INSERT INTO labels"
        " SELECT repeat('x', 2000) || lpad(id::text, 4, '0') FROM generate_series(0, 5000) id",
    )
    query = f"SELECT FROM labels WHERE key = {key} FOR UPDATE NOWAIT"
    holder.execute("BEGIN")
    for index in range(1, lock_count + 1):
        if try_execute(holder, f"SAVEPOINT latest; {query.format(index)}").sqlstate != SUCCESS:
            holder.execute("ROLLBACK TO latest")
            break
    outcome = cluster.try_execute(0, query.format(0))
    assert outcome.sqlstate == SUCCESS, f"{index=}, {outcome=}"


@pytest.mark.parametrize("conflict_count", [2, 0], ids=["after_conflicts", "control"])
def test_stale_read_needs_no_implicit_lock_and_its_write_is_refused(start_cluster, conflict_count):
    cluster = start_cluster()
    winner = cluster.execute_setup(QUEUE_TABLES)
    client = cluster.open_connection()
    client.execute("SET quorate.allow_stale_reads = on")
    for _ in range(conflict_count):
        lose_conflict_on_depot(client, winner)
    for node in (1, 2):
        signal_until_exit(cluster, node, signal.SIGKILL)
    assert wait_for_state(cluster, 0, "non_primary", 60)

    client.execute("BEGIN")
    outcome = try_execute(client, "SELECT job_count FROM depots WHERE id = 0")
    assert outcome.rows == [(conflict_count,)], outcome
    assert try_execute(client, f"{INCREMENT_DEPOT}; COMMIT").sqlstate == "25006"
