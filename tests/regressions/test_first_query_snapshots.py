"""A block's snapshot is that of its first query, also after statements that read no rows."""

import pytest
from outcomes import fetch_value, try_execute


@pytest.mark.parametrize("consistency", ["linearizable", "prefix"])
def test_first_query_sees_acknowledged_commit(start_cluster, consistency):
    cluster = start_cluster(node_count=3 if consistency == "linearizable" else 1)
    reader = cluster.execute_setup(
        "CREATE TABLE scans (id int); CREATE TABLE depots (id int)",
        f"SET quorate.read_consistency = '{consistency}'",
    )
    writer = cluster.open_connection(len(cluster.nodes) - 1)
    for index, statement in enumerate(
        ["SET CONSTRAINTS ALL DEFERRED", "LOCK depots IN ACCESS SHARE MODE", "LOCK depots"]
    ):
        reader.execute(f"BEGIN; {statement}")
        for _ in range(2):
            writer.execute("INSERT INTO scans VALUES (1)")
            assert fetch_value(reader, "SELECT count(*) FROM scans") == 2 * index + 1, statement
        reader.execute("ROLLBACK")


@pytest.mark.known_bug("a change of the locked table's definition keeps the snapshot of the LOCK")
@pytest.mark.parametrize("altered_table", ["depots", pytest.param("docks", id="control")])
def test_first_query_sees_commit_after_locked_table_is_altered(start_cluster, altered_table):
    """In PostgreSQL, this ALTER TABLE does not wait for the lock, and the query sees the row."""
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(
        "CREATE TABLE scans (id int)",
        "CREATE TABLE depots (id int); CREATE TABLE docks (id int)",
        f"ALTER TABLE {altered_table} ADD CONSTRAINT positive CHECK (id > 0) NOT VALID",
    )
    reader = cluster.execute_setup("BEGIN; LOCK depots IN ACCESS SHARE MODE")
    writer.execute(f"ALTER TABLE {altered_table} VALIDATE CONSTRAINT positive")
    writer.execute("INSERT INTO scans VALUES (1)")

    outcome = try_execute(reader, "SELECT count(*) FROM scans")

    assert outcome.rows == [(1,)] or outcome.sqlstate == "40001", outcome
