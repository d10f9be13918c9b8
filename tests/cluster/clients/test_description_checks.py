"""The guards for described unnamed statements refuse outdated formats, and only those."""

import asyncio
import struct

import asyncpg
import pytest
from sql_workloads import format_connection_string
from wire_client import (
    SYNC,
    WireClient,
    make_bind,
    make_describe,
    make_execute,
    make_parse,
    make_query,
    make_statement,
)

TABLE = "CREATE TABLE parcels (weight bigint)"
MIGRATION = "ALTER TABLE parcels ALTER weight TYPE float8"
DROPPED_DESCRIPTION = pytest.mark.known_bug("a block keeps only four bound descriptions")


@pytest.mark.parametrize("has_unrelated_change", [True, pytest.param(False, id="control")])
def test_copy_with_current_description_succeeds(start_cluster, has_unrelated_change):
    cluster = start_cluster(node_count=1)
    migrator = cluster.execute_setup(TABLE)

    async def copy_row():
        node = cluster.nodes[0]
        loader = await asyncpg.connect(
            host=node["host"],
            port=node["port"],
            user="admin",
            password=cluster.password,
            database="quorate",
            statement_cache_size=0,
        )
        await loader.execute("BEGIN; SELECT 1")
        if has_unrelated_change:
            migrator.execute("CREATE TABLE depots ()")
        await loader.fetch("SELECT * FROM parcels")
        await loader.execute("COMMIT")
        migrator.execute(MIGRATION)
        await loader.copy_records_to_table("parcels", records=[(1500,)])
        await loader.close()

    asyncio.run(copy_row())
    assert migrator.execute("TABLE parcels").fetchall() == [(1500,)]


@pytest.mark.parametrize("has_earlier_bind", [True, pytest.param(False, id="control")])
def test_outdated_result_format_is_refused(start_cluster, has_earlier_bind):
    cluster = start_cluster(node_count=1)
    migrator = cluster.execute_setup(TABLE, "INSERT INTO parcels VALUES (1500)")
    parse = make_parse("TABLE parcels")
    earlier_bind = make_bind(portal="p", result_formats=[1]) if has_earlier_bind else b""
    with WireClient.open_authenticated(format_connection_string(cluster, 0)) as client:
        client.exchange(parse + make_describe("S") + SYNC)
        migrator.execute(MIGRATION)
        request = parse + earlier_bind + make_bind(result_formats=[1]) + make_execute() + SYNC
        assert client.exchange(request)[-2] == "E ERROR 0A000"


@pytest.mark.parametrize(
    "statement_count", [pytest.param(5, marks=DROPPED_DESCRIPTION), pytest.param(0, id="control")]
)
def test_block_keeps_bound_description(start_cluster, statement_count):
    cluster = start_cluster(node_count=1)
    observer = cluster.execute_setup(TABLE)
    parse = make_parse("INSERT INTO parcels VALUES ($1)")
    insert = parse + make_bind(struct.pack("!q", 1500), formats=[1]) + make_execute() + SYNC
    with WireClient.open_authenticated(format_connection_string(cluster, 0)) as client:
        client.exchange(make_query("BEGIN"))
        client.exchange(parse + make_describe("S") + SYNC)
        client.exchange(insert)
        for index in range(statement_count):
            client.exchange(make_parse(f"SELECT {index}") + make_describe("S") + SYNC)
            client.exchange(make_statement(f"SELECT {index}") + SYNC)
        client.exchange(make_query(MIGRATION))
        client.exchange(insert)
        client.exchange(make_query("COMMIT"))
    assert not observer.execute("SELECT * FROM parcels WHERE weight <> 1500").fetchall()
