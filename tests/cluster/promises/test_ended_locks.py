"""A READ COMMITTED block whose lock has ended must not overwrite another commit."""

import contextlib

import psycopg
import pytest

UPDATE = "UPDATE counters SET n = n + 1 WHERE id = 1"


@pytest.mark.parametrize("case", ["publication", "notification", "control"])
def test_block_loses_no_update_after_a_change_of_the_sequencer(cluster, case):
    node = cluster.find_follower()
    node.execute_sql("CREATE TABLE counters (id int PRIMARY KEY, n int)")
    node.execute_sql("INSERT INTO counters VALUES (1, 0)")
    if case == "publication":
        node.execute_sql("CREATE PUBLICATION changes FOR TABLE counters")
    with node.open_connection() as connection:
        connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        connection.execute(UPDATE + " RETURNING pg_notify('c', '')" * (case == "notification"))
        cluster.run_command("sequencer", "move", "--node", node.name)
        node.execute_sql(f"SET lock_timeout = '10s'; {UPDATE}")
        commit_count = 1
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
            commit_count += 1
    assert node.execute_sql("SELECT n FROM counters") == [(commit_count,)]
