"""Hot rows, replays, starvation and row expiry on real nodes."""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pytest
from cluster import Cluster, Node, wait_until

INCREMENT = "UPDATE counters SET n = n + 1 WHERE id = 1"
REPLAY_OPTIONS = "-c quorate.replay_transactions=on -c quorate.read_consistency=linearizable"


@pytest.fixture
def nodes(shared_cluster: Cluster) -> Iterator[list[Node]]:
    """The nodes, each with the row (1, 0, 0, 0) in the table `counters`."""
    first_node = shared_cluster.nodes[0]
    first_node.execute_sql(
        "CREATE TABLE counters (id int PRIMARY KEY, n bigint, small smallint, indexed int UNIQUE)"
    )
    first_node.execute_sql("INSERT INTO counters VALUES (1, 0, 0, 0)")
    for node in shared_cluster.nodes:
        assert node.execute_sql("SELECT n FROM counters") == [(0,)]
    yield shared_cluster.nodes
    first_node.execute_sql("DROP TABLE counters")


def test_implicit_increments_return_every_value_once_up_to_a_check(nodes: list[Node]) -> None:
    nodes[0].execute_sql("ALTER TABLE counters ADD CHECK (n <= 600)")

    def increment_until_refused(node: Node) -> list[int]:
        values: list[int] = []
        with node.open_connection() as connection, pytest.raises(psycopg.errors.CheckViolation):
            while True:
                values += connection.execute(INCREMENT + " RETURNING n").fetchall()[0]
        return values

    with ThreadPoolExecutor(4 * len(nodes)) as pool:
        values = [value for part in pool.map(increment_until_refused, 4 * nodes) for value in part]
    assert sorted(values) == list(range(1, 601))


def test_long_transaction_commits_against_continuous_increments(nodes: list[Node]) -> None:
    is_done = threading.Event()

    def increment_until_done(node: Node) -> int:
        increment_count = 0
        with node.open_connection() as connection:
            while not is_done.is_set():
                increment_count += connection.execute(INCREMENT).rowcount
        return increment_count

    def try_long_transaction(connection: psycopg.Connection[Any]) -> bool:
        try:
            with connection.transaction():
                connection.execute(INCREMENT)
                time.sleep(0.1)
        except psycopg.errors.SerializationFailure:
            return False
        return True

    with ThreadPoolExecutor(len(nodes)) as pool, nodes[-1].open_connection() as connection:
        increment_counts = pool.map(increment_until_done, nodes)
        try:
            wait_until(lambda: nodes[0].execute_sql("SELECT n FROM counters")[0][0] > 50, "n > 50")
            assert any(try_long_transaction(connection) for _ in range(100))
        finally:
            is_done.set()
        expected = 1 + sum(increment_counts)
    assert nodes[0].execute_sql("SELECT n FROM counters") == [(expected,)]


def test_replayed_increments_never_conflict(nodes: list[Node]) -> None:
    def run_transactions(node: Node) -> None:
        with node.open_connection(options=REPLAY_OPTIONS) as connection:
            for _ in range(50):
                with connection.transaction():
                    connection.execute(INCREMENT)
                    connection.execute(
                        "UPDATE counters SET small = small - %s, n = 2 + n WHERE id = %s", (1, 1)
                    )

    with ThreadPoolExecutor(2 * len(nodes)) as pool:
        list(pool.map(run_transactions, 2 * nodes))
    assert nodes[0].execute_sql("SELECT n, small FROM counters") == [(900, -300)]


@pytest.mark.parametrize(
    ("statement", "concurrent_statement"),
    [
        (INCREMENT + " RETURNING n", INCREMENT),
        (INCREMENT + " AND n < 1", INCREMENT),
        (INCREMENT + "; SELECT n FROM counters WHERE id = 1", INCREMENT),
        ("SELECT sum(n) FROM counters; " + INCREMENT, INCREMENT),
        ("SET LOCAL quorate.replay_transactions = off; " + INCREMENT, INCREMENT),
        ("UPDATE counters SET small = small + 1 WHERE id = 1", "UPDATE counters SET small = 32767"),
        (INCREMENT, "DELETE FROM counters"),
        (INCREMENT, "ALTER TABLE counters ADD CHECK (n < 1)"),
    ],
)
def test_update_that_cannot_be_replayed_conflicts(
    nodes: list[Node], statement: str, concurrent_statement: str
) -> None:
    with nodes[0].open_connection(autocommit=False, options=REPLAY_OPTIONS) as connection:
        connection.execute(statement)
        nodes[1].execute_sql(concurrent_statement)
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.commit()


def test_expired_rows_and_index_entries_vanish_on_every_node(shared_cluster: Cluster) -> None:
    node = shared_cluster.nodes[0]
    node.execute_sql("CREATE TABLE events (id int PRIMARY KEY, tag int UNIQUE) WITH (ttl = '1 s')")
    node.execute_sql("INSERT INTO events SELECT n, n FROM generate_series(1, 100) n")
    wait_until(lambda: node.execute_sql("SELECT id FROM events") == [], "the rows expire")
    for other_node in shared_cluster.nodes:
        assert other_node.execute_sql("SELECT tag FROM events WHERE tag = 7") == []
    node.execute_sql("INSERT INTO events VALUES (1, 7)")
    shared_cluster.verify_data()


def test_increment_of_a_row_that_grew_past_an_entry_conflicts(shared_cluster: Cluster) -> None:
    node, other_node = shared_cluster.nodes[:2]
    node.execute_sql("CREATE TABLE growing (id int PRIMARY KEY, n int, body text)")
    node.execute_sql("ALTER TABLE growing ALTER body SET STORAGE MAIN")
    node.execute_sql("INSERT INTO growing VALUES (1, 0, '')")
    with node.open_connection(autocommit=False, options=REPLAY_OPTIONS) as connection:
        connection.execute("UPDATE growing SET n = n + 1 WHERE id = 1")
        other_node.execute_sql("UPDATE growing SET body = repeat('x', 25000000)")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.commit()
    shared_cluster.verify_data()


@pytest.mark.parametrize(
    "statement", ["UPDATE leases SET renewed_at = now() + '1 hour'", "DELETE FROM leases"]
)
def test_write_to_a_row_that_expired_conflicts_under_snapshot_isolation(
    shared_cluster: Cluster, statement: str
) -> None:
    node = shared_cluster.nodes[0]
    node.execute_sql(
        "DROP TABLE IF EXISTS leases; CREATE TABLE leases (id int PRIMARY KEY, "
        "renewed_at timestamptz) WITH (ttl = '4 seconds', ttl_column = renewed_at)"
    )
    with node.open_connection() as connection:
        connection.execute("INSERT INTO leases VALUES (1, now())")
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert connection.execute(statement).rowcount == 1
        wait_until(lambda: node.execute_sql("SELECT id FROM leases") == [], "the row expires")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
