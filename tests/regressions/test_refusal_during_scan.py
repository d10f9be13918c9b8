"""A write statement that is still scanning is refused after the loss of the quorum."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute


@pytest.mark.parametrize("is_prepared", [False, True], ids=["direct", "execute"])
def test_scanning_write_is_refused_within_5_seconds(start_cluster, is_prepared):
    """The scan takes 10 s, and only its last row is written."""
    cluster = start_cluster()
    writer = cluster.execute_setup("CREATE TABLE scans (id int)")
    observer = cluster.open_connection()
    insert = (
        "INSERT INTO scans SELECT id FROM generate_series(1, 100) id"
        " WHERE pg_sleep(0.1)::text || id = '100'"
    )
    if is_prepared:
        writer.execute(f"PREPARE scan AS {insert}")
        insert = "EXECUTE scan"
    activity_query = "SELECT count(*) FROM pg_stat_activity WHERE query ~ '^(INSERT|EXECUTE)'"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(try_execute, writer, insert)
        assert poll_until(lambda: fetch_value(observer, activity_query), 10)
        for node in (1, 2):
            cluster.send_signal(node, signal.SIGSTOP)
        is_answered = poll_until(future.done, 5)

    assert is_answered and future.result().sqlstate != SUCCESS, future.result()
