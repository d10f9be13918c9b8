"""Index builds and rewrites of a table that is large enough for sorted steps."""

import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

ROW_COUNT = 150_000
CHANGES = [
    "ALTER TABLE t ADD PRIMARY KEY (id)",
    "CREATE UNIQUE INDEX ON t (code)",
    "CREATE INDEX ON t (left(body, 100))",
    "CREATE INDEX ON t ((to_timestamp(id) AT TIME ZONE zone)) WHERE id % 100 = 0",
    "ALTER TABLE t ALTER body TYPE varchar USING upper(body)",
]


def create_table(node):
    node.execute_sql(f"""
        CREATE TABLE t AS
        SELECT id, id * 7919 % 1000003 code, repeat(md5(id::text), 6) body, 'Asia/Tokyo' AS zone
        FROM generate_series(1, {ROW_COUNT}) id""")


@pytest.mark.sanitizer
def test_idle_table(create_cluster):
    cluster = create_cluster(node_count=1).initialize_cluster()
    node = cluster.nodes[0]
    create_table(node)
    # The two rows are in one step, and then in two.
    for row_id in (2, ROW_COUNT // 2):
        node.execute_sql(f"UPDATE t SET code = 7919 WHERE id = {row_id}")
        for change in ("CREATE UNIQUE INDEX ON t (code)", "ALTER TABLE t ADD PRIMARY KEY (code)"):
            with pytest.raises(psycopg.errors.UniqueViolation, match=r"\(7919\) is duplicated"):
                node.execute_sql(change)
        node.execute_sql(f"UPDATE t SET code = -id WHERE id = {row_id}")
    for change in CHANGES:
        node.execute_sql(change)
        cluster.verify_data()
    node.kill_process()
    cluster.start_nodes()
    assert node.execute_sql("SELECT count(*) FROM t WHERE body = upper(body)") == [(ROW_COUNT,)]
    cluster.verify_data()


def test_concurrent_deletes_are_not_undone(create_cluster):
    cluster = create_cluster().initialize_cluster()
    node = cluster.nodes[0]
    create_table(node)
    node.execute_sql(CHANGES[0])
    assert cluster.nodes[1].execute_sql("SELECT count(*) FROM t") == [(ROW_COUNT,)]
    expected_count = ROW_COUNT
    with cluster.nodes[1].open_connection() as connection, ThreadPoolExecutor() as pool:
        for change in CHANGES[1:]:
            future = pool.submit(node.execute_sql, change)
            while not future.done():
                # The first step reads none of these rows.
                row_id = random.randrange(ROW_COUNT // 2, ROW_COUNT)
                expected_count -= connection.execute(f"DELETE FROM t WHERE id = {row_id}").rowcount
            future.result()
            cluster.verify_data()
    assert node.execute_sql("SELECT count(body) FROM t") == [(expected_count,)]


@pytest.mark.parametrize("change", ["ADD UNIQUE (code)", "ADD PRIMARY KEY (code)"])
def test_concurrent_duplicate_or_its_key_is_refused(create_cluster, change):
    cluster = create_cluster(node_count=1).initialize_cluster()
    node = cluster.nodes[0]
    create_table(node)
    # The first step reads none of these rows.
    row_id = random.randrange(ROW_COUNT // 2, ROW_COUNT * 3 // 4)
    # A step reports its rows before it commits.
    progress_query = f"""
        SELECT FROM pg_stat_progress_cluster WHERE heap_tuples_scanned > {row_id}
        UNION ALL SELECT FROM pg_stat_progress_create_index WHERE tuples_done > {row_id}"""
    with node.open_connection() as connection, ThreadPoolExecutor() as pool:
        future = pool.submit(node.execute_sql, f"ALTER TABLE t {change}")
        while not future.done() and connection.execute(progress_query).rowcount == 0:
            pass
        insert = pool.submit(
            node.execute_sql, f"INSERT INTO t VALUES (0, {row_id * 7919 % 1000003})"
        )
        errors = [each.exception() for each in (future, insert) if each.exception()]
    assert [error.sqlstate for error in errors] == ["23505"], errors
    cluster.verify_data()
