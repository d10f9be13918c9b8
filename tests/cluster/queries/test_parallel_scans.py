"""A scan on background workers behaves exactly as one in the session."""

import re
import threading

import psycopg
import pytest
from cluster import Cluster, wait_until

ROW_COUNT = 200_000
SCHEMA = f"""
CREATE TYPE grade AS ENUM ('low', 'middle', 'high');
CREATE TABLE owners (id int PRIMARY KEY, name text, region int);
INSERT INTO owners SELECT i, 'the owner with number ' || i, i % 7 FROM generate_series(1, 3000) i;
CREATE TABLE items (id int PRIMARY KEY, owner_id int, amount numeric, ratio float8, label text,
                    grade grade, created_at timestamptz);
CREATE INDEX ON items (created_at);
INSERT INTO items
SELECT i, nullif(i::int8 * 7919 % 3100, 0), round(i % 50, i % 3), exp(i % 41) * (i % 3 - 1),
       md5((i % 9000)::text), (ARRAY['low', 'middle', 'high'])[1 + i % 3]::grade,
       timestamptz '2026-01-01' + i * interval '1 minute'
FROM generate_series(1, {ROW_COUNT}) i;
CREATE TABLE notes (item_id int, number int, body text, PRIMARY KEY (item_id, number));
CREATE INDEX ON notes (number);
INSERT INTO notes SELECT i, n, 'note ' || i * n % 97
FROM generate_series(1, {ROW_COUNT}, 3) i, generate_series(1, 2) n;
CREATE TABLE parts (id int PRIMARY KEY, owner_id int) PARTITION BY HASH (id);
CREATE TABLE even_parts PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE odd_parts PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE INDEX ON parts (owner_id);
INSERT INTO parts SELECT i, i % 50 FROM generate_series(1, 600) i;
CREATE TABLE totals (total numeric);
ALTER TABLE notes ADD stars int DEFAULT 3, ADD flags int, ADD votes int DEFAULT 4;
UPDATE notes SET stars = number WHERE item_id % 50 = 0;
"""
QUERIES = [
    "SELECT count(*) FROM items",
    "SELECT count(owner_id), sum(id), avg(id::int8), min(label), max(grade), bit_xor(id), "
    "bool_and(id > 1), avg(amount) FROM items",
    # Rounding depends on the order of the terms.
    "SELECT sum(ratio), avg(ratio), sum(ratio::float4), stddev(ratio), corr(ratio, id) FROM items",
    # Equal values differ in their scale.
    "SELECT amount, min(amount), max(amount), sum(DISTINCT amount) FROM items GROUP BY 1",
    "SELECT owner_id, string_agg(id::text, ','), array_agg(owner_id), json_agg(id) "
    "FROM items GROUP BY 1",
    "SELECT grade, count(DISTINCT label), array_agg(id ORDER BY amount DESC), "
    "percentile_cont(0.3) WITHIN GROUP (ORDER BY ratio), mode() WITHIN GROUP (ORDER BY label) "
    "FROM items GROUP BY 1",
    "SELECT count(*) FILTER (WHERE id > 150000), sum(ratio) FILTER (WHERE id < 0), "
    "min(id) FILTER (WHERE id < 0) FROM items",
    "SELECT count(*), max(label), array_agg(id) FROM items WHERE label = 'absent'",
    "SELECT grade, id % 4, grouping(grade), sum(ratio), count(*) FROM items GROUP BY CUBE (1, 2)",
    "SELECT item_id, max(body), count(*) FROM notes GROUP BY 1",
    "SELECT stars, sum(votes) FROM notes GROUP BY 1",
    "SELECT DISTINCT label, grade FROM items",
    "SELECT * FROM items WHERE label LIKE '%abc%'",
    "SELECT id, label FROM items WHERE owner_id = 7 LIMIT 40 OFFSET 3",
    "SELECT id, label FROM items ORDER BY amount DESC LIMIT 5000 OFFSET 7",
    "SELECT id FROM items ORDER BY owner_id % 1000 OFFSET 7 FETCH FIRST 250 ROWS WITH TIES",
    "SELECT id, rank() OVER (PARTITION BY grade ORDER BY amount) FROM items WHERE id % 10 = 0",
    "SELECT created_at::date, count(*) FROM items WHERE created_at < now() + interval '99 years' "
    "AND label <> current_user GROUP BY 1",
    "SELECT sum(amount) FROM items WHERE created_at BETWEEN '2026-01-10' AND '2026-01-30'",
    "SELECT name, sum(ratio) FROM items LEFT JOIN owners o ON o.id = owner_id GROUP BY 1",
    "SELECT body, grade, count(*) FROM items LEFT JOIN notes ON item_id = id GROUP BY 1, 2",
    "SELECT count(*) FROM items WHERE NOT EXISTS (SELECT FROM notes WHERE item_id = id)",
    "SELECT count(*) FROM items WHERE amount > (SELECT avg(amount) FROM items)",
    "SELECT count(*) FROM items WHERE owner_id NOT IN (SELECT id FROM owners WHERE region = 1)",
    # Only a late row needs the subquery.
    "SELECT sum(CASE WHEN id > 120000 THEN (SELECT max(region) FROM owners) END) FROM items",
    "SELECT n, (SELECT sum(id % n) FROM items) FROM generate_series(2, 4) n",
    "SELECT part, count(*) FROM items, unnest(ARRAY[id % 2, id % 5]) part GROUP BY 1",
    "SELECT id FROM items WHERE label LIKE '%abc%' ORDER BY id DESC LIMIT 900",
    "SELECT sum(ratio), max((SELECT name FROM owners o WHERE o.id = owner_id)) FROM items",
    "SELECT n % 9, array_agg(n) FROM "
    "(SELECT id + 1 n FROM items UNION ALL VALUES (0) UNION ALL SELECT item_id FROM notes) numbers "
    "GROUP BY 1",
    "SELECT array_agg(item_id) FROM notes WHERE number IN (2, 5, 1) AND item_id > 9",
    # Each of few rows causes much work.
    "SELECT o.id, sum(ratio) FROM owners o JOIN items i ON i.id BETWEEN o.id AND o.id + 999 "
    "WHERE o.id < 300 GROUP BY 1 ORDER BY 1 DESC",
    # Only the session has the catalog.
    "SELECT id FROM items WHERE CASE WHEN id % 70000 = 0 THEN grade::text END > '' ORDER BY 1 DESC",
    "SELECT max(CASE WHEN id > 120000 THEN grade::text END) FROM items",
    # Later ranges have results above a worker's memory.
    "SELECT length(string_agg(repeat('x', CASE WHEN id % 90000 = 0 THEN 9000000 ELSE 0 END), '')) "
    "FROM items",
]


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    settings = {"background_thread_count": 3, "memory_budget": "2GiB"}
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=1, settings=settings) as cluster:
        node = cluster.initialize_cluster().nodes[0]
        node.execute_sql(SCHEMA)
        # Most rows move to table files, and some get later versions in memory.
        node.stop_process()
        cluster.start_nodes()
        node.execute_sql("UPDATE items SET label = upper(label) WHERE id % 101 = 0")
        node.execute_sql("DELETE FROM items WHERE id % 103 = 0 OR id BETWEEN 50000 AND 53000")
        node.execute_sql("ANALYZE")
        yield node


@pytest.fixture
def connection(node):
    with node.open_connection() as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        yield connection


def count_worker_ranges(connection, query):
    plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {query}"))
    return sum(map(int, re.findall(r"Workers: threads=\d+ ranges=(\d+)", plan)))


def fetch_text(connection, query):
    result = connection.execute(query).pgresult
    return [
        [result.get_value(row, column) for column in range(result.nfields)]
        for row in range(result.ntuples)
    ]


def assert_serial_result(connection, query):
    rows = fetch_text(connection, query)
    connection.execute("SET max_parallel_workers_per_gather = 0")
    is_equal = rows == fetch_text(connection, query)
    connection.execute("RESET max_parallel_workers_per_gather")
    assert is_equal


@pytest.mark.parametrize("query", QUERIES)
def test_workers_return_serial_rows_in_serial_order(connection, query):
    assert count_worker_ranges(connection, query) > 0
    assert_serial_result(connection, query)


@pytest.mark.parametrize(
    ("setting", "query"),
    [
        ("max_parallel_workers_per_gather = 0", "SELECT count(*) FROM items"),
        ("quorate.statement_memory_limit = '2MB'", "SELECT count(*) FROM items"),
        ("jit = off", "SELECT count(*) FROM items WHERE random() < 2"),
        ("jit = off", "SELECT max(set_config('timezone', 'UTC', false)) FROM items"),
    ],
)
def test_scan_stays_in_session(connection, setting, query):
    connection.execute(f"SET {setting}")
    assert count_worker_ranges(connection, query) == 0


def test_partial_groups_spill(connection):
    connection.execute("SET quorate.statement_memory_limit = '8MB'")
    query = (
        "SELECT id % 70000, count(*), sum(ratio), array_agg(id) FROM items GROUP BY 1 ORDER BY 1"
    )
    assert count_worker_ranges(connection, query) > 0
    assert_serial_result(connection, query)


def test_hash_table_of_previous_execution_is_not_shared(connection):
    # The session's first rows do not reach the join.
    query = "SELECT count(name) FROM items i LEFT JOIN owners o ON o.id = owner_id"
    query += " WHERE i.id + 0 > 9000"
    connection.execute("SET max_parallel_workers_per_gather = 0")
    expected_rows = connection.execute(query, prepare=True).fetchall()
    connection.execute("RESET max_parallel_workers_per_gather")
    assert connection.execute(query, prepare=True).fetchall() == expected_rows


def test_workers_intersect_indexes(connection):
    connection.execute("CREATE TABLE cells (id int PRIMARY KEY, x int, y int, n int)")
    connection.execute("CREATE INDEX ON cells (x); CREATE INDEX ON cells (y)")
    connection.execute(
        f"INSERT INTO cells SELECT i, i % 997, i % 1009, i FROM generate_series(1, {ROW_COUNT}) i"
    )
    connection.execute("ANALYZE cells")
    # The subquery makes the few rows worth handing over.
    query = (
        "SELECT array_agg(n) FROM cells WHERE x < 60 AND y < 60 "
        "AND n % 2000 < (SELECT count(*) FROM items WHERE id BETWEEN n AND n + 999)"
    )
    assert "Intersected With" in str(connection.execute(f"EXPLAIN {query}").fetchall())
    assert count_worker_ranges(connection, query) > 0
    assert_serial_result(connection, query)


def test_first_error_in_key_order_is_reported(connection):
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match='"x100001"'):
        connection.execute(
            "SELECT sum((CASE WHEN id > 100000 THEN 'x' ELSE '' END || id)::int) FROM items"
        )


def test_error_after_limit_is_not_reported(connection):
    query = "SELECT id FROM items WHERE 1 / (id - 100002) < 0 LIMIT 1"
    assert count_worker_ranges(connection, query) > 0
    assert connection.execute(query).fetchall() == [(100001,)]


def test_scan_sees_own_writes(connection):
    query = "SELECT count(*), sum(amount), max(label) FROM items"
    joined_query = "SELECT count(body) FROM items LEFT JOIN notes ON item_id = id"
    committed_rows = fetch_text(connection, query)
    with connection.transaction(force_rollback=True):
        connection.execute("UPDATE items SET amount = 1e9 WHERE id = 70000")
        connection.execute("DELETE FROM items WHERE id = 140000")
        connection.execute("INSERT INTO items (id, label) VALUES (999999, 'z')")
        connection.execute("DELETE FROM notes WHERE item_id = 150001")
        assert count_worker_ranges(connection, query) > 0
        assert fetch_text(connection, query) != committed_rows
        assert_serial_result(connection, query)
        assert_serial_result(connection, joined_query)


def test_cursor_keeps_its_view_at_read_committed(node, connection):
    query = "SELECT id, amount FROM items WHERE id % 10 = 0"
    expected_rows = connection.execute(query).fetchall()
    connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY")
    connection.execute(f"DECLARE rows CURSOR FOR {query}")
    rows = connection.execute("FETCH 10 FROM rows").fetchall()
    for fetch_count in ("9000", "ALL"):
        node.execute_sql("UPDATE items SET amount = amount + 1 WHERE id = 190000")
        assert connection.execute(query).fetchall() != expected_rows
        rows += connection.execute(f"FETCH {fetch_count} FROM rows").fetchall()
    assert rows == expected_rows


@pytest.mark.parametrize(
    ("write", "conflicts"),
    [
        ("UPDATE items SET amount = amount + 1 WHERE id = 149999", True),
        ("UPDATE notes SET body = body WHERE item_id = 148999", True),
        ("UPDATE items SET amount = amount + 1 WHERE id = 150001", False),
        ("UPDATE notes SET body = body WHERE item_id = 160000", False),
    ],
)
def test_reads_of_workers_are_certified(node, connection, write, conflicts):
    query = (
        "SELECT sum(amount), count(body) FROM items LEFT JOIN notes ON item_id = id "
        "WHERE id <= 150000"
    )
    connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert count_worker_ranges(connection, query) > 0
    node.execute_sql(write)
    connection.execute("INSERT INTO totals VALUES (1)")
    if conflicts:
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
    else:
        assert connection.execute("COMMIT").statusmessage == "COMMIT"


def test_limit_in_block_certifies_only_passed_rows(node, connection):
    connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    connection.execute("SELECT id FROM items WHERE id % 100000 = 0 ORDER BY id LIMIT 1")
    node.execute_sql("UPDATE items SET amount = amount + 1 WHERE id = 100001")
    connection.execute("INSERT INTO totals VALUES (1)")
    assert connection.execute("COMMIT").statusmessage == "COMMIT"


def test_row_that_worker_read_conflicts_when_it_expires(node, connection):
    connection.execute(
        "CREATE TABLE leases (id int PRIMARY KEY, deadline timestamptz) "
        "WITH (ttl = '1 second', ttl_column = 'deadline')"
    )
    connection.execute(
        f"INSERT INTO leases SELECT i, now() + '1 day' FROM generate_series(1, {ROW_COUNT}) i"
    )

    def begin_before_expiry():
        connection.execute("ROLLBACK")
        node.execute_sql(f"INSERT INTO leases VALUES ({ROW_COUNT + 1}, now())")
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        return connection.execute(query).fetchall() == [(ROW_COUNT + 1,)]

    query = "SELECT count(*) FROM leases"
    assert count_worker_ranges(connection, query) > 0
    wait_until(begin_before_expiry, "a snapshot has the row")
    wait_until(lambda: node.execute_sql(query) == [(ROW_COUNT,)], "the row expires")
    connection.execute("INSERT INTO totals VALUES (1)")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("COMMIT")


ENDLESS_QUERY = (
    "SELECT count(*) FROM items, generate_series(1, CASE WHEN id > 100000 THEN 1e15::int8 END)"
)


def test_verify_reads_all_parts(node):
    row_count = sum(
        index_count * node.execute_sql(f"SELECT count(*) FROM ONLY {table}")[0][0]
        for table, index_count in node.execute_sql(
            "SELECT tablename, count(*) FROM pg_indexes WHERE schemaname = 'public' GROUP BY 1"
        )
    )
    output = node.cluster.run_command("verify").stdout
    assert any(
        row_count < int(number) < row_count + 1000 for number in re.findall(r"\b\d+\b", output)
    )


def test_timeout_ends_workers(connection):
    connection.execute("SET statement_timeout = '300ms'")
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(ENDLESS_QUERY)


def test_endless_scan_shares_workers_and_can_be_cancelled(node, connection):
    errors = []

    def run_endless_query():
        try:
            other_connection.execute(ENDLESS_QUERY)
        except psycopg.Error as error:
            errors.append(error.sqlstate)

    with node.open_connection() as other_connection:
        thread = threading.Thread(target=run_endless_query)
        thread.start()
        try:
            progress = (
                "SELECT 1 FROM quorate.progress JOIN pg_stat_activity USING (pid) WHERE query = %s "
                "AND relid = 'items'::regclass AND bytes_done BETWEEN 1 AND bytes_total - 1"
            )
            wait_until(lambda: node.execute_sql(progress, [ENDLESS_QUERY]), "the scan starts")
            for _ in range(3):
                assert count_worker_ranges(connection, "SELECT count(*) FROM items") > 0
        finally:
            other_connection.cancel()
            thread.join()
    assert errors == ["57014"]


def test_idle_cursors_hold_bounded_worker_memory(node, connection):
    query = "SELECT count(*) FROM items"
    with node.open_connection() as other_connection:
        other_connection.execute("BEGIN READ ONLY")
        for index in range(10):
            other_connection.execute(f"DECLARE rows_{index} CURSOR FOR SELECT * FROM items")
            other_connection.execute(f"MOVE 80000 FROM rows_{index}")
        assert count_worker_ranges(connection, query) == 0
    wait_until(lambda: count_worker_ranges(connection, query), "the memory is released")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum((SELECT owner_id FROM parts p WHERE p.id = i.owner_id)) FROM items i",
        "SELECT count(*) FROM owners o WHERE NOT EXISTS "
        "(SELECT FROM parts p WHERE p.owner_id = o.id AND p.id < 46)",
        "SELECT count(*) FROM items i WHERE EXISTS "
        "(SELECT FROM owners o WHERE o.id = i.owner_id AND i.id % 50 = 0 FOR KEY SHARE)",
    ],
)
def test_inner_query_needs_the_session(connection, query):
    assert_serial_result(connection, query)
