"""A transaction that only creates and drops temporary functions commits no schema change."""

import pytest
from outcomes import SUCCESS, try_execute


def make_script(name):
    """Inserts the user `name` as Sequelize's findOrCreate does."""
    return f"""
        SELECT id FROM users WHERE name = '{name}' LIMIT 1;
        CREATE OR REPLACE FUNCTION pg_temp.add_user(OUT response users, OUT detail text)
          RETURNS record LANGUAGE plpgsql AS $$
          BEGIN INSERT INTO users VALUES (DEFAULT, '{name}') RETURNING * INTO response;
          EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
          END $$;
        SELECT (add_user.response).id, add_user.detail FROM pg_temp.add_user();
        DROP FUNCTION IF EXISTS pg_temp.add_user()"""


def list_names(sessions):
    return [name for (name,) in sessions.fetch_rows("SELECT name FROM users ORDER BY 1")]


@pytest.fixture(autouse=True)
def create_users(sessions):
    sessions.create_schema("CREATE TABLE users (id serial PRIMARY KEY, name text UNIQUE)")


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_concurrent_blocks_commit(sessions, level):
    blocks = [sessions.open_connection(index) for index in (0, 0, 1, 2)]
    names = []
    for round_name in "ab":
        for index, block in enumerate(blocks):
            names.append(f"{round_name}{index}")
            block.execute(f"BEGIN ISOLATION LEVEL {level}; {make_script(names[-1])}")
        assert [try_execute(block, "COMMIT").sqlstate for block in blocks] == [SUCCESS] * 4
    assert list_names(sessions) == names


def test_migration_keeps_objects_with_same_oids(sessions):
    migration = sessions.open_connection(1, "BEGIN")
    for index in range(2):
        migration.execute(f"CREATE TABLE t{index} AS SELECT {index} AS n")
    sessions.open_connection(0, f"BEGIN; {make_script('a')}; COMMIT")

    assert try_execute(migration, "COMMIT").sqlstate == SUCCESS
    assert sessions.fetch_rows("SELECT * FROM t0, t1") == [(0, 1)]
    assert list_names(sessions) == ["a"]


def test_block_passes_independent_migration(sessions):
    block = sessions.open_connection(0, f"BEGIN; {make_script('a')}")
    sessions.open_connection(1, "CREATE TABLE later AS SELECT 1 AS n")
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE later") == [(1,)]
    assert list_names(sessions) == ["a"]


@pytest.mark.parametrize("is_query_first", [True, False], ids=["earlier_query", "later_query"])
def test_read_committed_block_certifies_its_later_queries(sessions, is_query_first):
    """The block keeps its snapshot from CREATE FUNCTION on, and takes no write locks."""
    query = "SELECT count(*) FROM users WHERE name > 'x'"
    block = sessions.begin_block(0, query if is_query_first else "")
    block.execute(make_script("a"))
    sessions.open_connection(1, "INSERT INTO users (name) VALUES ('y')")
    statement = "COMMIT" if is_query_first else f"{query}; COMMIT"
    assert try_execute(block, statement).sqlstate == (SUCCESS if is_query_first else "40001")


def test_blocks_conflict_on_rows(sessions):
    blocks = [sessions.open_connection(index, f"BEGIN; {make_script('a')}") for index in (0, 1)]
    assert [try_execute(block, "COMMIT").sqlstate for block in blocks] == [SUCCESS, "40001"]
    assert list_names(sessions) == ["a"]


@pytest.mark.parametrize(
    ("change", "query"),
    [
        ("CREATE TABLE kept AS SELECT 7", "TABLE kept"),
        ("CREATE FUNCTION get_seven() RETURNS int RETURN 7", "SELECT get_seven()"),
        ("DROP FUNCTION get_old", "SELECT 7 WHERE to_regproc('get_old') IS NULL"),
    ],
    ids=["table", "function", "drop"],
)
def test_other_change_of_the_block_commits(sessions, change, query):
    connection = sessions.open_connection(0, "CREATE FUNCTION get_old() RETURNS int RETURN 0")
    connection.execute(f"BEGIN; {make_script('a')}; {change}; COMMIT")
    connection.execute("DISCARD ALL")
    assert sessions.fetch_rows(query) == [(7,)]


def test_variable_keeps_row_of_table_that_commit_drops(sessions):
    connection = sessions.open_connection(
        0,
        """DO $$ DECLARE saved record; BEGIN
             CREATE TEMP TABLE prices ON COMMIT DROP AS SELECT 1.75 AS price;
             SELECT p INTO saved FROM prices p;
             COMMIT;
             CREATE TEMP TABLE counts (n int) ON COMMIT DROP;
             INSERT INTO users (name) VALUES (to_jsonb(saved.p));
           END $$""",
    )
    connection.execute("DISCARD ALL")
    assert list_names(sessions) == ['{"price": 1.75}']


def test_later_table_does_not_take_described_row_type(sessions):
    connection = sessions.open_connection(0, "SET quorate.read_consistency = linearizable")
    connection.execute("CREATE TEMP TABLE earlier (n int)")
    connection.execute("BEGIN; CREATE TEMP TABLE staged (price numeric) ON COMMIT DROP")
    connection.execute("SELECT s FROM staged s; COMMIT")
    sessions.open_connection(1, "CREATE TABLE later AS SELECT 1 AS id")
    outcome = try_execute(connection, "SELECT l FROM later l")
    connection.execute("DISCARD ALL")
    assert outcome.rows == [("(1)",)], outcome
