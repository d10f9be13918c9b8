"""The stacks of recursive routines count toward memory_budget."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute

SESSION_COUNT = 100
FUNCTION = """
CREATE FUNCTION wait_at_depth(depth int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  RETURN 1 / depth + wait_at_depth(depth - 1);
EXCEPTION WHEN division_by_zero OR statement_too_complex THEN
  PERFORM pg_advisory_xact_lock_shared(1);
  RETURN 0;
END $$"""


@pytest.mark.parametrize("depth", [1_000_000, 10], ids=["runaway", "control"])
def test_concurrent_recursion_stays_within_the_budget(start_cluster, depth):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    holder = cluster.execute_setup(FUNCTION)
    holder.execute("SELECT pg_advisory_lock(1)")
    connections = [cluster.open_connection() for _ in range(SESSION_COUNT)]
    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        query = f"SELECT wait_at_depth({depth})"
        futures = [executor.submit(try_execute, connection, query) for connection in connections]

        def are_all_waiting_or_done():
            waiting_count = fetch_value(holder, "SELECT count(*) FROM pg_locks WHERE NOT granted")
            return waiting_count + sum(future.done() for future in futures) == SESSION_COUNT

        with holder:
            assert poll_until(are_all_waiting_or_done, 60)
            rss_mib = cluster.get_rss_mib(0)
    assert {future.result().sqlstate for future in futures} <= {SUCCESS, "53200"}
    assert rss_mib <= cluster.memory_budget_mib
