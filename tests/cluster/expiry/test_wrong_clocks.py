"""A slow clock or a long block shortens no row's life, and misdates no commit."""

import re
import shutil
import struct
import time
from datetime import UTC, datetime, timedelta

import pytest
from log_segments import SECTOR_PAYLOAD_SIZE, read_segment_payload
from node_operations import (
    get_sequencer_and_followers,
    restart_node,
    restore_backup,
    run_command,
    stop_node,
    wait_for_state,
)
from outcomes import SUCCESS, poll_until, try_execute
from preload_libraries import CLOCK_LIBRARY_SOURCE, compile_library
from sql_workloads import execute_all, read_linearizable, run_client, select_ids


def set_clock_offset(offset_path, offset_s):
    with offset_path.open("r+b") as file:
        file.write(struct.pack("l", offset_s))


def offset_wall_clock(cluster, node, offset_s):
    """Restarts node with offset_s added to its wall clock. Returns the path of the offset."""
    offset_path = cluster.directory / f"clock-offset-{node}"
    library_path = offset_path.with_suffix(".so")
    offset_path.write_bytes(struct.pack("l", offset_s))
    compile_library(CLOCK_LIBRARY_SOURCE, library_path, OFFSET_PATH=offset_path)
    restart_node(cluster, node, {"LD_PRELOAD": str(library_path)})
    assert wait_for_state(cluster, node)
    return offset_path


@pytest.mark.parametrize(
    ("offset_s", "is_node_down"),
    [(-600, True), (0, True), (-600, False)],
    ids=["slow_clock", "control_correct_clock", "control_all_nodes_up"],
)
def test_row_stays_for_its_ttl_with_one_slow_clock(start_cluster, offset_s, is_node_down):
    """Node 0 has the wrong clock. Node 2 is down for longer than the ttl, and then returns."""
    ttl_s = 10
    cluster = start_cluster(memory_budget_mib=256)
    cluster.execute_setup(f"CREATE TABLE t (id int PRIMARY KEY) WITH (ttl = '{ttl_s} s')")
    offset_wall_clock(cluster, 0, offset_s)
    if is_node_down:
        stop_node(cluster, 2)
    time.sleep(ttl_s + 2)
    insert_time = time.monotonic()
    for node in (0, 1):
        assert cluster.try_execute(node, f"INSERT INTO t VALUES ({node})").sqlstate == SUCCESS
    if is_node_down:
        restart_node(cluster, 2)
        assert wait_for_state(cluster, 2)
    time.sleep(1.5)
    ids = select_ids(cluster, 1)
    age_s = time.monotonic() - insert_time
    assert age_s < ttl_s
    assert ids == [0, 1], f"{ids=}, {age_s=:.1f}, {ttl_s=}"


@pytest.mark.parametrize("offset_s", [-600, 0], ids=["slow_clock", "control"])
def test_first_ttl_counts_from_alter_table_with_one_slow_clock(start_cluster, offset_s):
    """Node 0 has the wrong clock, and sets a ttl of 10 s after node 2 has been down for 12 s."""
    cluster = start_cluster(memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)")
    offset_wall_clock(cluster, 0, offset_s)
    stop_node(cluster, 2)
    time.sleep(12)
    alter_time = time.monotonic()
    assert cluster.try_execute(0, "ALTER TABLE t SET (ttl = '10 s')").sqlstate == SUCCESS
    restart_node(cluster, 2)
    assert wait_for_state(cluster, 2)
    time.sleep(1.5)
    ids = select_ids(cluster, 1)
    age_s = time.monotonic() - alter_time
    assert age_s < 10 and ids == [1, 2], f"{ids=}, {age_s=:.1f}"


@pytest.mark.parametrize("offset_s", [-600, 0], ids=["slow_clock", "control"])
def test_restore_to_time_omits_later_commits_with_one_slow_clock(start_cluster, offset_s):
    """Node 0 has the wrong clock, and node 2 is down. All statements run on node 1."""
    cluster = start_cluster(memory_budget_mib=256)
    backup_directory = cluster.directory / "backup"
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    run_command(cluster, "backup", "--directory", backup_directory)
    offset_wall_clock(cluster, 0, offset_s)
    stop_node(cluster, 2)
    time.sleep(3)
    target_time = datetime.now(UTC).isoformat()
    time.sleep(3)
    assert cluster.try_execute(1, "DELETE FROM t").sqlstate == SUCCESS
    restart_node(cluster, 2)
    assert wait_for_state(cluster, 2)
    time.sleep(2)
    run_command(cluster, "archive", "--once", "--directory", backup_directory)
    output = restore_backup(cluster, backup_directory, "--time", target_time)
    assert select_ids(cluster, 0) == [1], f"{target_time=}, {output=}"


@pytest.mark.parametrize("offset_s", [-600, 0], ids=["slow_clock", "control"])
def test_ttl_counts_from_statement_in_block_with_one_slow_clock(start_cluster, offset_s):
    """All nodes are up. A block on node 0 inserts a row 6 s after its first query, and commits."""
    cluster = start_cluster(memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY) WITH (ttl = '5 s')")
    offset_wall_clock(cluster, 0, offset_s)
    connection = cluster.open_connection(0)
    connection.execute("BEGIN; SELECT * FROM t")
    time.sleep(6)
    connection.execute("INSERT INTO t VALUES (1); COMMIT")
    assert select_ids(cluster, 1) == [1]


@pytest.mark.parametrize("commit_delay_s", [4, 0], ids=["longer_than_ttl", "control"])
def test_row_is_visible_when_its_commit_is_acknowledged(start_cluster, commit_delay_s):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY) WITH (ttl = '3 seconds')"
    )
    connection.execute("BEGIN; INSERT INTO scans VALUES (1)")
    time.sleep(commit_delay_s)
    commit = try_execute(connection, "COMMIT")
    row_count = read_linearizable(cluster, 0, "SELECT count(*) FROM scans")[0][0]
    assert row_count == (1 if commit.sqlstate == SUCCESS else 0), f"{commit=}, {row_count=}"


def test_two_disagreeing_clocks_shorten_no_row_and_misdate_no_restore(start_cluster):
    """No third clock has ever decided between those of the two nodes."""
    cluster = start_cluster(node_count=2, memory_budget_mib=256)
    backup_directory = cluster.directory / "backup"
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY) WITH (ttl = '1 hour')")
    run_command(cluster, "backup", "--directory", backup_directory)
    offset_path = offset_wall_clock(cluster, 0, -7200)
    assert wait_for_state(cluster, 1)
    target_time = datetime.now(UTC).isoformat()
    time.sleep(2)
    cluster.execute_setup("INSERT INTO t VALUES (1)")
    set_clock_offset(offset_path, 0)
    time.sleep(1)
    cluster.execute_setup("INSERT INTO t VALUES (2)")
    assert select_ids(cluster, 1) == [1, 2]
    run_command(cluster, "archive", "--once", "--directory", backup_directory)
    cluster.run_dev("down")
    shutil.rmtree(cluster.directory / "data")
    arguments = ["--node", cluster.nodes[0]["name"], "--directory", backup_directory]
    result = run_command(cluster, "restore", *arguments, "--time", target_time, check=False)
    assert result.returncode != 0 and "clocks disagreed" in result.stderr, result


def skip_to_wrong_clock(cluster, offset_s):
    """The operator accepts a clock that is offset_s ahead. Returns the path of the offset."""
    offset_path = offset_wall_clock(cluster, 0, offset_s)
    target_time = datetime.now(UTC) + timedelta(seconds=offset_s)
    run_command(cluster, "expiry", "resume", "--time", target_time.isoformat())
    return offset_path


def test_row_is_refused_while_the_expiry_clock_would_expire_it_early(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    offset_path = skip_to_wrong_clock(cluster, 86400)
    connection = cluster.execute_setup(
        "CREATE TABLE t (id int, at timestamptz) WITH (ttl = '1 hour', ttl_column = 'at')"
    )
    set_clock_offset(offset_path, 0)
    insert = "INSERT INTO t VALUES (1, now())"
    assert poll_until(lambda: cluster.get_status(0).get("timestamp_lead_seconds", 0) > 80000, 20)
    assert try_execute(connection, insert).sqlstate == "55000"
    execute_all(connection, "ALTER TABLE t SET (ttl = '25 hours')", insert)
    assert select_ids(cluster, 0) == [1]


def test_dump_into_new_cluster_resets_a_timestamp_that_is_ahead(start_cluster):
    """Follows "Wrong clocks and long outages" in docs/recovery.md."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    offset_path = skip_to_wrong_clock(cluster, 30 * 86400)
    cluster.execute_setup(
        "CREATE TABLE events (id int, at timestamptz) WITH (ttl = '1 hour', ttl_column = 'at')",
        "CREATE TABLE t (id int PRIMARY KEY) WITH (ttl = '1 hour')",
        "INSERT INTO t VALUES (1)",
    )
    set_clock_offset(offset_path, 0)
    assert poll_until(lambda: cluster.get_status(0).get("timestamp_lead_seconds", 0) > 80000, 20)

    script = run_client(cluster, "pg_dump")
    cluster.run_dev("down")
    new_cluster = start_cluster(node_count=1, memory_budget_mib=256)
    run_client(new_cluster, "psql", "--set=ON_ERROR_STOP=1", input_text=script)

    assert new_cluster.get_status(0).get("timestamp_lead_seconds", 0) < 1
    assert select_ids(new_cluster, 0) == [1]
    new_cluster.execute_setup(
        "INSERT INTO events VALUES (1, now()), (2, now() - interval '1 hour 1 minute')",
        "ALTER TABLE t SET (ttl = '1 second')",
    )
    assert select_ids(new_cluster, 0, "events") == [1]
    assert poll_until(lambda: select_ids(new_cluster, 0) == [], 30)


@pytest.mark.known_bug("a fast peer cannot be told from a slow writer")
@pytest.mark.parametrize("offset_s", [7200, 0], ids=["fast_clock", "control"])
def test_fast_clock_of_the_only_peer_lengthens_no_row(start_cluster, offset_s):
    cluster = start_cluster(node_count=2, memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY) WITH (ttl = '2 s')")
    offset_wall_clock(cluster, 1, offset_s)
    assert wait_for_state(cluster, 0)
    cluster.execute_setup("INSERT INTO t VALUES (1)")
    assert poll_until(lambda: select_ids(cluster, 0) == [], 12)


def slow_down_links(cluster):
    for site in ("east", "central", "west"):
        cluster.set_network("--site", site, "--round-trip-ms", "200")
    # Every node receives delayed heartbeats meanwhile.
    time.sleep(2)


def restart_behind_asymmetric_links(cluster):
    """Packets to the sequencer take 60 ms, and its own 5. No new process has seen other delays."""
    sequencer, *followers = get_sequencer_and_followers(cluster)
    site = cluster.nodes[sequencer]["site"]
    cluster.set_network("--round-trip-ms", "100")
    for node in followers:
        peer_site = cluster.nodes[node]["site"]
        for sites, round_trip_ms in (((peer_site, site), "120"), ((site, peer_site), "10")):
            cluster.set_network("--between", *sites, "--one-way", "--round-trip-ms", round_trip_ms)
    for _ in range(5):
        for node in range(3):
            stop_node(cluster, node, "KILL")
        cluster.run_dev("up")
        if get_sequencer_and_followers(cluster)[0] == sequencer:
            break
    time.sleep(3)


@pytest.mark.known_bug(
    "one-way delays cannot be measured", cases=["restart_behind_asymmetric_links"], strict=False
)
@pytest.mark.parametrize("change_links", [slow_down_links, restart_behind_asymmetric_links])
def test_restore_to_time_omits_later_commit_after_links_slow_down(start_cluster, change_links):
    """All clocks agree. The DELETE reaches the sequencer within a one-way delay of the target."""
    cluster = start_cluster(memory_budget_mib=256, emulate_network=True)
    backup_directory = cluster.directory / "backup"
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    run_command(cluster, "backup", "--directory", backup_directory)
    change_links(cluster)
    sequencer = next(node for node in range(3) if cluster.get_status(node)["is_sequencer"])
    connection = cluster.open_connection(sequencer)
    target_time = datetime.now(UTC).isoformat()
    connection.execute("DELETE FROM t")
    run_command(cluster, "archive", "--once", "--directory", backup_directory)
    for node in range(3):
        stop_node(cluster, node)
    shutil.rmtree(cluster.directory / "data")
    arguments = ["--node", cluster.nodes[0]["name"], "--directory", backup_directory]
    run_command(cluster, "restore", *arguments, "--time", target_time)
    for node in range(3):
        restart_node(cluster, node)
    assert wait_for_state(cluster, 0)
    assert select_ids(cluster, 0) == [1]


def read_archived_batches(backup_directory):
    """Yields the timestamp in microseconds and the bytes of each batch of the only segment."""
    (path,) = backup_directory.glob("log/*.segment")
    # The header takes two sectors.
    contents = read_segment_payload(path)[2 * SECTOR_PAYLOAD_SIZE :]
    offset = 0
    while offset < len(contents):
        tag = contents[offset : offset + 1]
        offset += 1
        if tag == b"N":
            offset += 4 + struct.unpack_from("<I", contents, offset)[0]
        elif tag == b"B":
            size, timestamp_us = struct.unpack_from("<8xI22xq", contents, offset)
            yield timestamp_us, contents[offset : offset + size]
            offset += size


def test_no_commit_is_dated_before_its_statement(start_cluster, tmp_path):
    """restore --time selects by these timestamps. The updates conflict, and are replayed."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    cluster.execute_setup(
        "CREATE TABLE counters AS SELECT 0 AS total", "CREATE TABLE events (label text)"
    )
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    update = "UPDATE counters SET total = total + 1"
    insert = "INSERT INTO events VALUES ('sent' || (extract(epoch FROM now()) * 1000000)::bigint)"
    with (
        cluster.run_loops(lambda connection: try_execute(connection, update), [0] * 6),
        cluster.run_loops(lambda connection: connection.execute(insert), [0] * 4) as inserts,
    ):
        assert poll_until(lambda: len(inserts) >= 1000, 120)
    run_command(cluster, "archive", "--once", "--directory", tmp_path / "backup")

    leads_us = [
        timestamp_us - int(sent_time_us)
        for timestamp_us, batch in read_archived_batches(tmp_path / "backup")
        for sent_time_us in re.findall(rb"sent(\d{16})", batch)
    ]
    assert len(leads_us) == len(inserts)
    assert min(leads_us) >= 0
