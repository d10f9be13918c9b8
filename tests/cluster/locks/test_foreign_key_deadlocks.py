"""A foreign key causes no deadlock that PostgreSQL avoids."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import SUCCESS, poll_until, try_execute


@pytest.mark.known_bug("a child locks its parent at COMMIT, not at INSERT", strict=False)
@pytest.mark.parametrize("dock_id", ["1", "NULL"], ids=["reference", "control"])
def test_child_inserted_before_parent_lock_causes_no_deadlock(start_cluster, dock_id):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(
        "CREATE TABLE docks (id int PRIMARY KEY); INSERT INTO docks VALUES (1), (2)",
        "CREATE TABLE loads (dock_id int REFERENCES docks)",
        "BEGIN; SELECT FROM docks WHERE id = 2 FOR UPDATE",
        f"INSERT INTO loads VALUES ({dock_id})",
    )
    lock_docks = "BEGIN; SELECT FROM docks ORDER BY id FOR UPDATE; COMMIT"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(try_execute, cluster.open_connection(), lock_docks)
        assert poll_until(
            lambda: writer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 10
        )
        commit = try_execute(writer, "COMMIT")

    assert (commit.sqlstate, future.result().sqlstate) == (SUCCESS, SUCCESS)
