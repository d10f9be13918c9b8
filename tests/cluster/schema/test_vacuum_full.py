"""VACUUM FULL rewrites a table with dropped columns, and changes nothing that a client sees."""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

SIZE_QUERY = "SELECT pg_table_size('items')"


@pytest.fixture
def connection(cluster):
    with cluster.find_follower().open_connection() as connection:
        connection.execute("SET quorate.read_consistency = 'linearizable'")
        yield connection


def create_items(connection, columns, options=""):
    connection.execute(f"CREATE TABLE items (body text, {columns}) {options}")
    connection.execute(
        "INSERT INTO items (body, n) SELECT repeat('x', 1000), i FROM generate_series(1, 5000) i"
    )
    connection.execute("ALTER TABLE items DROP COLUMN body")


@pytest.mark.parametrize(
    ("columns", "options"),
    [
        ("n int UNIQUE", ""),
        ("n int PRIMARY KEY CHECK (n > 0), m int GENERATED ALWAYS AS (2 * n) STORED", ""),
        ("id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int UNIQUE", ""),
        ("id serial, n numeric(9, 2) UNIQUE, PRIMARY KEY (n, id)", "WITH (ttl = '1 day')"),
    ],
)
def test_rows_and_dependent_objects_are_kept(cluster, connection, columns, options):
    create_items(connection, columns, options)
    connection.execute("ALTER TABLE items ADD COLUMN added int DEFAULT 7")
    connection.execute("CREATE VIEW item_view AS SELECT * FROM items")
    if not options:
        connection.execute("CREATE TABLE children (n int REFERENCES items (n))")
    query = "SELECT * FROM item_view ORDER BY n"
    expected_rows = connection.execute(query).fetchall()
    (initial_size,) = connection.execute(SIZE_QUERY).fetchone()
    connection.execute("VACUUM (FULL, ANALYZE)")
    assert connection.execute(query).fetchall() == expected_rows
    assert connection.execute(SIZE_QUERY).fetchone()[0] < 0.75 * initial_size
    connection.execute("INSERT INTO items (n) VALUES (5001)")
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("INSERT INTO items (n) VALUES (1)")
    cluster.verify_data()


def test_concurrent_updates_are_kept(cluster, connection):
    create_items(connection, "n int PRIMARY KEY, count int DEFAULT 0")
    is_finished = threading.Event()

    def update_rows():
        update_count = 0
        with cluster.find_sequencer().open_connection() as writer:
            writer.execute("SET quorate.read_consistency = 'linearizable'")
            while not is_finished.is_set() or update_count < 10:
                key = 1 + update_count * 997 % 5000
                writer.execute(f"UPDATE items SET count = count + 1 WHERE n = {key}")
                update_count += 1
        return update_count

    with ThreadPoolExecutor() as executor:
        updates = executor.submit(update_rows)
        try:
            for _ in range(3):
                connection.execute("VACUUM FULL items")
        finally:
            is_finished.set()
    assert connection.execute("SELECT sum(count) FROM items").fetchone() == (updates.result(),)


def test_table_of_another_owner_is_skipped(connection):
    create_items(connection, "n int")
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute("CREATE ROLE visitor; SET ROLE visitor")
    connection.execute("VACUUM FULL items")
    assert notices == ['skipping "items" --- only table or database owner can vacuum it']
    assert connection.execute(SIZE_QUERY).fetchone()[0] > 4_000_000
