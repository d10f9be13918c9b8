"""The sequencer grants a free, unchanged row before that grant is stable."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from lock_sessions import BEGIN
from node_operations import (
    delay_lagging_node,
    get_sequencer_and_followers,
    run_command,
    wait_until_synced,
)
from outcomes import SUCCESS, fetch_value, try_execute
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes
from sql_workloads import LAGGING_NODE

SCHEMA = """
    CREATE TABLE docks (id int PRIMARY KEY, code int UNIQUE, n int DEFAULT 0 CHECK (n >= 0));
    CREATE TABLE loads (id int PRIMARY KEY, dock_id int REFERENCES docks);
    CREATE TABLE notes (dock_id int);
    CREATE FUNCTION increment() RETURNS void LANGUAGE sql
        AS 'UPDATE docks SET n = n + 1 WHERE id = 1';
    INSERT INTO docks SELECT id, id FROM generate_series(1, 20) id"""
EARLY_COUNT = "quorate_early_grants_total"
INCREMENT = "UPDATE docks SET n = n + 1 WHERE id = 1"
FORCE_FINAL_RUN = "SET LOCAL quorate.force_retry = final_run"
# By statement: whether its grant is early.
STATEMENTS = {
    INCREMENT: True,
    "UPDATE docks SET n = 1 WHERE id < 4 RETURNING n": True,
    "INSERT INTO loads VALUES (1, 1)": True,
    "SELECT n FROM docks WHERE id = 1 FOR UPDATE": True,
    "SELECT n FROM docks WHERE id = 1 FOR SHARE NOWAIT": True,
    "SELECT increment()": True,
    f"{FORCE_FINAL_RUN}; {INCREMENT}": True,
    f"{FORCE_FINAL_RUN}; INSERT INTO loads VALUES (1, 1)": True,
    f"{FORCE_FINAL_RUN}; DELETE FROM docks WHERE id = 1": False,
    "DELETE FROM docks WHERE id = 1": False,
    "UPDATE docks SET code = -1 WHERE id = 1": False,
    "INSERT INTO docks VALUES (1), (-1) ON CONFLICT DO NOTHING": False,
    "SELECT FROM docks LIMIT 1 FOR UPDATE SKIP LOCKED": False,
    "SELECT pg_advisory_xact_lock(1)": False,
    "LOCK TABLE docks": False,
}


def test_only_listed_requests_are_granted_early(sessions):
    """On the sequencer's own node, a notice always precedes its report."""
    sessions.create_schema(SCHEMA)
    block = sessions.open_connection(2)

    def is_early(statement):
        block.execute("INSERT INTO notes VALUES (0)")
        initial_count = sessions.nodes[2].get_metrics()[EARLY_COUNT]
        block.execute(f"{BEGIN}; {statement}; ROLLBACK")
        return sessions.nodes[2].get_metrics()[EARLY_COUNT] > initial_count

    assert {statement: is_early(statement) for statement in STATEMENTS} == STATEMENTS


def test_other_nodes_know_the_lock_once_its_statement_has_returned(sessions):
    sessions.create_schema(SCHEMA)
    holder, observer = sessions.open_connection(2), sessions.open_connection(0)
    for _ in range(20):
        holder.execute(f"{BEGIN}; {INCREMENT}")
        assert fetch_value(observer, "SELECT count(*) FROM pg_locks WHERE granted") > 0
        assert try_execute(observer, "TABLE docks FOR UPDATE NOWAIT").sqlstate == "55P03"
        holder.execute("COMMIT")


# By name: another node's commit, a statement of the lagging block, and a query that must see that
# commit afterwards. {0} is the case's own dock.
HOLDERS = {
    "unchanged_row": (
        f"{BEGIN}; SELECT FROM docks WHERE id = {{0}} FOR SHARE; INSERT INTO notes VALUES ({{0}});"
        " COMMIT",
        "UPDATE docks SET n = 1 WHERE id = {0}",
        "SELECT count(*) FROM notes WHERE dock_id = {0}",
    ),
    "unchanged_row_without_lock": (
        "INSERT INTO docks VALUES ({0}) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE false;"
        " INSERT INTO notes VALUES ({0})",
        "UPDATE docks SET n = 1 WHERE id = {0}",
        "SELECT count(*) FROM notes WHERE dock_id = {0}",
    ),
    "reference_without_lock": (
        "INSERT INTO loads VALUES ({0}, {0})",
        "SELECT FROM docks WHERE id = {0} FOR UPDATE",
        "SELECT count(*) FROM loads WHERE dock_id = {0}",
    ),
    "transient_key": (
        "INSERT INTO docks VALUES (-{0}); DELETE FROM docks WHERE id = -{0};"
        " INSERT INTO notes VALUES ({0})",
        "INSERT INTO docks VALUES (-{0})",
        "SELECT count(*) FROM notes WHERE dock_id = {0}",
    ),
    "changed_source": (
        "INSERT INTO notes VALUES ({0})",
        "UPDATE docks SET n = (SELECT count(*) FROM notes WHERE dock_id = {0}) WHERE id = {0}",
        "SELECT n FROM docks WHERE id = {0}",
    ),
    "changed_row": (
        "UPDATE docks SET n = 2 WHERE id = {0}",
        "UPDATE docks SET n = n - 1 WHERE id = {0}",
        "SELECT n FROM docks WHERE id = {0}",
    ),
}


def test_lagging_block_sees_every_earlier_holder(start_cluster):
    cluster = start_cluster(emulate_network=True)
    writer = cluster.execute_setup(SCHEMA)
    block = cluster.open_connection(LAGGING_NODE)
    delay_lagging_node(cluster)
    counts = {}
    # The sequencer records references only after the first FOR UPDATE, so each case runs twice.
    for dock_id, name in enumerate(2 * list(HOLDERS), start=1):
        commit, statement, query = (text.format(dock_id) for text in HOLDERS[name])
        writer.execute(commit)
        counts[name, dock_id] = try_execute(block, f"{BEGIN}; {statement}; {query}").rows
        block.execute("COMMIT")
    assert counts == {case: [(1,)] for case in counts}


def test_isolated_sequencer_confirms_nothing(start_cluster):
    cluster = start_cluster(emulate_network=True)
    cluster.execute_setup(SCHEMA)
    sequencer, follower, _ = get_sequencer_and_followers(cluster)
    site = cluster.nodes[sequencer]["site"]
    negative_answers = [
        "UPDATE docks SET n = 1 WHERE id = -1",
        "INSERT INTO docks VALUES (2)",
        "INSERT INTO docks VALUES (3), (-3) ON CONFLICT DO NOTHING",
        "SELECT 1 / n FROM (SELECT n FROM docks WHERE id = 4 FOR UPDATE) locked",
    ]
    block, *others = (cluster.open_connection(sequencer) for _ in range(5))
    cluster.set_network("--site", site, "--cut")

    with ThreadPoolExecutor(len(others)) as executor:
        answers = executor.map(try_execute, others, [f"{BEGIN}; {s}" for s in negative_answers])
        try_execute(block, f"{BEGIN}; {INCREMENT}")
        assert {answer.sqlstate for answer in answers} <= {"25006", "57P03"}
    wait_until(lambda: cluster.try_execute(follower, INCREMENT).sqlstate == SUCCESS, "a commit")
    cluster.set_network("--site", site, "--heal")
    assert wait_until_synced(cluster, range(3))

    assert try_execute(block, "COMMIT").message != "COMMIT"
    assert cluster.try_execute(follower, "SELECT n FROM docks WHERE id = 1").rows == [(1,)]


@pytest.mark.parametrize("upgraded_count", [2, pytest.param(3, id="control")])
def test_no_grant_is_early_during_an_upgrade(start_cluster, upgraded_count):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(SCHEMA)
    upgrade_nodes(cluster, range(upgraded_count))
    if upgraded_count == 3:
        run_command(cluster, "sequencer", "move", "--node", cluster.nodes[0]["name"])
    cluster.open_connection(0).execute(f"{BEGIN}; {INCREMENT}; COMMIT")
    assert cluster.get_metric(0, EARLY_COUNT) == (upgraded_count == 3)
