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


@pytest.mark.parametrize(
    ("source", "expected_texts"),
    [
        ("make_pair() WITH ORDINALITY x", ["(7,2,1)", "(7,2,1)", "(7,2,1)"]),
        ("ROWS FROM (make_pair(), abs(-5)) x", ["(7,2,5)", "(7,2,5)", "(7,2,5)"]),
        (
            "ROWS FROM (make_pair(), make_pair()) x (p, q, r)",
            ["(7,2,7,2)", "(7,2,7,2)", "(7,2,7,2)"],
        ),
        ("make_pair() x", ["(7,2,)", "(7,2,,)", "(7,2,)"]),
    ],
    ids=["ordinality", "rows_from", "aliases", "composite_row"],
)
def test_anonymous_function_row_in_view_gains_no_field(sessions, source, expected_texts):
    sessions.create_schema(
        f"""CREATE TYPE pair AS (a int, b int);
        CREATE TABLE documents AS SELECT '{{"a": 7, "b": 2}}'::json AS body;
        CREATE FUNCTION make_pair() RETURNS pair LANGUAGE sql
          AS 'SELECT json_populate_record(NULL::pair, body) FROM documents';
        CREATE VIEW pairs AS SELECT x::text FROM {source}"""
    )
    connection = sessions.open_connection()
    texts = []
    for change in [
        "ADD ATTRIBUTE c int",
        "ADD ATTRIBUTE d int",
        "DROP ATTRIBUTE c",
    ]:
        connection.execute(f"ALTER TYPE pair {change}")
        texts.append(fetch_value(connection, "TABLE pairs"))
    assert texts == expected_texts


@pytest.mark.parametrize(
    "source", ["list_items() WITH ORDINALITY x", "ROWS FROM (list_items(), abs(-5)) x"]
)
def test_view_depends_on_fields_of_anonymous_function_row(sessions, source):
    sessions.create_schema(
        f"""CREATE TABLE items AS SELECT 0 AS obsolete, 100 AS price, 3 AS stock;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'TABLE items';
        CREATE VIEW report AS SELECT (x).price FROM (SELECT x FROM {source}) s"""
    )
    connection = sessions.open_connection()
    assert try_execute(connection, "ALTER TABLE items DROP obsolete").sqlstate == "2BP01"
    assert try_execute(connection, "ALTER TABLE items ALTER price TYPE text").sqlstate == "0A000"
    assert fetch_value(connection, "TABLE report") == 100
    connection.execute("ALTER TABLE items DROP obsolete CASCADE")
    assert try_execute(connection, "TABLE report").sqlstate == "42P01"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT (ROW(p.*, 7, 8, 9)).f2 FROM parcels p",
        "SELECT (ROW(p.*)).f2 FROM parcels p",
        "SELECT (ROW((p).*, 2, 8, 9)).f3 FROM parcels p",
        "SELECT (ROW(j.*)).f4 FROM (parcels CROSS JOIN parcels b) j",
        "SELECT (ROW(r.*, 2, 8, 9)).f3 FROM list_parcels() r",
        "SELECT (ROW((list_parcels()).*, 2, 8, 9)).f3",
    ],
    ids=["constants", "plain", "parenthesized", "join", "function", "call"],
)
def test_standard_body_selects_its_field_after_star(sessions, query):
    sessions.create_schema(
        f"""CREATE TABLE parcels AS SELECT 1 AS id, 2 AS weight;
        CREATE FUNCTION list_parcels() RETURNS SETOF parcels LANGUAGE sql AS 'TABLE parcels';
        CREATE FUNCTION get_value() RETURNS int RETURN ({query})"""
    )
    connection = sessions.open_connection()
    assert fetch_value(connection, "SELECT get_value()") == 2
    connection.execute("ALTER TABLE parcels ADD fee int DEFAULT 5")
    assert fetch_value(connection, "SELECT get_value()") == 2


@pytest.mark.parametrize(
    ("source", "expected_text"),
    [
        ("list_items() WITH ORDINALITY x", "(100,1)"),
        ("ROWS FROM (list_items(), abs(-5)) x", "(100,5)"),
        ("ROWS FROM (list_items(), list_items()) x (p)", "(100,100)"),
        ("list_items() x", "(100,55)"),
    ],
    ids=["ordinality", "rows_from", "aliases", "composite_row"],
)
def test_anonymous_function_row_in_standard_body_gains_no_field(sessions, source, expected_text):
    sessions.create_schema(
        f"""CREATE TABLE items AS SELECT 100 AS price;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'TABLE items';
        CREATE FUNCTION get_row() RETURNS text RETURN (SELECT x::text FROM {source});
        ALTER TABLE items ADD fee int DEFAULT 55"""
    )
    assert sessions.fetch_rows("SELECT get_row()") == [(expected_text,)]
