"""Commits through real nodes, and what happens to them when nodes stop."""

import os
import re
import subprocess
import time

import psycopg
import pytest
from cluster import wait_until


@pytest.mark.parametrize("node_count", [1, 2, pytest.param(5, marks=pytest.mark.sanitizer), 9])
def test_every_node_accepts_writes_and_survives_a_full_restart(create_cluster, node_count):
    cluster = create_cluster(node_count=node_count).initialize_cluster()
    cluster.nodes[0].execute_sql("CREATE TABLE origins (name text PRIMARY KEY)")
    for node in cluster.nodes:
        node.execute_sql("INSERT INTO origins VALUES (%s)", [node.name])
    for node in cluster.nodes:
        node.kill_process()
    cluster.start_nodes()
    expected_rows = sorted((node.name,) for node in cluster.nodes)
    for node in cluster.nodes:
        assert node.execute_sql("SELECT name FROM origins ORDER BY name") == expected_rows
    cluster.verify_data()


def test_psql_commits(cluster):
    script = "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (7); SELECT k FROM t;"
    command = ["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", cluster.nodes[1].get_connection_string()]
    assert subprocess.check_output(command, input=script, text=True) == "7\n"


def test_first_committer_wins_across_nodes(cluster):
    cluster.nodes[0].execute_sql("CREATE TABLE t (k int PRIMARY KEY, v int)")
    cluster.nodes[0].execute_sql("INSERT INTO t VALUES (1, 0)")
    assert cluster.nodes[1].execute_sql("SELECT v FROM t") == [(0,)]
    with (
        cluster.nodes[0].open_connection(autocommit=False) as winner,
        cluster.nodes[1].open_connection(autocommit=False) as loser,
    ):
        winner.execute("UPDATE t SET v = 1")
        loser.execute("UPDATE t SET v = 2")
        winner.commit()
        with pytest.raises(psycopg.errors.SerializationFailure):
            loser.commit()
    assert cluster.nodes[2].execute_sql("SELECT v FROM t") == [(1,)]


@pytest.mark.sanitizer
@pytest.mark.parametrize("role", ["follower", "sequencer"])
def test_killed_node_loses_no_commit_and_rejoins_incrementally(create_cluster, role):
    cluster = create_cluster(node_count=5).initialize_cluster()
    benchmark = cluster.start_benchmark(duration=8, retention=3)
    node = cluster.find_sequencer() if role == "sequencer" else cluster.find_follower()
    node.kill_process()
    benchmark.wait_for_progress(2)
    last_missed = cluster.find_sequencer().get_status()["applied_sequence_number"]
    cluster.start_nodes([node])
    wait_until(lambda: node.read_log().count("recovered: ") == 2, "the recovery is logged")
    last_held = int(re.findall(r"recovered: .* last_position=\(\d+, (\d+)\)", node.read_log())[-1])
    transfer = node.get_status()["last_transfer"]
    assert transfer["kind"] == "incremental"
    assert transfer["write_set_count"] >= last_missed - last_held > 0
    assert benchmark.collect_report()["check"]["status"] == "passed"
    cluster.verify_data()


def test_minority_refuses_writes_within_five_seconds(create_cluster):
    cluster = create_cluster(node_count=5).initialize_cluster()
    sequencer, follower = cluster.find_sequencer(), cluster.find_follower()
    sequencer.execute_sql("CREATE TABLE t (k int PRIMARY KEY)")
    follower.execute_sql("SELECT k FROM t")
    connections = [node.open_connection() for node in (sequencer, follower)]
    for node in cluster.nodes:
        if node not in (sequencer, follower):
            node.kill_process()
    time.sleep(5)
    for connection in connections:
        with connection, pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            connection.execute("INSERT INTO t VALUES (1)")
    for node in (sequencer, follower):
        assert node.fetch_http("/ready") == (503, "non_primary\n")
        assert node.fetch_http("/live")[0] == 200
    cluster.start_nodes()
    cluster.wait_until_synced()
    assert follower.execute_sql("SELECT k FROM t") == []


def test_evening_sort_runs_on_the_emulated_network(create_cluster):
    cluster = create_cluster(node_count=5, is_emulated=True).initialize_cluster()
    report = cluster.start_benchmark(connections=100).collect_report()
    assert report["check"]["status"] == "passed"
    # No commit can be faster than the round trip to the nearest other site.
    assert report["sites"]["west"]["types"]["scan"]["p50_ms"] >= 20
    assert report["sites"]["east"]["types"]["scan"]["p50_ms"] >= 12


@pytest.mark.sanitizer
def test_sigterm_lets_an_open_transaction_commit(create_cluster):
    cluster = create_cluster(settings={"drain_timeout": "100s"}).initialize_cluster()
    node = cluster.find_sequencer()
    node.execute_sql("CREATE TABLE t (k int PRIMARY KEY)")
    with node.open_connection(autocommit=False) as connection:
        connection.execute("INSERT INTO t VALUES (1)")
        node.process.terminate()
        wait_until(lambda: node.fetch_http("/ready") == (503, "draining\n"), "the node drains")
        connection.commit()
    assert node.wait_for_exit() == 0
    assert cluster.find_sequencer().execute_sql("SELECT k FROM t") == [(1,)]


def test_node_behind_a_slow_link_refuses_reads_until_it_has_caught_up(create_cluster):
    cluster = create_cluster(is_emulated=True).initialize_cluster()
    east, _, west = cluster.nodes
    wait_until(lambda: cluster.find_sequencer() is not west, "the sequencer is outside site west")
    east.execute_sql("CREATE TABLE t (body bytea)")
    with east.open_connection() as writer, west.open_connection() as reader:
        cluster.run_emulator("set", "--site", "west", "--rate-mbit", 2)
        # The link needs 40 s for these rows.
        for _ in range(200):
            writer.execute("INSERT INTO t VALUES (%b)", [os.urandom(50_000)])
        wait_until(lambda: west.get_status()["lag_seconds"] > 2, "west lags by 2 s")
        with pytest.raises(psycopg.errors.CannotConnectNow):
            reader.execute("SELECT count(*) FROM t")
        cluster.run_emulator("set", "--site", "west", "--rate-mbit", 1000)
        west.wait_for_state("synced")
        assert reader.execute("SELECT count(*) FROM t").fetchall() == [(200,)]
