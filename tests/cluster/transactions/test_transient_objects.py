"""A transaction that drops the temporary objects which it creates commits its other writes."""

import pytest
from lock_sessions import LockSessions
from outcomes import SUCCESS, fetch_value, try_execute

SCHEMA = "CREATE TABLE users (id serial PRIMARY KEY, name text UNIQUE)"
# Each inserts the user {name}.
SCRIPTS = {
    "on_commit_drop": """
        CREATE TEMP TABLE staged (id serial PRIMARY KEY, name text UNIQUE) ON COMMIT DROP;
        TRUNCATE staged; INSERT INTO staged (name) VALUES ('old'); TRUNCATE staged;
        INSERT INTO staged (name) VALUES ('{name}'); CREATE INDEX ON staged (lower(name));
        ANALYZE staged;
        INSERT INTO users (name) SELECT name FROM staged""",
    "dropped_objects": """
        CREATE TYPE pg_temp.kind AS ENUM ('new');
        CREATE TEMP TABLE staged AS SELECT '{name}' AS name, 'new'::kind;
        SAVEPOINT s; CREATE TEMP TABLE undone AS SELECT 1; ROLLBACK TO s;
        CREATE TEMP VIEW names AS SELECT name FROM staged;
        INSERT INTO users (name) TABLE names;
        DROP TABLE staged CASCADE; DROP TYPE kind""",
}


def list_names(sessions):
    return [name for (name,) in sessions.fetch_rows("SELECT name FROM users ORDER BY 1")]


@pytest.fixture
def sessions(create_cluster):
    """Uses a new cluster: the removal of an earlier test's temporary schema would conflict."""
    lock_sessions = LockSessions(create_cluster(node_count=3).initialize_cluster())
    lock_sessions.create_schema(SCHEMA)
    yield lock_sessions
    lock_sessions.close_connections()


def test_block_passes_independent_migration(sessions):
    script = SCRIPTS["dropped_objects"]
    block = sessions.open_connection(0, f"BEGIN; {script.format(name='a')}")
    sessions.open_connection(1, "CREATE TABLE later AS SELECT 1 AS n")
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE later") == [(1,)]
    assert list_names(sessions) == ["a"]


def test_blocks_conflict_on_permanent_rows(sessions):
    script = SCRIPTS["dropped_objects"]
    blocks = [sessions.open_connection(n, f"BEGIN; {script.format(name='a')}") for n in (0, 1)]
    assert [try_execute(block, "COMMIT").sqlstate for block in blocks] == [SUCCESS, "40001"]
    assert list_names(sessions) == ["a"]


@pytest.mark.parametrize(
    ("change", "query"),
    [
        ("CREATE TABLE kept AS SELECT 7", "TABLE kept"),
        ("ALTER TABLE users ADD n int DEFAULT 7", "SELECT n FROM users"),
        ("COMMENT ON TABLE users IS '7'", "SELECT obj_description('users'::regclass)::int"),
    ],
    ids=["table", "column", "comment"],
)
def test_other_change_of_the_block_commits(sessions, change, query):
    script = SCRIPTS["on_commit_drop"].format(name="a")
    sessions.open_connection(0, f"BEGIN; {script}; {change}; COMMIT")
    assert sessions.fetch_rows(query) == [(7,)]


def test_later_sequence_has_no_current_value(sessions):
    connection = sessions.open_connection(
        0, "CREATE TEMP SEQUENCE numbers; SELECT nextval('numbers'); DROP SEQUENCE numbers"
    )
    connection.execute("CREATE SEQUENCE s0; CREATE SEQUENCE s1")
    for name in ["s0", "s1"]:
        assert try_execute(connection, f"SELECT currval('{name}')").sqlstate == "55000"


@pytest.mark.parametrize("kept_row_count", [1, 3000], ids=["direct_commit", "staged_commit"])
def test_large_table_leaves_only_permanent_rows(sessions, kept_row_count):
    connection = sessions.open_connection(0, "CREATE TABLE kept (n int, padding text)")
    connection.execute(
        f"""BEGIN; CREATE TEMP TABLE staged ON COMMIT DROP AS
              SELECT n, repeat('x', 1000) FROM generate_series(1, 3000) n;
            INSERT INTO kept SELECT * FROM staged WHERE n <= {kept_row_count}; COMMIT"""
    )
    connection.execute("CREATE TABLE later (n int)")
    assert fetch_value(connection, "SELECT count(*) FROM later") == 0
    assert sessions.fetch_rows("SELECT count(*) FROM kept") == [(kept_row_count,)]
