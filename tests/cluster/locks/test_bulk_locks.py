"""The implicit lock of a large autocommit statement covers only its rows, and has a budget."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until
from outcomes import SUCCESS, fetch_value, try_execute

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, total int, note text);
    INSERT INTO parcels SELECT i, 0 FROM generate_series(1, 60000) i;
    CREATE TABLE events (parcel int, id int, PRIMARY KEY (parcel, id));
    CREATE SEQUENCE attempts"""
# The first attempt lasts long enough to lose, and the second to be observed.
SLEEP = "SELECT pg_sleep(CASE nextval('attempts') WHEN 1 THEN 2 ELSE {} END)"
# The subquery keeps its rows from being replayed.
INCREMENT = "UPDATE parcels SET total = total + (SELECT 1)"


def update_first_parcel(connection):
    return try_execute(connection, "UPDATE parcels SET total = total + 1 WHERE id = 1")


def test_retry_locks_neither_rows_between_its_keys_nor_new_keys(start_cluster):
    cluster = start_cluster(node_count=1)
    uploader = cluster.execute_setup(SCHEMA)
    observer = cluster.open_connection()
    upload = f"""INSERT INTO events SELECT generate_series(1, 60000, 4), 1;
        {INCREMENT} WHERE id IN (SELECT generate_series(1, 60000, 4)); {SLEEP.format(60)}"""
    key_counts = []

    def has_retry_lock():
        key_counts[:] = observer.execute("SELECT key_count FROM pg_locks WHERE cause = 'retry'")
        return key_counts

    with cluster.run_loops(update_first_parcel, [0], 0.01), ThreadPoolExecutor(1) as executor:
        executor.submit(try_execute, uploader, upload)
        try:
            wait_until(has_retry_lock, "the second attempt has its lock")
            observer.execute("SELECT FROM parcels WHERE id IN (2, 30002) FOR UPDATE NOWAIT")
        finally:
            uploader.cancel()
    assert key_counts == [(15000,)]


def test_staged_statement_with_few_keys_gets_its_lock(start_cluster):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(SCHEMA)
    statement = "UPDATE parcels SET note = repeat(id::text, 2000) WHERE id <= 600"
    with cluster.run_loops(update_first_parcel, [0], interval_s=0.002):
        assert try_execute(writer, f"{statement}; SELECT pg_sleep(0.2)").sqlstate == SUCCESS


def test_statement_commits_beside_few_waiting_writers(start_cluster):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(SCHEMA)
    with cluster.run_loops(update_first_parcel, [0], interval_s=0.01):
        writer.execute(f"{INCREMENT} WHERE id <= 2000; {SLEEP.format(1)}")
    assert fetch_value(writer, "SELECT total FROM parcels WHERE id = 2000") == 1


def test_statement_that_stops_many_writers_fails_with_hint(start_cluster):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(SCHEMA)
    keys = itertools.count()

    def update_parcel(connection):
        return try_execute(connection, f"{INCREMENT} WHERE id = {next(keys) % 1000}")

    with (
        cluster.run_loops(update_parcel, [0] * 100, interval_s=0.3) as outcomes,
        pytest.raises(psycopg.errors.SerializationFailure, match="smaller batches"),
    ):
        writer.execute(f"{INCREMENT} WHERE id <= 2000; {SLEEP.format(5)}")
    assert {outcome.sqlstate for outcome in outcomes} == {SUCCESS}
    assert fetch_value(writer, "SELECT currval('attempts')") == 2
    assert fetch_value(writer, "SELECT total FROM parcels WHERE id = 2000") == 0
