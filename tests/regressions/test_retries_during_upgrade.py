"""A block that keeps losing gets its turn during a rolling upgrade too."""

import time

import pytest
from outcomes import SUCCESS, try_execute
from release_upgrades import start_old_cluster, upgrade_nodes

INCREMENT = "UPDATE depots SET total = total + 1 WHERE id = 1"


@pytest.mark.known_bug("cluster version 1 has no implicit locks", strict=False)
@pytest.mark.parametrize("upgraded_count", [1, pytest.param(3, id="control")])
def test_retried_block_commits_beside_short_writers(start_cluster, upgraded_count):
    cluster = start_old_cluster(start_cluster)
    cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY, total int); INSERT INTO depots VALUES (1, 0)"
    )
    upgrade_nodes(cluster, range(upgraded_count))
    connection = cluster.open_connection()

    def try_block():
        try_execute(connection, "BEGIN; TABLE depots")
        time.sleep(0.05)
        outcome = try_execute(connection, f"{INCREMENT}; COMMIT")
        connection.rollback()
        return outcome.sqlstate == SUCCESS

    with cluster.run_loops(lambda writer: try_execute(writer, INCREMENT), range(3), 0.005):
        assert any(try_block() for _ in range(100))


@pytest.mark.known_bug("at cluster version 1, a write certifies the whole catalog")
@pytest.mark.parametrize("upgraded_count", [1, pytest.param(3, id="control")])
def test_block_commits_beside_schema_change_of_another_table(start_cluster, upgraded_count):
    cluster = start_old_cluster(start_cluster)
    cluster.execute_setup("CREATE TABLE depots (id int PRIMARY KEY); CREATE TABLE scans (id int)")
    upgrade_nodes(cluster, range(upgraded_count))
    connection = cluster.open_connection()
    connection.execute("BEGIN; INSERT INTO depots VALUES (1)")
    cluster.open_connection().execute("ALTER TABLE scans ADD note text")
    assert try_execute(connection, "COMMIT").sqlstate == SUCCESS
