"""A schema change in a pipeline is atomic with the later statements."""

import psycopg
import pytest
from outcomes import SUCCESS, fetch_value, try_execute
from psycopg import pq
from sql_workloads import create_parcels_and_migrations, execute_group


def execute_pipeline(connection, *statements):
    """Sends statements in the extended protocol before one Sync. Returns the error SQLSTATEs."""
    pgconn = connection.pgconn
    pgconn.enter_pipeline_mode()
    for statement in statements:
        pgconn.send_query_params(statement.encode(), None)
    pgconn.pipeline_sync()
    sqlstates = []
    while (result := pgconn.get_result()) is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
        assert pgconn.status == pq.ConnStatus.OK
        if result is not None and result.status == pq.ExecStatus.FATAL_ERROR:
            sqlstates.append(result.error_field(pq.DiagnosticField.SQLSTATE).decode())
    pgconn.exit_pipeline_mode()
    return sqlstates


def execute_query_message(connection, *statements):
    """Sends statements in one Query message. Returns the error SQLSTATEs."""
    sqlstate = try_execute(connection, ";".join(statements)).sqlstate
    return [] if sqlstate == SUCCESS else [sqlstate]


PROTOCOLS = [
    pytest.param(execute_pipeline, id="pipeline"),
    pytest.param(execute_query_message, id="control_query_message"),
]


@pytest.mark.parametrize("execute_batch", PROTOCOLS)
def test_failed_index_build_rolls_back_its_implicit_transaction(start_cluster, execute_batch):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, code int); CREATE TABLE migrations (id int)",
        "INSERT INTO parcels VALUES (1, 7), (2, 7)",
    )
    sqlstates = execute_batch(
        connection, "CREATE UNIQUE INDEX ON parcels (code)", "INSERT INTO migrations VALUES (1)"
    )
    assert sqlstates == ["23505"]
    assert connection.execute("TABLE migrations").fetchall() == []


@pytest.mark.parametrize("execute_batch", PROTOCOLS)
def test_insert_after_type_change_is_not_converted(start_cluster, execute_batch):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, weight numeric)",
        "INSERT INTO parcels VALUES (1, 1.5)",
    )
    sqlstates = execute_batch(
        connection,
        "ALTER TABLE parcels ALTER weight TYPE int USING weight * 1000",
        "INSERT INTO parcels VALUES (2, 4000)",
    )
    assert sqlstates == []
    assert connection.execute("TABLE parcels ORDER BY id").fetchall() == [(1, 1500), (2, 4000)]


@pytest.mark.parametrize("protocol", ["pipeline", "control_query"])
def test_write_after_type_change_stores_its_value(start_cluster, protocol):
    connection = create_parcels_and_migrations(start_cluster(node_count=1))
    statements = [
        "ALTER TABLE parcels ALTER weight TYPE numeric USING weight * 1000",
        "INSERT INTO parcels VALUES (3, 2500.5)",
    ]
    execute_group(connection, statements, protocol)
    assert fetch_value(connection, "SELECT weight::text FROM parcels WHERE id = 3") == "2500.5"


@pytest.mark.parametrize("protocol", ["pipeline", "control_query"])
@pytest.mark.parametrize(
    "schema_change",
    ["ALTER TABLE parcels ADD CHECK (weight > 0)", "CREATE UNIQUE INDEX ON parcels (label)"],
    ids=["check", "unique_index"],
)
def test_failed_schema_change_rolls_back_its_transaction(start_cluster, schema_change, protocol):
    cluster = start_cluster(node_count=1)
    connection = create_parcels_and_migrations(cluster)
    with pytest.raises(psycopg.DatabaseError):
        execute_group(connection, [schema_change, "INSERT INTO migrations VALUES (7)"], protocol)
    assert cluster.try_execute(0, "SELECT version FROM migrations").rows == []


@pytest.mark.parametrize("is_pipeline", [True, pytest.param(False, id="control_query_message")])
def test_statement_timeout_in_pipeline_writes_nothing(start_cluster, is_pipeline):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE migrations (version int PRIMARY KEY)",
        "CREATE TABLE parcels AS SELECT g AS id FROM generate_series(1, 1000000) g",
        "SET statement_timeout = '100ms'",
    )
    statements = ["CREATE INDEX ON parcels (md5(id::text))", "INSERT INTO migrations VALUES (1)"]
    if is_pipeline:
        handle = connection.pgconn
        handle.enter_pipeline_mode()
        for statement in statements:
            handle.send_query_params(statement.encode(), None)
        handle.pipeline_sync()
        sqlstates = []
        while not (result := handle.get_result()) or result.status != pq.ExecStatus.PIPELINE_SYNC:
            sqlstates.append(result and result.error_field(pq.DiagnosticField.SQLSTATE))
        handle.exit_pipeline_mode()
        assert b"57014" in sqlstates
    else:
        assert try_execute(connection, ";".join(statements)).sqlstate == "57014"
    assert fetch_value(connection, "SELECT count(*) FROM migrations") == 0
