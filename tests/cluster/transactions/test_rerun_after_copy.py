"""A rerun executes the client's query, never its COPY data."""

import io
import threading

import psycopg2
import pytest
from outcomes import (
    fetch_value,
)
from sql_workloads import format_connection_string


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    ("is_data_sql", "has_conflict"),
    [(False, True), (True, True), (True, False)],
    ids=["plain_data", "data_resembling_sql", "control_no_conflict"],
)
def test_rerun_after_copy_runs_the_original_query(start_cluster, is_data_sql, has_conflict):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE notes (line text)",
        "CREATE TABLE loads (id int PRIMARY KEY, load_count int)",
        "INSERT INTO loads VALUES (1, 0), (2, 0)",
    )
    # pg_sleep only widens the interval in which the concurrent UPDATE conflicts.
    query = (
        "BEGIN; COPY notes FROM STDIN; COMMIT; "
        "UPDATE loads SET load_count = load_count + 1 WHERE id = 1 AND pg_sleep(1)::text = ''"
    )
    data = "END;END;END;DELETE FROM loads --".ljust(len(query) - 1) if is_data_sql else "fragile\n"
    update = f"UPDATE loads SET load_count = load_count + 10 WHERE id = {1 if has_conflict else 2}"
    loader = psycopg2.connect(format_connection_string(cluster, 0), sslmode="disable")
    loader.autocommit = True
    timer = threading.Timer(0.5, connection.execute, [update])
    timer.start()
    loader.cursor().copy_expert(query, io.StringIO(data))
    timer.join()
    assert fetch_value(connection, "SELECT sum(load_count) FROM loads") == 11
