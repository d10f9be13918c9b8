"""A transaction that drops every temporary object which it creates commits no schema change."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute

SCHEMA = "CREATE TABLE users (id serial PRIMARY KEY, name text UNIQUE)"
# Each inserts the user {name}. The first follows Sequelize's findOrCreate.
SCRIPTS = {
    "function": """
        SELECT id FROM users WHERE name = '{name}' LIMIT 1;
        CREATE OR REPLACE FUNCTION pg_temp.add_user(OUT response users, OUT detail text)
          RETURNS record LANGUAGE plpgsql AS $$
          BEGIN INSERT INTO users VALUES (DEFAULT, '{name}') RETURNING * INTO response;
          EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
          END $$;
        SELECT (add_user.response).id, add_user.detail FROM pg_temp.add_user();
        DROP FUNCTION IF EXISTS pg_temp.add_user()""",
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
EACH_SCRIPT = pytest.mark.parametrize("script", SCRIPTS.values(), ids=SCRIPTS)


def list_names(sessions):
    return [name for (name,) in sessions.fetch_rows("SELECT name FROM users ORDER BY 1")]


@pytest.fixture(autouse=True)
def create_users(sessions):
    sessions.create_schema(SCHEMA)


@EACH_SCRIPT
@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_concurrent_blocks_commit(sessions, script, level):
    blocks = [sessions.open_connection(index) for index in (0, 0, 1, 2)]
    names = []
    for round_name in "ab":
        for index, block in enumerate(blocks):
            names.append(f"{round_name}{index}")
            block.execute(f"BEGIN ISOLATION LEVEL {level}; {script.format(name=names[-1])}")
        assert [try_execute(block, "COMMIT").sqlstate for block in blocks] == [SUCCESS] * 4
    assert list_names(sessions) == names


@EACH_SCRIPT
def test_migration_keeps_rows_under_same_identifiers(sessions, script):
    migration = sessions.open_connection(1, "BEGIN")
    for index in range(8):
        migration.execute(f"CREATE TABLE t{index} AS SELECT {index} AS n")
    sessions.open_connection(0, f"BEGIN; {script.format(name='a')}; COMMIT")

    assert try_execute(migration, "COMMIT").sqlstate == SUCCESS
    for index in range(8):
        assert sessions.fetch_rows(f"TABLE t{index}") == [(index,)]
    assert list_names(sessions) == ["a"]


@EACH_SCRIPT
def test_block_loses_to_committed_migration(sessions, script):
    block = sessions.open_connection(0, f"BEGIN; {script.format(name='a')}")
    sessions.open_connection(1, "CREATE TABLE later AS SELECT 1 AS n")
    assert try_execute(block, "COMMIT").sqlstate == "40001"
    assert sessions.fetch_rows("TABLE later") == [(1,)]


@EACH_SCRIPT
def test_blocks_conflict_on_permanent_rows(sessions, script):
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
    sessions.open_connection(0, f"BEGIN; {script}; {change}; COMMIT").execute("DISCARD ALL")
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
