"""Changes of ttl on a cluster whose nodes write, restart and catch up meanwhile."""

import contextlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until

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
            wait_until(lambda: connection.execute("SELECT v FROM t").rowcount, "a new row is live")
        finally:
            is_done.set()
        for future in futures:
            future.result()
    assert seen_values
    cluster.start_nodes()
    cluster.verify_data()


@pytest.mark.parametrize("seed", range(3))
def test_random_blocks_expire_rows_only_under_their_final_options(shared_cluster, seed):
    """Ages are N hours and 30 minutes, and each ttl is whole hours, so timing decides nothing."""
    generator = random.Random(seed)
    with shared_cluster.nodes[0].open_connection() as connection:
        for _ in range(20):
            connection.execute(
                "DROP TABLE IF EXISTS aged; CREATE TABLE aged (id int PRIMARY KEY, x timestamptz,"
                " y timestamptz) WITH (ttl = '20 hours', ttl_column = x);"
                "INSERT INTO aged SELECT n, now() - (n + 0.5) * interval '1 hour',"
                " now() - (19.5 - n) * interval '1 hour' FROM generate_series(0, 19) n"
            )
            # The ttl in hours, the ttl_column, and the hours that were added to every age.
            state = saved_state = (20, "x", 0)
            statements = ["BEGIN", "SAVEPOINT s"]
            for _ in range(6):
                hours, column, shift = state
                new_hours, new_column = generator.randint(1, 30), generator.choice("xy")
                alter = "ALTER TABLE aged"
                retypings = [f"ALTER {c} TYPE timestamptz USING {c} - interval '3 h'" for c in "xy"]
                statement, state = generator.choice(
                    [
                        (f"{alter} SET (ttl = '{new_hours} h')", (new_hours, column, shift)),
                        (
                            f"{alter} SET (ttl = '{new_hours} h', ttl_column = {new_column})",
                            (new_hours, new_column, shift),
                        ),
                        (f"{alter} RESET (ttl)", (None, None, shift)),
                        (f"{alter} {', '.join(retypings)}", (hours, column, shift + 3)),
                        ("CREATE INDEX ON aged (y)", state),
                        ("UPDATE aged SET x = x WHERE id % 2 = 0", state),
                        ("SAVEPOINT s", state),
                        ("ROLLBACK TO s", saved_state),
                    ]
                )
                saved_state = state if statement == "SAVEPOINT s" else saved_state
                statements.append(statement)
            connection.execute("; ".join([*statements, "COMMIT"]))
            hours, column, shift = state
            ages = {n: shift + (n if column == "x" else 19 - n) for n in range(20)}
            expected = [(n,) for n, age in ages.items() if column is None or age < hours]
            rows = connection.execute("SELECT id FROM aged ORDER BY id").fetchall()
            assert rows == expected, statements
            if generator.random() < 0.2:
                shared_cluster.verify_data()
