"""A cursor returns no value of a type that a rollback to a savepoint has removed."""

import pytest
from outcomes import SUCCESS, try_execute

MOVES = {"client": "MOVE c", "routine": "DO $$DECLARE c refcursor := 'c'; BEGIN MOVE c; END$$"}


@pytest.mark.parametrize("mover", MOVES)
@pytest.mark.parametrize(
    ("statements", "expected_sqlstate"),
    [
        ("SAVEPOINT s; {create}; {move}; ROLLBACK TO s", "34000"),
        ("SAVEPOINT s; {create}; {move}; RELEASE s", SUCCESS),
        ("{create}; SAVEPOINT s; {move}; CREATE TABLE t (); ROLLBACK TO s", SUCCESS),
    ],
    ids=["undone_type", "released", "later_object"],
)
def test_sorted_records_keep_their_types(start_cluster, statements, expected_sqlstate, mover):
    connection = start_cluster(node_count=1).execute_setup(
        """CREATE FUNCTION make_record() RETURNS record LANGUAGE plpgsql
           AS $$DECLARE r record; BEGIN EXECUTE 'SELECT ''q''::y f' INTO r; RETURN r; END$$""",
        "BEGIN",
        """DECLARE c CURSOR FOR SELECT * FROM
           (SELECT make_record() FROM generate_series(1, 3) OFFSET 0) s ORDER BY random()""",
        statements.format(create="CREATE TYPE y AS ENUM ('p', 'q')", move=MOVES[mover]),
        "CREATE TYPE z AS ENUM ('v', 'w')",
    )
    outcome = try_execute(connection, "FETCH c")
    expected_rows = [(("q",),)] if expected_sqlstate == SUCCESS else []
    assert (outcome.sqlstate, outcome.rows or []) == (expected_sqlstate, expected_rows)


@pytest.mark.parametrize(
    ("end", "expected_sqlstate"), [("ROLLBACK TO", "34000"), ("RELEASE", SUCCESS)]
)
def test_cursor_keeps_no_undone_label(start_cluster, end, expected_sqlstate):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TYPE y AS ENUM ('p')",
        "BEGIN; DECLARE c SCROLL CURSOR FOR SELECT enum_last(NULL::y) FROM generate_series(1, 3)",
        f"SAVEPOINT s; ALTER TYPE y ADD VALUE 'q'; MOVE 2 c; {end} s",
    )
    assert try_execute(connection, "MOVE FIRST c").sqlstate == expected_sqlstate


def test_client_cannot_continue_cursor_that_failed_in_routine(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        "BEGIN; DECLARE c SCROLL CURSOR FOR SELECT 1 / (3 - a) FROM generate_series(1, 5) a",
        """DO $$DECLARE c refcursor := 'c'; BEGIN
             MOVE FORWARD 3 IN c; EXCEPTION WHEN division_by_zero THEN
           END$$""",
    )
    assert try_execute(connection, "MOVE FIRST c").sqlstate == "55000"


def test_held_cursor_survives_later_rollback(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE FUNCTION get_row() RETURNS record LANGUAGE sql AS 'SELECT 1, 2'",
        "BEGIN; CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1; DROP FUNCTION pg_temp.f",
        "DECLARE c CURSOR WITH HOLD FOR SELECT get_row(); COMMIT",
        "BEGIN; SELECT 1; SAVEPOINT s; ROLLBACK TO s; COMMIT",
    )
    assert try_execute(connection, "FETCH c").rows == [(("1", "2"),)]


@pytest.mark.parametrize(
    ("result", "body", "query"),
    [
        ("int", "RETURN a", "SELECT get_total(a) FROM {}"),
        ("int", "RETURN a", "SELECT (ARRAY[ROW(get_total(a), 1)])[1]::text FROM {}"),
        ("TABLE (x int, y int)", "RETURN QUERY SELECT a, a", "SELECT x FROM {}, get_total(a)"),
    ],
    ids=["scalar", "row_constructor", "table"],
)
def test_cursor_of_declared_type_survives_rollback_of_its_temporary_table(
    start_cluster, result, body, query
):
    connection = start_cluster(node_count=1).execute_setup(
        f"""CREATE FUNCTION get_total(a int) RETURNS {result} LANGUAGE plpgsql
            AS 'BEGIN CREATE TEMP TABLE items (v int); DROP TABLE items; {body}; END'""",
        f"BEGIN; DECLARE c CURSOR FOR {query.format('generate_series(1, 5) a')}",
        "SAVEPOINT s; MOVE c; ROLLBACK TO s",
    )
    assert try_execute(connection, "FETCH c").rows in ([(2,)], [("(2,1)",)])


def test_cursor_of_polymorphic_fields_survives_rollback_of_its_temporary_table(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        """CREATE FUNCTION get_pair(a anyelement) RETURNS TABLE (x anyelement, y int)
           LANGUAGE plpgsql AS 'BEGIN
             CREATE TEMP TABLE items (v int); DROP TABLE items; RETURN QUERY SELECT a, 1;
           END'""",
        "BEGIN; DECLARE c CURSOR FOR SELECT x FROM generate_series(1, 5) a, get_pair(a)",
        "SAVEPOINT s; MOVE c; ROLLBACK TO s",
    )
    assert try_execute(connection, "FETCH c").rows == [(2,)]
