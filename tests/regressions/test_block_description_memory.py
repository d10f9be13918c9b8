"""Open blocks do not retain the text of their finished unnamed statements."""

import asyncio
import collections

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
