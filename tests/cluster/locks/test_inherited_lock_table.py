"""Locks, and the order of their queues, outlive a change of the sequencer."""

import collections
import signal

import pytest
from cluster import get_release_directory, wait_until
from lock_sessions import BEGIN
from node_operations import (
    get_sequencer_and_followers,
    restart_until_synced,
    run_command,
    signal_until_exit,
)
from outcomes import SUCCESS, try_execute
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes

SCHEMA = """
    CREATE TABLE docks (id int PRIMARY KEY, visits int[] DEFAULT '{}', n int DEFAULT 0);
    CREATE TABLE scans (id bigserial PRIMARY KEY, dock_id int REFERENCES docks);
    INSERT INTO docks SELECT generate_series(0, 99)"""
VISIT = "UPDATE docks SET visits = visits || {} WHERE id = 0"


def move_sequencer(cluster, node):
    run_command(cluster, "sequencer", "move", "--node", cluster.nodes[node]["name"])
    wait_until(lambda: cluster.get_status(node)["is_sequencer"], f"{node=} is the sequencer")


def test_waiters_keep_their_order(sessions):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, VISIT.format(0))
    # Neither the order of the nodes' identifiers nor that of their resubmissions is this one.
    # RETURNING prevents transfers.
    visits = [
        sessions.start_blocked_statement(
            sessions.begin_block(node_index), f"{VISIT.format(index)} RETURNING id; COMMIT", holder
        )
        for index, node_index in enumerate([1, 2, 0, 2, 1, 0], start=1)
    ]
    for node in sessions.nodes:
        sessions.cluster.run_command("sequencer", "move", "--node", node.name)
    assert not any(visit.done() for visit in visits)

    holder.execute("COMMIT")

    assert {visit.result().sqlstate for visit in visits} == {SUCCESS}
    assert sessions.fetch_rows("SELECT visits FROM docks WHERE id = 0") == [(list(range(7)),)]


def test_upgrade_stays_ahead_of_earlier_waiter(sessions):
    sessions.create_schema(SCHEMA)
    lock = "SELECT FROM docks WHERE id = 0 FOR"
    upgrader, sharer = (sessions.begin_block(node, f"{lock} KEY SHARE") for node in (0, 1))
    writer = sessions.begin_block(2, f"{lock} NO KEY UPDATE")
    calls = [
        sessions.start_blocked_statement(connection, f"{statements} UPDATE; COMMIT", writer)
        for connection, statements in [
            (sessions.begin_block(0), f"{lock} SHARE; {lock}"),
            (upgrader, lock),
        ]
    ]
    writer.execute("COMMIT")
    for node in sessions.nodes:
        sessions.cluster.run_command("sequencer", "move", "--node", node.name)

    sharer.execute("COMMIT")

    assert [call.result().sqlstate for call in calls] == [SUCCESS, SUCCESS]


def test_only_the_locks_of_a_killed_sequencer_end(start_cluster):
    cluster = start_cluster()
    cluster.execute_setup(SCHEMA)
    sequencer, follower, _ = get_sequencer_and_followers(cluster)
    victim, holder = cluster.open_connection(sequencer), cluster.open_connection(follower)
    victim.execute(f"{BEGIN}; {VISIT.format(1)}")
    holder.execute(f"{BEGIN}; UPDATE docks SET n = 1 WHERE id = 1; TABLE docks")
    observer = cluster.open_connection(follower)
    assert observer.execute("SELECT DISTINCT pid FROM pg_locks").rowcount == 2

    signal_until_exit(cluster, sequencer, signal.SIGKILL)

    probe = "SELECT FROM docks WHERE id = {} FOR UPDATE"
    assert try_execute(observer, probe.format(0)).sqlstate == SUCCESS
    assert try_execute(observer, f"{probe.format(1)} NOWAIT").sqlstate == "55P03"
    assert try_execute(holder, "COMMIT").message == "COMMIT"


def test_blocks_get_no_40001_on_nodes_that_stay_up(start_cluster):
    """Each block queries a changing row, and updates that one and a row of its own."""
    cluster = start_cluster()
    cluster.execute_setup(SCHEMA)
    sqlstate_counts = collections.Counter()

    def run_block(connection):
        dock_id = 1 + connection.info.backend_pid % 99
        for statement in (
            f"{BEGIN}; SELECT n FROM docks WHERE id = 0",
            f"UPDATE docks SET n = n + 1 WHERE id = {dock_id}",
            f"INSERT INTO scans (dock_id) VALUES ({dock_id}); SELECT pg_sleep(0.02)",
            "UPDATE docks SET n = n + 1 WHERE id = 0; COMMIT",
        ):
            if (outcome := try_execute(connection, statement)).sqlstate != SUCCESS:
                try_execute(connection, "ROLLBACK")
                break
        return outcome.sqlstate

    def run_under_load(nodes, change_cluster, node):
        with cluster.run_loops(run_block, nodes * 4) as sqlstates:
            wait_until(lambda: len(sqlstates) >= 20, "20 blocks end before the change")
            change_cluster(cluster, node)
            expected_count = len(sqlstates) + 20
            wait_until(lambda: len(sqlstates) >= expected_count, "20 blocks end after the change")
        sqlstate_counts.update(sqlstates)

    for node in range(3):
        run_under_load([0, 1, 2], move_sequencer, node)
        run_under_load([other for other in range(3) if other != node], restart_until_synced, node)

    assert set(sqlstate_counts) == {SUCCESS}, sqlstate_counts
    block_count = sqlstate_counts[SUCCESS]
    totals = cluster.try_execute(0, "SELECT sum(n), (SELECT count(*) FROM scans) FROM docks")
    assert totals.rows == [(2 * block_count, block_count)]


@pytest.mark.parametrize("holder_node", [0, 2], ids=["this_release", "previous_release"])
def test_upgraded_sequencer_inherits_locks_during_an_upgrade(start_cluster, holder_node):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(SCHEMA)
    upgrade_nodes(cluster, [0, 1])
    # Only a sequencer of this release moves on request.
    restart_until_synced(cluster, 2, binary_directory=get_release_directory(PREVIOUS_RELEASE))
    move_sequencer(cluster, 1)
    holder = cluster.open_connection(holder_node)
    holder.execute(f"{BEGIN}; {VISIT.format(1)}")

    move_sequencer(cluster, 0)

    assert cluster.try_execute(1, "TABLE docks FOR UPDATE NOWAIT").sqlstate == "55P03"
    assert try_execute(holder, f"{VISIT.format(2)}; COMMIT").message == "COMMIT"
    assert cluster.try_execute(1, "SELECT visits FROM docks WHERE id = 0").rows == [([1, 2],)]
