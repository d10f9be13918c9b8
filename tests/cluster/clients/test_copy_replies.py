"""A COPY that fails after a lock wait gets an error and no CommandComplete."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import pq
from sql_workloads import wait_for_blocked_statement


def copy_row(pgconn):
    """Returns the status of each result."""
    pgconn.exec_(b"COPY scans FROM STDIN")
    pgconn.put_copy_data(b"1\n")
    pgconn.put_copy_end()
    return [result.status for result in iter(pgconn.get_result, None)]


@pytest.mark.parametrize(
    ("command", "expected_status"),
    [("COMMIT", pq.ExecStatus.FATAL_ERROR), ("ROLLBACK", pq.ExecStatus.COMMAND_OK)],
    ids=["duplicate", "control"],
)
def test_copy_has_one_result_after_lock_wait(start_cluster, command, expected_status):
    cluster = start_cluster(node_count=1)
    begin = "BEGIN ISOLATION LEVEL READ COMMITTED"
    writer = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY)", begin, "INSERT INTO scans VALUES (1)"
    )
    loader = cluster.execute_setup(begin)
    with ThreadPoolExecutor(1) as executor:
        statuses = executor.submit(copy_row, loader.pgconn)
        wait_for_blocked_statement(cluster.open_connection())
        writer.execute(command)
    assert statuses.result() == [expected_status]
