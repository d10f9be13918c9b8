"""A schema change that resolves a stored definition again leaves its meaning, and runs no code."""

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
