"""The memory limits of the unnamed statement descriptions in open blocks."""

import asyncio
import collections
import struct

import asyncpg
import pytest

CONNECTION_COUNT = 450
LABEL = "x" * 240_000


async def count_sqlstates(cluster, is_in_block):
    address = {key: cluster.nodes[0][key] for key in ("host", "port")}
    options = {"user": "admin", "database": "quorate", "password": cluster.password}
    connections = [
        await asyncpg.connect(**address, **options, statement_cache_size=0)
        for _ in range(CONNECTION_COUNT)
    ]
    sqlstates = collections.Counter()
    for connection in connections:
        try:
            if is_in_block:
                await connection.execute("BEGIN")
            for key in range(4):
                await connection.fetch(f"SELECT {key} FROM parcels WHERE label = '{LABEL}'")
            # Replaces the unnamed statement, which every release retains.
            await connection.fetch("SELECT 1")
        except asyncpg.PostgresError as error:
            sqlstates[error.sqlstate] += 1
    print(f"rss_mib={cluster.get_rss_mib(0):.0f}, {sqlstates=}")
    for connection in connections:
        connection.terminate()
    return sqlstates


@pytest.mark.parametrize("is_in_block", [True, pytest.param(False, id="control")])
def test_finished_statements_of_open_blocks_use_no_memory(start_cluster, is_in_block):
    cluster = start_cluster(node_count=1, memory_budget_mib=384)
    cluster.execute_setup("CREATE TABLE parcels (label text)")
    assert not asyncio.run(count_sqlstates(cluster, is_in_block))


@pytest.mark.parametrize("connection_count", [60, pytest.param(1, id="control")])
def test_large_insert_beside_prepared_statements(start_cluster, connection_count):
    cluster = start_cluster(node_count=1)
    migrator = cluster.execute_setup(
        "CREATE TABLE parcels (weight bigint, label text); CREATE TABLE scans (id int)"
    )
    for connection_index in range(connection_count):
        client = cluster.open_connection().pgconn
        for key in range(100 * connection_index, 100 * connection_index + 100):
            query = f"SELECT id + {key} FROM scans WHERE id = $1".encode()
            assert not client.prepare(b"s%d" % key, query).error_message
    row_count = 7000
    rows = ",".join(f"(${index + 1}, 'parcel')" for index in range(row_count))
    statement, writer = f"INSERT INTO parcels VALUES {rows}".encode(), cluster.open_connection()
    writer.execute("BEGIN")
    writer.pgconn.prepare(b"", statement)
    assert writer.pgconn.describe_prepared(b"").param_type(0) == 20
    migrator.execute("ALTER TABLE parcels ALTER weight TYPE float8")
    writer.pgconn.exec_params(b"SELECT typname FROM pg_type WHERE oid = $1", [b"20"])
    values = [struct.pack(">q", 1500)] * row_count
    writer.pgconn.exec_params(statement, values, param_formats=[1] * row_count)
    writer.pgconn.exec_(b"COMMIT")
    wrong_rows = migrator.execute("SELECT weight FROM parcels WHERE weight <> 1500").fetchall()
    assert not wrong_rows, f"{len(wrong_rows)} rows, such as {wrong_rows[0]}"
    assert migrator.execute("SELECT count(*) FROM parcels").fetchone() == (row_count,)
