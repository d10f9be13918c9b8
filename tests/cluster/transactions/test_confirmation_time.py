"""What the confirmation of a skipped row costs, in compared rows and in barriers."""

import time

import pytest
from outcomes import try_execute

STATEMENT_COUNT = 100


@pytest.mark.parametrize("skipped_key", [-1, 0], ids=["own_row", "committed_row"])
def test_confirmation_of_skipped_row_does_not_grow_with_block(create_cluster, skipped_key):
    (node,) = create_cluster(node_count=1).initialize_cluster().nodes
    connection = node.open_connection()
    connection.execute(
        "CREATE TABLE scans (id int PRIMARY KEY);"
        "INSERT INTO scans SELECT generate_series(0, 20000, 2)"
    )
    connection.execute("BEGIN; INSERT INTO scans VALUES (-1)")

    def count_compared_rows():
        initial_count = node.get_metrics()["quorate_revalidated_rows_total"]
        for _ in range(STATEMENT_COUNT):
            connection.execute(f"INSERT INTO scans VALUES ({skipped_key}) ON CONFLICT DO NOTHING")
        return node.get_metrics()["quorate_revalidated_rows_total"] - initial_count

    small_block_count = count_compared_rows()
    connection.execute("INSERT INTO scans SELECT generate_series(1, 20000) ON CONFLICT DO NOTHING")
    assert 0 < count_compared_rows() < 2.5 * small_block_count


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_statements_that_arrive_together_share_a_barrier(start_cluster, level):
    connection = start_cluster(emulate_network=True).execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY)", f"BEGIN ISOLATION LEVEL {level}"
    )
    statement = "DELETE FROM scans WHERE id > 0;"

    def measure_duration(queries):
        start_time = time.monotonic()
        for query in queries:
            connection.execute(query)
        return time.monotonic() - start_time

    assert measure_duration([statement * STATEMENT_COUNT]) < measure_duration([statement] * 30)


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
            "INSERT INTO scans VALUES (500) ON CONFLICT DO NOTHING; COMMIT",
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
