"""A commit after a large ROLLBACK TO does not block its SQL thread."""

from outcomes import SUCCESS, fetch_value, try_execute


def test_commit_after_large_rollback_lets_other_connections_run(start_cluster):
    """The other connection's slowest statement is compared with the duration of the COMMIT."""
    cluster = start_cluster(node_count=1, sql_thread_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id bigint PRIMARY KEY)",
        "BEGIN; SAVEPOINT load; INSERT INTO scans SELECT generate_series(1, 3000000)",
        "ROLLBACK TO load; INSERT INTO scans VALUES (0)",
    )
    with cluster.run_loops(lambda other: try_execute(other, "SELECT 1"), [0]) as outcomes:
        commit = try_execute(connection, "COMMIT")
    assert commit.sqlstate == SUCCESS, commit
    assert fetch_value(connection, "SELECT count(*) FROM scans") == 1
    assert max(outcome.duration_s for outcome in outcomes) < max(commit.duration_s / 2, 0.5)
