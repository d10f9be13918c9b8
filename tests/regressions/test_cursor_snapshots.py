"""A lock that needs no wait does not change the rows of a cursor."""

import pytest

UNSTARTED_CURSOR = pytest.mark.known_bug("a cursor follows the snapshot until its scan starts")


@pytest.mark.parametrize(
    "fetched_count", [pytest.param(0, marks=UNSTARTED_CURSOR, id="unstarted"), 1]
)
def test_free_lock_keeps_rows_of_cursor(start_cluster, fetched_count):
    cluster = start_cluster(node_count=1)
    reader = cluster.execute_setup(
        "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)",
        "BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR TABLE jobs",
    )
    rows = [reader.execute("FETCH c").fetchone() for _ in range(fetched_count)]
    cluster.execute_setup("INSERT INTO jobs VALUES (3)")
    reader.execute("SELECT pg_advisory_xact_lock(1)")

    assert rows + reader.execute("FETCH ALL c").fetchall() == [(1,), (2,)]
