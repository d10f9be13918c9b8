"""Sessions that wait for a table lock do not make its holder exceed the limit on locks."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute


def start_table_lock_waiters(start_cluster, holder_mode, waiter_count):
    """Returns the cluster, and a connection that holds the table's lock in `holder_mode`."""
    cluster = start_cluster(memory_budget_mib=2048)
    holder = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY)",
        "INSERT INTO parcels SELECT generate_series(1, 20000)",
        f"BEGIN; LOCK TABLE parcels IN {holder_mode} MODE",
    )
    observer = cluster.open_connection()
    for _ in range(waiter_count):
        cluster.open_connection().pgconn.send_query(b"BEGIN; LOCK TABLE parcels")
    waiter_query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    assert poll_until(lambda: fetch_value(observer, waiter_query) == waiter_count, 30)
    return cluster, holder


@pytest.mark.parametrize("waiter_count", [300, pytest.param(10, id="control")])
def test_holder_of_table_lock_locks_rows_beside_waiters(start_cluster, waiter_count):
    _, holder = start_table_lock_waiters(start_cluster, "ACCESS EXCLUSIVE", waiter_count)

    outcome = try_execute(holder, "SELECT FROM parcels LIMIT 20000 FOR UPDATE; COMMIT")

    assert outcome.sqlstate == SUCCESS, outcome


def test_waiting_table_locks_do_not_limit_row_locks(start_cluster):
    cluster, holder = start_table_lock_waiters(start_cluster, "SHARE", waiter_count=800)
    holder.execute("SELECT FROM parcels LIMIT 10 FOR UPDATE")

    outcome = try_execute(holder, "SAVEPOINT a; SELECT FROM parcels LIMIT 1000 FOR UPDATE")

    assert cluster.try_execute(1, "SELECT pg_advisory_xact_lock(1)").sqlstate == SUCCESS
    assert outcome.sqlstate == SUCCESS, outcome


@pytest.mark.exclusive
def test_table_locks_after_many_row_locks_do_not_pause_commits(start_cluster):
    cluster = start_cluster(memory_budget_mib=1024)
    holder = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY)",
        "INSERT INTO parcels SELECT generate_series(1, 20000)",
    )
    observer = cluster.open_connection(1)
    with ThreadPoolExecutor(4) as executor:
        waiters = [
            connection.pgconn for connection in executor.map(cluster.open_connection, [1] * 600)
        ]
    for waiter in waiters:
        waiter.exec_(b"BEGIN")
    holder.execute("BEGIN; SELECT FROM parcels LIMIT 16000 FOR UPDATE")

    def is_every_request_queued():
        return fetch_value(observer, "SELECT count(*) FROM pg_locks WHERE NOT granted") == len(
            waiters
        )

    with cluster.check_small_writes(latency_limit_s=2):
        for waiter in waiters:
            waiter.send_query(b"LOCK TABLE parcels")
        assert poll_until(is_every_request_queued, 60)
