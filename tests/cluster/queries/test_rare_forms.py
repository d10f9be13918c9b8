"""Rarely used functions, catalog columns and clauses give PostgreSQL's results."""

import pytest
from outcomes import try_execute

pytestmark = pytest.mark.sanitizer

SCRIPTS = [
    *(
        f"CREATE TABLE t (a int, b int, CHECK ({condition})); ALTER TABLE t DROP a;"
        " INSERT INTO t VALUES (NULL)"
        for condition in ("t IS NOT NULL", "t IS NOT NULL AND a > 0")
    ),
    "SELECT pg_size_pretty(n), pg_size_pretty(-n) FROM unnest("
    "'{0, 10.5, 10239.9, 10240, 10485247, 10485248, 1000000.5, 1e18, 1e30, NaN, Infinity}'"
    "::numeric[]) n",
    "SELECT pg_size_pretty(n) FROM unnest('{-9223372036854775808, 10239, 10752}'::int8[]) n",
    "SELECT variance(n), stddev_pop(n) FROM unnest("
    "ARRAY[0, 3e-500, -3e-500, 4e-500 - 1e-16383, 1e-16383 - 4e-500]) n",
    *(
        f"SELECT make_timestamptz(2027, 1, 9, 10, 0, 0, '{zone}')"
        for zone in ("+16", "2", "+15", "-0830", "+05:30:15", "+1:60", "+x", "UTC+2", "")
    ),
    "CREATE TABLE t (); SELECT has_sequence_privilege('t', 'usage')",
    "CREATE TABLE t (); SELECT has_table_privilege('t', 'usage')",
    "CREATE SEQUENCE s; SELECT has_sequence_privilege('s', 'insert')",
    "CREATE SEQUENCE s; SELECT has_sequence_privilege('s', 'usage')",
    "SELECT has_schema_privilege('public', 'select')",
    *(
        f"""CREATE TABLE t (a int PRIMARY KEY CHECK (a > 0)); CREATE INDEX ON t (a);
            COMMENT ON INDEX t_a_idx IS 'index'; COMMENT ON INDEX t_pkey IS 'key';
            COMMENT ON CONSTRAINT t_a_check ON t IS 'check'; CREATE TABLE u (LIKE t {options});
            SELECT description FROM pg_description
            WHERE description IN ('index', 'key', 'check') ORDER BY 1"""
        for options in ("INCLUDING ALL", "INCLUDING ALL EXCLUDING COMMENTS")
    ),
    "SELECT name, setting FROM pg_settings WHERE name LIKE 'enable%' ORDER BY 1",
    "SELECT to_regproc('no_such_function')",
    """CREATE TABLE t (a int CHECK (a > 0) NO INHERIT, b int CHECK (b > 0));
       ALTER TABLE t ADD CHECK (a < b) NO INHERIT NOT VALID;
       SELECT connoinherit, pg_get_constraintdef(oid) FROM pg_constraint
       WHERE conrelid = 't'::regclass ORDER BY conname""",
    """CREATE TABLE t (a int); CREATE INDEX ON t (abs(a), abs(-a), (a + 1), a, a);
       ALTER TABLE t RENAME a TO b; CREATE TABLE u (LIKE t INCLUDING ALL);
       SELECT attrelid::regclass::text, attname FROM pg_attribute JOIN pg_index
       ON attrelid = indexrelid WHERE indrelid IN ('t'::regclass, 'u'::regclass)
       ORDER BY 1, attnum""",
    """SAVEPOINT s; SET LOCAL app.route = 'north'; ROLLBACK TO s;
       SELECT current_setting('app.route', true), current_setting('app.other', true)""",
    """CREATE TYPE size AS ENUM ('small');
       SELECT format_type(typarray, -1), typarray::regtype::text, '_size'::regtype = typarray,
       format_type(4000000, -1), format_type(4000001, -1), 4000001::regtype::text
       FROM pg_type WHERE typname = 'size'""",
]


def run_script(connection, script):
    connection.execute("BEGIN")
    outcome = try_execute(connection, script)
    connection.execute("ROLLBACK")
    return outcome.sqlstate, outcome.rows


def test_results_match_postgresql(compared_connections):
    actual, expected = (
        {script: run_script(connection, script) for script in SCRIPTS}
        for connection in compared_connections
    )
    assert actual == expected


def test_builtin_function_is_not_reported_as_absent(compared_connections):
    assert run_script(compared_connections[0], "SELECT to_regproc('now')") == ("00000", [("now",)])
    assert run_script(compared_connections[0], "SELECT to_regproc('timeofday')") == ("0A000", [])


def test_separate_statements_match_postgresql(compared_connections):
    statements = [
        "CREATE TABLE labels (id serial, size smallint)",
        "INSERT INTO labels (size) VALUES (70000)",
        "INSERT INTO labels (size) VALUES (1), (70000)",
        "INSERT INTO labels (size) VALUES (1) RETURNING id",
        "DROP TABLE labels",
        "PREPARE labels AS SELECT 1;",
        "SELECT statement, from_sql FROM pg_prepared_statements WHERE name = 'labels'",
        "DEALLOCATE labels",
        "SELECT set_config('app.label', 'fragile', true)",
        "SHOW app.label",
    ]
    for statement in statements:
        actual, expected = (try_execute(each, statement) for each in compared_connections)
        assert (actual.sqlstate, actual.rows) == (expected.sqlstate, expected.rows), statement


def test_index_of_whole_row_is_not_dropped_with_a_column(compared_connections):
    """It still enforces uniqueness, also for a row that only now satisfies its predicate."""
    script = "CREATE TABLE t (a int, b int); CREATE UNIQUE INDEX ON t (b) WHERE t IS NOT NULL;"
    duplicate = "ALTER TABLE t DROP a; INSERT INTO t VALUES (1)"
    for connection in compared_connections:
        rows = "INSERT INTO t VALUES (1, 1);"
        assert run_script(connection, f"{script} {rows} ALTER TABLE t DROP a")[0] == "00000"
        assert run_script(connection, f"{script} {rows} {duplicate}")[0] == "23505"
        assert run_script(connection, f"{script} ALTER TABLE t DROP b")[0] == "00000"
    rows = "INSERT INTO t VALUES (NULL, 1);"
    assert run_script(compared_connections[0], f"{script} {rows} {duplicate}")[0] == "23505"
