"""Schema changes do not fail on rows that obey them."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import (
    SUCCESS,
    poll_until,
    try_execute,
)
from sql_workloads import (
    count_constraints,
)


@pytest.mark.parametrize(
    "write",
    [
        pytest.param("INSERT INTO scans DEFAULT VALUES", id="concurrent_inserts"),
        pytest.param("SELECT 1", id="control"),
    ],
)
def test_online_check_accepts_rows_that_obey_it(start_cluster, write):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id bigserial PRIMARY KEY, scanned_at timestamptz DEFAULT now())",
        "INSERT INTO scans SELECT FROM generate_series(1, 500000)",
    )
    with cluster.run_loops(lambda writer: try_execute(writer, write), [0], interval_s=0.002):
        outcome = try_execute(connection, "ALTER TABLE scans ADD CHECK (scanned_at <= now())")
    assert outcome.sqlstate == SUCCESS, outcome


@pytest.mark.parametrize(
    "condition",
    [
        pytest.param(
            "note <> current_user || current_setting('TimeZone') || current_schema",
            id="session_function",
        ),
        pytest.param("id > 0", id="control"),
    ],
)
def test_other_node_completes_online_check(start_cluster, condition):
    cluster = start_cluster()
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, note text)",
        "INSERT INTO scans SELECT i, i FROM generate_series(1, 500000) i",
    )
    add_check = f"ALTER TABLE scans ADD CONSTRAINT k CHECK (md5(md5(note)) <> '' AND {condition})"
    with ThreadPoolExecutor(1) as executor:
        executor.submit(try_execute, cluster.open_connection(2), add_check)
        assert poll_until(lambda: count_constraints(connection, "k"), 10)
        cluster.send_signal(2, signal.SIGKILL)
    query = "SELECT convalidated FROM pg_constraint WHERE conname = 'k'"
    poll_until(lambda: try_execute(connection, query).rows != [(False,)], 20)
    assert connection.execute(query).fetchall() == [(True,)]


@pytest.mark.parametrize(
    "reference",
    [pytest.param("REFERENCES depots", id="foreign_key"), pytest.param("", id="control")],
)
def test_drop_table_succeeds_during_column_rewrite(start_cluster, reference):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY)",
        f"CREATE TABLE scans (id int PRIMARY KEY, weight int, depot int {reference})",
        "INSERT INTO scans SELECT i, i FROM generate_series(1, 1000000) i",
    )
    with ThreadPoolExecutor(1) as executor:
        rewrite = "ALTER TABLE scans ALTER weight TYPE numeric"
        executor.submit(try_execute, cluster.open_connection(), rewrite)
        time.sleep(0.1)
        assert try_execute(connection, "DROP TABLE scans").sqlstate == SUCCESS


@pytest.mark.parametrize(
    "action",
    [
        pytest.param("ADD id serial", id="serial"),
        pytest.param("ALTER code TYPE numeric", id="retyped_key"),
        pytest.param("DROP CONSTRAINT bookings_pkey", id="dropped_key"),
        pytest.param("ADD id int DEFAULT 1", id="control"),
    ],
)
def test_rewrite_does_not_recheck_unrelated_constraint(start_cluster, action):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE bookings (code int PRIMARY KEY, due timestamptz CHECK (due > now()))",
        "INSERT INTO bookings VALUES (1, now() + interval '1 microsecond')",
    )
    assert try_execute(connection, f"ALTER TABLE bookings {action}").sqlstate == SUCCESS
