"""The rows of a cursor stay certified when locks advance the snapshot."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute

TAKE_JOB = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE"


@pytest.mark.parametrize("restart_count", [2, pytest.param(1, id="control")])
def test_serializable_block_has_no_write_skew(start_cluster, restart_count):
    cluster = start_cluster(node_count=1)
    observer = cluster.execute_setup(
        "CREATE TABLE shifts (id int PRIMARY KEY, is_on_call bool)",
        "INSERT INTO shifts VALUES (1, true), (2, true)",
        "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3), (4)",
    )

    def take_job_after_holders(job_ids):
        """The client's FOR UPDATE waits for each holder, which then deletes its job."""
        holders = [
            cluster.execute_setup(f"BEGIN; SELECT FROM jobs WHERE id = {job_id} FOR UPDATE")
            for job_id in job_ids
        ]
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(client.execute, TAKE_JOB)
            for job_id, holder in zip(job_ids, holders, strict=True):
                assert poll_until(
                    lambda: observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 10
                )
                holder.execute(f"DELETE FROM jobs WHERE id = {job_id}; COMMIT")
            future.result()

    client = cluster.execute_setup("BEGIN; DECLARE c CURSOR FOR TABLE shifts")
    # After a lock wait, the snapshot is refreshed as soon as the cursor ends.
    observer.execute("SELECT pg_advisory_lock(1)")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(client.execute, "SELECT pg_advisory_xact_lock(1)")
        assert poll_until(
            lambda: observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 10
        )
        observer.execute("SELECT pg_advisory_unlock(1)")
        future.result()
    assert client.execute("FETCH ALL c").fetchall() == [(1, True), (2, True)]
    client.execute("CLOSE c")
    take_job_after_holders(range(1, restart_count + 1))

    # Each block has seen two on call, and takes one off call.
    other = cluster.execute_setup("BEGIN")
    assert fetch_value(other, "SELECT count(*) FROM shifts WHERE is_on_call") == 2
    other.execute("UPDATE shifts SET is_on_call = false WHERE id = 2; COMMIT")
    outcome = try_execute(client, "UPDATE shifts SET is_on_call = false WHERE id = 1; COMMIT")

    on_call_count = fetch_value(observer, "SELECT count(*) FROM shifts WHERE is_on_call")
    assert outcome.sqlstate != SUCCESS and on_call_count == 1, f"{outcome=}, {on_call_count=}"


@pytest.mark.parametrize("lock_count", [70, pytest.param(10, id="control")])
def test_cursor_under_lock_sees_previous_holder(start_cluster, lock_count):
    cluster = start_cluster(node_count=1)
    client = cluster.execute_setup(
        "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 100)",
        "CREATE TABLE bookings (id int PRIMARY KEY, seat int)",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE outer_cursor CURSOR FOR TABLE jobs",
        *(f"FETCH outer_cursor; SELECT pg_advisory_xact_lock({n})" for n in range(lock_count)),
        "SELECT 1",
    )
    other = cluster.execute_setup(
        "BEGIN; SELECT pg_advisory_xact_lock(1000); INSERT INTO bookings VALUES (1, 7); COMMIT"
    )
    client.execute("SELECT pg_advisory_xact_lock(1000)")
    client.execute("DECLARE c CURSOR FOR SELECT FROM bookings WHERE seat = 7; CLOSE outer_cursor")
    if client.execute("FETCH ALL c").rowcount == 0:
        try_execute(client, "INSERT INTO bookings VALUES (2, 7)")
    try_execute(client, "COMMIT")

    assert fetch_value(other, "SELECT count(*) FROM bookings WHERE seat = 7") == 1
