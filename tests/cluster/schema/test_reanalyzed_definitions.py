"""A schema change that resolves a stored definition again leaves its meaning, and runs no code."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute


def test_new_default_redirects_no_call_of_standard_body(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE FUNCTION label(a numeric) RETURNS text RETURN 'one'",
        "CREATE FUNCTION label(a int, b int) RETURNS text RETURN 'two'",
        "CREATE FUNCTION get_both() RETURNS text RETURN label(1) || label(1, 1)",
        "CREATE FUNCTION get_second() RETURNS text RETURN label(1, 1)",
    )
    replace = "CREATE OR REPLACE FUNCTION label(a int, b int DEFAULT 1) RETURNS text RETURN 'two'"
    assert try_execute(connection, replace).sqlstate == "0A000"
    assert fetch_value(connection, "SELECT get_both()") == "onetwo"
    connection.execute("DROP FUNCTION get_both")
    assert try_execute(connection, replace).sqlstate == SUCCESS


def test_like_runs_no_check_of_stored_literal(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        """CREATE FUNCTION mark() RETURNS bool
           RETURN set_config('application_name', 'marked', false) IS NOT NULL""",
        "CREATE DOMAIN code AS int CHECK (mark()); CREATE TYPE label AS (code code)",
        "CREATE TABLE labels (body text DEFAULT '(1)'::label CHECK (body <> '(2)'::label::text))",
        "SET application_name = unmarked",
        "CREATE TABLE old_labels (LIKE labels INCLUDING ALL)",
    )
    assert fetch_value(connection, "SHOW application_name") == "unmarked"


@pytest.mark.parametrize(
    ("condition", "expected_sqlstate"),
    [
        ("(id << 31) < 0", "23514"),
        ("is_narrow(id)", "23514"),
        ("pg_typeof(id) = 'int'::regtype", "23514"),
        ("(id << 1) > 0", SUCCESS),
        ("id + 1 > 0", SUCCESS),
    ],
)
def test_widening_validates_check_that_changes_its_meaning(sessions, condition, expected_sqlstate):
    sessions.create_schema(
        f"""CREATE FUNCTION is_narrow(int) RETURNS bool RETURN true;
        CREATE FUNCTION is_narrow(bigint) RETURNS bool RETURN false;
        CREATE TABLE codes (id int PRIMARY KEY CHECK ({condition})); INSERT INTO codes VALUES (1)"""
    )
    outcome = try_execute(sessions.open_connection(), "ALTER TABLE codes ALTER id TYPE bigint")
    assert outcome.sqlstate == expected_sqlstate


@pytest.mark.parametrize(
    ("body", "expected_sqlstates"),
    [
        ("BEGIN ATOMIC SELECT s FROM sacks s; END", ["2BP01", SUCCESS]),
        ("LANGUAGE sql AS 'SELECT s FROM sacks s'", [SUCCESS, "42804"]),
    ],
    ids=["standard_body", "quoted_body"],
)
def test_dropped_column_shifts_no_returned_field(sessions, body, expected_sqlstates):
    sessions.create_schema(
        f"""CREATE TABLE sacks AS SELECT 1 AS id, 2 AS weight, 3 AS fee;
        CREATE FUNCTION list_sacks() RETURNS TABLE (id int, weight int, fee int) {body}"""
    )
    connection = sessions.open_connection()
    assert fetch_value(connection, "SELECT fee FROM list_sacks()") == 3
    statements = ["ALTER TABLE sacks DROP weight", "SELECT * FROM list_sacks()"]
    assert [try_execute(connection, each).sqlstate for each in statements] == expected_sqlstates


@pytest.mark.known_bug("a function's anonymous whole row in a view follows its result type")
def test_row_with_ordinality_in_view_keeps_its_fields(sessions):
    sessions.create_schema(
        """CREATE TYPE pair AS (a int, b int);
        CREATE FUNCTION make_pair() RETURNS pair RETURN ROW(7, 2)::pair;
        CREATE VIEW pairs AS SELECT x::text FROM make_pair() WITH ORDINALITY x;
        ALTER TYPE pair ADD ATTRIBUTE c int"""
    )
    assert sessions.fetch_rows("TABLE pairs") == [("(7,2,1)",)]
