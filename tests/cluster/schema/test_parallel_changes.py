"""Schema changes of a table that is large enough for the background threads."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until

ROW_COUNT = 100_000


@pytest.fixture(scope="module")
def node(shared_cluster):
    node = shared_cluster.nodes[0]
    node.execute_sql("CREATE TABLE owners (id int PRIMARY KEY)")
    node.execute_sql("INSERT INTO owners SELECT generate_series(0, 100)")
    node.execute_sql("CREATE TABLE items (id int PRIMARY KEY, owner_id int, label text)")
    node.execute_sql(
        "INSERT INTO items SELECT i, i / 1000, repeat(md5(i::text), 5) "
        f"FROM generate_series(1, {ROW_COUNT}) i"
    )
    return node


@pytest.mark.parametrize("prefix", ["", "BEGIN; "])
@pytest.mark.parametrize("violating_id", [1, ROW_COUNT // 2, ROW_COUNT])
def test_validation_finds_violation_in_any_part(node, prefix, violating_id):
    with pytest.raises(psycopg.errors.CheckViolation):
        node.execute_sql(f"{prefix}ALTER TABLE items ADD CHECK (id <> {violating_id})")


@pytest.mark.parametrize(
    "write",
    ["UPDATE items SET owner_id = -1 WHERE id = 70000", "DELETE FROM owners WHERE id = 70"],
)
def test_validation_in_block_sees_own_writes(node, write):
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        node.execute_sql(
            f"BEGIN; {write}; ALTER TABLE items ADD FOREIGN KEY (owner_id) REFERENCES owners"
        )


def test_validation_in_block_certifies_referenced_rows(node):
    node.execute_sql("CREATE TABLE parents (id int PRIMARY KEY)")
    node.execute_sql("INSERT INTO parents TABLE owners")
    with node.open_connection() as connection:
        connection.execute("BEGIN; ALTER TABLE items ADD FOREIGN KEY (owner_id) REFERENCES parents")
        node.execute_sql("DELETE FROM parents WHERE id = 70")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")


def test_index_of_all_partitions_is_complete(node):
    node.execute_sql("CREATE INDEX ON items (owner_id)")
    node.cluster.verify_data()


# The last rows take minutes.
SLOW_EXPRESSION = "md5(repeat(label, CASE WHEN id > 50000 THEN 10000 ELSE 1 END))"


@pytest.mark.parametrize(
    ("statement", "progress"),
    [
        (
            f"CREATE INDEX ON items ({SLOW_EXPRESSION})",
            "pg_stat_progress_create_index WHERE blocks_done BETWEEN 1 AND blocks_total - 1 "
            "AND tuples_done > 0 AND index_relid > relid",
        ),
        (
            f"ALTER TABLE items ALTER label TYPE text USING {SLOW_EXPRESSION}",
            "pg_stat_progress_cluster WHERE heap_blks_scanned BETWEEN 1 AND heap_blks_total - 1",
        ),
        (
            f"BEGIN; ALTER TABLE items ADD CHECK ({SLOW_EXPRESSION} > '')",
            "quorate.progress WHERE bytes_done BETWEEN 1 AND bytes_total - 1 "
            "AND phase = 'validating constraint'",
        ),
    ],
)
def test_long_change_shows_progress_until_it_is_cancelled(node, statement, progress):
    with node.open_connection() as connection, ThreadPoolExecutor(1) as pool:
        query = (
            f"SELECT relid::regclass::text FROM {progress} AND pid = {connection.info.backend_pid}"
        )
        change = pool.submit(connection.execute, statement)
        try:
            assert wait_until(lambda: node.execute_sql(query), "progress shows") == [("items",)]
        finally:
            connection.cancel()
        assert isinstance(change.exception(), psycopg.errors.QueryCanceled)
        assert node.execute_sql(query) == []
