"""A lock has one holder."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from disk_damage import mount_freezable_disk
from node_operations import get_sequencer_and_followers, restart_until_synced
from outcomes import SUCCESS, poll_until, try_execute
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes
from sql_workloads import FEATURE_NOT_SUPPORTED, JOBS_SCHEMA

LOCK_NOT_AVAILABLE = "55P03"


def find_follower(cluster):
    return next(node for node in range(3) if not cluster.get_status(node)["is_sequencer"])


def try_lock(connection, statement):
    """Opens a block, and returns whether statement reports that it has acquired its lock."""
    outcome = try_execute(connection, f"BEGIN; SET LOCAL lock_timeout = '2s'; {statement}")
    assert outcome.sqlstate in (SUCCESS, LOCK_NOT_AVAILABLE, FEATURE_NOT_SUPPORTED), outcome
    return outcome.sqlstate == SUCCESS and outcome.message != "SELECT 0"


@pytest.mark.parametrize("lock_function", ["pg_advisory_xact_lock", "pg_advisory_lock"])
@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("SELECT count(*) FROM exports", id="without_write"),
        pytest.param("INSERT INTO exports VALUES (NULL)", id="control_with_write"),
    ],
)
def test_commit_fails_after_advisory_lock_was_granted_to_another_session(
    start_cluster, lock_function, statement
):
    cluster = start_cluster()
    cluster.execute_setup("CREATE TABLE exports (id int)")
    # COMMIT races with the closing of the connection after SIGCONT, so the scenario is repeated.
    for _ in range(3):
        assert poll_until(lambda: set(cluster.get_states()) == {"synced"}, 30)
        paused_node = find_follower(cluster)
        first_holder = cluster.open_connection(paused_node)
        second_holder = cluster.open_connection((paused_node + 1) % 3)
        first_holder.execute(f"BEGIN; SELECT {lock_function}(1); {statement}")

        cluster.send_signal(paused_node, signal.SIGSTOP)
        second_holder.execute("SELECT pg_advisory_xact_lock(1)")
        with ThreadPoolExecutor(1) as executor:
            commit = executor.submit(try_execute, first_holder, "COMMIT")
            time.sleep(0.2)
            cluster.send_signal(paused_node, signal.SIGCONT)

        assert commit.result().sqlstate != SUCCESS, "COMMIT succeeded after the lock had ended"


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("SELECT 1", id="without_write"),
        pytest.param("INSERT INTO exports VALUES (1)", id="control_with_write"),
    ],
)
def test_commit_fails_after_stalled_disk_ended_advisory_lock(start_cluster, statement):
    cluster = start_cluster()
    with mount_freezable_disk(cluster, 2) as freeze_disk:
        second_holder = cluster.execute_setup("CREATE TABLE exports (id int)")
        first_holder = cluster.open_connection(2)
        first_holder.execute(f"BEGIN; SELECT pg_advisory_xact_lock(1); {statement}")
        freeze_disk()
        # The sequencer ends the lock of a lagging node after 60 s.
        second_holder.execute("SELECT pg_advisory_lock(1)")

        outcome = try_execute(first_holder, "COMMIT")

    assert outcome.sqlstate != SUCCESS, "COMMIT succeeded while another session held the lock"


@pytest.mark.parametrize("upgraded_count", [2, 3], ids=["mixed_releases", "control"])
def test_lock_has_one_holder_during_rolling_upgrade(start_cluster, upgraded_count):
    """Both clients use nodes that run the new release."""
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(*JOBS_SCHEMA)
    upgrade_nodes(cluster, range(upgraded_count))
    first_client, second_client = map(cluster.open_connection, [0, 1])
    statements_with_two_holders = []
    for statement in [
        "SELECT id FROM jobs FOR UPDATE NOWAIT",
        "SELECT id FROM jobs FOR UPDATE SKIP LOCKED",
        "LOCK TABLE jobs IN ACCESS EXCLUSIVE MODE",
    ]:
        if try_lock(first_client, statement) and try_lock(second_client, statement):
            statements_with_two_holders.append(statement)
        first_client.rollback()
        second_client.rollback()
        time.sleep(0.2)
    assert statements_with_two_holders == []


@pytest.mark.parametrize(
    "statement",
    ["SELECT id FROM jobs FOR UPDATE NOWAIT", "LOCK TABLE jobs NOWAIT"],
    ids=["row", "table"],
)
@pytest.mark.parametrize("restarts_sequencer", [True, False], ids=["sequencer", "control"])
def test_lock_has_one_holder_after_planned_restart(start_cluster, restarts_sequencer, statement):
    """Either the first client keeps its lock, or its next statement fails."""
    cluster = start_cluster()
    cluster.execute_setup(*JOBS_SCHEMA)
    nodes = get_sequencer_and_followers(cluster)
    restarted_node = nodes.pop(0 if restarts_sequencer else 2)
    first_client, second_client = map(cluster.open_connection, nodes)
    assert try_lock(first_client, statement)
    restart_until_synced(cluster, restarted_node)
    time.sleep(2)
    if try_lock(second_client, statement):
        outcome = try_execute(first_client, "SELECT id FROM jobs; UPDATE jobs SET priority = 1")
        second_client.rollback()
        commit = try_execute(first_client, "COMMIT")
        assert outcome.sqlstate != SUCCESS, f"two holders: {outcome=}, {commit=}"


@pytest.mark.parametrize("delay_s", [0, 1], ids=["within_round_trip", "control"])
def test_for_update_returns_to_one_client_at_a_time(start_cluster, delay_s):
    cluster = start_cluster(emulate_network=True)
    cluster.execute_setup(*JOBS_SCHEMA)
    cluster.set_network("--round-trip-ms", "100")
    time.sleep(4)  # A new cluster may move its sequencer.
    _, *followers = get_sequencer_and_followers(cluster)
    first_client, second_client = map(cluster.open_connection, followers)
    assert try_lock(first_client, "SELECT id FROM jobs WHERE id = 1 FOR UPDATE")
    time.sleep(delay_s)
    assert not try_lock(second_client, "SELECT id FROM jobs WHERE id = 1 FOR UPDATE")


def test_statement_fails_if_it_loses_a_lock_while_it_waits_for_another(sessions):
    sessions.create_schema(
        "CREATE TABLE docks (id int PRIMARY KEY); INSERT INTO docks VALUES (1), (2)"
    )
    holder = sessions.open_connection(1, "BEGIN; SELECT FROM docks WHERE id = 2 FOR UPDATE")
    locking = sessions.start_blocked_statement(
        sessions.open_connection(0), "BEGIN; TABLE docks ORDER BY id FOR UPDATE", holder
    )
    sessions.end_row_locks()
    # After a pause of over two seconds, the node first reports that it has lost its quorum.
    assert locking.result().sqlstate in ("40001", "25006")
