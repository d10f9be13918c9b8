"""A lock that needs no wait does not change the rows of a portal or a cursor."""

import asyncio
import contextlib

import asyncpg
import pytest

SETUP = (
    "CREATE TABLE depots (id int PRIMARY KEY, total int); INSERT INTO depots VALUES (1, 0), (2, 0);"
    "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)"
)
LOCK_ROW = "SELECT FROM depots WHERE id = {} FOR UPDATE"


@pytest.mark.parametrize(
    ("first_statement", "fetched_count", "statement"),
    [
        ("SELECT 1", 0, "SELECT pg_advisory_xact_lock(1)"),
        ("LOCK depots IN ROW SHARE MODE", 0, "SHOW timezone"),
        ("SET CONSTRAINTS ALL DEFERRED", 0, "SHOW timezone"),
        ("SELECT 1", 0, LOCK_ROW.format(1)),
        ("SELECT 1", 1, LOCK_ROW.format(1)),
        ("SELECT 1", 0, LOCK_ROW.format(2)),
        ("SELECT 1", 0, "SELECT 1"),
    ],
)
@pytest.mark.parametrize("level", ["repeatable_read", "serializable"])
def test_asyncpg_cursor_keeps_rows(start_cluster, level, first_statement, fetched_count, statement):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(SETUP)

    async def fetch_ids():
        reader = await asyncpg.connect(cluster.get_url())
        await reader.transaction(isolation=level).start()
        await reader.execute(first_statement)
        cursor = await reader.cursor("TABLE jobs")
        rows = [await cursor.fetchrow() for _ in range(fetched_count)]
        writer.execute("INSERT INTO jobs VALUES (3); UPDATE depots SET total = 1 WHERE id = 1")
        # As in PostgreSQL, these levels cannot lock a changed row beside a cursor.
        expected_error = pytest.raises(asyncpg.SerializationError)
        with expected_error if statement == LOCK_ROW.format(1) else contextlib.nullcontext():
            async with reader.transaction(isolation=level):
                await reader.execute(statement)
        rows += await cursor.fetch(10)
        await reader.close()
        return [row["id"] for row in rows]

    assert asyncio.run(fetch_ids()) == [1, 2]
