"""An online schema change that was interrupted is never completed later."""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from node_operations import (
    restore_backup,
    run_command,
)
from outcomes import (
    SUCCESS,
    fetch_value,
    poll_until,
    try_execute,
)
from sql_workloads import (
    wait_for_constraint,
)

# Multiplies each amount by 100. The md5 call makes the rewrite last several seconds.
SLOW_REWRITE = """ALTER TABLE prices ALTER amount TYPE numeric
    USING amount * 100 + length(md5(repeat(id::text, 40000))) - 32"""


def close_socket(connection):
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client_socket:
        client_socket.shutdown(socket.SHUT_RDWR)


@pytest.mark.known_bug("an interrupted change is completed later", strict=False)
@pytest.mark.parametrize(
    "function_name",
    ["pg_terminate_backend", "pg_cancel_backend"],
    ids=["terminate", "control_cancel"],
)
def test_interrupted_column_rewrite_is_removed(start_cluster, function_name):
    """An operator stops an ALTER TABLE that would round every weight."""
    cluster = start_cluster(node_count=1, memory_budget_mib=1024)
    operator = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, weight numeric)",
        "INSERT INTO parcels SELECT id, 2.4 FROM generate_series(1, 3000000) id",
    )
    client = cluster.open_connection()
    process_id = fetch_value(client, "SELECT pg_backend_pid()")

    with ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(try_execute, client, "ALTER TABLE parcels ALTER weight TYPE int")
        time.sleep(0.2)
        operator.execute(f"SELECT {function_name}({process_id})")
    assert outcome.result().sqlstate != SUCCESS

    def get_weight():
        return fetch_value(operator, "SELECT weight::text FROM parcels WHERE id = 1")

    assert get_weight() == "2.4"
    poll_until(lambda: get_weight() != "2.4", timeout_s=25)
    assert get_weight() == "2.4"


@pytest.mark.known_bug("an interrupted change is completed later", strict=False)
@pytest.mark.parametrize(
    "trigger", ["terminate_backend", "disconnect", "sigterm", "control_cancel"]
)
def test_interrupted_online_rewrite_is_not_applied(start_cluster, trigger):
    cluster = start_cluster(drain_timeout="100ms")
    observer = cluster.execute_setup(
        "CREATE TABLE prices (id int PRIMARY KEY, amount int, note text)",
        "INSERT INTO prices SELECT id, 1, '' FROM generate_series(1, 20000) id",
    )
    connection, operator = cluster.open_connection(1), cluster.open_connection(1)
    backend_pid = connection.info.backend_pid
    with ThreadPoolExecutor(1) as executor:
        pending_outcome = executor.submit(try_execute, connection, SLOW_REWRITE)
        time.sleep(0.3)
        if trigger == "terminate_backend":
            operator.execute(f"SELECT pg_terminate_backend({backend_pid})")
        elif trigger == "disconnect":
            close_socket(connection)
        elif trigger == "sigterm":
            cluster.send_signal(1, signal.SIGTERM)
        else:
            operator.execute(f"SELECT pg_cancel_backend({backend_pid})")
    outcome = pending_outcome.result()
    assert outcome.sqlstate != SUCCESS, "the rewrite ended before the trigger"

    def get_max_amount():
        return fetch_value(observer, "SELECT max(amount) FROM prices")

    time.sleep(1.5)
    assert get_max_amount() == 1, "the rewrite ended before its session did"
    is_applied = poll_until(lambda: get_max_amount() != 1, 30)
    assert outcome.sqlstate == "08007" or not is_applied, f"applied later, after {outcome=}"


@pytest.mark.known_bug("an interrupted change is completed later", strict=False)
@pytest.mark.parametrize("rewrites_parent", [True, pytest.param(False, id="control")])
def test_cancelled_foreign_key_is_removed(start_cluster, rewrites_parent):
    cluster = start_cluster(node_count=1)
    monitor = cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY, code text)",
        "CREATE TABLE parcels (id int PRIMARY KEY, depot_id int)",
        "INSERT INTO depots SELECT g, 'x' FROM generate_series(1, 20000) g",
        "INSERT INTO parcels SELECT g, g % 20000 + 1 FROM generate_series(1, 1500000) g",
    )
    client = cluster.open_connection()
    add_key = "ALTER TABLE parcels ADD CONSTRAINT fk FOREIGN KEY (depot_id) REFERENCES depots"
    rewrite = "ALTER TABLE depots ALTER code TYPE varchar USING md5(repeat(code, 100000))"
    with ThreadPoolExecutor(2) as executor:
        future = executor.submit(try_execute, client, add_key)
        wait_for_constraint(monitor, "fk")
        if rewrites_parent:
            executor.submit(try_execute, cluster.open_connection(), rewrite)
        time.sleep(0.05)
        client.cancel()
    sqlstate = future.result().sqlstate
    assert sqlstate != SUCCESS, "the validation finished before the cancel request"
    query = "SELECT convalidated FROM pg_constraint WHERE conname = 'fk'"
    poll_until(lambda: try_execute(monitor, query).rows != [(False,)], 20)
    assert (sqlstate, try_execute(monitor, query).rows) == ("57014", [])


@pytest.mark.known_bug("an interrupted change is completed later", strict=False)
@pytest.mark.parametrize("is_during_rewrite", [True, False], ids=["during_rewrite", "control"])
def test_restore_does_not_apply_cancelled_rewrite(start_cluster, is_during_rewrite):
    """An online rewrite is cancelled, so amount is 7 in every state of the original cluster."""
    cluster = start_cluster(memory_budget_mib=256)
    backup_directory = cluster.directory / "backup"
    connection = cluster.execute_setup(
        "CREATE TABLE prices (id int PRIMARY KEY, amount int, note text)",
        "INSERT INTO prices SELECT id, 7, '' FROM generate_series(1, 20000) id",
    )
    run_command(cluster, "backup", "--directory", backup_directory)
    target_time = datetime.now(UTC)
    time.sleep(0.1)
    slow_zero = "0 * length(md5(repeat(note || 'x', 50000)))"
    rewrite = f"ALTER TABLE prices ALTER amount TYPE bigint USING {slow_zero}"
    with ThreadPoolExecutor(1) as executor:
        pending_outcome = executor.submit(try_execute, connection, rewrite)
        time.sleep(0.5)
        if is_during_rewrite:
            target_time = datetime.now(UTC)
        time.sleep(0.1)
        connection.cancel()
    assert pending_outcome.result().sqlstate == "57014"
    assert fetch_value(connection, "SELECT min(amount) FROM prices") == 7
    run_command(cluster, "archive", "--once", "--directory", backup_directory)

    restore_backup(cluster, backup_directory, "--time", target_time.isoformat())
    connection = cluster.open_connection()
    query = "SELECT max(amount) FROM prices"
    assert fetch_value(connection, query) == 7
    poll_until(lambda: fetch_value(connection, query) != 7, 30)
    assert fetch_value(connection, query) == 7
