"""A node catches up over a slow, congested or flapping link."""

import itertools
import os
import shutil
import time

import pytest
from cluster import Cluster
from dev_cluster import require_root
from node_operations import get_transfer, restart_node, stop_node, wait_for_state
from outcomes import poll_until, try_execute
from sql_workloads import load_rows


def start_snapshot_transfer(cluster, rate_mbit):
    """Replaces the disk of node 2 (site west). Returns once 5 MB of 105 MB have arrived."""
    load_rows(cluster, 100)
    stop_node(cluster, 2)
    shutil.rmtree(cluster.directory / "data" / cluster.nodes[2]["name"])
    for node in (0, 1):  # A restart flushes the storage, which allows the log's eviction.
        restart_node(cluster, node)
        assert wait_for_state(cluster, node)
    cluster.set_network("--site", "west", "--rate-mbit", str(rate_mbit))
    restart_node(cluster, 2)
    assert poll_until(lambda: get_transfer(cluster, 2).get("byte_count", 0) > 5e6, 30)
    assert get_transfer(cluster, 2)["kind"] == "snapshot"


@pytest.mark.parametrize("slow_duration_s", [9, 0], ids=["slow_for_9_s", "control"])
def test_snapshot_regains_its_rate_after_congestion(start_cluster, slow_duration_s):
    """The snapshot takes 45 s at 25 Mbit/s. The link has 0.5 Mbit/s for slow_duration_s."""
    cluster = start_cluster(memory_budget_mib=256, emulate_network=True, log_retention_size="1MiB")
    start_snapshot_transfer(cluster, rate_mbit=25)
    if slow_duration_s:
        cluster.set_network("--site", "west", "--rate-mbit", "0.5")
        time.sleep(slow_duration_s)
        cluster.set_network("--site", "west", "--rate-mbit", "25")
    is_synced = wait_for_state(cluster, 2, timeout_s=110)
    donated_byte_count = sum(cluster.get_status(node)["donated_byte_count"] for node in (0, 1))
    assert is_synced, f"{donated_byte_count=}, {get_transfer(cluster, 2)=}"


@pytest.mark.parametrize("cut_duration_s", [5, 3], ids=["cut_for_5_s", "control"])
def test_snapshot_completes_while_link_flaps(start_cluster, cut_duration_s):
    """The snapshot takes 13 s at 80 Mbit/s. The link is up for 8 s and cut for cut_duration_s."""
    cluster = start_cluster(memory_budget_mib=256, emulate_network=True, log_retention_size="1MiB")
    start_snapshot_transfer(cluster, rate_mbit=80)
    for _ in range(8):
        cluster.set_network("--site", "west", "--cut")
        time.sleep(cut_duration_s)
        cluster.set_network("--heal")
        if wait_for_state(cluster, 2, timeout_s=8):
            return
    pytest.fail(f"not synced after 8 cuts: {get_transfer(cluster, 2)=}")


def create_paced_writer(cluster, row_size):
    """Creates a table, and returns a function whose calls together upsert 200 rows a second."""
    cluster.execute_setup("CREATE TABLE blobs (id int PRIMARY KEY, body bytea)")
    upsert = "INSERT INTO blobs VALUES (%s, %b) ON CONFLICT(id) DO UPDATE SET body = excluded.body"
    counter, start_time = itertools.count(), time.monotonic()

    def write_row(connection):
        index = next(counter)
        time.sleep(max(0, start_time + index * 0.005 - time.monotonic()))
        return try_execute(connection, upsert, [index % 1000, os.urandom(row_size)]).sqlstate

    return write_row


@pytest.mark.parametrize("downtime_s", [15, 2], ids=["down_for_15_s", "control"])
def test_node_catches_up_over_link_with_spare_bandwidth(start_cluster, downtime_s):
    """Clients write 10 MB/s. The link to node 2 carries 17 MB/s, so 150 MB should take 22 s."""
    cluster = start_cluster(emulate_network=True)
    cluster.set_network("--site", "west", "--rate-mbit", "160")
    write_row = create_paced_writer(cluster, row_size=50_000)
    with cluster.run_loops(write_row, [0, 1] * 8):
        time.sleep(5)
        cluster.assert_synced()
        stop_node(cluster, 2)
        time.sleep(downtime_s)
        restart_node(cluster, 2)
        lags = []
        for _ in range(6):
            if wait_for_state(cluster, 2, timeout_s=10):
                return
            applied = [cluster.get_status(node)["applied_sequence_number"] for node in (0, 2)]
            lags.append(applied[0] - applied[1])
    pytest.fail(f"lag in entries, every 10 s: {lags}, {get_transfer(cluster, 2)=}")


@pytest.mark.parametrize("rate_mbit", [5, 100], ids=["5_mbit", "control"])
def test_incremental_catch_up_uses_a_slow_link_efficiently(start_cluster, rate_mbit):
    """Node 2 lacks 20 MB. The catch-up may take twice the time that rate_mbit implies, plus 5 s."""
    cluster = start_cluster(memory_budget_mib=256, emulate_network=True)
    connection = cluster.execute_setup("CREATE TABLE bulk (body bytea)")
    stop_node(cluster, 2)
    for _ in range(200):
        connection.execute("INSERT INTO bulk VALUES (%b)", [os.urandom(100_000)])
    cluster.set_network("--site", "west", "--rate-mbit", str(rate_mbit))
    restart_node(cluster, 2)
    is_synced = wait_for_state(cluster, 2, timeout_s=2 * 20 * 8 / rate_mbit + 5)
    donated_byte_count = sum(cluster.get_status(node)["donated_byte_count"] for node in (0, 1))
    assert is_synced, f"{donated_byte_count=}, {get_transfer(cluster, 2)=}"


def test_incremental_catch_up_sends_each_entry_once(start_cluster):
    """Node 2 lacks 10 MB. At 10 Mbit/s, a reply of the largest size would exceed its timeout."""
    cluster = start_cluster(memory_budget_mib=256, emulate_network=True)
    connection = cluster.execute_setup("CREATE TABLE bulk (body bytea)")
    stop_node(cluster, 2)
    for _ in range(100):
        connection.execute("INSERT INTO bulk VALUES (%b)", [os.urandom(100_000)])
    cluster.set_network("--site", "west", "--rate-mbit", "10")
    restart_node(cluster, 2)
    assert wait_for_state(cluster, 2, timeout_s=120), get_transfer(cluster, 2)
    assert sum(cluster.get_status(node)["donated_byte_count"] for node in (0, 1)) < 15e6


def test_returning_site_fetches_the_log_once(tmp_path):
    """Both nodes of east lack 40 MB."""
    require_root()
    with Cluster(tmp_path, 5, {"memory_budget": "256MiB"}, is_emulated=True) as cluster:
        east_nodes = cluster.nodes[:2]
        cluster.initialize_cluster().run_emulator("set", "--site", "east", "--cut")
        for node in east_nodes:
            node.wait_for_state("non_primary")
        with cluster.find_sequencer().open_connection() as connection:
            connection.execute("CREATE TABLE bulk (body bytea)")
            for _ in range(100):
                connection.execute("INSERT INTO bulk VALUES (%b)", [os.urandom(400_000)])
        cluster.run_emulator("set", "--heal")
        cluster.verify_data()
        assert sum(node.get_status()["donated_byte_count"] for node in east_nodes) > 20e6


def test_node_catches_up_over_long_round_trip(start_cluster):
    """Clients write 5 MB/s. Node 2 (site west) is down for 15 s, and has 40 s to catch up."""
    cluster = start_cluster(emulate_network=True)
    cluster.set_network("--site", "west", "--round-trip-ms", "180")
    write_row = create_paced_writer(cluster, row_size=25_000)
    with cluster.run_loops(write_row, [0, 1] * 8):
        time.sleep(4)
        assert wait_for_state(cluster, 2)
        stop_node(cluster, 2)
        time.sleep(15)
        restart_node(cluster, 2)
        lags = []
        for _ in range(4):
            if wait_for_state(cluster, 2, timeout_s=10):
                return
            applied = [cluster.get_status(node)["applied_sequence_number"] for node in (0, 2)]
            lags.append(applied[0] - applied[1])
    pytest.fail(f"lag in entries, every 10 s: {lags}, {get_transfer(cluster, 2)=}")
