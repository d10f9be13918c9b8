"""Expiry works again after the clocks of a majority were ahead."""

import pytest
from outcomes import SUCCESS, execute_with_retry, poll_until, try_execute
from sql_workloads import select_ids
from test_wrong_clocks import offset_wall_clock, set_clock_offset


@pytest.mark.known_bug("the log's timestamp never decreases", strict=False)
def test_expiry_resumes_after_clocks_are_corrected(start_cluster):
    cluster = start_cluster(memory_budget_mib=256)
    connection = cluster.open_connection(2)
    cluster.execute_setup(
        "CREATE TABLE t (id int) WITH (ttl = '2 s')",
        "CREATE TABLE leases WITH (ttl = '1 day') AS SELECT 1 AS id",
        "CREATE TABLE events (at timestamptz) WITH (ttl = '30 days', ttl_column = 'at')",
    )
    offset_paths = [offset_wall_clock(cluster, node, 365 * 86_400) for node in (0, 1)]
    assert poll_until(lambda: select_ids(cluster, 2, "leases") == [], 10)

    for offset_path in offset_paths:
        set_clock_offset(offset_path, 0)

    assert execute_with_retry(connection, "INSERT INTO t VALUES (1)").sqlstate == SUCCESS
    has_expired = poll_until(lambda: select_ids(cluster, 2) == [], 6)
    outcome = try_execute(connection, "INSERT INTO events VALUES (now())")
    assert (has_expired, outcome.sqlstate) == (True, SUCCESS), outcome
