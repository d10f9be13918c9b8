"""A block locks a row that has changed since its snapshot, as have rows that it used before."""

import contextlib
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import Cluster, Node
from psycopg.errors import SerializationFailure
from wire_client import SYNC, WireClient, make_bind, make_execute, make_parse, make_query

INCREMENT = "UPDATE counters SET n = n + 1 WHERE id = 1"
READ_COUNTER = "SELECT n FROM counters WHERE id = 1"
LOCK_ACCOUNT = "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE"


@pytest.fixture
def node(shared_cluster: Cluster) -> Node:
    shared_cluster.nodes[0].execute_sql("""
        DROP TABLE IF EXISTS counters, accounts, later_table;
        CREATE TABLE counters (id int PRIMARY KEY, n int CHECK (n < 1000), label text);
        CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        INSERT INTO counters VALUES (1, 0, 'a');
        INSERT INTO accounts VALUES (1, 0)""")
    return shared_cluster.nodes[0]


@pytest.fixture(params=["SERIALIZABLE", "REPEATABLE READ"])
def block(node: Node, request: pytest.FixtureRequest) -> Iterator[psycopg.Connection]:
    with node.open_connection(options="-c quorate.replay_transactions=on") as connection:
        connection.execute(f"BEGIN ISOLATION LEVEL {request.param}")
        yield connection
        connection.execute("ROLLBACK")


def change_rows(node: Node) -> None:
    node.execute_sql("UPDATE counters SET n = n + 10; UPDATE accounts SET balance = 5 WHERE id = 1")


def test_query_with_the_same_result_survives(node: Node, block: psycopg.Connection) -> None:
    block.execute("SELECT label FROM counters")
    change_rows(node)
    assert block.execute(LOCK_ACCOUNT).fetchall() == [(5,)]
    assert block.execute(READ_COUNTER).fetchall() == [(10,)]
    block.execute("UPDATE accounts SET balance = 6; COMMIT")
    assert node.execute_sql("TABLE accounts") == [(1, 6)]


@pytest.mark.parametrize(
    "statements",
    [
        READ_COUNTER,
        f"{INCREMENT} RETURNING n",
        f"{INCREMENT}; {READ_COUNTER}",
        f"{INCREMENT} AND n < 5",
        "UPDATE counters SET n = n + 995 WHERE id = 1",
        "INSERT INTO accounts SELECT 100 + n, 0 FROM counters",
        f"{INCREMENT}; SAVEPOINT s; {INCREMENT}; ROLLBACK TO s",
        f"SET LOCAL quorate.replay_transactions = off; {INCREMENT}",
    ],
)
def test_other_result_or_keys_abort(node: Node, block: psycopg.Connection, statements) -> None:
    block.execute(statements)
    change_rows(node)
    with pytest.raises(SerializationFailure):
        block.execute(LOCK_ACCOUNT)


@pytest.mark.parametrize("table", ["accounts", "later_table"])
def test_parse_leaves_the_conflict_to_its_statement(node: Node, table: str) -> None:
    with WireClient.open_authenticated(node.get_connection_string()) as client:
        client.exchange(make_query(f"BEGIN; {INCREMENT}; SELECT pg_advisory_xact_lock(1)"))
        change_rows(node)
        node.execute_sql("CREATE TABLE later_table (id int)")
        replies = client.exchange(make_parse(f"SELECT 1 FROM {table}", "query") + SYNC)
        # Without the refresh, later_table would be reported as missing.
        if table == "accounts":
            assert replies == ["1 b''", "Z b'T'"]
            replies = client.exchange(make_bind(statement="query") + make_execute() + SYNC)
        assert replies == ["E ERROR 40001", "Z b'E'"]


@pytest.mark.parametrize("changes_again", [False, True])
def test_increments_move_to_the_new_snapshot(node: Node, block, changes_again: bool) -> None:
    block.execute(f"{INCREMENT}; UPDATE counters SET label = repeat('b', n)")
    change_rows(node)
    assert block.execute(LOCK_ACCOUNT).fetchall() == [(5,)]
    if changes_again:
        node.execute_sql(INCREMENT)
    else:
        assert block.execute(READ_COUNTER).fetchall() == [(11,)]
    block.execute("COMMIT")
    expected_count = 11 + changes_again
    assert node.execute_sql("TABLE counters") == [(1, expected_count, "b" * expected_count)]


def test_savepoint_returns_to_the_replayed_value(node: Node, block: psycopg.Connection) -> None:
    block.execute(f"{INCREMENT}; SAVEPOINT s; {INCREMENT}")
    change_rows(node)
    block.execute(f"{LOCK_ACCOUNT}; ROLLBACK TO s; COMMIT")
    assert node.execute_sql(READ_COUNTER) == [(11,)]


@pytest.mark.parametrize("returns_count", [False, True])
def test_buffered_result_must_stay_the_same(node: Node, block, returns_count: bool) -> None:
    block.execute("SELECT label FROM counters")
    change_rows(node)
    if returns_count:
        with pytest.raises(SerializationFailure):
            block.execute(f"{INCREMENT} RETURNING n; {LOCK_ACCOUNT}")
    else:
        block.execute(f"{INCREMENT}; {LOCK_ACCOUNT}; COMMIT")
        assert node.execute_sql(READ_COUNTER) == [(11,)]


def test_pending_deferred_check_aborts(node: Node, block: psycopg.Connection) -> None:
    node.execute_sql("CREATE TABLE later_table (id int REFERENCES accounts INITIALLY DEFERRED)")
    block.execute(f"INSERT INTO later_table VALUES (2); {INCREMENT}")
    change_rows(node)
    with pytest.raises(SerializationFailure):
        block.execute(LOCK_ACCOUNT)


def run_random_blocks(node: Node, seed: int) -> int:
    """Each block adds as much to the account as it does to the counter. Returns their sum."""
    generator = random.Random(seed)
    options = "-c quorate.replay_transactions=on" + " -c quorate.force_retry=refresh" * (seed % 2)
    total = 0
    with node.open_connection(options=options) as connection:
        while total < 20:
            with contextlib.suppress(SerializationFailure):
                kept_count, undone_count = generator.randint(1, 2), generator.randint(0, 1)
                with connection.transaction():
                    connection.execute(f"{INCREMENT};" * kept_count + "SAVEPOINT s")
                    connection.execute(f"{INCREMENT}; {LOCK_ACCOUNT}; ROLLBACK TO s" * undone_count)
                    [(balance,)] = connection.execute(LOCK_ACCOUNT)
                    if generator.random() < 0.3:
                        [(count,)] = connection.execute(READ_COUNTER)
                        assert count == balance + kept_count
                    connection.execute("UPDATE accounts SET balance = %s", [balance + kept_count])
                total += kept_count
    return total


def test_concurrent_blocks_read_one_snapshot_and_lose_no_increment(node: Node) -> None:
    with ThreadPoolExecutor(6) as pool:
        total = sum(pool.map(run_random_blocks, 2 * node.cluster.nodes, range(6)))
    assert node.execute_sql("SELECT n, balance FROM counters, accounts") == [(total, total)]


COPY_COUNT = """CREATE OR REPLACE FUNCTION copy_count() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN UPDATE later_table SET id = NEW.n; RETURN NEW; END $$;
    CREATE TABLE later_table AS SELECT 0 AS id;"""
ON_INCREMENT = "FOR EACH ROW WHEN (NEW.n = OLD.n + 1) EXECUTE FUNCTION copy_count()"


@pytest.mark.parametrize(
    ("setup", "query"),
    [
        ("CREATE INDEX ON counters (n)", "SELECT n FROM counters WHERE n = 11"),
        ("ALTER TABLE counters ADD m int GENERATED ALWAYS AS (n) STORED", "SELECT m FROM counters"),
        ("ALTER TABLE counters SET (ttl = '1 day')", READ_COUNTER),
        (
            f"{COPY_COUNT} CREATE TRIGGER t AFTER UPDATE ON counters {ON_INCREMENT}",
            "TABLE later_table",
        ),
        (
            f"{COPY_COUNT} CREATE CONSTRAINT TRIGGER t AFTER UPDATE ON counters "
            f"INITIALLY DEFERRED {ON_INCREMENT}",
            "TABLE later_table",
        ),
    ],
    ids=["index", "generated", "expiry", "trigger", "deferred_trigger"],
)
def test_derived_values_are_current_or_the_block_aborts(node: Node, block, setup, query) -> None:
    node.execute_sql(setup)
    block.execute(INCREMENT)
    change_rows(node)
    try:
        block.execute(f"{LOCK_ACCOUNT}; COMMIT")
    except SerializationFailure:
        block.execute(f"ROLLBACK; {INCREMENT}")
    assert node.execute_sql(query) == [(11,)]
