"""A READ COMMITTED block that changes the schema certifies all its earlier reads."""

import pytest
from lock_sessions import BEGIN
from outcomes import SUCCESS, try_execute

SCHEMA = """
    CREATE TABLE old_scans (id int PRIMARY KEY, n int);
    CREATE TABLE new_scans (id int PRIMARY KEY, n int);
    CREATE TABLE probes (id int);
    INSERT INTO old_scans VALUES (0, 0), (1, 0);"""
FINISH = "DROP TABLE old_scans; COMMIT"


@pytest.mark.parametrize("is_changed", [True, False], ids=["changed", "control"])
def test_migration_certifies_cursor_of_writing_routine(sessions, is_changed):
    sessions.create_schema(SCHEMA)
    migration = sessions.begin_block(
        0,
        """DO $$ DECLARE c refcursor := 'scans'; BEGIN
             INSERT INTO probes VALUES (1);
             OPEN c FOR SELECT id FROM old_scans ORDER BY id;
             MOVE c;
           END $$;
           FETCH ALL scans; CLOSE scans""",
    )
    sessions.open_connection(0, f"INSERT INTO old_scans SELECT 2 WHERE {is_changed}")
    assert try_execute(migration, FINISH).sqlstate == ("40001" if is_changed else SUCCESS)


@pytest.mark.parametrize(
    ("copy", "row_count"),
    [
        ("INSERT INTO new_scans TABLE old_scans", 0),
        ("INSERT INTO new_scans SELECT * FROM old_scans WHERE id = -1", 0),
        ("SELECT sum(n) FROM old_scans", 300_000),
    ],
    ids=["range", "key", "large_scan"],
)
def test_long_migration_certifies_inserted_and_deleted_row(sessions, copy, row_count):
    sessions.create_schema(
        f"{SCHEMA} INSERT INTO old_scans SELECT generate_series(2, {row_count}), 0"
    )
    migration, writer = sessions.begin_block(0), sessions.open_connection(0)
    row_id = row_count or -1
    writer.execute(f"DELETE FROM old_scans WHERE id = {row_id}")
    for _ in range(6):
        migration.execute("SELECT count(*) FROM new_scans")
        writer.execute("INSERT INTO probes VALUES (1)")
    writer.execute(f"INSERT INTO old_scans VALUES ({row_id}, 1)")
    migration.execute(copy)
    writer.execute(f"DELETE FROM old_scans WHERE id = {row_id}")
    assert try_execute(migration, FINISH).sqlstate == "40001"


def test_migration_certifies_read_of_row_that_it_later_writes(sessions):
    sessions.create_schema(SCHEMA)
    migration = sessions.begin_block(
        0, "INSERT INTO new_scans SELECT * FROM old_scans WHERE id = 1"
    )
    sessions.open_connection(0, "UPDATE old_scans SET n = 5 WHERE id = 1")
    migration.execute("DELETE FROM old_scans WHERE id = 1")
    assert try_execute(migration, "ALTER TABLE new_scans ADD note text; END").sqlstate == "40001"


SWAP = """ALTER TABLE probes RENAME TO old_probes; CREATE TABLE probes (id int);
          INSERT INTO probes VALUES (2)"""
RELOAD = "TRUNCATE probes; INSERT INTO probes VALUES (2)"
REPLACEMENTS = pytest.mark.parametrize(
    "change",
    [SWAP, RELOAD, "TRUNCATE new_scans; CREATE TABLE other ()"],
    ids=["swap", "reload", "control"],
)


@REPLACEMENTS
@pytest.mark.parametrize(
    "query",
    [
        "TABLE probes",
        "SELECT count_probes()",
        "DECLARE c CURSOR FOR TABLE probes; FETCH c; CLOSE c",
        "DO 'BEGIN ASSERT NOT EXISTS (TABLE probes); END'",
        "DO 'BEGIN PERFORM FROM probes; PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN END'",
    ],
    ids=["query", "function", "cursor", "do_block", "handler"],
)
def test_migration_certifies_storage_of_queried_table(sessions, query, change):
    sessions.create_schema(
        f"""{SCHEMA} CREATE FUNCTION count_probes() RETURNS bigint STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count(*) FROM probes); END'"""
    )
    migration = sessions.begin_block(0, query)
    sessions.open_connection(0, change)

    outcome = try_execute(migration, "DROP TABLE probes; COMMIT")

    assert outcome.sqlstate == ("40001" if "probes" in change else SUCCESS)


@REPLACEMENTS
def test_block_without_schema_change_ignores_replaced_table(sessions, change):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, "TABLE probes")
    sessions.open_connection(0, change)
    assert try_execute(block, "INSERT INTO old_scans VALUES (2); COMMIT").sqlstate == SUCCESS


def test_migration_indexes_table_that_it_has_queried(sessions):
    """The table is large enough for an online build."""
    sessions.create_schema(f"{SCHEMA} INSERT INTO old_scans SELECT generate_series(2, 50000), 0")
    migration = sessions.begin_block(0, "SELECT FROM old_scans WHERE id = 0")
    sessions.open_connection(0, "INSERT INTO probes VALUES (1)")
    assert try_execute(migration, "CREATE INDEX ON old_scans (n); COMMIT").sqlstate == SUCCESS


def make_padding_script(table):
    """The table then exceeds the 256 KiB above which an index is built online."""
    return f"""ALTER TABLE {table} ADD padding text; INSERT INTO {table} (id, padding)
               SELECT n, repeat('x', 1000) FROM generate_series(2, 400) n"""


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT FROM old_scans LIMIT 0",
        "EXPLAIN TABLE old_scans",
        "UPDATE old_scans SET n = 1 WHERE false",
        "DO 'BEGIN PERFORM FROM old_scans WHERE false; END'",
    ],
    ids=["limit", "explain", "update", "do_block"],
)
def test_index_is_built_online_after_statement_that_read_no_row(sessions, statement):
    sessions.create_schema(f"{SCHEMA} {make_padding_script('old_scans')}")
    migration = sessions.begin_block(0, statement)
    writer = sessions.open_connection(0, "INSERT INTO old_scans VALUES (-1, 7)")
    migration.execute("CREATE INDEX ON old_scans (n)")

    query = "SELECT count(*) FROM pg_index WHERE indrelid = 'old_scans'::regclass"
    assert sessions.fetch_rows(query) == [(2,)]
    assert try_execute(migration, "COMMIT").sqlstate == SUCCESS
    assert writer.execute("SELECT id FROM old_scans WHERE n = 7").fetchall() == [(-1,)]


def test_online_index_hides_no_reload_of_queried_table(sessions):
    sessions.create_schema(SCHEMA)
    migration = sessions.begin_block(0, "TABLE probes")
    sessions.open_connection(0, f"TRUNCATE probes; {make_padding_script('probes')}")
    assert try_execute(migration, "CREATE INDEX ON probes (id); COMMIT").sqlstate == "40001"


@pytest.mark.parametrize("is_changed", [True, False], ids=["changed", "control"])
@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_truncation_of_empty_table_certifies_queries(sessions, level, is_changed):
    sessions.create_schema(SCHEMA)
    block = sessions.open_connection(0, f"BEGIN ISOLATION LEVEL {level}; TABLE old_scans")
    sessions.open_connection(0, f"INSERT INTO old_scans SELECT 2 WHERE {is_changed}")

    outcome = try_execute(block, "TRUNCATE new_scans; INSERT INTO new_scans VALUES (0); COMMIT")

    assert outcome.sqlstate == ("40001" if is_changed else SUCCESS)


@pytest.mark.parametrize(
    "truncation",
    ["TRUNCATE scratch", "SAVEPOINT s; TRUNCATE new_scans; ROLLBACK TO s"],
    ids=["temporary", "rolled_back"],
)
def test_private_truncation_certifies_no_query(sessions, truncation):
    sessions.create_schema(SCHEMA)
    block = sessions.open_connection(0, "CREATE TEMPORARY TABLE scratch (id int)")
    block.execute(f"{BEGIN}; TABLE old_scans")
    sessions.open_connection(0, "INSERT INTO old_scans VALUES (2)")
    outcome = try_execute(block, f"{truncation}; INSERT INTO probes VALUES (0); COMMIT")
    assert outcome.sqlstate == SUCCESS


@pytest.mark.parametrize("is_changed", [True, False], ids=["changed", "control"])
@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE IF NOT EXISTS probes ()",
        "DROP FUNCTION IF EXISTS missing",
        "SAVEPOINT s; TRUNCATE old_scans; ROLLBACK TO s",
        "DO 'BEGIN CREATE TABLE probes (); EXCEPTION WHEN duplicate_table THEN END'",
    ],
    ids=["existing", "missing", "rolled_back", "handled"],
)
def test_queries_after_schema_statement_without_effect_are_certified(
    sessions, statement, is_changed
):
    """The block has kept its snapshot, so the query misses the other commit."""
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, statement)
    sessions.open_connection(0, f"INSERT INTO probes SELECT 1 WHERE {is_changed}")
    block.execute("TABLE probes")

    outcome = try_execute(block, "INSERT INTO new_scans VALUES (0); COMMIT")

    assert outcome.sqlstate == ("40001" if is_changed else SUCCESS)


def test_block_keeps_its_level_after_dropping_a_missing_table(sessions):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, "DROP TABLE IF EXISTS missing")
    expected_count = len(block.execute("TABLE probes").fetchall()) + 1
    sessions.open_connection(0, "INSERT INTO probes SELECT 1")
    assert len(block.execute("TABLE probes").fetchall()) == expected_count
    assert try_execute(block, "INSERT INTO new_scans VALUES (0); COMMIT").sqlstate == SUCCESS
