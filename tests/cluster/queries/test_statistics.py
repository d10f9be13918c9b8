"""The planner's estimates on a node's real storage, for a table that is too large to count."""

from collections.abc import Callable

import pytest
from cluster import Cluster, wait_until

ROW_COUNT = 120_000


@pytest.mark.sanitizer
def test_estimates_follow_the_data_without_analyze(create_cluster: Callable[..., Cluster]) -> None:
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]

    def estimate_row_count(statement: str) -> float:
        return float(
            node.execute_sql(f"EXPLAIN (FORMAT JSON) {statement}")[0][0][0]["Plan"]["Plan Rows"]
        )

    def insert_rows(first: int, last: int, status: str) -> None:
        node.execute_sql(
            f"INSERT INTO t SELECT i, {status} FROM generate_series({first}, {last}) i"
        )

    node.execute_sql("CREATE TABLE t (id int PRIMARY KEY, status int)")
    assert estimate_row_count("SELECT * FROM t") < 100
    insert_rows(1, ROW_COUNT // 2, "i % 4")
    # A reader does not wait for the background thread.
    assert estimate_row_count("SELECT * FROM t WHERE status = 1") == pytest.approx(
        ROW_COUNT / 8, rel=0.6
    )
    insert_rows(ROW_COUNT // 2 + 1, ROW_COUNT, "9")
    wait_until(
        lambda: (
            estimate_row_count("DELETE FROM t WHERE status = 9")
            == pytest.approx(ROW_COUNT / 2, rel=0.4)
        ),
        "a writer's estimate includes the new rows",
    )
