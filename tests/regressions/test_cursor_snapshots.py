"""A lock does not change the rows of a cursor, and a block commits only on one snapshot."""

import pytest
from outcomes import SUCCESS, try_execute

TABLES = """
    CREATE TABLE jobs (id int PRIMARY KEY, state int); CREATE INDEX ON jobs (state);
    CREATE TABLE notes (id int PRIMARY KEY);
    INSERT INTO jobs VALUES (1, 1), (2, 2); INSERT INTO notes VALUES (1)"""
LOCK = "SELECT pg_advisory_xact_lock(1)"


@pytest.mark.parametrize("fetched_count", [pytest.param(0, id="unstarted"), 1])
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


@pytest.mark.parametrize(
    "query",
    [
        "SELECT state FROM jobs",
        "SELECT state FROM jobs WHERE id IN (1, 2, 3)",
        "SELECT id FROM jobs WHERE state IN (1, 2) ORDER BY state",
        "SELECT (SELECT state FROM jobs WHERE id = g) FROM generate_series(1, 2) g",
    ],
    ids=["scan", "keys", "index", "subquery"],
)
def test_block_commits_only_if_one_snapshot_agrees_with_its_reads(start_cluster, query):
    cluster = start_cluster(node_count=1)
    other = cluster.execute_setup(TABLES)
    connection = cluster.open_connection()
    for level, statement, expected_sqlstate in [
        ("READ COMMITTED", "SELECT 1", SUCCESS),
        ("READ COMMITTED", "INSERT INTO notes VALUES (5)", SUCCESS),
        ("READ COMMITTED", "TABLE notes", "40001"),
        ("READ COMMITTED", "UPDATE jobs SET state = 3 WHERE id = 2", "40001"),
        ("READ COMMITTED", "CREATE TABLE archive ()", "40001"),
        ("READ COMMITTED", "CLOSE c; SELECT pg_advisory_xact_lock(2); TABLE notes", "40001"),
        ("SERIALIZABLE", "SELECT 1", SUCCESS),
        ("SERIALIZABLE", "TABLE notes", "40001"),
        ("SERIALIZABLE", "INSERT INTO notes VALUES (5)", "40001"),
    ]:
        other.execute("UPDATE jobs SET state = id; DELETE FROM notes WHERE id > 1")
        connection.execute(f"BEGIN ISOLATION LEVEL {level}; DECLARE c CURSOR FOR {query}")
        other.execute("UPDATE jobs SET state = 7 WHERE id = 2; INSERT INTO notes VALUES (2)")
        connection.execute(LOCK)
        assert connection.execute("FETCH ALL c").fetchall() == [(1,), (2,)]
        connection.execute(statement)
        assert try_execute(connection, "COMMIT").sqlstate == expected_sqlstate, (level, statement)


def test_unchanged_rows_of_cursor_stay_certified(start_cluster):
    cluster = start_cluster(node_count=1)
    other = cluster.execute_setup(TABLES)
    connection = cluster.open_connection()
    for change, expected_sqlstate in [("SELECT 1", SUCCESS), ("DELETE FROM jobs", "40001")]:
        connection.execute("BEGIN; DECLARE c CURSOR FOR TABLE jobs")
        other.execute("UPDATE notes SET id = id + 1")
        connection.execute(f"{LOCK}; FETCH ALL c; DELETE FROM notes WHERE id > 0")
        other.execute(change)
        assert try_execute(connection, "COMMIT").sqlstate == expected_sqlstate


def test_cursor_keeps_its_rows_in_a_retry_with_an_implicit_lock(start_cluster):
    cluster = start_cluster(node_count=1)
    other = cluster.execute_setup(TABLES)
    connection = cluster.open_connection()
    for state in range(10, 13):
        connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT state FROM jobs WHERE id = 1")
        other.execute(f"UPDATE jobs SET state = {state} WHERE id = 1")
        assert connection.execute("FETCH c").fetchone()[0] < state
        connection.execute("UPDATE jobs SET state = 0 WHERE id = 1")
        assert try_execute(connection, "COMMIT").sqlstate == "40001"
