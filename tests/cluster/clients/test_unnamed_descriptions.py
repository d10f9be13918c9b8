"""Binary values keep the types with which the unnamed statement was described.

The tests send the messages of asyncpg 0.31 with statement_cache_size=0: Parse, Describe and Flush,
possibly a type lookup, and then Parse, Bind, Execute and Sync.
"""

import struct

import psycopg
import pytest
from outcomes import fetch_value
from psycopg import pq
from sql_workloads import format_connection_string
from wire_client import FLUSH, SYNC, WireClient, make_bind, make_describe, make_execute, make_parse

INSERT = b"INSERT INTO parcels VALUES ($1)"
SELECT = b"SELECT * FROM parcels LIMIT 1"
MIGRATION = "ALTER TABLE parcels ALTER weight TYPE float8"
BIGINT_WEIGHT = struct.pack(">q", 1500)
FLOAT_WEIGHT = struct.pack(">d", 1500)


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


def describe_without_sync(client, statement):
    client.enter_pipeline_mode()
    client.send_prepare(b"", statement)
    client.send_describe_prepared(b"")
    send_flush(client)
    results = [client.get_result() for _ in range(4)]
    assert results[2].param_type(0) == psycopg.postgres.types["int8"].oid


def insert_weight(client, weight):
    """Returns the SQLSTATE, or None."""
    result = client.exec_params(INSERT, [weight], param_formats=[pq.Format.BINARY])
    return result.error_field(pq.DiagnosticField.SQLSTATE)


def test_second_parse_keeps_parameter_type(cluster):
    migrator, client = cluster.open_connection(), cluster.open_connection().pgconn
    describe_without_sync(client, INSERT)
    migrator.execute(MIGRATION)
    client.send_query_params(INSERT, [BIGINT_WEIGHT], param_formats=[pq.Format.BINARY])
    finish_pipeline(client)
    # The description applies to one transaction only.
    insert_weight(client, struct.pack(">d", 1.5))
    assert migrator.execute("TABLE parcels ORDER BY 1").fetchall() == [(1.5,), (1500,)]


@pytest.mark.parametrize("looks_up_type", [False, True])
def test_block_keeps_described_types(cluster, looks_up_type):
    migrator, writer = cluster.open_connection(), cluster.open_connection()
    writer.execute("BEGIN")
    describe_statement(writer.pgconn, INSERT)
    migrator.execute(MIGRATION)
    if looks_up_type:
        look_up_type(writer.pgconn)
    for _ in range(3):
        insert_weight(writer.pgconn, BIGINT_WEIGHT)
    writer.execute("COMMIT")
    assert migrator.execute("TABLE parcels").fetchall() == [(1500,)] * 3


@pytest.mark.parametrize(("is_executed", "statement_count"), [(False, 300), (True, 300)])
def test_block_keeps_types_beside_other_descriptions(cluster, is_executed, statement_count):
    migrator, writer = cluster.open_connection(), cluster.open_connection()
    writer.execute("BEGIN")
    describe_statement(writer.pgconn, INSERT)
    migrator.execute(MIGRATION)
    for _ in range(2):
        for key in range(statement_count):
            describe_statement(writer.pgconn, b"SELECT %d" % key)
            if is_executed:
                writer.pgconn.exec_params(b"SELECT %d" % key, [])
        insert_weight(writer.pgconn, BIGINT_WEIGHT)
    writer.execute("COMMIT")
    assert migrator.execute("TABLE parcels").fetchall() == [(1500,)] * 2


def test_own_schema_change_after_concurrent_type_change_conflicts(cluster):
    migrator, writer = cluster.open_connection(), cluster.open_connection()
    writer.execute("BEGIN")
    describe_statement(writer.pgconn, INSERT)
    migrator.execute(MIGRATION)
    writer.execute("CREATE TABLE depots ()")
    assert insert_weight(writer.pgconn, BIGINT_WEIGHT) == b"40001"


def test_second_describe_in_block_keeps_types(cluster):
    """asyncpg 0.27 encodes from the first description, and binds the second."""
    migrator, writer = cluster.open_connection(), cluster.open_connection()
    client = writer.pgconn
    writer.execute("BEGIN")
    first_oid = describe_statement(client, INSERT).param_type(0)
    migrator.execute(MIGRATION)
    look_up_type(client)
    assert describe_statement(client, INSERT).param_type(0) == first_oid
    client.exec_prepared(b"", [BIGINT_WEIGHT], param_formats=[pq.Format.BINARY])
    writer.execute("COMMIT")
    assert migrator.execute("TABLE parcels").fetchall() == [(1500,)]
    assert describe_statement(client, INSERT).param_type(0) == psycopg.postgres.types["float8"].oid


def test_idle_descriptions_stay_within_memory_budget(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=384)
    cluster.execute_setup("CREATE TABLE parcels (weight int)")
    condition = " OR ".join(f"weight + {offset} = $1" for offset in range(70))
    for connection_index in range(1200):
        client = cluster.open_connection().pgconn
        for key in range(4 * connection_index, 4 * connection_index + 4):
            describe_statement(client, f"SELECT {key} FROM parcels WHERE {condition}".encode())
        client.exec_params(b"SELECT 1", [])
    cluster.assert_memory_within_budget()


def test_description_does_not_type_text_parameter(cluster):
    migrator, client = cluster.open_connection(), cluster.open_connection().pgconn
    describe_statement(client, INSERT)
    migrator.execute(MIGRATION)
    client.exec_params(INSERT, [b"1.5"], result_format=pq.Format.BINARY)
    assert migrator.execute("TABLE parcels").fetchall() == [(1.5,)]


def test_rerun_keeps_parameter_type(cluster):
    migrator, client = cluster.open_connection(), cluster.open_connection().pgconn
    # The insert waits after its Bind, so that its commit conflicts with the migration.
    statement = b"INSERT INTO parcels SELECT $1 FROM pg_sleep(1)"
    describe_without_sync(client, statement)
    client.send_query_params(statement, [BIGINT_WEIGHT], param_formats=[pq.Format.BINARY])
    client.flush()
    migrator.execute(MIGRATION)
    finish_pipeline(client)
    assert fetch_value(migrator, "TABLE parcels") == 1500


@pytest.mark.parametrize(
    ("result_format", "sqlstate"),
    [(pq.Format.BINARY, "0A000"), pytest.param(pq.Format.TEXT, None, id="control")],
)
def test_second_parse_reports_changed_result_type(cluster, result_format, sqlstate):
    """Unlike libpq, asyncpg does not describe the portal."""
    parse = make_parse(SELECT.decode())
    request = parse + make_bind(result_formats=[result_format]) + make_execute() + SYNC
    with WireClient.open_authenticated(format_connection_string(cluster, 0)) as client:
        client.exchange(parse + make_describe("S") + FLUSH, last_types="T")
        cluster.execute_setup(MIGRATION)
        replies = [client.exchange(request)[-2] for _ in range(2)]
    sqlstates = [reply.split()[-1] if reply.startswith("E") else None for reply in replies]
    assert sqlstates == [sqlstate, None]


def test_described_portal_has_changed_result_type(cluster):
    """The messages of Npgsql for CommandBehavior.SchemaOnly, and for a later execution."""
    client = cluster.open_connection().pgconn
    describe_statement(client, SELECT)
    cluster.execute_setup(MIGRATION, "INSERT INTO parcels VALUES (1500)")
    result = client.exec_params(SELECT, [], result_format=pq.Format.BINARY)
    assert not result.error_message
    assert result.ftype(0) == psycopg.postgres.types["float8"].oid
    assert result.get_value(0, 0) == FLOAT_WEIGHT


def test_block_checks_copy_against_its_table_description(cluster):
    migrator, loader = cluster.open_connection(), cluster.open_connection()
    loader.execute("BEGIN")
    describe_statement(loader.pgconn, SELECT)
    migrator.execute(MIGRATION)
    look_up_type(loader.pgconn)
    describe_statement(loader.pgconn, b"TABLE pg_type")
    with (
        pytest.raises(psycopg.errors.SerializationFailure),
        loader.cursor().copy("COPY parcels FROM STDIN (FORMAT binary)") as copy,
    ):
        copy.set_types(["int8"])
        copy.write_row([1500])


@pytest.mark.parametrize("is_outdated", [True, pytest.param(False, id="control")])
def test_executed_table_description_counts_if_already_outdated(cluster, is_outdated):
    migrator, loader = cluster.open_connection(), cluster.open_connection()
    loader.execute("BEGIN; SELECT 1")
    if is_outdated:
        migrator.execute(MIGRATION)
    assert describe_statement(loader.pgconn, SELECT).ftype(0) == psycopg.postgres.types["int8"].oid
    assert not loader.pgconn.exec_prepared(b"", []).error_message
    loader.execute("COMMIT")
    if not is_outdated:
        migrator.execute(MIGRATION)

    def copy_weight(type_name):
        with loader.cursor().copy("COPY parcels FROM STDIN (FORMAT binary)") as copy:
            copy.set_types([type_name])
            copy.write_row([1500])

    if is_outdated:
        with pytest.raises(psycopg.errors.SerializationFailure):
            copy_weight("int8")
    copy_weight("float8")
    assert migrator.execute("TABLE parcels").fetchall() == [(1500,)]
