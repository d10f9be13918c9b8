"""A COPY beyond the write limit fails soon after it has lost its table's lock."""

import itertools
import select

import psycopg
import pytest
from outcomes import RETRYABLE, fetch_value, poll_until

PADDING = "x" * 4000
# About 1 MB.
CHUNK_ROW_COUNT = 250


def test_load_fails_before_end_of_input_after_loss_of_its_lock(sessions):
    sessions.create_schema("CREATE TABLE loaded (id int PRIMARY KEY, padding text)")
    loader = sessions.open_connection(0, "SET statement_timeout = 0")
    observer = sessions.open_connection(0)
    row_ids = itertools.count()

    def write_chunk():
        ids = itertools.islice(row_ids, CHUNK_ROW_COUNT)
        copy.write("".join(f"{row_id}\t{PADDING}\n" for row_id in ids))
        while loader.pgconn.flush():
            select.select([], [loader], [])

    def has_rows(query):
        try:
            return observer.execute(query).rowcount > 0
        except psycopg.Error as error:
            # The node may be catching up after its pause.
            assert error.sqlstate in RETRYABLE, error
            return None

    def write_until(predicate, max_chunk_count):
        for _ in range(max_chunk_count):
            if predicate():
                return
            write_chunk()
        assert poll_until(predicate, 60)

    def has_table_lock():
        return has_rows("SELECT FROM pg_locks WHERE mode = 'ShareRowExclusiveLock' AND granted")

    def has_load_ended():
        return has_rows("SELECT FROM pg_stat_progress_copy") is False

    with (
        pytest.raises(psycopg.Error) as error,
        loader.cursor().copy("COPY loaded FROM STDIN") as copy,
    ):
        assert poll_until(lambda: has_rows("SELECT FROM pg_stat_progress_copy"), 60)
        write_until(lambda: has_table_lock() or has_load_ended(), max_chunk_count=1400)
        sessions.end_row_locks()
        write_until(has_load_ended, max_chunk_count=300)

    # A load also holds an advisory lock, whose loss ends the session. Either can be noticed first.
    if error.value.sqlstate not in RETRYABLE:
        assert "terminating connection" in str(error.value), error.value
        assert "has lost an advisory lock" in sessions.nodes[0].read_log()
    sessions.cluster.wait_until_synced()
    assert fetch_value(observer, "SELECT count(*) FROM loaded") == 0
