"""Replayed triggers, batches and reports equal a serial execution, also across failovers."""

import contextlib
import dataclasses
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until
from mixed_history import (
    BATCHES,
    SCHEMA,
    find_violations,
    generate_request,
    read_feed,
    read_tables,
    run_request,
)
from postgres_server import run_postgres
from random_statements import list_seeds
from sql_workloads import SET_LINEARIZABLE

CLIENT_KINDS = ["statement"] * 4 + ["batch"] * 3 + ["block", "report"]
# A node that stops, restarts or loses its quorum gives these.
UNAVAILABLE_SQLSTATES = {None, "08007", "25006", "57P01", "57P03"}
_database_numbers = itertools.count()


@pytest.fixture(scope="module")
def postgres():
    with run_postgres(wal_level="logical") as address:
        yield address


def list_violations(postgres, requests, feed, tables):
    name = f"serial_{next(_database_numbers)}"
    with psycopg.connect(postgres, autocommit=True) as admin:
        admin.execute(f"CREATE DATABASE {name}")
    with psycopg.connect(postgres, dbname=name, autocommit=True) as reference:
        reference.execute(SCHEMA)
        violations = list(find_violations(requests, feed, tables, reference))
        reference.execute("SELECT pg_drop_replication_slot('serial')")
    return violations


def create_schema(cluster):
    cluster.nodes[0].execute_sql(SCHEMA)
    cluster.nodes[0].execute_sql(
        "SELECT pg_create_logical_replication_slot('history', 'test_decoding')"
    )


def read_outcome(node):
    with node.open_connection() as connection:
        connection.execute(SET_LINEARIZABLE)
        return read_feed(connection, "history"), read_tables(connection)


def check_history(postgres, requests, node):
    if violations := list_violations(postgres, requests, *read_outcome(node)):
        pytest.fail("\n".join(violations[:3]), pytrace=False)


def record_forced_history(node, seed, request_count, mode="rows"):
    generator = random.Random(seed)
    kinds = generator.choices(["batch", "statement", "report"], [8, 2, 1], k=request_count)
    requests = [generate_request(generator, tag, kind) for tag, kind in enumerate(kinds)]
    # A session with a temporary table is not replayed.
    with node.open_connection() as writer, node.open_connection() as reporter:
        writer.execute(f"SET quorate.force_retry = {mode}")
        for request in requests:
            run_request(reporter if request.result_query else writer, request)
    assert all(request.results for request in requests)
    return requests


@pytest.mark.parametrize("seed", list_seeds(0, 1))
@pytest.mark.parametrize("mode", ["rows", "rounds"])
def test_forced_replays_of_rows_equal_serial_execution(create_cluster, postgres, mode, seed):
    cluster = create_cluster(node_count=1).initialize_cluster()
    (node,) = cluster.nodes
    create_schema(cluster)
    requests = record_forced_history(node, seed, 12 * len(BATCHES), mode)
    check_history(postgres, requests, node)
    metrics = node.get_metrics()
    assert metrics["quorate_replayed_rows_total"] > 10 * len(requests)
    assert metrics["quorate_declined_replays_total"] < len(requests) / 4
    assert metrics["quorate_transaction_retries_total"] < len(requests) / 2


def test_checker_finds_each_kind_of_violation(create_cluster, postgres):
    cluster = create_cluster(node_count=1).initialize_cluster()
    (node,) = cluster.nodes
    create_schema(cluster)
    requests = record_forced_history(node, seed=0, request_count=40)
    feed, tables = read_outcome(node)
    first_report, *_, last_report = (request for request in requests if request.result_query)
    tags = list(feed)
    feed[tags[0]] = [*feed[tags[0]], "table public.latest: DELETE: account[integer]:0"]
    requests[tags[1]] = dataclasses.replace(requests[tags[1]], results=[("UPDATE 0", None)])
    requests.append(dataclasses.replace(requests[tags[2]], tag=len(requests)))
    last_report.results = first_report.results
    violations = list_violations(postgres, requests, feed, tables[::-1])
    assert sorted(violation.partition(":")[0] for violation in violations) == [
        "lost",
        "wrong changes",
        "wrong report",
        "wrong result",
        "wrong tables",
    ]


@pytest.mark.resource_intensive
@pytest.mark.parametrize("seed", list_seeds(0, 1))
def test_concurrent_history_equals_its_commit_order(cluster, postgres, seed):
    create_schema(cluster)
    requests = []
    tags = itertools.count()
    stop_event = threading.Event()

    def run_client(index, kind):
        generator = random.Random(f"{seed} {index}")
        while not stop_event.is_set():
            try:
                with generator.choice(cluster.nodes).open_connection() as connection:
                    if kind == "batch" and index % 3 == 0:
                        connection.execute("SET quorate.force_retry = rounds")
                    while not stop_event.wait(0.1 if kind == "report" else 0.002):
                        requests.append(request := generate_request(generator, next(tags), kind))
                        run_request(connection, request)
            except psycopg.Error as error:
                if error.sqlstate not in UNAVAILABLE_SQLSTATES:
                    raise
                time.sleep(0.05)

    def wait_for_commits(futures):
        expected_count = sum(bool(request.results) for request in requests) + 400

        def has_enough_commits():
            for future in filter(lambda future: future.done(), futures):
                future.result()
            return sum(bool(request.results) for request in requests) >= expected_count

        wait_until(has_enough_commits, f"{expected_count} commits")

    replayed_row_count = 0
    with ThreadPoolExecutor(len(CLIENT_KINDS)) as executor, contextlib.ExitStack() as stack:
        stack.callback(stop_event.set)
        futures = [executor.submit(run_client, *client) for client in enumerate(CLIENT_KINDS)]
        for _ in range(2):
            wait_for_commits(futures)
            sequencer = cluster.find_sequencer()
            replayed_row_count += sequencer.get_metrics()["quorate_replayed_rows_total"]
            sequencer.kill_process()
            wait_for_commits(futures)
            cluster.start_nodes([sequencer])
            cluster.confirm_nodes([sequencer])
    for future in futures:
        future.result()
    check_history(postgres, requests, cluster.find_sequencer())
    assert replayed_row_count > 0
    assert any(request.result_query and request.results for request in requests)
    cluster.verify_data()
