"""A restart of FETCH undoes no other statement."""

import pytest
from outcomes import try_execute
from sql_workloads import INCREMENT_DEPOT, QUEUE_TABLES


@pytest.mark.parametrize(
    ("policy", "concurrent_statement"),
    [
        pytest.param("WHERE id = 0 FOR UPDATE", INCREMENT_DEPOT, id="row_changed"),
        pytest.param("WHERE NOT is_open FOR UPDATE SKIP LOCKED", "SELECT 1", id="no_rows"),
        pytest.param("WHERE id = 0 FOR UPDATE", "SELECT 1", id="control"),
    ],
)
def test_commit_keeps_writes_between_declare_and_fetch(start_cluster, policy, concurrent_statement):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        QUEUE_TABLES,
        "BEGIN",
        f"DECLARE c CURSOR FOR SELECT * FROM depots {policy}",
        "INSERT INTO completions VALUES (1)",
    )
    cluster.open_connection().execute(concurrent_statement)
    try_execute(connection, "FETCH ALL c")
    is_committed = try_execute(connection, "COMMIT").message == "COMMIT"
    assert connection.execute("TABLE completions").fetchall() == ([(1,)] if is_committed else [])
