"""A slot keeps the log that it needs, up to max_slot_retention_size."""

import concurrent.futures
import os

import psycopg
import pytest
from change_feed import FeedConsumer, format_lsn, get_current_lsn
from cluster import wait_until

MEBIBYTE = 1 << 20
LSNS_PER_ENTRY = 1 << 16


def start_node(create_cluster, max_slot_retention_size):
    settings = {"log_retention_size": "1MiB", "max_slot_retention_size": max_slot_retention_size}
    cluster = create_cluster(node_count=1, settings=settings)
    [node] = cluster.initialize_cluster().nodes
    node.execute_sql(
        """CREATE TABLE items (id int PRIMARY KEY); CREATE TABLE padding (payload bytea);
           INSERT INTO padding VALUES (''); CREATE PUBLICATION feed FOR TABLE items"""
    )
    return cluster, node


def create_slot(node, name, key):
    node.execute_sql("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name])
    node.execute_sql("INSERT INTO items VALUES (%s)", [key])


def append_log(cluster, node, size):
    for _ in range(size // (4 * MEBIBYTE)):
        node.execute_sql("UPDATE padding SET payload = %b", [os.urandom(4 * MEBIBYTE)])
    # A restart flushes the storage, which permits the eviction.
    node.stop_process()
    cluster.start_nodes()


def get_first_retained_entry(node):
    return node.get_status()["first_retained_sequence_number"]


def consume_keys(node, slot_name):
    address = node.get_connection_string()
    with FeedConsumer(address, slot_name, "feed") as consumer:
        commits = list(consumer.read_commits(get_current_lsn(address)))
    return [change.new_row[0] for commit in commits for change in commit.changes]


@pytest.mark.resource_intensive
def test_slot_retains_its_log_across_restarts_until_it_exceeds_the_limit(create_cluster):
    cluster, node = start_node(create_cluster, "200MiB")
    query = "SELECT slot_name, wal_status FROM pg_replication_slots ORDER BY 1"
    create_slot(node, "first", key=1)
    append_log(cluster, node, 140 * MEBIBYTE)
    create_slot(node, "second", key=2)
    assert consume_keys(node, "first") == ["1", "2"]
    assert 0.5 < node.get_metrics()["quorate_slot_retention_ratio"] < 1

    append_log(cluster, node, 100 * MEBIBYTE)
    wait_until(lambda: get_first_retained_entry(node) > 1, "the first slot's log is evicted")
    assert node.execute_sql(query) == [("first", "lost"), ("second", "reserved")]
    assert node.get_metrics()["quorate_slot_retention_ratio"] == 1
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="max_slot_retention"):
        consume_keys(node, "first")
    assert consume_keys(node, "second") == ["2"]

    first_entry = get_first_retained_entry(node)

    def has_log_shrunk():
        node.execute_sql("SELECT pg_replication_slot_advance('second', pg_current_wal_lsn())")
        return get_first_retained_entry(node) > first_entry

    wait_until(has_log_shrunk, "the log shrinks")


LARGE_ROW_COUNT = 100_000


def commit_large_transaction(node, confirms_meanwhile):
    """Confirms a position between its change records, which exceed a segment, and its commit."""
    insertion = f"INSERT INTO items SELECT generate_series(1, {LARGE_ROW_COUNT}), repeat('x', 1000)"
    advance = "SELECT pg_replication_slot_advance('slot', %s::pg_lsn)"
    with concurrent.futures.ThreadPoolExecutor() as executor, node.open_connection() as connection:
        future = executor.submit(node.execute_sql, insertion)
        while confirms_meanwhile and not future.done():
            [(lsn,)] = connection.execute("SELECT pg_current_wal_lsn()")
            if not connection.execute("SELECT 1 FROM items WHERE id = 1").fetchall():
                connection.execute(advance, [lsn])
        future.result()
    if not confirms_meanwhile:
        address = node.get_connection_string()
        with FeedConsumer(address, "slot", "feed") as consumer:
            [commit] = consumer.read_commits(get_current_lsn(address))
        wait_until(
            lambda: not node.execute_sql("SELECT 1 FROM pg_replication_slots WHERE active"),
            "the slot is free",
        )
        node.execute_sql(advance, [format_lsn(commit.end_lsn - LSNS_PER_ENTRY)])


def start_node_with_slot(create_cluster, max_slot_retention_size):
    cluster, node = start_node(create_cluster, max_slot_retention_size)
    node.execute_sql("ALTER TABLE items ADD note text")
    node.execute_sql("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')")
    return cluster, node


@pytest.mark.resource_intensive
def test_lagging_slot_needs_only_the_changes_of_its_next_commit(create_cluster):
    cluster, node = start_node_with_slot(create_cluster, "400MiB")
    append_log(cluster, node, 132 * MEBIBYTE)
    commit_large_transaction(node, confirms_meanwhile=False)
    append_log(cluster, node, 132 * MEBIBYTE)
    wait_until(lambda: get_first_retained_entry(node) > 1, "the confirmed log is evicted")
    query = "SELECT wal_status, safe_wal_size < 200 << 20 FROM pg_replication_slots"
    assert node.execute_sql(query) == [("reserved", True)]
    assert len(consume_keys(node, "slot")) == LARGE_ROW_COUNT

    append_log(cluster, node, 200 * MEBIBYTE)
    wait_until(lambda: node.execute_sql(query) == [("lost", None)], "the slot is lost")


@pytest.mark.resource_intensive
def test_slot_outlasts_the_fragments_of_a_failed_commit(create_cluster):
    cluster, node = start_node_with_slot(create_cluster, "300MiB")
    insertion = "INSERT INTO padding SELECT repeat('x', 999)::bytea FROM generate_series(1, 300000)"
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(node.execute_sql, insertion)
        wait_until(lambda: node.get_status()["log_byte_count"] > MEBIBYTE, "fragments are logged")
        node.kill_process()
    cluster.start_nodes()
    assert node.execute_sql("SELECT count(*) FROM padding") == [(1,)]
    append_log(cluster, node, 132 * MEBIBYTE)
    node.execute_sql("SELECT pg_replication_slot_advance('slot', pg_current_wal_lsn())")
    commit_large_transaction(node, confirms_meanwhile=False)
    append_log(cluster, node, 100 * MEBIBYTE)
    wait_until(lambda: get_first_retained_entry(node) > 1, "the failed commit's log is evicted")
    assert len(consume_keys(node, "slot")) == LARGE_ROW_COUNT


@pytest.mark.resource_intensive
def test_safe_size_counts_bytes_and_not_entries(create_cluster):
    cluster, node = start_node(create_cluster, "200MiB")
    node.execute_sql(
        "DO $$BEGIN FOR n IN 1..2000 LOOP UPDATE padding SET payload = ''; COMMIT; END LOOP; END$$"
    )
    create_slot(node, "slot", key=1)
    append_log(cluster, node, 120 * MEBIBYTE)
    [(safe_size,)] = node.execute_sql("SELECT safe_wal_size FROM pg_replication_slots")
    assert 0 < safe_size <= 80 * MEBIBYTE
    assert 0.6 <= node.get_metrics()["quorate_slot_retention_ratio"] < 1


@pytest.mark.resource_intensive
def test_slot_retains_the_changes_that_precede_its_confirmed_position(create_cluster):
    cluster, node = start_node_with_slot(create_cluster, "1GiB")
    commit_large_transaction(node, confirms_meanwhile=True)
    append_log(cluster, node, 68 * MEBIBYTE)
    assert len(consume_keys(node, "slot")) == LARGE_ROW_COUNT

    def has_log_shrunk():
        node.execute_sql("SELECT pg_replication_slot_advance('slot', pg_current_wal_lsn())")
        return node.get_status()["log_byte_count"] < 150 * MEBIBYTE

    wait_until(has_log_shrunk, "the log shrinks")


@pytest.mark.resource_intensive
def test_slot_yields_before_the_disk_refuses_a_write(start_cluster):
    cluster = start_cluster(node_count=1, log_retention_size="1MiB", max_slot_retention_size="1TiB")
    cluster.limit_disk_size(1536)
    cluster.execute_setup(
        "CREATE TABLE padding (payload bytea)",
        "INSERT INTO padding VALUES ('')",
        "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')",
    )
    statuses = []
    with cluster.open_connection() as connection:
        for _ in range(1800):
            connection.execute("UPDATE padding SET payload = %b", [os.urandom(MEBIBYTE)])
            statuses += connection.execute("SELECT wal_status FROM pg_replication_slots").fetchone()
    assert (statuses[0], statuses[-1]) == ("reserved", "lost")
