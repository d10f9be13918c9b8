"""A node with a stalled thread logs its stack and refuses clients, until the thread resumes."""

import contextlib
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until
from preload_libraries import compile_library
from thread_stacks import save_stacks_if_unresponsive

STALL_TIMEOUT_S = 10
# A thread blocks in a function while FLAG_DIRECTORY has the file FUNCTION.THREAD.
STALLING_LIBRARY_SOURCE = r"""
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

void block_while_flag_exists(const char* function) {
  char name[16], path[4096];
  prctl(PR_GET_NAME, name);
  snprintf(path, sizeof(path), "%s/%s.%s", FLAG_DIRECTORY, function, name);
  while (access(path, F_OK) == 0) {
    usleep(10000);
  }
}

int epoll_wait(int descriptor, struct epoll_event* events, int capacity, int timeout) {
  block_while_flag_exists("epoll_wait");
  return epoll_pwait(descriptor, events, capacity, timeout, NULL);
}

ssize_t send(int descriptor, const void* bytes, size_t size, int flags) {
  block_while_flag_exists("send");
  return sendto(descriptor, bytes, size, flags, NULL, 0);
}
"""


def start_stallable_node(create_cluster, tmp_path, node_count):
    """Returns the first node of a cluster, with two SQL threads and the stalling library."""
    (tmp_path / "flags").mkdir()
    library_path = tmp_path / "stall.so"
    compile_library(STALLING_LIBRARY_SOURCE, library_path, FLAG_DIRECTORY=tmp_path / "flags")
    cluster = create_cluster(node_count=node_count)
    cluster.nodes[0].environment = {
        "LD_PRELOAD": str(library_path),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }
    return cluster.initialize_cluster().nodes[0]


@pytest.fixture
def node(create_cluster, tmp_path):
    return start_stallable_node(create_cluster, tmp_path, node_count=1)


@contextlib.contextmanager
def stall_threads(node, thread_names, function="epoll_wait", trigger_stall=lambda: None):
    """Yields the logged stack of each thread."""
    flag_directory = node.cluster.directory.parent / "flags"
    flag_paths = [flag_directory / f"{function}.{name}" for name in thread_names]
    for path in flag_paths:
        path.touch()
    trigger_stall()

    def find_stacks():
        stacks = dict(re.findall(r'thread stalled.* thread=(\S+) .*stack="(.*)"', node.read_log()))
        return stacks if stacks.keys() >= set(thread_names) else None

    try:
        yield wait_until(find_stacks, f"the stalls of {thread_names} are logged", timeout=60)
    finally:
        for path in flag_paths:
            path.unlink()


@pytest.mark.parametrize("thread_names", [["apply"], ["sql-0", "sql-1"]], ids=["apply", "sql"])
def test_stalled_node_refuses_clients_until_it_resumes(node, thread_names):
    with stall_threads(node, thread_names) as stacks:
        for name in thread_names:
            assert re.search("block_while_flag_exists.*EpollLoop", stacks[name]), node.read_log()
        assert node.fetch_http("/ready") == (503, "stalled\n")
        for ssl_mode in ("require", "disable"):
            with pytest.raises(psycopg.OperationalError, match="a thread of the node has stalled"):
                node.open_connection(sslmode=ssl_mode)

    wait_until(lambda: node.fetch_http("/ready")[0] == 200, "the node is ready")
    node.execute_sql("CREATE TABLE parcels (id int PRIMARY KEY)")
    wait_until(lambda: "thread resumed" in node.read_log(), "the end of the stall is logged")
    node.stop_process()


def test_stall_within_a_statement_logs_the_stack_of_its_fiber(node):
    # Consecutive connections belong to different threads.
    with node.open_connection() as first, node.open_connection() as second:

        def send_queries():
            first.pgconn.send_query(b"SELECT 1")
            second.pgconn.send_query(b"SELECT 1")

        with stall_threads(node, ["sql-0", "sql-1"], "send", send_queries) as stacks:
            assert re.search("send.*Connection::process_input", stacks["sql-0"]), node.read_log()

        for connection in (first, second):
            assert connection.pgconn.get_result().get_value(0, 0) == b"1"
            assert connection.pgconn.get_result() is None


def test_stalled_node_accepts_cancel_requests(node):
    with node.open_connection() as connection, ThreadPoolExecutor() as executor:
        statement = executor.submit(connection.execute, "SELECT pg_sleep(90)")
        query = "SELECT 1 FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(90)'"
        wait_until(lambda: node.execute_sql(query), "the statement runs")
        with stall_threads(node, ["sql-0", "sql-1"]):
            connection.cancel()

        assert isinstance(statement.exception(), psycopg.errors.QueryCanceled)


def test_paused_process_is_not_stalled(node):
    node.send_signal(signal.SIGSTOP)
    time.sleep(STALL_TIMEOUT_S + 2)
    node.send_signal(signal.SIGCONT)

    wait_until(lambda: node.fetch_http("/ready")[0] == 200, "the node is ready")
    node.stop_process()
    assert "thread stalled" not in node.read_log()


def test_threads_of_unresponsive_node_are_saved(node, tmp_path):
    path = tmp_path / "node.stacks"
    with stall_threads(node, ["sql-0"]):
        save_stacks_if_unresponsive(node.process.pid, node.host, node.sql_port, path)

    assert "sql-0" in path.read_text()


@pytest.mark.parametrize("thread_name", ["apply", pytest.param("sql-0", id="control_sql")])
def test_lasting_stall_logs_all_stacks_and_only_the_applier_exits(
    create_cluster, tmp_path, thread_name
):
    node = start_stallable_node(create_cluster, tmp_path, node_count=3)
    peer = node.cluster.nodes[1]
    peer.execute_sql("CREATE TABLE parcels (id int)")

    def has_ended_or_repeated_report():
        with contextlib.suppress(psycopg.Error):
            peer.execute_sql("INSERT INTO parcels VALUES (1)")
        return node.process.poll() is not None or "duration_s=70" in node.read_log()

    with stall_threads(node, [thread_name]):
        wait_until(has_ended_or_repeated_report, "the stall has lasted 60 s", timeout=150)

    assert re.search("thread stack: thread=protocol .*EpollLoop", node.read_log())
    assert node.process.poll() == (1 if thread_name == "apply" else None)
    if thread_name == "apply":
        assert node.wait_for_exit() == 1
