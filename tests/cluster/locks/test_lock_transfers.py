"""A commit passes its row to a waiting UPDATE of the same node, before that commit is stable."""

import collections
import random
import signal
import time

import pytest
from cluster import wait_until
from lock_sessions import BEGIN
from node_operations import (
    delay_lagging_node,
    get_sequencer_and_followers,
    run_command,
    signal_until_exit,
)
from outcomes import SUCCESS, start_blocked_statement, try_execute
from sql_workloads import LAGGING_NODE

SCHEMA = """
    CREATE TABLE docks (id int PRIMARY KEY, n int DEFAULT 1 CHECK (n >= 0), code int UNIQUE,
                        note text);
    CREATE TABLE loads (id int PRIMARY KEY, dock_id int REFERENCES docks, weight int);
    INSERT INTO docks SELECT generate_series(1, 99)"""
TRANSFER_COUNT = "quorate_lock_transfers_total"
# {0} is the case's own dock.
INCREMENT = "UPDATE docks SET n = n + 1 WHERE id = {0}"
DECREMENT = "UPDATE docks SET n = n - 1 WHERE id = {0}"
ADD_LOAD = "INSERT INTO loads VALUES ({0}, {0}, 5)"
STATE = "SELECT n, (SELECT sum(weight) FROM loads WHERE dock_id = {0}) FROM docks WHERE id = {0}"
LONG_NOTE = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 2000) i)"

# `reply` is the last result of the successor's statements, or their SQLSTATE. `state` is that of
# STATE at the end.
Case = collections.namedtuple("Case", "predecessor successor is_transferred reply state")
CASES = {
    "increment": Case(INCREMENT, INCREMENT, True, "UPDATE 1", (3, None)),
    "condition": Case(INCREMENT, f"{DECREMENT} AND n > 0", True, "UPDATE 1", (1, None)),
    "other_column": Case(
        "UPDATE docks SET code = {0}, n = 7 WHERE id = {0}", INCREMENT, True, "UPDATE 1", (8, None)
    ),
    "query_of_row": Case(INCREMENT, f"{INCREMENT}; {STATE}", True, [(3, None)], (3, None)),
    "query_of_other_row": Case(
        f"{INCREMENT}; {ADD_LOAD}", f"{INCREMENT}; {STATE}", True, [(3, 5)], (3, 5)
    ),
    "second_update": Case(
        INCREMENT, f"{INCREMENT}; {INCREMENT} RETURNING n", True, [(4,)], (4, None)
    ),
    "derived_insertion": Case(
        INCREMENT,
        f"{INCREMENT}; INSERT INTO loads SELECT id, id, n FROM docks WHERE id = {{0}}",
        True,
        "INSERT 0 1",
        (3, 3),
    ),
    "update_of_new_row": Case(
        f"{INCREMENT}; {ADD_LOAD}",
        f"{INCREMENT}; UPDATE loads SET weight = weight + 1 WHERE id = {{0}}",
        True,
        "UPDATE 1",
        (3, 6),
    ),
    "insertion": Case(INCREMENT, f"{INCREMENT}; {ADD_LOAD}", True, "INSERT 0 1", (3, 5)),
    "duplicate": Case(
        f"{INCREMENT}; {ADD_LOAD}", f"{INCREMENT}; {ADD_LOAD}", True, "23505", (2, 5)
    ),
    "savepoint": Case(
        INCREMENT,
        f"SAVEPOINT s; {INCREMENT}; ROLLBACK TO s; {ADD_LOAD}",
        True,
        "INSERT 0 1",
        (2, 5),
    ),
    "schema_change": Case(
        INCREMENT, f"{INCREMENT}; CREATE TABLE t{{0}} ()", True, "CREATE TABLE", (3, None)
    ),
    "returning": Case(INCREMENT, f"{INCREMENT} RETURNING n", False, [(3,)], (3, None)),
    "for_update": Case(
        INCREMENT, "SELECT n FROM docks WHERE id = {0} FOR UPDATE", False, [(2,)], (2, None)
    ),
    "failed_condition": Case(DECREMENT, f"{DECREMENT} AND n > 0", False, "UPDATE 0", (0, None)),
    "failed_check": Case(DECREMENT, DECREMENT, False, "23514", (0, None)),
    "deleted_row": Case("DELETE FROM docks WHERE id = {0}", INCREMENT, False, "UPDATE 0", None),
    "volatile_value": Case(
        INCREMENT,
        "UPDATE docks SET n = n + 1, note = random() WHERE id = {0}",
        False,
        "UPDATE 1",
        (3, None),
    ),
    "large_value": Case(
        f"UPDATE docks SET note = {LONG_NOTE} WHERE id = {{0}}",
        "UPDATE docks SET n = coalesce(length(note), 0) WHERE id = {0}",
        None,
        "UPDATE 1",
        (64000, None),
    ),
}


def run_pair(cluster, predecessor_statements, successor_statements, before_commit=lambda: None):
    """Returns the outcomes of the predecessor's COMMIT and of the successor's statements."""
    predecessor, successor = (cluster.open_connection(LAGGING_NODE) for _ in range(2))
    predecessor.execute(f"{BEGIN}; {predecessor_statements}")
    future = start_blocked_statement(predecessor, successor, f"{BEGIN}; {successor_statements}")
    before_commit()
    outcomes = try_execute(predecessor, "COMMIT"), future.result()
    return *outcomes, try_execute(successor, "COMMIT")


def test_successor_gets_the_results_of_a_waiting_update(start_cluster):
    """The distant node's commits stay undecided long enough for their successors to run."""
    cluster = start_cluster(emulate_network=True)
    cluster.execute_setup(SCHEMA)
    cluster.set_network("--site", "west", "--round-trip-ms", "100")
    results = {}
    for dock_id, (name, case) in enumerate(CASES.items(), start=1):
        initial_count = cluster.get_metric(LAGGING_NODE, TRANSFER_COUNT)
        commit, outcome, _ = run_pair(
            cluster, case.predecessor.format(dock_id), case.successor.format(dock_id)
        )
        assert commit.sqlstate == SUCCESS, name
        is_transferred = cluster.get_metric(LAGGING_NODE, TRANSFER_COUNT) > initial_count
        rows = cluster.try_execute(LAGGING_NODE, STATE.format(dock_id)).rows
        results[name] = case._replace(
            is_transferred=None if case.is_transferred is None else is_transferred,
            reply=(outcome.rows or outcome.message)
            if outcome.sqlstate == SUCCESS
            else outcome.sqlstate,
            state=rows[0] if rows else None,
        )
    assert results == CASES


# The predecessor also shortens a large note, which every update reads for the CHECK.
# By name: the successor's statements, their rows, the result of its COMMIT, and the final value.
REJECTION_CASES = {
    "commit": (f"{INCREMENT}; COMMIT", [], SUCCESS, 2),
    "query": (f"{INCREMENT}; {STATE}", [(2, None)], SUCCESS, 2),
    "condition": (f"{DECREMENT} AND n > 0; COMMIT", [], SUCCESS, 0),
}


def test_successor_repeats_its_update_after_a_rejected_predecessor(start_cluster):
    """Only the sequencer knows in time that the predecessor's function has been replaced."""
    cluster = start_cluster(emulate_network=True)
    function = """CREATE OR REPLACE FUNCTION get_step() RETURNS int LANGUAGE plpgsql
                  AS 'BEGIN RETURN 10; END'"""
    writer = cluster.execute_setup(
        SCHEMA,
        function,
        "ALTER TABLE docks ADD CHECK (note <> '')",
        f"UPDATE docks SET note = {LONG_NOTE} WHERE id <= {len(REJECTION_CASES)}",
    )
    delay_lagging_node(cluster)
    for dock_id, (statements, rows, sqlstate, value) in enumerate(REJECTION_CASES.values(), 1):
        commit, outcome, last_commit = run_pair(
            cluster,
            f"UPDATE docks SET n = n + get_step(), note = 'short' WHERE id = {dock_id}",
            statements.format(dock_id),
            lambda: writer.execute(function),
        )
        assert commit.sqlstate == "40001"
        assert (outcome.sqlstate, outcome.rows, last_commit.sqlstate) == (SUCCESS, rows, sqlstate)
        assert cluster.try_execute(LAGGING_NODE, STATE.format(dock_id)).rows == [(value, None)]
    assert cluster.get_metric(LAGGING_NODE, TRANSFER_COUNT) > 0


def test_rejected_successor_overwrites_no_row_with_its_unlocked_key(start_cluster):
    """The successor's node applies the rival's row only after the first submission."""
    cluster = start_cluster(emulate_network=True)
    rival = cluster.execute_setup(SCHEMA, "CREATE TABLE orders (id int PRIMARY KEY, owner text)")
    delay_lagging_node(cluster)
    commit, outcome, _ = run_pair(
        cluster,
        INCREMENT.format(1),
        # A statement locks none of that many new keys.
        f"INSERT INTO orders SELECT generate_series(1, 17000); {INCREMENT.format(1)}; COMMIT",
        lambda: rival.execute("INSERT INTO orders VALUES (1, 'rival')"),
    )
    assert (commit.sqlstate, outcome.sqlstate) == (SUCCESS, "40001")
    assert cluster.try_execute(LAGGING_NODE, "TABLE orders").rows == [(1, "rival")]


def test_rejected_successor_overwrites_no_row_with_an_unlocked_key(start_cluster):
    """The successor's node applies the rival's row only after the first submission."""
    cluster = start_cluster(emulate_network=True)
    rival = cluster.execute_setup(SCHEMA, "CREATE TABLE orders (id text PRIMARY KEY, owner text)")
    delay_lagging_node(cluster)
    # New keys of over 256 KiB take no lock.
    load = "INSERT INTO orders SELECT lpad(i::text, 1400), '{}' FROM generate_series(1, {}) i"
    commit, outcome, _ = run_pair(
        cluster,
        INCREMENT.format(1),
        f"{load.format('successor', 200)}; {INCREMENT.format(1)}; COMMIT",
        lambda: rival.execute(load.format("rival", 1)),
    )
    assert (commit.sqlstate, outcome.sqlstate) == (SUCCESS, "40001")
    assert cluster.try_execute(LAGGING_NODE, "SELECT owner FROM orders").rows == [("rival",)]


def test_successor_ignores_the_loss_of_another_lock(start_cluster):
    """Blocks of the same node outlast the implicit locks of their retries, on another row."""
    cluster = start_cluster(emulate_network=True)
    cluster.execute_setup(SCHEMA)
    cluster.set_network("--site", "west", "--round-trip-ms", "60")

    def run_slow_retry(connection):
        dock_id = 2 + connection.info.backend_pid % 98
        for attempt_index in range(3):
            connection.execute(f"BEGIN; SELECT n FROM docks WHERE id = {dock_id}")
            if attempt_index < 2:
                cluster.try_execute(0, INCREMENT.format(dock_id))
            else:
                time.sleep(0.8)
            try_execute(connection, f"{INCREMENT.format(dock_id)}; COMMIT")
            connection.rollback()

    def run_increment(connection):
        outcome = try_execute(connection, f"{BEGIN}; {INCREMENT.format(1)}")
        time.sleep(0.02)
        return try_execute(connection, "COMMIT").sqlstate if outcome.sqlstate == SUCCESS else None

    with (
        cluster.run_loops(run_slow_retry, [LAGGING_NODE] * 12) as retries,
        cluster.run_loops(run_increment, [LAGGING_NODE] * 4) as sqlstates,
    ):
        wait_until(lambda: len(retries) >= 48, "48 retries outlast their locks")
    assert set(sqlstates) == {SUCCESS}


@pytest.mark.parametrize("fault", ["none", "handover", "failover"])
def test_no_increment_is_lost_and_no_writer_starves(start_cluster, fault):
    cluster = start_cluster(emulate_network=True)
    cluster.execute_setup(SCHEMA, "CREATE TABLE visits (dock_id int)")
    sequencer, *followers = get_sequencer_and_followers(cluster)
    # Each adds one to docks 1 and 2, and one visit. The query's three values must be equal.
    increments = f"{INCREMENT.format(1)}; {INCREMENT.format(2)}; INSERT INTO visits VALUES (1)"
    totals = "SELECT min(n) - 1, max(n) - 1, (SELECT count(*) FROM visits) FROM docks WHERE id < 3"

    def run_block(connection):
        outcome = try_execute(
            connection, f"{BEGIN}; {increments}; {totals if random.random() < 0.1 else ''}"
        )
        assert all(len(set(row)) == 1 for row in outcome.rows), outcome
        commit = try_execute(connection, "COMMIT")
        return commit.sqlstate if outcome.sqlstate == SUCCESS else outcome.sqlstate

    def wait_for_progress():
        counts = [len(results) + 10 for results in all_results]
        wait_until(
            lambda: all(
                len(results) > count for results, count in zip(all_results, counts, strict=True)
            ),
            "every kind of writer commits",
        )

    with (
        cluster.run_loops(run_block, [followers[0]] * 16) as busy_results,
        cluster.run_loops(run_block, [followers[1]]) as lone_results,
        cluster.run_loops(
            lambda connection: try_execute(connection, increments).sqlstate, [followers[1]], 0.05
        ) as implicit_results,
    ):
        all_results = [busy_results, lone_results, implicit_results]
        wait_for_progress()
        if fault == "handover":
            for node in (*followers, sequencer):
                run_command(cluster, "sequencer", "move", "--node", cluster.nodes[node]["name"])
        elif fault == "failover":
            signal_until_exit(cluster, sequencer, signal.SIGKILL)
        wait_for_progress()

    sqlstates = collections.Counter(busy_results + lone_results + implicit_results)
    # An early grant can end with the killed sequencer.
    assert set(sqlstates) <= ({SUCCESS, "40001"} if fault == "failover" else {SUCCESS}), sqlstates
    linearizable_totals = f"SET quorate.read_consistency = linearizable; {totals}"
    assert cluster.try_execute(followers[0], linearizable_totals).rows == [
        (sqlstates[SUCCESS],) * 3
    ]
    assert cluster.get_metric(followers[0], TRANSFER_COUNT) > 0
