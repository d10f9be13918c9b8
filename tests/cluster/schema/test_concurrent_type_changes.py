"""Changes of row types and domains beside writers, procedures and online rewrites."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from outcomes import SUCCESS, fetch_value, start_blocked_statement, try_execute

ROW_COUNT = 20_000
# It is in no document, and takes about 0.1 ms for each row.
SLOW_KEY = "md5(repeat(id::text, 8000))"
TO_SIZE = f"jsonb_populate_record(NULL::size, document - {SLOW_KEY})"
TO_TIMESTAMP = (
    f"ALTER seconds TYPE timestamptz USING to_timestamp(seconds + 0 * length({SLOW_KEY}))"
)
REPLACE_WIDTH = "ALTER TYPE size DROP ATTRIBUTE width, ADD ATTRIBUTE depth int"


@pytest.fixture
def connections(shared_cluster):
    """Three sessions of one node, and an empty schema public."""
    node = shared_cluster.find_sequencer()
    with node.open_connection() as a, node.open_connection() as b, node.open_connection() as c:
        a.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        a.execute("GRANT USAGE ON SCHEMA public TO PUBLIC")
        yield a, b, c


@pytest.mark.parametrize(
    ("action", "statement", "condition"),
    [
        pytest.param(
            f"ALTER document TYPE size USING {TO_SIZE}",
            REPLACE_WIDTH,
            "SELECT bool_and((document).height = 7) FROM t",
            id="new_type_changes",
        ),
        pytest.param(
            f"ALTER document TYPE jsonb USING to_jsonb({TO_SIZE})",
            REPLACE_WIDTH,
            "SELECT count(DISTINCT document ? 'depth') = 1 FROM t",
            id="type_of_conversion_changes",
        ),
        pytest.param(
            f"ALTER document TYPE length USING ({TO_SIZE}).width",
            "ALTER DOMAIN length ADD CHECK (VALUE > 0)",
            "SELECT bool_and(document > 0) FROM t",
            id="new_domain_gets_check",
        ),
        pytest.param(
            TO_TIMESTAMP,
            "CREATE TABLE history AS SELECT t AS old_row FROM t WHERE id = 1",
            "SELECT (old_row).seconds = to_timestamp(1) FROM history",
            id="row_type_is_stored",
        ),
        pytest.param(
            TO_TIMESTAMP,
            "CREATE FUNCTION get_max() RETURNS text RETURN (SELECT max(seconds)::text FROM t)",
            "SELECT false",
            id="routine_reads_column",
        ),
        pytest.param(
            f"ADD digest text DEFAULT {SLOW_KEY.replace('id', 'floor(random() * 9e4)')}",
            "CREATE TABLE u (id int); CREATE UNIQUE INDEX ON u ((ROW(id, NULL, 1)::t));"
            " INSERT INTO u VALUES (1)",
            "SELECT false",
            id="index_uses_row_type",
        ),
    ],
)
def test_online_rewrite_excludes_dependent_change(connections, action, statement, condition):
    """One statement is refused, unless the rewrite ends first and `condition` holds."""
    connection, migrator, _ = connections
    connection.execute(
        "CREATE DOMAIN length AS int; CREATE TYPE size AS (width length, height int);"
        " CREATE TABLE t (id int PRIMARY KEY, document jsonb, seconds bigint);"
        " INSERT INTO t SELECT g, jsonb_build_object('width', g - 2, 'height', 7), g"
        f" FROM generate_series(1, {ROW_COUNT}) g"
    )
    progress = "SELECT max(heap_tuples_scanned) > 0 FROM pg_stat_progress_cluster"
    columns = "SELECT sum(atttypid::bigint) FROM pg_attribute WHERE attrelid = 't'::regclass"
    old_columns = fetch_value(connection, columns)
    with ThreadPoolExecutor(1) as executor:
        rewrite = executor.submit(try_execute, migrator, f"ALTER TABLE t {action}")
        wait_until(lambda: rewrite.done() or fetch_value(connection, progress), "rows are copied")
        outcome = try_execute(connection, f"{statement}; {columns}")
    sqlstates = {outcome.sqlstate, rewrite.result().sqlstate}
    if sqlstates == {SUCCESS}:
        has_overlapped = outcome.rows == [(old_columns,)]
        assert fetch_value(connection, condition) or not has_overlapped
    else:
        assert SUCCESS in sqlstates and sqlstates < {SUCCESS, "0A000", "23514", "42846"}


@pytest.mark.sanitizer
def test_domain_check_waits_for_writer_that_copies_a_value(connections):
    connection, writer, migrator = connections
    connection.execute(
        "CREATE DOMAIN grams AS int; CREATE TABLE t (id int PRIMARY KEY, weight grams);"
        " CREATE TABLE archive (LIKE t); INSERT INTO t VALUES (1, -1)"
    )
    writer.execute("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO archive TABLE t")
    connection.execute("UPDATE t SET weight = 1")
    change = start_blocked_statement(
        connection, migrator, "ALTER DOMAIN grams ADD CHECK (VALUE > 0)"
    )
    writer.execute("COMMIT")
    assert change.result().sqlstate == "23514"


def test_domain_check_in_block_locks_out_writers(connections):
    connection, writer, migrator = connections
    connection.execute(
        "CREATE DOMAIN grams AS int; CREATE TABLE t (id int PRIMARY KEY, weight grams);"
        " INSERT INTO t VALUES (1, 1)"
    )
    migrator.execute("BEGIN; ALTER DOMAIN grams ADD CHECK (VALUE > 0)")
    write = start_blocked_statement(connection, writer, "UPDATE t SET weight = -2")
    migrator.execute("COMMIT")
    assert write.result().sqlstate == "23514"


@pytest.mark.sanitizer
def test_procedure_keeps_its_rows_while_another_session_drops_a_column(connections):
    connection, caller, _ = connections
    connection.execute(
        "CREATE TABLE accounts (id int PRIMARY KEY, legacy int, balance int, fee int);"
        " INSERT INTO accounts VALUES (1, 999, 50, 5), (2, 999, 60, 6);"
        " CREATE TABLE copies (id int, balance int); SELECT pg_advisory_lock(1)"
    )
    block = """DO $$ DECLARE batch accounts[]; account accounts; BEGIN
      SELECT array_agg(a) INTO batch FROM accounts a;
      FOR account IN SELECT * FROM accounts ORDER BY id LOOP
        COMMIT;
        PERFORM pg_advisory_xact_lock(1);
        COMMIT;
        INSERT INTO copies VALUES (account.id, account.balance);
      END LOOP;
      INSERT INTO copies SELECT id, balance FROM unnest(batch);
    END $$"""
    call = start_blocked_statement(connection, caller, block)
    connection.execute("ALTER TABLE accounts DROP legacy")
    connection.execute("SELECT pg_advisory_unlock(1)")
    assert call.result().sqlstate == SUCCESS, call.result()
    rows = connection.execute("SELECT * FROM copies ORDER BY id").fetchall()
    assert rows == [(1, 50), (1, 50), (2, 60), (2, 60)]
