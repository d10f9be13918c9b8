"""Changes of ttl on a cluster whose nodes write, restart and catch up meanwhile."""

import contextlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg

CHANGES = [
    "ALTER TABLE t SET (ttl = '1 year')",
    "CREATE INDEX ON t (v)",
    "ALTER TABLE t SET (ttl = '150 ms')",
    "ALTER TABLE t RESET (ttl)",
    "ALTER TABLE t SET (ttl = '300 ms', ttl_column = 'seen')",
    "ALTER TABLE t SET (ttl = '1 hour')",
    "ALTER TABLE t RESET (ttl_column)",
    "ALTER TABLE t SET (ttl = '50 ms')",
]
UPSERT = """
INSERT INTO t VALUES (%s, %s, now())
ON CONFLICT (k) DO UPDATE SET v = excluded.v, seen = excluded.seen
"""


def write_rows(node, is_done, progress):
    """Every write stores a value that no other write does. Key 0 is contended."""
    generator = random.Random(node.name)
    with node.open_connection() as connection:
        for count in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count()):
            key = generator.choice([0, generator.randrange(500)])
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                connection.execute(UPSERT, [key, f"{node.name}-{count}"])
                progress.release()


def test_no_change_revives_a_row_or_separates_replicas_or_indexes(cluster):
    *writers, absent_node = cluster.nodes
    writers[0].execute_sql(
        "CREATE TABLE t (k int PRIMARY KEY, v text UNIQUE, seen timestamptz) WITH (ttl = '50 ms')"
    )
    # It applies the same entries later, in other groups of batches.
    absent_node.kill_process()
    cluster.wait_until_synced()
    is_done, progress = threading.Event(), threading.Semaphore(0)
    seen_values, previous_values = set(), set()
    with ThreadPoolExecutor() as executor, writers[0].open_connection() as connection:
        futures = [executor.submit(write_rows, node, is_done, progress) for node in writers]
        try:
            for change in CHANGES * 2 + CHANGES[:1]:
                connection.execute(change)
                for _ in range(40):
                    assert progress.acquire(timeout=60), futures
                    values = set(connection.execute("SELECT v FROM t"))
                    assert values & seen_values <= previous_values, change
                    seen_values |= values
                    previous_values = values
        finally:
            is_done.set()
        for future in futures:
            future.result()
    assert previous_values
    cluster.start_nodes()
    cluster.verify_data()
