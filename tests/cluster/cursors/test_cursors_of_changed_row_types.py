"""A cursor's composite type gains a field after its DECLARE, in the same block."""

import pytest
from outcomes import SUCCESS, try_execute

DECLARE = "DECLARE c SCROLL CURSOR FOR SELECT make_row() v FROM generate_series(1, 3)"
ADD_FIELD = "CREATE TYPE y AS ENUM ('p', 'q'); ALTER TYPE t ADD ATTRIBUTE b y"


@pytest.fixture
def connection(start_cluster):
    return start_cluster(node_count=1).execute_setup(
        """CREATE TYPE t AS (a int);
           CREATE FUNCTION make_row() RETURNS t LANGUAGE plpgsql
           AS $$DECLARE r t; BEGIN EXECUTE 'SELECT 1, ''q''::y' INTO r; RETURN r; END$$""",
        "BEGIN",
    )


@pytest.mark.parametrize(
    "end", [pytest.param("ROLLBACK TO", id="undone"), pytest.param("RELEASE", id="control")]
)
def test_field_keeps_its_label(connection, end):
    connection.execute(f"{DECLARE}; SAVEPOINT s; {ADD_FIELD}; MOVE 2 c; {end} s")
    connection.execute("CREATE TYPE z AS ENUM ('v', 'w')")
    outcome = try_execute(connection, "FETCH FIRST c")
    assert outcome.sqlstate != SUCCESS or outcome.rows == [("(1,q)",)], outcome


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(f"{DECLARE}; {ADD_FIELD}", id="later_field"),
        pytest.param(f"{ADD_FIELD}; {DECLARE}", id="control"),
    ],
)
def test_stored_value_keeps_new_field(connection, statements):
    connection.execute(statements)
    connection.execute(
        """CREATE TABLE results (v t);
           DO $$DECLARE c refcursor := 'c'; r record; BEGIN
             FETCH c INTO r; INSERT INTO results VALUES (r.v);
           END$$; COMMIT"""
    )
    assert try_execute(connection, "TABLE results").rows == [("(1,q)",)]


@pytest.mark.known_bug("a table that the undone fetch has created counts as an existing row type")
def test_cursor_survives_rollback_of_its_altered_temporary_table(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        """CREATE TYPE mood AS ENUM ('calm');
           CREATE FUNCTION get_total(a int) RETURNS int LANGUAGE plpgsql AS 'BEGIN
             CREATE TEMP TABLE items (); ALTER TABLE items ADD m mood; DROP TABLE items; RETURN a;
           END'""",
        "BEGIN; DECLARE c CURSOR FOR SELECT get_total(a) FROM generate_series(1, 5) a",
        "SAVEPOINT s; MOVE c; ROLLBACK TO s",
    )
    assert try_execute(connection, "FETCH c").rows == [(2,)]
