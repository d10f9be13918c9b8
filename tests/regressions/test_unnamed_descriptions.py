"""Binary values keep the types with which the unnamed statement was described.

The tests send the messages of asyncpg 0.31 with statement_cache_size=0: Parse, Describe and Flush,
possibly a type lookup, and then Parse, Bind, Execute and Sync.
"""

import struct

import psycopg
import pytest
from outcomes import fetch_value
from psycopg import pq

INSERT = b"INSERT INTO parcels VALUES ($1)"
SELECT = b"SELECT * FROM parcels LIMIT 1"
MIGRATION = "ALTER TABLE parcels ALTER weight TYPE float8"
BIGINT_WEIGHT = struct.pack(">q", 1500)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup("CREATE TABLE parcels (weight bigint)")
    return cluster


def describe_statement(client, statement):
    client.prepare(b"", statement)
    return client.describe_prepared(b"")


def look_up_type(client):
    query = b"SELECT typname FROM pg_type WHERE oid = $1"
    describe_statement(client, query)
    assert client.exec_params(query, [b"20"], result_format=pq.Format.BINARY).ntuples == 1


def send_flush(client):
    client.send_flush_request()
    client.flush()


def finish_pipeline(client):
    client.pipeline_sync()
    while not (result := client.get_result()) or result.status != pq.ExecStatus.PIPELINE_SYNC:
        assert not result or not result.error_message, result.error_message
    client.exit_pipeline_mode()


@pytest.mark.parametrize("looks_up_type", [False, True])
def test_second_parse_keeps_parameter_type(cluster, looks_up_type):
    migrator, client = cluster.open_connection(), cluster.open_connection().pgconn
    describe_statement(client, INSERT)
    if looks_up_type:
        look_up_type(client)
    migrator.execute(MIGRATION)
    client.exec_params(INSERT, [BIGINT_WEIGHT], param_formats=[pq.Format.BINARY])
    # The description applies to one request only.
    client.exec_params(INSERT, [struct.pack(">d", 1.5)], param_formats=[pq.Format.BINARY])
    assert migrator.execute("TABLE parcels ORDER BY 1").fetchall() == [(1.5,), (1500,)]


def test_rerun_keeps_parameter_type(cluster):
    migrator, client = cluster.open_connection(), cluster.open_connection().pgconn
    # The insert waits after its Bind, so that its commit conflicts with the migration.
    statement = b"INSERT INTO parcels SELECT $1 FROM pg_sleep(1)"
    client.enter_pipeline_mode()
    client.send_prepare(b"", statement)
    client.send_describe_prepared(b"")
    send_flush(client)
    results = [client.get_result() for _ in range(4)]
    assert results[2].param_type(0) == psycopg.postgres.types["int8"].oid
    client.send_query_params(statement, [BIGINT_WEIGHT], param_formats=[pq.Format.BINARY])
    client.flush()
    migrator.execute(MIGRATION)
    finish_pipeline(client)
    assert fetch_value(migrator, "TABLE parcels") == 1500


@pytest.mark.parametrize(
    ("result_format", "sqlstate"),
    [(pq.Format.BINARY, b"0A000"), pytest.param(pq.Format.TEXT, None, id="control")],
)
def test_second_parse_reports_changed_result_type(cluster, result_format, sqlstate):
    migrator, client = cluster.open_connection(), cluster.open_connection().pgconn
    describe_statement(client, SELECT)
    migrator.execute(MIGRATION)
    results = [client.exec_params(SELECT, [], result_format=result_format) for _ in range(2)]
    sqlstates = [result.error_field(pq.DiagnosticField.SQLSTATE) for result in results]
    assert sqlstates == [sqlstate, None]


def test_table_description_outlasts_type_lookup(cluster):
    migrator, loader = cluster.open_connection(), cluster.open_connection()
    describe_statement(loader.pgconn, SELECT)
    look_up_type(loader.pgconn)
    migrator.execute(MIGRATION)
    with (
        pytest.raises(psycopg.errors.SerializationFailure),
        loader.cursor().copy("COPY parcels FROM STDIN (FORMAT binary)") as copy,
    ):
        copy.set_types(["int8"])
        copy.write_row([1500])
