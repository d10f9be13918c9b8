"""Exclusion constraints hold between writers on different nodes, at every isolation level."""

import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

LEVELS = ["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE", None, None]


def book_docks(node, level, seed):
    """Returns the number of committed rows. A `level` of None means no transaction block."""
    generator = random.Random(seed)
    row_count = 0
    with node.open_connection() as connection:
        for dock in range(60):
            start = generator.randrange(8)
            try:
                if level:
                    connection.execute(f"BEGIN ISOLATION LEVEL {level}")
                connection.execute(f"INSERT INTO bookings VALUES ({dock}, '[{start},{start + 3})')")
                connection.commit()
                row_count += 1
            except (psycopg.errors.ExclusionViolation, psycopg.errors.SerializationFailure):
                connection.rollback()
    return row_count


@pytest.mark.sanitizer
def test_concurrent_writers_commit_no_overlap(shared_cluster):
    nodes = shared_cluster.nodes
    nodes[0].execute_sql(
        "CREATE TABLE bookings (dock int, hours int4range,"
        " EXCLUDE USING gist (dock WITH =, hours WITH &&))"
    )
    with ThreadPoolExecutor(len(LEVELS)) as executor:
        row_count = sum(executor.map(book_docks, nodes * 2, LEVELS, range(len(LEVELS))))
    assert row_count > 60
    assert nodes[0].execute_sql(
        "SELECT count(*) FROM bookings a JOIN bookings b ON a.dock = b.dock AND a.hours && b.hours"
    ) == [(row_count,)]


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
def test_second_of_two_overlapping_blocks_aborts(shared_cluster, level):
    first_node, second_node, _ = shared_cluster.nodes
    first_node.execute_sql(
        "DROP TABLE IF EXISTS shifts;"
        "CREATE TABLE shifts (hours int4range, EXCLUDE USING gist (hours WITH &&))"
    )
    with first_node.open_connection() as first, second_node.open_connection() as second:
        first.execute(f"BEGIN ISOLATION LEVEL {level}; INSERT INTO shifts VALUES ('[1,5)')")
        second.execute(f"BEGIN ISOLATION LEVEL {level}; INSERT INTO shifts VALUES ('[4,9)')")
        first.execute("COMMIT")
        with pytest.raises(psycopg.errors.SerializationFailure):
            second.execute("COMMIT")


BOOKINGS = """
    DROP TABLE IF EXISTS slots;
    CREATE TABLE slots (id int, dock int, hours int4range,
        EXCLUDE USING gist (dock WITH =, hours WITH &&));
    INSERT INTO slots VALUES (-1, 1, '[5,8)'), (-2, 1, '[30,40)')"""
OTHER_WRITES = {
    "earlier": "INSERT INTO slots VALUES (0, 1, '[9,11)')",
    "later": "INSERT INTO slots VALUES (0, 1, '[14,20)')",
    "over_predecessor": "UPDATE slots SET hours = '[1,12)' WHERE id = -1",
}


@pytest.mark.parametrize("other_write", OTHER_WRITES)
@pytest.mark.parametrize("cause", ["lost_lock", "bulk_write"])
def test_block_without_group_lock_aborts(sessions, cause, other_write):
    sessions.nodes[0].execute_sql(BOOKINGS)
    row_count = 10_000 if cause == "bulk_write" else 1
    first = sessions.begin_block(
        0, f"INSERT INTO slots SELECT n, n, '[10,15)' FROM generate_series(1, {row_count}) n"
    )
    if cause == "lost_lock":
        sessions.end_row_locks()
    sessions.open_connection(1, OTHER_WRITES[other_write])
    with pytest.raises(psycopg.errors.SerializationFailure):
        first.execute("COMMIT")


def test_removal_of_neighbor_aborts_no_block(shared_cluster):
    node = shared_cluster.nodes[0]
    node.execute_sql(BOOKINGS)
    with node.open_connection() as first, node.open_connection() as second:
        first.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        first.execute("INSERT INTO slots VALUES (1, 1, '[10,15)')")
        second.execute("DELETE FROM slots")
        first.execute("COMMIT")
        assert first.execute("SELECT id FROM slots").fetchall() == [(1,)]
