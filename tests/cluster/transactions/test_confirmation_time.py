"""The confirmation of a skipped row takes no longer as its block grows."""

from pathlib import Path

import pytest
from outcomes import try_execute

STATEMENT_COUNT = 500


def get_processor_time_ns(cluster):
    tasks = Path(f"/proc/{cluster.get_pid(0)}/task").iterdir()
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks)


def test_processor_time_of_skipped_row_does_not_grow_with_block(start_cluster):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY)",
        "INSERT INTO scans SELECT generate_series(1, 100000)",
        "BEGIN",
    )

    durations_ns = []
    for first_key in range(1, 6 * STATEMENT_COUNT, STATEMENT_COUNT):
        start_time_ns = get_processor_time_ns(cluster)
        for key in range(first_key, first_key + STATEMENT_COUNT):
            connection.execute(f"INSERT INTO scans VALUES ({31 * key}) ON CONFLICT DO NOTHING")
        durations_ns.append(get_processor_time_ns(cluster) - start_time_ns)
    assert durations_ns[-1] < 2.5 * durations_ns[0], durations_ns


@pytest.mark.known_bug("a statement that reads a row of its block confirms the whole block")
@pytest.mark.parametrize("skipped_key", [-1, 0], ids=["own_row", "control_committed_row"])
def test_processor_time_of_skipped_own_row_does_not_grow_with_block(start_cluster, skipped_key):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY)",
        "INSERT INTO scans SELECT generate_series(0, 80000, 2)",
        "BEGIN; INSERT INTO scans VALUES (-1)",
    )

    def measure_skipped_rows_ns():
        start_time_ns = get_processor_time_ns(cluster)
        for _ in range(100):
            connection.execute(f"INSERT INTO scans VALUES ({skipped_key}) ON CONFLICT DO NOTHING")
        return get_processor_time_ns(cluster) - start_time_ns

    small_block_ns = measure_skipped_rows_ns()
    connection.execute(
        "INSERT INTO scans SELECT generate_series(2, 80000, 2) ON CONFLICT DO NOTHING"
    )
    large_block_ns = measure_skipped_rows_ns()
    assert large_block_ns < 6 * small_block_ns


@pytest.mark.parametrize(
    ("earlier_statement", "concurrent_statement", "statement"),
    [
        ("SELECT 1", "INSERT INTO scans VALUES (500)", "DELETE FROM scans WHERE id = 500"),
        ("SELECT 1", "INSERT INTO scans VALUES (500)", "DELETE FROM scans WHERE id > 400"),
        ("SELECT 1", "INSERT INTO scans VALUES (7)", "DELETE FROM scans WHERE id = 7"),
        ("SELECT 1", "DELETE FROM scans", "INSERT INTO scans VALUES (0) ON CONFLICT DO NOTHING"),
        ("SELECT 1", "TRUNCATE scans", "INSERT INTO scans VALUES (0) ON CONFLICT DO NOTHING"),
        (
            "INSERT INTO scans SELECT id + 500 FROM scans WHERE id = 0",
            "DELETE FROM scans",
            "INSERT INTO scans VALUES (500) ON CONFLICT DO NOTHING",
        ),
    ],
    ids=["key", "range", "repeated_key", "skipped_row", "schema", "own_write"],
)
def test_long_block_gets_no_stale_negative_answer(
    start_cluster, earlier_statement, concurrent_statement, statement
):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY); INSERT INTO scans VALUES (0)",
        "BEGIN",
        *(f"DELETE FROM scans WHERE id = {key}" for key in range(1, 100)),
        earlier_statement,
    )
    cluster.execute_setup(concurrent_statement)
    assert try_execute(connection, statement).sqlstate == "40001"
