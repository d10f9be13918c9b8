"""READ COMMITTED blocks that always overlap stay open across the commits of an online change."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until
from lock_sessions import BEGIN
from node_operations import run_command
from outcomes import SUCCESS, fetch_value, poll_until, try_execute

# Longer than the time for which writers may queue behind a change.
BLOCK_DURATION_S = 1.2
MAX_BLOCK_COUNT = 25
CREATE_INDEX = "CREATE UNIQUE INDEX CONCURRENTLY t_value ON t (value)"


class OverlappingBlocks:
    """Keeps at least one block open that has written table t, beside one schema change."""

    def __init__(self, cluster, executor):
        self.cluster = cluster
        self.executor = executor
        self.observer = cluster.execute_setup(
            "CREATE TABLE t (id int PRIMARY KEY, value int)",
            "INSERT INTO t SELECT id, id FROM generate_series(1, 1000) id",
            "ALTER TABLE t ADD CONSTRAINT present CHECK (value IS NOT NULL) NOT VALID",
        )
        self.migrator = cluster.open_connection()
        self.block_numbers = itertools.count(1)
        self.change = None
        self.block = self.begin_block()

    def begin_block(self):
        number = next(self.block_numbers)
        block = self.cluster.open_connection(number % 3)
        block.execute(f"{BEGIN}; INSERT INTO t VALUES (-{number}, -{number})")
        return block

    def start_change(self, statement):
        self.change = self.executor.submit(try_execute, self.migrator, statement)

    def replace_block(self):
        previous_block, self.block = self.block, self.begin_block()
        number = 5000 + next(self.block_numbers)
        previous_block.execute(f"INSERT INTO t VALUES ({number}, {number}); COMMIT")
        previous_block.close()

    def replace_blocks_until(self, predicate):
        for _ in range(MAX_BLOCK_COUNT):
            if poll_until(predicate, BLOCK_DURATION_S):
                return
            self.replace_block()
        raise AssertionError(f"the change still waits after {MAX_BLOCK_COUNT} blocks")

    def has_index(self):
        return fetch_value(self.observer, "SELECT count(*) FROM pg_class WHERE relname = 't_value'")

    def finish_change(self):
        """Returns the change's SQLSTATE, after the commit of the last block."""
        self.replace_blocks_until(self.change.done)
        self.block.execute("COMMIT")
        run_command(self.cluster, "verify")
        return self.change.result().sqlstate


@pytest.fixture
def blocks(start_cluster):
    with ThreadPoolExecutor(1) as executor:
        overlapping_blocks = OverlappingBlocks(start_cluster(), executor)
        yield overlapping_blocks
        overlapping_blocks.migrator.cancel()


@pytest.mark.parametrize(
    "statement",
    [
        CREATE_INDEX,
        "ALTER TABLE t ADD UNIQUE (value)",
        "ALTER TABLE t ADD CHECK (value < 9999)",
        "ALTER TABLE t VALIDATE CONSTRAINT present",
    ],
)
def test_change_ends_and_aborts_no_block(blocks, statement):
    blocks.start_change(statement)
    assert blocks.finish_change() == SUCCESS


def test_index_has_the_rows_of_a_block_that_precedes_it(blocks):
    blocks.start_change(CREATE_INDEX)
    blocks.replace_blocks_until(blocks.has_index)
    blocks.block.execute(
        """SAVEPOINT s; UPDATE t SET value = value - 2000 WHERE id < 0; ROLLBACK TO s;
           UPDATE t SET value = 2000 WHERE id = 1; DELETE FROM t WHERE id = 2"""
    )
    assert blocks.finish_change() == SUCCESS
    query = "SELECT array_agg(id ORDER BY id) FROM t WHERE {} < 3"
    expected_ids = fetch_value(blocks.observer, query.format("value + 0"))
    assert fetch_value(blocks.observer, query.format("value")) == expected_ids


def test_scan_finds_the_violation_of_a_block_that_precedes_the_constraint(blocks):
    """Each block has a violating row, and all but the one that spans the start roll back."""
    query = "SELECT count(*) FROM pg_constraint WHERE conname = 'positive'"
    blocks.start_change("ALTER TABLE t ADD CONSTRAINT positive CHECK (value > 0)")
    for _ in range(MAX_BLOCK_COUNT):
        if poll_until(lambda: fetch_value(blocks.observer, query), BLOCK_DURATION_S):
            break
        try:
            next_block = blocks.begin_block()
        except psycopg.errors.CheckViolation:
            break
        blocks.block.execute("ROLLBACK")
        blocks.block = next_block
    else:
        raise AssertionError(f"the change still waits after {MAX_BLOCK_COUNT} blocks")
    assert try_execute(blocks.block, "COMMIT").sqlstate == SUCCESS
    assert blocks.change.result(timeout=60).sqlstate == "23514"


def test_cancelled_change_aborts_no_block(blocks):
    blocks.start_change(CREATE_INDEX)
    blocks.replace_blocks_until(blocks.has_index)
    blocks.block.execute("INSERT INTO t VALUES (2000, 2000)")
    blocks.migrator.cancel()
    assert blocks.change.result(timeout=60).sqlstate == "57014"
    blocks.block.execute("INSERT INTO t VALUES (2001, 2000)")
    assert try_execute(blocks.block, "COMMIT").sqlstate == SUCCESS


@pytest.mark.parametrize("statement", ["LOCK t IN ROW EXCLUSIVE MODE", "CREATE TEMP TABLE u ()"])
def test_change_waits_for_later_block_with_table_lock_or_schema_change(blocks, statement):
    blocks.start_change(CREATE_INDEX)
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    assert poll_until(lambda: fetch_value(blocks.observer, query), 30)
    later_block = blocks.begin_block()
    later_block.execute(statement)
    for _ in range(3):
        assert not poll_until(blocks.has_index, BLOCK_DURATION_S)
        blocks.replace_block()
    assert try_execute(later_block, "COMMIT").sqlstate == SUCCESS
    assert blocks.finish_change() == SUCCESS


def test_validation_of_foreign_key_waits_for_later_block(blocks):
    """A block that does not know of the validation could move an orphan behind its scan.

    This block repairs the orphan, so the validation fails only if it scans too early.
    """
    blocks.block.execute("COMMIT")
    blocks.observer.execute(
        """CREATE TABLE parents (id int PRIMARY KEY);
           INSERT INTO parents SELECT generate_series(-100, 40000);
           INSERT INTO t SELECT id, 1 FROM generate_series(10001, 50000) id"""
    )
    blocks.observer.execute("UPDATE t SET value = 40001 WHERE id = 50000")
    blocks.observer.execute(
        "ALTER TABLE t ADD CONSTRAINT parent FOREIGN KEY (value) REFERENCES parents NOT VALID"
    )
    blocks.block = blocks.begin_block()
    blocks.start_change("ALTER TABLE t VALIDATE CONSTRAINT parent")
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    wait_until(lambda: fetch_value(blocks.observer, query), "the validation waits")
    assert not poll_until(blocks.change.done, BLOCK_DURATION_S)
    mover = blocks.cluster.open_connection()
    mover.execute(f"{BEGIN}; UPDATE t SET id = -id, value = 1 WHERE id = 50000")
    blocks.block.execute("COMMIT")
    assert not poll_until(blocks.change.done, 3), blocks.change.result()
    mover.execute("COMMIT")
    assert blocks.change.result().sqlstate == SUCCESS
