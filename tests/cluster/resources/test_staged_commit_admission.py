"""The admission of staged commits starves none of them."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from outcomes import SUCCESS, poll_until, try_execute

ROW_COUNT = 30_000  # About 3 MB per transaction.
INSERT_SCAN = "INSERT INTO scans SELECT -g, left(md5((-g)::text), 12), '' FROM nextval('ids') g"


def test_import_is_not_starved_by_loaders_of_another_table(start_cluster):
    """One import into `scans`, which scanners write too, while 12 loaders fill `archive`."""
    cluster = start_cluster(memory_budget_mib=2048, emulate_network=True)
    cluster.execute_setup(
        "CREATE SEQUENCE ids",
        *(
            f"CREATE TABLE {table} (id int PRIMARY KEY, code text, label text);"
            f"CREATE INDEX ON {table} (code)"
            for table in ("scans", "archive")
        ),
    )
    cluster.set_network("--round-trip-ms", "60")
    batch_numbers = itertools.count()

    def insert_batch(connection, table="archive"):
        offset = next(batch_numbers) * ROW_COUNT
        connection.execute("SET statement_timeout = '40s'")
        return try_execute(
            connection,
            f"INSERT INTO {table} SELECT g, left(md5(g::text), 12), repeat('x', 60) "
            f"FROM generate_series({offset + 1}, {offset + ROW_COUNT}) g",
        )

    with (
        cluster.run_loops(insert_batch, [0] * 12) as batches,
        cluster.run_loops(lambda writer: try_execute(writer, INSERT_SCAN), [1] * 4, 0.02),
    ):
        assert poll_until(lambda: len(batches) >= 6, 60)
        outcome = insert_batch(cluster.open_connection(0), "scans")
    assert {batch.sqlstate for batch in [outcome, *batches]} == {SUCCESS}, f"{outcome=}"


def test_commit_that_waited_for_a_lock_is_admitted_again(start_cluster):
    """One lock releases 12 staged commits. Admission spaces them by 25 ms, so most must queue."""
    cluster = start_cluster(node_count=1, memory_budget_mib=2048)
    tables = [f"batch_{index}" for index in range(12)]
    job = cluster.execute_setup(*(f"CREATE TABLE {table} (label text)" for table in tables))
    loaders = [cluster.open_connection() for _ in tables]
    for loader, table in zip(loaders, tables, strict=True):
        loader.execute(f"BEGIN; INSERT INTO {table} VALUES (repeat('x', 3000000))")
        loader.execute("SET LOCAL lock_timeout = '60s'")
    job.execute(f"BEGIN; LOCK {', '.join(tables)} IN SHARE MODE")
    count_waiters = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
    with ThreadPoolExecutor(len(loaders)) as executor:
        outcomes = executor.map(lambda loader: try_execute(loader, "COMMIT"), loaders)
        assert poll_until(lambda: cluster.try_execute(0, count_waiters).rows == [(12,)], 50)
        start_time = time.monotonic()
        job.execute("COMMIT")
    assert {outcome.sqlstate for outcome in outcomes} == {SUCCESS}
    assert time.monotonic() - start_time >= 11 * 0.025
