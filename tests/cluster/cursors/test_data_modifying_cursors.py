"""A cursor over a data-modifying WITH query loses no write."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("ALTER TABLE parcels ALTER note TYPE text", id="rewrite"),
        pytest.param("CREATE INDEX ON parcels (weight)", id="index"),
        pytest.param("UPDATE parcels SET note = 1", id="update"),
        pytest.param("SELECT 1", id="control"),
    ],
)
def test_cursor_with_data_modifying_query_is_refused_or_writes(start_cluster, statement):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, weight int, note int)",
        "INSERT INTO parcels VALUES (1, 1, 0)",
    )
    outcome = try_execute(
        connection,
        "BEGIN; DECLARE updated CURSOR FOR"
        " WITH changed AS (UPDATE parcels SET weight = 100 RETURNING id) TABLE changed;"
        f" {statement}; FETCH ALL updated; COMMIT",
    )
    if outcome.sqlstate != "0A000":  # PostgreSQL refuses the DECLARE.
        assert outcome.sqlstate == SUCCESS
        assert fetch_value(connection, "SELECT count(*) FROM parcels WHERE weight = 100") == 1


@pytest.mark.parametrize(
    "statement",
    [pytest.param("DROP TABLE parcels, depots", id="drop"), pytest.param("SELECT 1", id="control")],
)
def test_cursor_that_deletes_from_dropped_table_keeps_node_running(start_cluster, statement):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY)",
        "CREATE TABLE parcels (depot_id int REFERENCES depots ON DELETE CASCADE)",
        "INSERT INTO depots VALUES (1)",
    )
    try_execute(
        connection,
        "BEGIN; DECLARE deleted CURSOR FOR"
        " WITH removed AS (DELETE FROM depots RETURNING id) TABLE removed;"
        f" {statement}; FETCH ALL deleted; COMMIT",
    )
    cluster.assert_synced()


def test_unfetched_cursor_with_insert_is_refused(start_cluster):
    connection = start_cluster(node_count=1).execute_setup("CREATE TABLE t (id int)")
    script = "BEGIN; DECLARE c CURSOR FOR WITH i AS (INSERT INTO t VALUES (1)) SELECT 1; COMMIT"
    assert try_execute(connection, script).sqlstate == "0A000"
