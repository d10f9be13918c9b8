"""Statements get no 40001, 57014 or 23503 without a cause."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import pytest
from outcomes import (
    SUCCESS,
    fetch_value,
    try_execute,
)
from sql_workloads import (
    INCREMENT_DEPOT,
    LOCK_DEPOT,
    PARCEL_TABLES,
    QUEUE_TABLES,
    SETTINGS,
    create_parcels_and_migrations,
    execute_group,
    fetch_rows,
    wait_for_blocked_statement,
)


@pytest.mark.parametrize(
    "fetch", [pytest.param("FETCH 1 c", id="open_cursor"), pytest.param("CLOSE c", id="control")]
)
def test_skip_locked_without_rows_succeeds_beside_cursor(start_cluster, fetch):
    """No other session exists, so every retry would have the same outcome."""
    connection = start_cluster(node_count=1).execute_setup(
        QUEUE_TABLES, "BEGIN", "DECLARE c CURSOR FOR TABLE depots", fetch
    )
    query = "SELECT id FROM jobs WHERE state = 'failed' LIMIT 1 FOR UPDATE SKIP LOCKED"
    assert try_execute(connection, query).sqlstate == SUCCESS


@pytest.mark.parametrize(
    "statement",
    [pytest.param("CREATE TABLE other (id int)", id="ddl"), pytest.param("SELECT 1", id="control")],
)
def test_lock_waiter_is_not_aborted_by_unrelated_schema_change(start_cluster, statement):
    cluster = start_cluster(node_count=1)
    holder = cluster.execute_setup(QUEUE_TABLES, "BEGIN", LOCK_DEPOT, INCREMENT_DEPOT)
    waiter = cluster.open_connection()
    waiter.execute("BEGIN")
    with ThreadPoolExecutor(1) as executor:
        lock_request = executor.submit(try_execute, waiter, LOCK_DEPOT)
        wait_for_blocked_statement(cluster.open_connection())
        cluster.open_connection().execute(statement)
        holder.execute("COMMIT")
    assert lock_request.result().sqlstate == SUCCESS


@pytest.mark.parametrize("updated_id", [1, 2], ids=["conflict", "control_no_conflict"])
def test_statement_timeout_applies_per_statement_in_rerun(start_cluster, updated_id):
    cluster = start_cluster(node_count=1)
    writer = create_parcels_and_migrations(cluster)
    connection = cluster.open_connection()
    connection.execute("SET statement_timeout = '1s'")
    update = "UPDATE parcels SET weight = weight + 1 WHERE id = {}"
    timer = threading.Timer(0.5, writer.execute, [update.format(updated_id)])
    timer.start()
    execute_group(connection, [update.format(1), *["SELECT pg_sleep(0.1)"] * 15], "pipeline")
    timer.join()
    assert fetch_value(writer, "SELECT sum(weight) FROM parcels") == 4


@pytest.mark.parametrize("is_cancelled", [True, False], ids=["idle_cancel", "control_no_cancel"])
def test_cancel_while_idle_after_flush_has_no_effect(start_cluster, is_cancelled):
    cluster = start_cluster(node_count=1)
    url = "postgresql://admin@{host}:{port}/quorate".format(**cluster.nodes[0])

    async def execute_after_cancel():
        connection = await asyncpg.connect(url, password=cluster.password)
        statement = await connection.prepare("SELECT 1")  # Parse, Describe, Flush
        if is_cancelled:
            cluster.execute_setup(f"SELECT pg_cancel_backend({connection.get_server_pid()})")
        return await statement.fetchval()

    assert asyncio.run(execute_after_cancel()) == 1


@pytest.mark.parametrize("assignment", ["id = 11", pytest.param("status = 'found'", id="control")])
def test_update_skips_check_of_unchanged_foreign_key(start_cluster, assignment):
    """A NOT VALID foreign key applies to an existing row only if its referencing column changes."""
    connection = start_cluster(node_count=1).execute_setup(
        *PARCEL_TABLES,
        "DELETE FROM depots",
        "ALTER TABLE parcels ADD FOREIGN KEY (depot_id) REFERENCES depots NOT VALID",
    )
    query = f"UPDATE parcels SET {assignment} WHERE id = 10 RETURNING depot_id"
    assert fetch_rows(connection, query) == [(1,)]


@pytest.mark.parametrize(
    "column", [pytest.param("id", id="primary_key"), pytest.param("weight", id="control")]
)
def test_update_does_not_check_unchanged_reference(start_cluster, column):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY)",
        "CREATE TABLE parcels (id int PRIMARY KEY, depot_id int, weight int)",
        "INSERT INTO parcels VALUES (1, 5, 1)",
        "ALTER TABLE parcels ADD FOREIGN KEY (depot_id) REFERENCES depots NOT VALID",
    )
    assert try_execute(connection, f"UPDATE parcels SET {column} = 2").sqlstate == SUCCESS


@pytest.mark.parametrize("assignment", ["id = 2", pytest.param("weight = 2", id="control")])
def test_update_does_not_check_an_unchanged_foreign_key(start_cluster, assignment):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY)",
        "CREATE TABLE parcels (id int PRIMARY KEY, depot_id int, weight int)",
        "INSERT INTO parcels VALUES (1, 5, 1)",
        "ALTER TABLE parcels ADD FOREIGN KEY (depot_id) REFERENCES depots NOT VALID",
    )
    outcome = try_execute(connection, f"UPDATE parcels SET {assignment}")
    assert outcome.sqlstate == SUCCESS, outcome.message


@pytest.mark.parametrize("key_size", [9000, pytest.param(1, id="control_duplicate_key")])
def test_savepoint_recovers_from_oversized_key(start_cluster, key_size):
    connection = start_cluster(node_count=1, **SETTINGS).execute_setup(
        "CREATE TABLE labels (code text PRIMARY KEY)"
    )
    connection.execute("BEGIN; INSERT INTO labels VALUES ('x'); SAVEPOINT before_insert")
    outcome = try_execute(connection, f"INSERT INTO labels VALUES (repeat('x', {key_size}))")
    assert outcome.sqlstate in {"54000", "23505"}, outcome
    connection.execute("ROLLBACK TO before_insert")
    for statement in ["SELECT 1", "COMMIT"]:
        outcome = try_execute(connection, statement)
        assert outcome.sqlstate == SUCCESS, outcome
