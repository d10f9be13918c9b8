"""Data-modifying WITH queries that read each other."""

import pytest
from outcomes import try_execute
from sql_workloads import PARCEL_TABLES, fetch_rows

pytestmark = pytest.mark.sanitizer


def make_archive_statement(returned_name, main_query):
    return (
        "WITH moved AS (DELETE FROM parcels p USING depots d WHERE d.depot_id = p.depot_id"
        f" RETURNING p.id, {returned_name}),"
        f" archived AS (INSERT INTO archive SELECT * FROM moved RETURNING id) {main_query}"
    )


@pytest.mark.parametrize(
    "main_query",
    [
        pytest.param("SELECT 1", id="select"),
        pytest.param("UPDATE depots SET name = name", id="update"),
        pytest.param("SELECT count(*) FROM archived", id="control"),
    ],
)
def test_chained_with_queries_store_joined_column(start_cluster, main_query):
    """RETURNING yields a column of the USING table, whether or not the main query reads it."""
    connection = start_cluster(node_count=1).execute_setup(
        *PARCEL_TABLES,
        "CREATE TABLE archive (id int PRIMARY KEY, depot_name text)",
        make_archive_statement("d.name", main_query),
    )
    assert fetch_rows(connection, "TABLE archive ORDER BY id") == [(10, "north"), (20, "south")]


@pytest.mark.parametrize(
    "main_query",
    [
        pytest.param("SELECT 1", id="unreferenced"),
        pytest.param("SELECT count(*) FROM archived", id="control"),
    ],
)
def test_chained_with_queries_run_returning_subquery(start_cluster, main_query):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        *PARCEL_TABLES, "CREATE TABLE archive (id int PRIMARY KEY, depot_name text)"
    )
    try_execute(connection, make_archive_statement("(SELECT max(name) FROM depots)", main_query))
    cluster.assert_synced()
    assert fetch_rows(connection, "TABLE archive ORDER BY id") == [(10, "south"), (20, "south")]
