"""As in PostgreSQL, a deleted row stays deleted even if its indexed function has changed."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import SUCCESS, try_execute

BODY = "RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
SETUP = f"""
CREATE TYPE status AS ENUM ('lost', 'sorted');
CREATE TABLE t (id int PRIMARY KEY, status status);
INSERT INTO t SELECT generate_series(1, 2000), 'sorted';
INSERT INTO t VALUES (0, 'lost');
CREATE SCHEMA active;
CREATE SCHEMA staged;
CREATE FUNCTION active.format_status(x status) {BODY.format("x")};
CREATE FUNCTION staged.format_status(x status) {BODY.format("upper(x::text)")};
CREATE FUNCTION make_key(x status) {BODY.format("active.format_status(x)")};
CREATE INDEX ON t (make_key(status));
"""
CHANGES = {
    "renamed_label": "ALTER TYPE status RENAME VALUE 'lost' TO 'missing'",
    "renamed_schema": "ALTER SCHEMA active RENAME TO retired; ALTER SCHEMA staged RENAME TO active",
    "control": "SELECT 1",
}


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_index_returns_no_deleted_row(create_cluster, change):
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    node.execute_sql(SETUP)
    with node.open_connection() as connection:
        assert try_execute(connection, change).sqlstate == (
            SUCCESS if change == CHANGES["control"] else "2BP01"
        )
        connection.execute("DELETE FROM t WHERE id = 0")
    assert node.execute_sql("SELECT id FROM t WHERE make_key(status) = 'lost'") == []
    assert node.execute_sql("SELECT * FROM t WHERE make_key(status) = 'lost'") == []


def test_stale_entries_of_a_function_that_reads_a_table_are_skipped(create_cluster):
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    node.execute_sql("""
        CREATE TABLE shift AS SELECT 0 AS amount;
        CREATE TABLE t (id int PRIMARY KEY, value int);
        INSERT INTO t SELECT i, 10 * i FROM generate_series(1, 2000) i;
        CREATE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE sql
            AS 'SELECT $1 + amount FROM shift';
        CREATE INDEX ON t (make_key(value))""")
    node.execute_sql("UPDATE shift SET amount = 1")
    node.execute_sql("DELETE FROM t WHERE id = 1; UPDATE t SET value = 21 WHERE id = 2")
    query = "SELECT id FROM t WHERE make_key(value) BETWEEN 0 AND 25"
    assert "t_make_key_idx" in str(node.execute_sql(f"EXPLAIN {query}"))
    assert node.execute_sql(query) == [(2,)]


@pytest.mark.parametrize("kind", ["INDEX", "UNIQUE INDEX"])
def test_scan_by_leading_column_returns_each_current_row_once(create_cluster, kind):
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    node.execute_sql(f"""
        CREATE TABLE shift AS SELECT 0 AS amount;
        CREATE TABLE t (id int PRIMARY KEY, depot int, value int);
        INSERT INTO t SELECT i, i / 4, 10 * i FROM generate_series(0, 3999) i;
        CREATE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE sql
            AS 'SELECT $1 + amount FROM shift';
        CREATE {kind} depots ON t (depot, make_key(value))""")
    node.execute_sql("UPDATE shift SET amount = 1")
    node.execute_sql("""DELETE FROM t WHERE id = 4; UPDATE t SET value = 52 WHERE id = 5;
                        UPDATE t SET depot = 2000 WHERE id = 6""")
    node.execute_sql("DROP TABLE shift")
    repeated_query = """SELECT (SELECT count(*) FROM t WHERE depot = input.depot OFFSET 0)
                        FROM (VALUES (1), (1), (2000)) input (depot)"""
    for query, expected in [
        ("SELECT id FROM t WHERE depot = 1", [(5,), (7,)]),
        ("SELECT id FROM t WHERE depot IN (1, 2000)", [(5,), (6,), (7,)]),
        (repeated_query, [(1,), (2,), (2,)]),
    ]:
        assert "depots" in str(node.execute_sql(f"EXPLAIN {query}"))
        assert sorted(node.execute_sql(query)) == expected


def test_scan_by_leading_column_is_not_chosen_for_most_rows(create_cluster):
    """Such a scan fetches each row, and records its key."""
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    node.execute_sql("""
        CREATE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT abs($1)';
        CREATE TABLE t (id int PRIMARY KEY, depot int, value int);
        CREATE INDEX depots ON t (depot, make_key(value));
        INSERT INTO t SELECT i, greatest(i, 150000), i FROM generate_series(1, 200000) i""")
    node.execute_sql("ANALYZE t")
    for depot, row_count, uses_index in [(150000, 150000, False), (150001, 1, True)]:
        query = f"SELECT count(*) FROM t WHERE depot = {depot}"
        assert ("depots" in str(node.execute_sql(f"EXPLAIN {query}"))) == uses_index
        assert node.execute_sql(query) == [(row_count,)]


def test_writers_of_different_large_ranges_commit(create_cluster):
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    node.execute_sql("""
        CREATE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT abs($1)';
        CREATE TABLE t (id int PRIMARY KEY, depot int, value int, scan_count int);
        CREATE INDEX depots ON t (depot, make_key(value));
        INSERT INTO t SELECT i, i % 3, i, 0 FROM generate_series(1, 390000) i""")
    node.execute_sql("ANALYZE t")
    with node.open_connection() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        connection.execute("UPDATE t SET scan_count = 1 WHERE depot = 1 AND value = 1")
        node.execute_sql("UPDATE t SET scan_count = 1 WHERE depot = 2 AND value = 2")
        connection.execute("COMMIT")
    assert node.execute_sql("SELECT sum(scan_count) FROM t") == [(2,)]


def test_concurrent_scans_by_leading_column_fit_memory_budget(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = cluster.execute_setup(
        "CREATE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN $1",
        "CREATE TABLE t (id int PRIMARY KEY, depot int)",
        "INSERT INTO t SELECT i, i FROM generate_series(1, 10000) i",
        "CREATE INDEX depots ON t (depot, make_key(id))",
    )
    row_count, batch_size = 1_000_000, 50_000
    for first_id in range(100_000, 100_000 + row_count, batch_size):
        connection.execute(
            f"INSERT INTO t SELECT {first_id} + i, 0 FROM generate_series(1, {batch_size}) i"
        )
    # The subquery hides the large depot from the planner.
    query = "SELECT count(*) FROM t WHERE depot = (SELECT 0)"
    assert "depots" in str(connection.execute(f"EXPLAIN {query}").fetchall())
    readers = [cluster.open_connection() for _ in range(4)]
    with ThreadPoolExecutor(len(readers)) as executor:
        results = list(executor.map(lambda reader: reader.execute(query).fetchall(), readers))
    assert results == [[(row_count,)]] * len(readers)
