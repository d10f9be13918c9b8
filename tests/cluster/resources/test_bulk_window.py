"""The window of bulk writes takes neither a longer route nor a refusal for a queue."""

import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import Cluster, wait_until
from dev_cluster import require_root
from outcomes import try_execute

INSERT = "INSERT INTO blobs SELECT repeat('x', 1000) FROM generate_series(1, %s::int)"
MINIMUM_WINDOW_SIZE = 96 << 10


@pytest.fixture
def cluster(tmp_path):
    """The round trips of site west take 150 ms."""
    require_root()
    with Cluster(tmp_path, 3, is_emulated=True) as cluster:
        cluster.run_emulator("set", "--site", "west", "--round-trip-ms", 150)
        cluster.initialize_cluster()
        cluster.nodes[0].execute_sql("CREATE TABLE blobs (body text)")
        yield cluster


def assert_window_grows(node):
    """A base latency that is too low keeps the window at its minimum for at least 60 s."""

    def has_grown():
        node.execute_sql(INSERT, [2000])
        return node.get_status()["admission"]["window_byte_count"] > 2 * MINIMUM_WINDOW_SIZE

    # The first write shrinks a window that had grown before the route changed.
    node.execute_sql(INSERT, [6000])
    assert any(has_grown() for _ in range(5)), node.get_status()["admission"]


def test_window_grows_after_a_failure_lengthens_the_round_trip(cluster):
    east, central, _ = cluster.nodes
    east.execute_sql(INSERT, [1000])
    view_id = east.get_status()["view_id"]
    central.stop_process()
    wait_until(lambda: east.get_status()["view_id"] > view_id, "the view excludes central")
    east.wait_for_state("synced")
    assert_window_grows(east)


def test_window_grows_after_routes_become_longer(cluster):
    east = cluster.nodes[0]
    east.execute_sql(INSERT, [1000])
    cluster.run_emulator("set", "--site", "central", "--round-trip-ms", 150)
    assert_window_grows(east)


def test_window_grows_after_a_refused_commit(cluster):
    west = cluster.nodes[2]
    with west.open_connection() as connection:
        connection.execute("BEGIN")
        wait_until(lambda: west.execute_sql("SELECT to_regclass('blobs')")[0][0], "blobs exists")
        connection.execute(INSERT, [500])
        cluster.run_emulator("set", "--site", "west", "--cut")
        west.wait_for_state("non_primary")
        assert try_execute(connection, "COMMIT").sqlstate == "25006"
    cluster.run_emulator("set", "--site", "west", "--heal")
    west.wait_for_state("synced")
    assert_window_grows(west)


@pytest.mark.known_bug("beside small commits, the window takes jitter for a queue", strict=False)
def test_window_grows_despite_scheduling_jitter(tmp_path):
    """Both followers pause for up to 120 ms at a time, whatever the load."""
    stop_event = threading.Event()

    def pause_repeatedly(node):
        while not stop_event.wait(random.uniform(0, 0.06)):
            node.send_signal(signal.SIGSTOP)
            stop_event.wait(random.uniform(0, 0.12))
            node.send_signal(signal.SIGCONT)

    def commit_small_rows(node):
        with node.open_connection() as connection:
            while not stop_event.is_set():
                connection.execute(INSERT, [1])

    require_root()
    with Cluster(tmp_path, 3, is_emulated=True) as cluster, ThreadPoolExecutor(6) as executor:
        sequencer = cluster.initialize_cluster().find_sequencer()
        sequencer.execute_sql("CREATE TABLE blobs (body text)")
        tasks = [executor.submit(commit_small_rows, sequencer) for _ in range(4)]
        followers = [node for node in cluster.nodes if node is not sequencer]
        tasks += [executor.submit(pause_repeatedly, node) for node in followers]
        try:
            sequencer.execute_sql(INSERT, [6000])
            window_size = sequencer.get_status()["admission"]["window_byte_count"]
        finally:
            stop_event.set()
        for task in tasks:
            task.result()
    assert window_size > 2 * MINIMUM_WINDOW_SIZE
