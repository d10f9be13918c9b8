"""Wall clocks that are wrong together advance row expiry no faster than the monotonic clocks."""

import shutil
import struct
import time
from datetime import UTC, datetime, timedelta

import pytest
from cluster import get_release_directory, wait_until
from dev_cluster import BINARY_DIRECTORY
from outcomes import SUCCESS, try_execute
from preload_libraries import CLOCK_LIBRARY_SOURCE, compile_library
from test_clock_source_jump import CLOCK_LIBRARY_SOURCE as JUMP_LIBRARY_SOURCE
from test_wrong_clocks import set_clock_offset

DAY_S = 86_400
RESTART_GAIN_S = 300
# The headroom of the expiry clock, and the distance between two rows of table ticks.
TOLERANCE_S = 0.5 + 1


def connect_time_server(cluster, nodes, offset_s=0):
    """Returns the path of the offset that the wall clocks of nodes have after their next start."""
    offset_path = cluster.directory / "clock-offset"
    library_path = offset_path.with_suffix(".so")
    offset_path.write_bytes(struct.pack("l", offset_s))
    compile_library(CLOCK_LIBRARY_SOURCE, library_path, OFFSET_PATH=offset_path)
    for node in nodes:
        preload_library(node, library_path)
    return offset_path


def preload_library(node, library_path):
    node.environment = {"LD_PRELOAD": str(library_path), "ASAN_OPTIONS": "verify_asan_link_order=0"}


def create_ticks(node):
    """One row of table ticks expires each second for an hour, and the last in 100 days."""
    node.execute_sql("CREATE TABLE ticks (at timestamptz) WITH (ttl = '0', ttl_column = 'at')")
    node.execute_sql(
        """INSERT INTO ticks SELECT now() + second * interval '1 s'
           FROM (SELECT generate_series(0, 3600) UNION ALL SELECT 8640000) AS seconds (second)"""
    )
    wait_for_expiry(node)


def read_next_tick(node):
    return node.execute_sql("SELECT min(at) FROM ticks")[0][0]


def measure_lead_s(node):
    """How far the next row to expire is ahead of the true time."""
    return (read_next_tick(node) - datetime.now(UTC)).total_seconds()


def wait_for_expiry(node, duration_s=2):
    first_tick = read_next_tick(node)
    wait_until(
        lambda: read_next_tick(node) >= first_tick + timedelta(seconds=duration_s),
        f"the expiry clock advances by {duration_s} s",
    )


def wait_for_lag(node, min_lag_s):
    wait_until(
        lambda: node.get_metrics()["quorate_expiry_lag_seconds"] > min_lag_s,
        f"the expiry clock lags by over {min_lag_s} s",
    )


def assert_bounded_lead(node, error_start_time, restart_count=0):
    lead_s = measure_lead_s(node)
    elapsed_s = time.monotonic() - error_start_time
    assert lead_s <= 0.1 * elapsed_s + TOLERANCE_S + restart_count * RESTART_GAIN_S, f"{elapsed_s=}"


def stop_all_nodes(cluster):
    for node in cluster.nodes:
        if node.is_running():
            node.stop_process()


def start_ahead(create_cluster, node_count=3):
    """Returns a cluster whose clocks have stepped 2 days ahead, their offset, and when that was."""
    cluster = create_cluster(node_count=node_count)
    offset_path = connect_time_server(cluster, cluster.nodes)
    create_ticks(cluster.initialize_cluster().nodes[0])
    error_start_time = time.monotonic()
    set_clock_offset(offset_path, 2 * DAY_S)
    wait_for_lag(cluster.nodes[0], DAY_S)
    return cluster, offset_path, error_start_time


@pytest.mark.parametrize(
    ("node_count", "wrong_clock_count", "stopped_node_count"),
    [(1, 1, 0), (3, 2, 0), (5, 2, 2)],
    ids=["single_node", "most_clocks", "one_site_while_another_is_down"],
)
def test_brief_clock_error_deletes_no_row_and_needs_no_operator(
    create_cluster, node_count, wrong_clock_count, stopped_node_count
):
    cluster = create_cluster(node_count=node_count)
    offset_path = connect_time_server(cluster, cluster.nodes[:wrong_clock_count])
    node = cluster.initialize_cluster().nodes[0]
    create_ticks(node)
    node.execute_sql(
        """CREATE TABLE events WITH (ttl = '1 day', ttl_column = 'at')
           AS SELECT now() AS at FROM generate_series(1, 1000)"""
    )
    node.execute_sql("CREATE TABLE leases (id int) WITH (ttl = '2 s')")
    for stopped_node in cluster.nodes[2 : 2 + stopped_node_count]:
        stopped_node.stop_process()

    set_clock_offset(offset_path, 2 * DAY_S)
    wait_for_lag(node, DAY_S)
    wait_until(lambda: "expiry clock is behind" in node.read_log(), "the node logs the lag")
    set_clock_offset(offset_path, 0)
    wait_until(lambda: "expiry clock agrees" in node.read_log(), "the node logs the lag's end")

    node.execute_sql("INSERT INTO events VALUES (now())")
    node.execute_sql("INSERT INTO leases VALUES (1)")
    wait_until(lambda: node.execute_sql("TABLE leases") == [], "the new row expires")
    assert node.execute_sql("SELECT count(*) FROM events") == [(1001,)]
    # The timestamp is still ahead, and must not satisfy the barrier of a linearizable read.
    for _ in range(20):
        start_time = datetime.now(UTC)
        assert read_next_tick(node) > start_time - timedelta(seconds=0.1)
        time.sleep(0.1)
    cluster.start_nodes()
    cluster.verify_data()


def test_expiry_continues_after_clocks_were_behind(create_cluster):
    cluster = create_cluster(node_count=3)
    offset_path = connect_time_server(cluster, cluster.nodes)
    node = cluster.initialize_cluster().nodes[0]
    create_ticks(node)
    set_clock_offset(offset_path, -3600)
    wait_until(lambda: "expiry clock is ahead" in node.read_log(), "the node logs the lead")
    node.execute_sql("CREATE TABLE leases WITH (ttl = '30 minutes') AS SELECT 1 AS id")

    set_clock_offset(offset_path, 0)

    wait_for_expiry(node)
    assert node.execute_sql("TABLE leases") == [(1,)]


def test_failovers_and_restarts_of_single_nodes_gain_no_time(create_cluster):
    cluster, _, error_start_time = start_ahead(create_cluster)
    for _ in range(4):
        sequencer = cluster.find_sequencer()
        sequencer.kill_process()
        cluster.start_nodes()
        cluster.wait_until_synced()
        wait_for_expiry(sequencer)
        assert_bounded_lead(sequencer, error_start_time)
    cluster.verify_data()


def test_remaining_node_measures_the_restart_of_a_majority(create_cluster):
    cluster, _, error_start_time = start_ahead(create_cluster)
    for node in cluster.nodes[1:]:
        node.kill_process()
    cluster.start_nodes()
    wait_for_expiry(cluster.nodes[1])
    assert_bounded_lead(cluster.nodes[1], error_start_time)


def test_jump_of_one_monotonic_clock_gains_no_time(create_cluster):
    """The wall clocks of all three nodes agree with that jump."""
    cluster = create_cluster(node_count=3)
    jumping_node, *other_nodes = cluster.nodes
    offset_path = connect_time_server(cluster, other_nodes)
    trigger_path, library_path = cluster.directory / "jump", cluster.directory / "jump.so"
    compile_library(JUMP_LIBRARY_SOURCE, library_path, TRIGGER_PATH=trigger_path, JUMP_MS=7_200_000)
    preload_library(jumping_node, library_path)
    create_ticks(cluster.initialize_cluster().nodes[0])
    error_start_time = time.monotonic()
    set_clock_offset(offset_path, 7200)
    trigger_path.touch()
    wait_for_lag(jumping_node, 7000)
    wait_until(
        lambda: (
            cluster.run_command(
                "sequencer", "move", "--node", jumping_node.name, check=False
            ).returncode
            == 0
        ),
        "the node whose clock has jumped is the sequencer",
    )

    wait_for_expiry(other_nodes[0])

    assert_bounded_lead(other_nodes[0], error_start_time)


def test_full_restart_gains_five_minutes_and_refuses_a_row_that_would_expire_early(create_cluster):
    cluster, offset_path, error_start_time = start_ahead(create_cluster)
    node = cluster.nodes[0]
    node.execute_sql("CREATE TABLE t (at timestamptz) WITH (ttl = '1 minute', ttl_column = 'at')")
    stop_all_nodes(cluster)
    cluster.start_nodes()
    wait_until(lambda: measure_lead_s(node) > RESTART_GAIN_S / 2, "the restart advances the clock")
    wait_for_expiry(node)
    assert_bounded_lead(node, error_start_time, restart_count=1)

    set_clock_offset(offset_path, 0)

    wait_until(lambda: "expiry clock is ahead" in node.read_log(), "the node logs the lead")
    with node.open_connection() as connection:
        assert try_execute(connection, "INSERT INTO t VALUES (now())").sqlstate == "55000"
        connection.execute("ALTER TABLE t SET (ttl = '10 minutes')")
        assert try_execute(connection, "INSERT INTO t VALUES (now())").sqlstate == SUCCESS
    assert node.execute_sql("SELECT count(*) FROM t") == [(1,)]


@pytest.mark.parametrize("node_count", [2, 3])
def test_no_statement_deletes_a_live_row_while_the_expiry_clock_is_ahead(
    create_cluster, node_count
):
    cluster, _, _ = start_ahead(create_cluster, node_count)
    node = cluster.nodes[0]
    node.execute_sql("CREATE TABLE plain (at timestamptz)")
    for name, ttl in (("long", "1 day"), ("short", "1 minute")):
        node.execute_sql(f"CREATE TABLE {name} (at timestamptz) WITH (ttl='{ttl}', ttl_column=at)")
    cluster.run_command("expiry", "resume", "--time", datetime.now(UTC) + timedelta(hours=1))
    # Only the clock of this node stays ahead.
    for other_node in cluster.nodes[1:]:
        other_node.stop_process()
        other_node.environment = {}
        cluster.start_nodes()
    wait_until(lambda: "expiry clock is ahead" in node.read_log(), "the node logs the lead")
    current_time = datetime.now(UTC)
    for name in ("plain", "long"):
        node.execute_sql(f"INSERT INTO {name} VALUES (%s)", [current_time])

    with node.open_connection() as connection:
        for statement in (
            f"INSERT INTO short VALUES ('{current_time}')",
            "ALTER TABLE long SET (ttl = '30 minutes')",
            "ALTER TABLE plain SET (ttl = '30 minutes', ttl_column = 'at')",
        ):
            assert try_execute(connection, statement).sqlstate == "55000", statement

    assert node.execute_sql("TABLE plain UNION ALL TABLE long") == [(current_time,)] * 2


@pytest.mark.known_bug("no node knows how long the expiry clock has stood still", cases=["full"])
@pytest.mark.parametrize(
    "restarted_groups",
    [[[0]], [[1], [2], [0]], [[0, 1, 2]], []],
    ids=["writer", "rolling", "full", "control"],
)
def test_row_that_is_written_while_clocks_are_behind_keeps_its_ttl(
    create_cluster, restarted_groups
):
    """Afterwards the expiry clock makes up for the time that it has stood still."""
    cluster = create_cluster(node_count=3)
    offset_path = connect_time_server(cluster, cluster.nodes)
    node = cluster.initialize_cluster().nodes[0]
    node.execute_sql("CREATE TABLE leases (id int) WITH (ttl = '1 hour')")
    set_clock_offset(offset_path, -3600)
    time.sleep(10 if restarted_groups else 5)
    for node_indexes in restarted_groups:
        for index in node_indexes:
            cluster.nodes[index].stop_process()
        cluster.start_nodes()
        cluster.wait_until_synced()
    if sum(map(len, restarted_groups)) == len(cluster.nodes):
        # Until the new processes have limits, the expiry clock may gain RESTART_GAIN_S.
        time.sleep(8)
    assert_new_row_keeps_its_ttl(cluster, node, offset_path)


def test_row_keeps_its_ttl_after_a_majority_reboots_with_clocks_behind(create_cluster):
    """The sequencer applies the entry that it ordered before the outage only afterwards."""
    cluster = create_cluster(node_count=3)
    offset_path = connect_time_server(cluster, cluster.nodes)
    cluster.initialize_cluster().nodes[0].execute_sql(
        "CREATE TABLE leases (id int) WITH (ttl = '1 hour'); CREATE TABLE scans (id int)"
    )
    sequencer = cluster.find_sequencer()
    followers = [node for node in cluster.nodes if node is not sequencer]
    with sequencer.open_connection() as connection:
        for node in followers:
            node.kill_process()
        try_execute(connection, "INSERT INTO scans VALUES (1)")
    time.sleep(8)
    set_clock_offset(offset_path, -3600)
    cluster.start_nodes()
    cluster.wait_until_synced()
    time.sleep(2)
    assert_new_row_keeps_its_ttl(cluster, followers[0], offset_path)


def assert_new_row_keeps_its_ttl(cluster, node, offset_path):
    insert_time = datetime.now(UTC)
    node.execute_sql("INSERT INTO leases VALUES (1)")
    set_clock_offset(offset_path, 2 * DAY_S)
    wait_for_lag(node, DAY_S)
    # Makes the deadline exact to 0.1 s.
    node.execute_sql("ALTER TABLE leases SET (ttl = '5 s')")

    cluster.run_command("expiry", "resume", "--time", insert_time + timedelta(seconds=2))

    assert node.execute_sql("TABLE leases") == [(1,)]
    wait_until(lambda: node.execute_sql("TABLE leases") == [], "the row expires")


def test_rows_expire_on_time_after_a_short_outage(create_cluster):
    cluster = create_cluster(node_count=3)
    offset_path = connect_time_server(cluster, cluster.nodes)
    node = cluster.initialize_cluster().nodes[0]
    create_ticks(node)
    stop_all_nodes(cluster)
    set_clock_offset(offset_path, 200)
    cluster.start_nodes()
    wait_until(lambda: measure_lead_s(node) > 199, "the outage's rows have expired")


def test_operator_skips_exactly_to_the_named_time(create_cluster):
    cluster, _, error_start_time = start_ahead(create_cluster)
    node = cluster.nodes[0]
    assert "expiry resume" in cluster.run_command("status").stderr
    assert "--time" in cluster.run_command("expiry", "resume").stdout
    future_time = datetime.now(UTC) + timedelta(days=3)
    refusal = cluster.run_command("expiry", "resume", "--time", future_time, check=False)
    assert refusal.returncode != 0 and "in the future" in refusal.stderr
    assert_bounded_lead(node, error_start_time)

    cluster.run_command("expiry", "resume", "--time", datetime.now(UTC) + timedelta(seconds=1000))

    for reader in cluster.nodes:
        assert 1000 - (time.monotonic() - error_start_time) < measure_lead_s(reader)
    wait_for_expiry(node)
    assert measure_lead_s(node) < 1000 + 0.1 * (time.monotonic() - error_start_time) + TOLERANCE_S
    query = "SELECT count(*) FROM quorate.audit_events WHERE statement LIKE 'resume row expiry at%'"
    assert node.execute_sql(query) == [(1,)]
    cluster.verify_data()


def test_snapshot_transfers_the_lag(create_cluster):
    cluster, _, error_start_time = start_ahead(create_cluster)
    # The seed of a recovered cluster has no log, so the other nodes need its snapshot.
    stop_all_nodes(cluster)
    for node in cluster.nodes[1:]:
        shutil.rmtree(node.data_directory)
    cluster.run_command("recover", "--node", cluster.nodes[0].name, "--confirm", "test")
    cluster.start_nodes()

    wait_for_expiry(cluster.nodes[2])

    assert_bounded_lead(cluster.nodes[2], error_start_time, restart_count=1)
    cluster.verify_data()


@pytest.mark.parametrize("is_lag_in_archive", [False, True], ids=["checkpoint", "archive"])
def test_restore_keeps_the_lag(create_cluster, tmp_path, is_lag_in_archive):
    cluster = create_cluster(node_count=1)
    offset_path = connect_time_server(cluster, cluster.nodes)
    (node,) = cluster.initialize_cluster().nodes
    create_ticks(node)
    backup_options = ["--directory", tmp_path / "backup"]
    if is_lag_in_archive:
        cluster.run_command("backup", *backup_options)
    error_start_time = time.monotonic()
    set_clock_offset(offset_path, 2 * DAY_S)
    wait_for_lag(node, DAY_S)
    cluster.run_command(
        *(["archive", "--once"] if is_lag_in_archive else ["backup"]), *backup_options
    )
    node.stop_process()
    shutil.rmtree(node.data_directory)

    cluster.run_command("restore", "--node", node.name, *backup_options)
    cluster.start_nodes()

    assert_bounded_lead(node, error_start_time)
    cluster.run_command("expiry", "resume")
    wait_for_expiry(node)
    assert_bounded_lead(node, error_start_time, restart_count=1)


def test_expiry_follows_the_timestamp_until_every_node_is_upgraded(create_cluster):
    cluster = create_cluster(node_count=3)
    offset_path = connect_time_server(cluster, cluster.nodes)
    cluster.binary_directory = get_release_directory(5)
    create_ticks(cluster.initialize_cluster().nodes[0])
    cluster.binary_directory = BINARY_DIRECTORY
    old_node, *new_nodes = cluster.nodes

    def upgrade_node(node):
        node.stop_process()
        cluster.start_nodes([node])

    for node in new_nodes:
        upgrade_node(node)
    if cluster.find_sequencer() is old_node:
        old_node.stop_process()
        wait_until(lambda: cluster.find_sequencer() in new_nodes, "a new node is the sequencer")
        cluster.binary_directory = get_release_directory(5)
        cluster.start_nodes()
        cluster.binary_directory = BINARY_DIRECTORY
    set_clock_offset(offset_path, 1000)
    for node in cluster.nodes:
        wait_until(lambda node=node: measure_lead_s(node) > 999, "the rows have expired")
    cluster.verify_data()

    upgrade_node(old_node)
    wait_until(lambda: old_node.get_status()["cluster_version"] == 6, "the version is raised")
    wait_for_expiry(old_node)
    set_clock_offset(offset_path, 2 * DAY_S)
    wait_for_lag(old_node, DAY_S)
    assert measure_lead_s(old_node) < 1100


@pytest.mark.parametrize("is_killed", [False, True], ids=["stopped", "killed"])
def test_previous_release_refuses_a_lagging_directory_without_damage(create_cluster, is_killed):
    cluster, _, _ = start_ahead(create_cluster)
    node = cluster.nodes[0]
    (node.kill_process if is_killed else node.stop_process)()
    cluster.binary_directory = get_release_directory(5)

    node.start_process()

    assert node.wait_for_exit() != 0
    assert ("format version 6" if is_killed else "format=6") in node.read_log()
    assert not list(node.data_directory.glob("quarantine*"))
    cluster.binary_directory = BINARY_DIRECTORY
    cluster.start_nodes()
    cluster.verify_data()
