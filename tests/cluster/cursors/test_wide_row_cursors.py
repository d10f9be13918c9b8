"""Cursors and concurrent reads of different wide rows stay within memory_budget."""

import contextlib
import os
import re
from pathlib import Path

import pytest
from node_operations import get_data_directory
from outcomes import RESOURCE_REFUSALS, SUCCESS, fetch_value, poll_until, try_execute
from preload_libraries import compile_library
from psycopg.pq import DiagnosticField
from sql_workloads import MEBIBYTE

ROW_COUNT = 60

# While STALL_PATH exists, a read of over 4 MiB creates STALLED_PATH and waits, for at most 30 s.
STALLED_READ_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

int io_uring_queue_init() { return -ENOSYS; }

ssize_t preadv2() {
  errno = EAGAIN;
  return -1;
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  for (int count = 0; size > 4 << 20 && count < 3000 && access(STALL_PATH, F_OK) == 0; ++count) {
    close(creat(STALLED_PATH, 0600));
    usleep(10000);
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
"""


@pytest.fixture
def cluster(start_cluster):
    """One node with ROW_COUNT rows of 8 MiB in table files."""
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = cluster.execute_setup("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    for key in range(ROW_COUNT):
        connection.execute(f"INSERT INTO documents VALUES ({key}, repeat('x', {8 * MEBIBYTE}))")
    cluster.run_dev("down")  # The shutdown flushes the rows to table files.
    cluster.run_dev("up")
    return cluster


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM documents WHERE id >= {}",
        "SELECT 1 WHERE NOT EXISTS (SELECT FROM documents WHERE id >= {})",
        "SELECT id FROM documents WHERE id = {}",
    ],
    ids=["scan", "empty_result", "control_point_read"],
)
def test_cursors_on_different_wide_rows_stay_within_memory_budget(cluster, query):
    sqlstates = []
    for key in range(ROW_COUNT):
        cursor = f"DECLARE ids CURSOR FOR {query.format(key)}"
        outcome = try_execute(cluster.open_connection(), f"BEGIN; {cursor}; FETCH 1 FROM ids")
        assert outcome.sqlstate in {SUCCESS, *RESOURCE_REFUSALS}, outcome
        sqlstates.append(outcome.sqlstate)

    rss_mib = cluster.get_rss_mib(0)
    assert rss_mib < cluster.memory_budget_mib, f"{rss_mib=}"
    # Requests are entitled to a quarter of the budget.
    assert sqlstates.count(SUCCESS) >= 3
    assert cluster.try_execute(0, "SELECT 1").sqlstate == SUCCESS


def test_concurrent_disk_reads_of_wide_rows_stay_within_memory_budget(cluster):
    connections = [cluster.open_connection().pgconn for _ in range(ROW_COUNT)]
    for path in get_data_directory(cluster, 0).rglob("*.table"):
        # A merge may have removed the file.
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    for key, connection in enumerate(connections):
        connection.send_query(f"SELECT length(body) FROM documents WHERE id = {key}".encode())
    for connection in connections:
        result = connection.get_result()
        if result.error_message:
            assert result.error_field(DiagnosticField.SQLSTATE).decode() in RESOURCE_REFUSALS
        else:
            assert int(result.get_value(0, 0)) == 8 * MEBIBYTE

    status = Path(f"/proc/{cluster.get_pid(0)}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) / 1024
    assert peak_mib < cluster.memory_budget_mib


@pytest.mark.parametrize("condition", ["id = 2", "id >= 2"], ids=["point_read", "scan"])
def test_statement_timeout_ends_wait_for_wide_read_of_other_session(
    start_cluster, tmp_path, condition
):
    cluster = start_cluster(node_count=1, sql_thread_count=1)
    cluster.execute_setup(
        "CREATE TABLE documents (id int PRIMARY KEY, body text)",
        f"INSERT INTO documents SELECT generate_series(1, 2), repeat('x', {8 * MEBIBYTE})",
    )
    library_path, stall_path, stalled_path = (
        tmp_path / name for name in ("reads.so", "stall", "stalled")
    )
    compile_library(
        STALLED_READ_LIBRARY_SOURCE, library_path, STALL_PATH=stall_path, STALLED_PATH=stalled_path
    )
    cluster.run_dev("down")
    cluster.run_dev("up", environment={"LD_PRELOAD": str(library_path)})
    first, second = cluster.open_connection().pgconn, cluster.open_connection()
    query = "SELECT length(body) FROM documents WHERE "
    stall_path.touch()
    first.send_query(f"{query} id = 1".encode())
    assert poll_until(stalled_path.exists, 30)

    outcome = try_execute(second, f"SET statement_timeout = '200ms'; {query} {condition}")

    first.consume_input()
    assert (outcome.sqlstate, first.is_busy()) == ("57014", True), outcome
    stall_path.unlink()
    assert int(first.get_result().get_value(0, 0)) == 8 * MEBIBYTE
    assert fetch_value(second, f"{query} {condition}") == 8 * MEBIBYTE
