"""An open block keeps its described types in bounded memory."""

import contextlib
import struct

import pytest
from outcomes import SUCCESS
from sql_workloads import format_connection_string
from wire_client import SYNC, WireClient, make_describe, make_parse, make_query

COLUMNS = ", ".join(f"measurement_of_the_parcel_sensor_{index} int" for index in range(1000))


def send_requests(client, requests):
    """Returns the SQLSTATE. Does not decode the large descriptions."""
    client.socket.sendall(requests + SYNC)
    sqlstate, message_type = SUCCESS, None
    while message_type != b"Z":
        message_type, size = struct.unpack(">cI", client._file.read(5))
        body = client._file.read(size - 4)
        if message_type == b"E":
            sqlstate = body.split(b"\0C")[1][:5].decode()
    return sqlstate


def make_wide_request(shape, index):
    if shape == "columns":
        return make_parse(f"SELECT * FROM wide LIMIT {index}") + make_describe("S")
    return make_parse(f"SELECT {index}", type_oids=[23] * 30000) + make_describe("S")


def describe_wide_statements(cluster, stack, shape="columns"):
    """Returns a client whose block has described 250 wide statements."""
    client = WireClient.open_authenticated(format_connection_string(cluster, 0))
    stack.enter_context(client).exchange(make_query("BEGIN; SAVEPOINT discovery"))
    for index in range(250):
        assert send_requests(client, make_wide_request(shape, index)) == SUCCESS
    return client


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    cluster.execute_setup(f"CREATE TABLE wide ({COLUMNS}); CREATE TABLE parcels (weight bigint)")
    return cluster


@pytest.mark.parametrize("shape", ["columns", "parameters"])
def test_described_statements_stay_within_budget(cluster, shape):
    with contextlib.ExitStack() as stack:
        for _ in range(24):
            describe_wide_statements(cluster, stack, shape)
        outcome = cluster.try_execute(0, "INSERT INTO wide VALUES (1)")

    cluster.assert_memory_within_budget()
    assert outcome.sqlstate == SUCCESS, outcome


def test_block_keeps_described_types_beside_wide_descriptions(cluster):
    statement, writer = b"INSERT INTO parcels VALUES ($1)", cluster.open_connection()
    with contextlib.ExitStack() as stack:
        describe_wide_statements(cluster, stack)
        writer.execute("BEGIN")
        for text in (b"TABLE wide", statement, b"SELECT typname FROM pg_type"):
            writer.pgconn.prepare(b"", text)
            assert not writer.pgconn.describe_prepared(b"").error_message
        migrator = cluster.execute_setup("ALTER TABLE parcels ALTER weight TYPE float8")
        writer.pgconn.exec_params(statement, [struct.pack(">q", 1500)], param_formats=[1])
        writer.execute("COMMIT")

    assert migrator.execute("TABLE parcels").fetchall() == [(1500,)]
