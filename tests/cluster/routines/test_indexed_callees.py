"""A function that an index reaches indirectly cannot be replaced, and any other one can."""

import pytest
from outcomes import SUCCESS, try_execute

ATTRIBUTES = "RETURNS int IMMUTABLE LANGUAGE sql AS"


def test_function_in_default_of_indexed_callee_cannot_change(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        f"CREATE FUNCTION get_offset() {ATTRIBUTES} 'SELECT 1'",
        f"CREATE FUNCTION add_offset(a int, b int = get_offset()) {ATTRIBUTES} 'SELECT a + b'",
        f"CREATE FUNCTION make_key(a int) {ATTRIBUTES} 'SELECT add_offset(a)'",
        "CREATE TABLE items (number int)",
        "CREATE UNIQUE INDEX ON items (make_key(number))",
        "INSERT INTO items VALUES (5)",
    )
    replacement = f"CREATE OR REPLACE FUNCTION get_offset() {ATTRIBUTES} 'SELECT 2'"

    assert try_execute(connection, replacement).sqlstate == "2BP01"
    assert try_execute(connection, "INSERT INTO items VALUES (5)").sqlstate == "23505"


@pytest.mark.parametrize(
    ("name", "expression", "expected_sqlstate"),
    [
        ("track", "'invalid tracking code'", SUCCESS),
        ("track", "format('invalid tracking code %s', a)", SUCCESS),
        ("track", "'backtrack track_1'", SUCCESS),
        ("track", "'tracking SELECT TRACK(1)'", "2BP01"),
        ("track", "$q$track(1)$q$", "2BP01"),
        ("track", r"E'SELECT\ntrack(1)'", "2BP01"),
        ("track", "format('SELECT %strack(1)', 'public.')", "2BP01"),
        ("t" * 63, f"'SELECT {'t' * 63}x(1)'", "2BP01"),
    ],
)
def test_string_constant_protects_only_whole_name(
    start_cluster, name, expression, expected_sqlstate
):
    """EXECUTE could run a string constant of the indexed function."""
    connection = start_cluster(node_count=1).execute_setup(
        f"CREATE FUNCTION {name}(int) {ATTRIBUTES} 'SELECT 1'",
        f"CREATE FUNCTION make_key(a int) {ATTRIBUTES} $$SELECT length({expression})$$",
        "CREATE TABLE items (number int)",
        "CREATE INDEX ON items (make_key(number))",
    )
    replacement = f"CREATE OR REPLACE FUNCTION {name}(int) {ATTRIBUTES} 'SELECT 2'"
    assert try_execute(connection, replacement).sqlstate == expected_sqlstate


@pytest.mark.known_bug("a name in an indexed function protects that name in every schema")
def test_index_of_another_role_protects_no_inaccessible_function(start_cluster):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE USER guest PASSWORD 'password'",
        "CREATE SCHEMA private",
        f"CREATE FUNCTION private.track() {ATTRIBUTES} 'SELECT 1'",
    )
    guest = cluster.open_connection(user="guest", password="password")
    guest.execute(f"CREATE FUNCTION pg_temp.f(int) {ATTRIBUTES} $$SELECT length('track')$$")
    guest.execute("CREATE TEMP TABLE items (number int)")
    guest.execute("CREATE INDEX ON items (pg_temp.f(number))")
    assert try_execute(connection, "DROP FUNCTION private.track").sqlstate == SUCCESS
