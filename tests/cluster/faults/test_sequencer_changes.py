"""Commits finish although the sequencer keeps changing."""

import itertools
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from cluster import wait_until

pytestmark = pytest.mark.resource_intensive


def test_a_staged_commit_that_spans_many_epochs_finishes(cluster):
    origin = cluster.get_node("west-1")
    origin.execute_sql("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    successors = itertools.cycle(["east-1", "central-1"])

    with ThreadPoolExecutor() as executor, origin.open_connection() as connection:
        # 5 MB that do not compress.
        insertion = executor.submit(
            connection.execute,
            "INSERT INTO documents SELECT id, (SELECT string_agg(md5(id || '/' || part), '')"
            " FROM generate_series(1, 16) part) FROM generate_series(1, 10000) id",
        )

        def is_done_after_handover():
            cluster.run_command("sequencer", "move", "--node", next(successors))
            return wait([insertion], timeout=0.4).done

        wait_until(is_done_after_handover, "the INSERT ends")
        insertion.result()
        assert connection.execute("SELECT count(*) FROM documents").fetchone() == (10000,)
    cluster.check_history()
