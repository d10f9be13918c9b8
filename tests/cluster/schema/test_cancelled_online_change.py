"""The removal of a cancelled online change waits only briefly for an open writer."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from outcomes import fetch_value, poll_until, try_execute


@pytest.mark.known_bug("the request is forgotten before the removal begins", strict=False)
def test_removal_waits_one_second_after_cancel_request(start_cluster):
    cluster = start_cluster(node_count=1)
    migrator = cluster.execute_setup(
        "CREATE TABLE t (id int); INSERT INTO t SELECT generate_series(1, 1000)",
        """CREATE FUNCTION make_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
           AS 'BEGIN IF id > 0 THEN PERFORM pg_sleep(0.1); END IF; RETURN id; END'""",
    )
    block = cluster.open_connection()
    with ThreadPoolExecutor(1) as executor:
        statement = "CREATE INDEX CONCURRENTLY ON t (make_key(id))"
        change = executor.submit(try_execute, migrator, statement)
        query = "SELECT count(*) FROM pg_index WHERE indrelid = 't'::regclass"
        wait_until(lambda: fetch_value(block, query), "the index is pending")
        block.execute("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO t VALUES (-1)")
        migrator.cancel()
        assert poll_until(change.done, 3)
