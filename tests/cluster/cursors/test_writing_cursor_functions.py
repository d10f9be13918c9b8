"""Held and scrollable cursors whose functions write, at READ COMMITTED."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute

SETUP = [
    "CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0)",
    """CREATE FUNCTION allocate_number() RETURNS int LANGUAGE sql
       AS 'UPDATE counters SET n = n + 1 RETURNING n'""",
    """CREATE FUNCTION open_numbers() RETURNS void LANGUAGE plpgsql AS $$
       DECLARE c refcursor := 'c';
       BEGIN OPEN c SCROLL FOR SELECT allocate_number() FROM generate_series(1, 3); END $$""",
]
QUERY = "SELECT allocate_number() FROM generate_series(1, 3)"


def test_other_writer_causes_no_serialization_failure(start_cluster):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(*SETUP)
    writer = cluster.open_connection()
    writer.execute("SET lock_timeout = '200ms'")
    for opening, fetch in [
        (f"DECLARE c CURSOR WITH HOLD FOR {QUERY}", ""),
        (f"DECLARE c CURSOR WITH HOLD FOR {QUERY}", "FETCH c"),
        (f"DECLARE c SCROLL CURSOR FOR {QUERY}", "FETCH ALL c"),
        ("SELECT open_numbers()", "FETCH ALL c"),
    ]:
        connection.execute("CLOSE ALL; UPDATE counters SET n = 0")
        connection.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED; {opening}")
        is_updated = try_execute(writer, "UPDATE counters SET n = n + 1").sqlstate == SUCCESS
        connection.execute(f"{fetch}; COMMIT")
        assert fetch_value(connection, "SELECT n FROM counters") == 3 + is_updated


@pytest.mark.parametrize("level", ["READ COMMITTED", "SERIALIZABLE"])
def test_writing_function_of_held_cursor_sees_later_writes(start_cluster, level):
    connection = start_cluster(node_count=1).execute_setup(*SETUP)
    connection.execute(f"BEGIN ISOLATION LEVEL {level}; DECLARE c CURSOR WITH HOLD FOR {QUERY}")
    connection.execute("UPDATE counters SET n = 10; COMMIT")
    assert fetch_value(connection, "FETCH c") == 11


def test_volatile_function_sees_commit_before_fetch(start_cluster):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        *SETUP,
        "CREATE FUNCTION read_counter() RETURNS int LANGUAGE sql AS 'SELECT n FROM counters'",
    )
    connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
    connection.execute("DECLARE c CURSOR FOR SELECT n, read_counter() FROM counters")
    cluster.open_connection().execute("UPDATE counters SET n = 10")
    assert connection.execute("FETCH c").fetchall() == [(0, 10)]


def test_writing_function_of_plain_cursor_follows_other_writer(start_cluster):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(*SETUP)
    connection.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR {QUERY}")
    cluster.open_connection().execute("UPDATE counters SET n = 10")
    assert fetch_value(connection, "FETCH c") == 11
