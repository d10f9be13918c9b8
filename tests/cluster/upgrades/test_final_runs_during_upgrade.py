"""The final run of a READ COMMITTED statement waits for a holder on the previous release."""

import contextlib

import pytest
from lock_sessions import LockSessions
from mixed_releases import start_sequencer_and_learner
from outcomes import SUCCESS, try_execute

SCHEMA = (
    "CREATE TABLE parcels (id int PRIMARY KEY, n int); INSERT INTO parcels VALUES (1, 1), (2, 2)"
)
UPDATE_LIGHT = "UPDATE parcels SET n = n + 1 WHERE n < 10"
UPSERT = "INSERT INTO parcels VALUES (3, 0) ON CONFLICT (id) DO UPDATE SET n = parcels.n + 1"
# The holder's statement, the waiter's, and the rows that PostgreSQL leaves.
CASES = [
    ("UPDATE parcels SET n = 5 WHERE id = 1", UPDATE_LIGHT, [(1, 6), (2, 3)]),
    ("UPDATE parcels SET n = 50 WHERE id = 1", UPDATE_LIGHT, [(1, 50), (2, 3)]),
    ("DELETE FROM parcels WHERE id = 1", UPDATE_LIGHT, [(2, 3)]),
    ("UPDATE parcels SET id = 9 WHERE id = 1", UPDATE_LIGHT, [(2, 3), (9, 2)]),
    ("UPDATE parcels SET id = id - 1", "UPDATE parcels SET n = 0 WHERE n = 1", [(0, 0), (1, 2)]),
    ("INSERT INTO parcels VALUES (3, 3)", UPSERT, [(1, 1), (2, 2), (3, 4)]),
]


@pytest.mark.parametrize("is_sequencer_upgraded", [False, True])
def test_final_run_rechecks_rows_of_previous_release(create_cluster, is_sequencer_upgraded):
    cluster = create_cluster(node_count=2)
    start_sequencer_and_learner(cluster, is_sequencer_upgraded)
    # The sequencer has index 1.
    upgraded_index = int(is_sequencer_upgraded)
    with contextlib.ExitStack() as stack:
        sessions = LockSessions(cluster)
        stack.callback(sessions.close_connections)
        for holder_statement, statement, expected_rows in CASES:
            sessions.create_schema(SCHEMA)
            holder = sessions.begin_block(1 - upgraded_index, holder_statement)
            waiter = sessions.begin_block(upgraded_index, "SET quorate.force_retry = final_run")
            call = sessions.start_blocked_statement(waiter, statement, holder)
            holder.execute("COMMIT")
            assert call.result().sqlstate == SUCCESS, holder_statement
            assert try_execute(waiter, "COMMIT").sqlstate == SUCCESS, holder_statement
            assert sessions.fetch_rows("TABLE parcels ORDER BY id") == expected_rows
