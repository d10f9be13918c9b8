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
