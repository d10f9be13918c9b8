"""An online change and concurrent READ COMMITTED blocks all end, as in PostgreSQL 15."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from lock_sessions import BEGIN
from outcomes import SUCCESS, fetch_value, poll_until, try_execute


def make_writer(block_duration_s):
    """Returns a step for run_loops() that inserts a new negative id, and returns its SQLSTATE."""
    row_ids = itertools.count(1)

    def run_block(connection):
        connection.execute(f"{BEGIN}; INSERT INTO t VALUES (-{next(row_ids)})")
        time.sleep(block_duration_s)
        return try_execute(connection, "COMMIT").sqlstate

    return run_block


@pytest.mark.known_bug("the change needs a moment without an open writer", strict=False)
def test_online_change_ends_beside_overlapping_blocks(start_cluster):
    """PostgreSQL builds the index within the duration of two blocks."""
    block_duration_s = 2.5
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE t (id int)",
        "INSERT INTO t SELECT generate_series(1, 100000)",
        "SET statement_timeout = '12s'",
    )
    run_block = make_writer(block_duration_s)
    with cluster.run_loops(run_block, [0]):
        time.sleep(block_duration_s / 2)
        with cluster.run_loops(run_block, [0]):
            outcome = try_execute(connection, "CREATE INDEX CONCURRENTLY ON t (id)")
    assert outcome.sqlstate == SUCCESS, outcome


def test_failed_online_change_aborts_no_writer(start_cluster):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE t (id int)",
        "INSERT INTO t SELECT generate_series(1, 300000) UNION ALL SELECT 1",
        "SET statement_timeout = '5s'",
    )
    with cluster.run_loops(make_writer(0.05), [0] * 3) as sqlstates:
        for _ in range(3):
            outcome = try_execute(connection, "CREATE UNIQUE INDEX CONCURRENTLY ON t (id)")
            assert outcome.sqlstate == "23505", outcome
    assert set(sqlstates) == {SUCCESS}


def test_failed_index_does_not_wait_for_its_own_block(start_cluster):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE t (id int)",
        "INSERT INTO t SELECT generate_series(1, 300000) UNION ALL SELECT 1",
        f"{BEGIN}; LOCK t",
    )
    assert try_execute(connection, "CREATE UNIQUE INDEX ON t (id)").sqlstate == "23505"
    logs = [path.read_text() for path in (cluster.directory / "logs").glob("*.log")]
    assert logs and not any("removing an online schema change beside" in log for log in logs)


@pytest.mark.known_bug("the removal of a failed change waits only 5 s for a writer", strict=False)
def test_failed_online_change_aborts_no_long_writer(start_cluster):
    """A writer that begins during the build stays open until the change has failed."""
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE t (id int)",
        "INSERT INTO t SELECT generate_series(1, 50000) UNION ALL SELECT 1",
        """CREATE FUNCTION make_slow_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
           AS 'BEGIN IF id = 50000 OR id = 2 THEN PERFORM pg_sleep(2); END IF; RETURN id; END'""",
    )
    writer = cluster.open_connection()
    with ThreadPoolExecutor(1) as executor:
        statement = "CREATE UNIQUE INDEX CONCURRENTLY ON t (make_slow_key(id))"
        change = executor.submit(try_execute, connection, statement)
        query = "SELECT count(*) FROM pg_index WHERE indrelid = 't'::regclass"
        assert poll_until(lambda: fetch_value(writer, query) or change.done(), 30)
        writer.execute(f"{BEGIN}; INSERT INTO t VALUES (-1)")
        wait([change], timeout=15)
        assert try_execute(writer, "COMMIT").sqlstate == SUCCESS
        assert change.result().sqlstate == "23505"
