"""Every request gets its result or an error, also without a quorum or a disk."""

import os
import select
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from dev_cluster import WATCHDOG_TIMEOUT_S, require_root
from disk_damage import (
    mount_freezable_disk,
)
from node_operations import (
    get_data_directory,
    restart_node,
    stop_node,
    wait_for_state,
)
from outcomes import (
    SUCCESS,
    poll_until,
    try_execute,
)
from sql_workloads import wait_for_blocked_statement


def get_sequencer(cluster):
    """Returns the index of the synced sequencer, or None."""
    for node in range(len(cluster.nodes)):
        status = cluster.get_status(node)
        if status.get("is_sequencer") and status["state"] == "synced":
            return node
    return None


@pytest.mark.parametrize("is_catching_up", [True, False], ids=["catching_up", "control"])
def test_write_is_answered_while_disk_is_full_and_third_node_catches_up(
    start_cluster, is_catching_up
):
    """A follower's disk fills. Node 2 is 60 MiB behind, or down. A write must end within 10 s."""
    cluster = start_cluster(memory_budget_mib=256, transfer_rate_limit="1MiB")
    cluster.limit_disk_size(512)
    connection = cluster.execute_setup("CREATE TABLE bulk (body bytea)")
    stop_node(cluster, 2)
    for _ in range(60):
        connection.execute("INSERT INTO bulk VALUES (%b)", [os.urandom(1 << 20)])
    if is_catching_up:
        restart_node(cluster, 2)
        assert wait_for_state(cluster, 2, "catching_up")
    follower = 1 - get_sequencer(cluster)
    connections = [cluster.open_connection(node) for node in (0, 1)]
    directory = cluster.directory / "data" / cluster.nodes[follower]["name"]
    with (directory / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - (20 << 20))
    assert poll_until(lambda: cluster.get_status(follower)["is_disk_stalled"], 10)
    time.sleep(5)
    for connection in connections:
        outcome = try_execute(
            connection, "SET statement_timeout = '15s'; INSERT INTO bulk VALUES ('')"
        )
        assert outcome.duration_s < 10, f"{outcome}, {cluster.get_states()=}"


@pytest.mark.parametrize("is_node_down", [True, False], ids=["third_node_down", "control"])
def test_write_is_answered_while_follower_cannot_flush(start_cluster, is_node_down):
    """The storage directory of one follower has no free inode, so its applier stalls.

    A lack of free bytes would instead make the cluster refuse the writes with 53100.
    """
    require_root()
    cluster = start_cluster(memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (body text)")
    roles = sorted(range(3), key=lambda node: cluster.get_status(node)["is_sequencer"])
    stopped_node, full_node, sequencer = roles
    stop_node(cluster, full_node)
    path = get_data_directory(cluster, full_node) / "storage"
    path.rename(cluster.directory / "storage")
    path.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=1g,nr_inodes=1000,mode=700", "tmpfs", path], check=True
    )
    cluster.cleanup_stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
    shutil.copytree(cluster.directory / "storage", path, dirs_exist_ok=True)
    restart_node(cluster, full_node)
    assert wait_for_state(cluster, full_node)
    for index in range(os.statvfs(path).f_ffree):
        (path / f"filler-{index}").touch()
    if is_node_down:
        stop_node(cluster, stopped_node)

    def insert_row(connection):
        """Returns the latency. Unlike execute(), one libpq call hardly contends for the GIL."""
        statement = b"SET statement_timeout = '15s'; INSERT INTO t VALUES (repeat('x', 1700))"
        start_time = time.monotonic()
        connection.pgconn.exec_(statement)
        return time.monotonic() - start_time

    first_seen_times = {}

    def has_left_synced():
        # The memory tables are full after about 23,000 rows, and the node may then lag for 2 s.
        request_time = time.monotonic()
        status = cluster.get_status(full_node)
        if status["state"] == "synced":
            position = status["applied_sequence_number"]
            stall_s = request_time - first_seen_times.setdefault(position, time.monotonic())
            assert stall_s < 10, f"the node is synced {stall_s:.1f} s after its applier stalled"
        assert status.get("applied_sequence_number", 0) < 50_000, "the applier has not stalled"
        assert status["state"] != "exited"
        return status["state"] not in ("synced", "unresponsive")

    with cluster.run_loops(insert_row, [sequencer] * 16) as latencies_s:
        wait_until(has_left_synced, "the full node leaves the state synced", WATCHDOG_TIMEOUT_S)
    max_latency_s = max(latencies_s)
    assert max_latency_s < 10, f"{max_latency_s=:.1f}, {cluster.get_states()=}"
    outcome = cluster.try_execute(sequencer, "INSERT INTO t VALUES ('')")
    assert is_node_down or outcome.sqlstate == SUCCESS, outcome


@pytest.mark.parametrize(
    "row_count", [pytest.param(150, id="running"), pytest.param(10, id="control_committing")]
)
@pytest.mark.parametrize("statement_kind", ["copy", "insert"])
def test_write_in_progress_is_refused_within_5_seconds(start_cluster, statement_kind, row_count):
    """The statement writes row_count rows, one every 100 ms."""
    cluster = start_cluster()
    connection = cluster.execute_setup("CREATE TABLE scans (note text)")

    def write_rows():
        if statement_kind == "insert":
            rows = f"SELECT pg_sleep(0.1)::text FROM generate_series(1, {row_count})"
            connection.execute(f"INSERT INTO scans {rows}")
            return
        # The raw interface, because Copy.write() does not read an error before the end of the data.
        connection.pgconn.exec_(b"COPY scans FROM STDIN")
        for _ in range(row_count):
            connection.pgconn.put_copy_data(b"x\n")
            connection.pgconn.flush()
            if select.select([connection.fileno()], [], [], 0.1)[0]:
                break
        connection.pgconn.put_copy_end()
        connection.pgconn.get_result()

    with ThreadPoolExecutor(1) as executor:
        executor.submit(write_rows)
        time.sleep(0.5)
        for node in (1, 2):
            cluster.send_signal(node, signal.SIGSTOP)
        quorum_loss_time = time.monotonic()
    refusal_delay_s = time.monotonic() - quorum_loss_time

    assert 0.3 < refusal_delay_s < 5, f"{refusal_delay_s=:.1f}"


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("UPDATE parcels SET weight = 2 WHERE id = 1", id="commit_behind_lock"),
        pytest.param("SELECT * FROM parcels WHERE id = 1 FOR UPDATE", id="for_update"),
        pytest.param(
            "UPDATE parcels SET weight = 2 WHERE id = 2; SELECT pg_sleep(1.5)", id="control_commit"
        ),
    ],
)
def test_lock_wait_ends_on_node_with_stalled_disk(start_cluster, statement):
    cluster = start_cluster()
    with ThreadPoolExecutor(1) as executor, mount_freezable_disk(cluster, 2) as freeze_disk:
        holder = cluster.execute_setup(
            "CREATE TABLE parcels (id int PRIMARY KEY, weight int)",
            "INSERT INTO parcels VALUES (1, 1), (2, 1)",
        )
        holder.execute("BEGIN; SELECT * FROM parcels WHERE id = 1 FOR UPDATE NOWAIT")
        observer = cluster.open_connection(2)
        outcome = executor.submit(try_execute, cluster.open_connection(2), statement)
        wait_for_blocked_statement(observer)
        assert not outcome.done()

        freeze_disk()
        holder.execute("COMMIT")

        is_answered = poll_until(outcome.done, 20)
        assert is_answered, f"no answer 20 s after the lock ended: {cluster.get_states()=}"


@pytest.mark.parametrize(
    "row_count", [pytest.param(500_000, id="spill"), pytest.param(100, id="control_in_memory")]
)
def test_sort_on_stalled_disk_does_not_block_other_connections(start_cluster, row_count):
    cluster = start_cluster(sql_thread_count=1)
    with ThreadPoolExecutor(2) as executor, mount_freezable_disk(cluster, 2) as freeze_disk:
        cluster.execute_setup("CREATE TABLE scans (id int)")
        writer, reader = cluster.open_connection(2), cluster.open_connection(2)
        reader.execute("SET quorate.statement_memory_limit = '8MB'")
        sort = f"SELECT id FROM generate_series(1, {row_count}) id ORDER BY md5(id::text)"

        freeze_disk()
        outcome = executor.submit(try_execute, writer, "INSERT INTO scans VALUES (1)")
        executor.submit(try_execute, reader, sort)

        is_answered = poll_until(outcome.done, 20)
        assert is_answered, f"INSERT has no answer after 20 s: {cluster.get_states()=}"


def test_running_write_that_adds_no_row_is_refused_without_quorum(start_cluster):
    cluster = start_cluster()
    client = cluster.execute_setup("CREATE TABLE totals (n bigint); SET statement_timeout = '30s'")
    insert = "INSERT INTO totals SELECT count(*) FROM (SELECT generate_series(1, 1e12::bigint)) s"
    running = "SELECT FROM pg_stat_activity WHERE query LIKE 'INSERT%'"
    with ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(try_execute, client, insert)
        assert poll_until(lambda: cluster.try_execute(0, running).message == "SELECT 1", 10)
        for node in (1, 2):
            cluster.send_signal(node, signal.SIGKILL)
    assert outcome.result().sqlstate == "25006"
