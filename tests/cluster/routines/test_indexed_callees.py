"""A function that an index reaches only through a parameter's default cannot be replaced."""

from outcomes import try_execute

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
