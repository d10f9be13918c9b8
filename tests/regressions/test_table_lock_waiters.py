"""Sessions that wait for a table lock do not make its holder exceed the limit on locks."""

import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute


@pytest.mark.parametrize("waiter_count", [300, pytest.param(10, id="control")])
def test_holder_of_table_lock_locks_rows_beside_waiters(start_cluster, waiter_count):
    cluster = start_cluster(memory_budget_mib=2048)
    holder = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY)",
        "INSERT INTO parcels SELECT generate_series(1, 20000)",
        "BEGIN; LOCK TABLE parcels",
    )
    observer = cluster.open_connection()
    for _ in range(waiter_count):
        cluster.open_connection().pgconn.send_query(b"BEGIN; LOCK TABLE parcels")
    waiter_query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    assert poll_until(lambda: fetch_value(observer, waiter_query) == waiter_count, 30)

    outcome = try_execute(holder, "SELECT FROM parcels LIMIT 20000 FOR UPDATE; COMMIT")

    assert outcome.sqlstate == SUCCESS, outcome
