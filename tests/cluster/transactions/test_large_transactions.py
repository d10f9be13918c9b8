"""Transactions whose writes exceed one log entry."""

import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until

LARGE_MIB = int(os.environ.get("QUORATE_LARGE_TRANSACTION_MIB", "128"))
INSERT = "INSERT INTO blobs SELECT i, repeat('x', 1000) FROM generate_series(1, %s::int) i"
# Staged, and too large for the storage to copy when it applies them.
STAGED_ROW_COUNT = 20_000


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(node_count=3, settings={"memory_budget": "4GiB"}).initialize_cluster()
    cluster.nodes[0].execute_sql(
        "CREATE TABLE blobs (id int PRIMARY KEY, body text);"
        "CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0)"
    )
    for node in cluster.nodes:
        node.execute_sql("SELECT n FROM counters")
    return cluster


def count_blobs(node):
    return node.execute_sql("SELECT count(*) FROM blobs")[0][0]


@pytest.mark.exclusive
def test_commits_atomically_beside_small_transactions_without_a_view_change(cluster):
    node, sequencer = cluster.find_follower(), cluster.find_sequencer()
    view_id = node.get_status()["view_id"]
    row_count = LARGE_MIB << 10
    writer = threading.Thread(target=node.execute_sql, args=(INSERT, (row_count,)))
    writer.start()
    increment_count = 0
    with sequencer.open_connection() as connection:
        while writer.is_alive():
            connection.execute("UPDATE counters SET n = n + 1")
            increment_count += 1
            rows = connection.execute("SELECT 1 FROM blobs WHERE id IN (1, %s)", (row_count,))
            assert len(rows.fetchall()) in (0, 2)
    assert count_blobs(sequencer) == row_count
    assert node.execute_sql("SELECT n FROM counters") == [(increment_count,)]
    assert node.get_status()["view_id"] == view_id
    cluster.verify_data()


@pytest.mark.sanitizer
@pytest.mark.parametrize("first_committer", ["large", "small"])
def test_exactly_one_of_a_large_and_a_small_conflicting_transaction_commits(
    cluster, first_committer
):
    with (
        cluster.nodes[0].open_connection(autocommit=False) as large,
        cluster.nodes[1].open_connection(autocommit=False) as small,
    ):
        large.execute(INSERT, (STAGED_ROW_COUNT,))
        small.execute("INSERT INTO blobs VALUES (12345, 'small')")
        winner, loser = (large, small) if first_committer == "large" else (small, large)
        winner.commit()
        with pytest.raises(psycopg.errors.SerializationFailure):
            loser.commit()
    assert count_blobs(cluster.nodes[2]) == (STAGED_ROW_COUNT if winner is large else 1)


def test_a_write_between_its_keys_is_not_a_conflict(cluster):
    with cluster.nodes[0].open_connection(autocommit=False) as large:
        large.execute(INSERT.replace("SELECT i,", "SELECT 2 * i,"), (10 * STAGED_ROW_COUNT,))
        cluster.nodes[1].execute_sql("INSERT INTO blobs VALUES (12345, 'small')")
    assert count_blobs(cluster.nodes[2]) == 10 * STAGED_ROW_COUNT + 1


def test_parallel_batches_with_interleaved_index_keys_conflict_only_on_a_shared_key(cluster):
    cluster.nodes[0].execute_sql("CREATE TABLE tagged (id int PRIMARY KEY, tag int UNIQUE, b text)")
    insert = (
        "INSERT INTO tagged SELECT %(batch)s * 100000 + i, "
        "CASE WHEN i = 5000 AND %(batch)s < 2 THEN -1 ELSE 6 * i + %(batch)s END, repeat('x', 300) "
        "FROM generate_series(1, 10000) i"
    )

    def try_commit(connection):
        try:
            connection.commit()
        except psycopg.errors.SerializationFailure:
            return False
        return True

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(6) as pool:
        connections = []
        for batch, node in enumerate(2 * cluster.nodes):
            node.execute_sql("SELECT id FROM tagged")
            connections.append(stack.enter_context(node.open_connection(autocommit=False)))
            connections[-1].execute(insert, {"batch": batch})
        has_committed = list(pool.map(try_commit, connections))
    assert sorted(has_committed[:2]) == [False, True] and all(has_committed[2:])
    assert cluster.nodes[0].execute_sql("SELECT count(DISTINCT tag) FROM tagged") == [(50_000,)]
    cluster.verify_data()


def test_survives_the_sequencer_and_a_full_restart(cluster):
    node, sequencer = cluster.find_follower(), cluster.find_sequencer()
    log_size = sequencer.get_metrics()["quorate_log_appended_bytes_total"]
    row_count = 4 * STAGED_ROW_COUNT
    writer = threading.Thread(target=node.execute_sql, args=(INSERT, (row_count,)))
    writer.start()
    wait_until(
        lambda: sequencer.get_metrics()["quorate_log_appended_bytes_total"] > log_size + (2 << 20),
        "fragments are replicated",
    )
    sequencer.kill_process()
    writer.join()
    for other in cluster.nodes:
        if other.is_running():
            other.kill_process()
    cluster.start_nodes()
    assert [count_blobs(each) for each in cluster.nodes] == [row_count] * 3
    cluster.verify_data()


def test_past_the_limit_is_a_clear_error(cluster):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="1024 MiB"):
        cluster.nodes[0].execute_sql(INSERT.replace("1000", "1048576"), (1025,))
    assert count_blobs(cluster.nodes[1]) == 0
