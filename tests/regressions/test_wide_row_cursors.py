"""Cursors and concurrent reads of different wide rows stay within memory_budget."""

import contextlib
import os
import re
from pathlib import Path

import pytest
from node_operations import get_data_directory
from outcomes import RESOURCE_REFUSALS, SUCCESS, try_execute
from psycopg.pq import DiagnosticField
from sql_workloads import MEBIBYTE

ROW_COUNT = 60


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
