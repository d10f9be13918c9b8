"""A block that keeps losing gets its turn during a rolling upgrade too."""

import time

import pytest
from outcomes import SUCCESS, try_execute
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes

INCREMENT = "UPDATE depots SET total = total + 1 WHERE id = 1"


@pytest.mark.parametrize(
    ("upgraded_count", "client_node"), [(1, 0), (2, 0), (2, 2), pytest.param(3, 0, id="control")]
)
def test_retried_block_commits_beside_short_writers(start_cluster, upgraded_count, client_node):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY, total int); INSERT INTO depots VALUES (1, 0)"
    )
    upgrade_nodes(cluster, range(upgraded_count))
    connection = cluster.open_connection(client_node)

    def try_block():
        try_execute(connection, "BEGIN; TABLE depots")
        time.sleep(0.05)
        outcome = try_execute(connection, f"{INCREMENT}; COMMIT")
        connection.rollback()
        return outcome.sqlstate == SUCCESS

    with cluster.run_loops(lambda writer: try_execute(writer, INCREMENT), range(3), 0.005):
        assert any(try_block() for _ in range(100))


@pytest.mark.parametrize("upgraded_count", [1, pytest.param(3, id="control")])
def test_block_commits_beside_schema_change_of_another_table(start_cluster, upgraded_count):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup("CREATE TABLE depots (id int PRIMARY KEY); CREATE TABLE scans (id int)")
    upgrade_nodes(cluster, range(upgraded_count))
    connection = cluster.open_connection()
    connection.execute("BEGIN; INSERT INTO depots VALUES (1)")
    cluster.open_connection().execute("ALTER TABLE scans ADD note text")
    assert try_execute(connection, "COMMIT").sqlstate == SUCCESS


@pytest.mark.parametrize("upgraded_nodes", [[0], [0, 1]], ids=["one_node", "two_nodes"])
def test_block_loses_only_to_schema_changes_that_it_depends_on(start_cluster, upgraded_nodes):
    """Node 2 runs the previous release, and makes each change."""
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup("CREATE SCHEMA app; CREATE TABLE depots (id int)")
    upgrade_nodes(cluster, upgraded_nodes)
    connection = cluster.execute_setup("SET search_path = missing, app, public")
    old_connection = cluster.open_connection(2)
    insert = "INSERT INTO depots VALUES (1)"
    for statement, change, expected_sqlstate in [
        (insert, "CREATE TABLE app.scans (id int)", SUCCESS),
        ("INSERT INTO depots SELECT generate_series(1, 5000)", "CREATE TABLE a ()", SUCCESS),
        ("INSERT INTO depots SELECT generate_series(1, 200000)", "CREATE TABLE b ()", SUCCESS),
        (insert, "ALTER TABLE depots ADD note text", "40001"),
        ("INSERT INTO depots SELECT count(*) FROM pg_class", "CREATE TABLE c ()", "40001"),
        (f"SELECT count(*) FROM pg_class; {insert}", "CREATE TABLE d ()", "40001"),
        (f"{insert}; CREATE TABLE e ()", "CREATE TABLE f ()", "40001"),
        (insert, "CREATE SCHEMA missing", "40001"),
        (insert, "ALTER TABLE app.scans RENAME TO depots", "40001"),
        (insert, "CREATE TABLE missing.depots (id int)", "40001"),
    ]:
        # Its commit brings the node up to date.
        connection.execute("DELETE FROM depots WHERE id < 0; INSERT INTO depots VALUES (-1)")
        connection.execute(f"BEGIN; {statement}")
        old_connection.execute(change)
        assert try_execute(connection, "COMMIT").sqlstate == expected_sqlstate, (statement, change)
