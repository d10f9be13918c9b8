"""A foreign key causes no deadlock that PostgreSQL avoids."""

import pytest
from outcomes import SUCCESS, start_blocked_statement, try_execute

SCHEMA = (
    "CREATE TABLE docks (id int PRIMARY KEY); INSERT INTO docks VALUES (1), (2)",
    "CREATE TABLE loads (dock_id int REFERENCES docks)",
)


@pytest.mark.parametrize("dock_id", ["1", "NULL"], ids=["reference", "control"])
def test_child_inserted_before_parent_lock_causes_no_deadlock(start_cluster, dock_id):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(
        *SCHEMA,
        "BEGIN; SELECT FROM docks WHERE id = 2 FOR UPDATE",
        f"INSERT INTO loads VALUES ({dock_id})",
    )
    lock_docks = "BEGIN; SELECT FROM docks ORDER BY id FOR UPDATE; COMMIT"
    future = start_blocked_statement(writer, cluster.open_connection(), lock_docks)
    commit = try_execute(writer, "COMMIT")

    assert (commit.sqlstate, future.result().sqlstate) == (SUCCESS, SUCCESS)


def test_first_lock_waits_for_holder_of_earlier_parent(start_cluster):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(*SCHEMA, "BEGIN; INSERT INTO loads VALUES (1)")
    holder = cluster.execute_setup("BEGIN; SELECT FROM docks WHERE id = 1 FOR UPDATE")
    lock_dock = "SELECT FROM docks WHERE id = 2 FOR UPDATE; COMMIT"
    future = start_blocked_statement(holder, writer, lock_dock)

    assert (try_execute(holder, lock_dock).sqlstate, future.result().sqlstate) == (SUCCESS, SUCCESS)
