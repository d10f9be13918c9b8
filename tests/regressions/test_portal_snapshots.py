"""A lock that needs no wait does not change the rows of a portal or a cursor."""

import asyncio

import asyncpg
import pytest
from outcomes import SUCCESS

SETUP = (
    "CREATE TABLE depots (id int PRIMARY KEY, total int); INSERT INTO depots VALUES (1, 0), (2, 0);"
    "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)"
)
LOCK_ROW = "SELECT FROM depots WHERE id = {} FOR UPDATE"
LOCK_NUMBER = "SELECT pg_advisory_xact_lock(1)"
CHANGED_ROW = pytest.mark.known_bug("the lock of a changed row advances the snapshot of a cursor")


async def begin_block(cluster, level):
    node = cluster.nodes[0]
    connection = await asyncpg.connect(
        host=node["host"],
        port=node["port"],
        user="admin",
        password=cluster.password,
        database="quorate",
    )
    await connection.transaction(isolation=level).start()
    return connection


@pytest.mark.parametrize(
    ("first_statement", "fetched_count", "statement"),
    [
        ("SELECT 1", 0, LOCK_NUMBER),
        ("SHOW timezone", 0, LOCK_NUMBER),
        ("SELECT 1", 0, f"DECLARE c SCROLL CURSOR FOR {LOCK_NUMBER}"),
        (f"DECLARE c CURSOR FOR {LOCK_NUMBER}", 0, "FETCH c"),
        ("LOCK depots IN ROW SHARE MODE", 0, "SHOW timezone"),
        ("SET CONSTRAINTS ALL DEFERRED", 0, "SHOW timezone"),
        ("SET CONSTRAINTS ALL DEFERRED", 0, "SELECT 1"),
        pytest.param("SELECT 1", 0, LOCK_ROW.format(1), marks=CHANGED_ROW),
        pytest.param("SELECT 1", 1, LOCK_ROW.format(1), marks=CHANGED_ROW),
        ("SELECT 1", 0, LOCK_ROW.format(2)),
        ("SELECT 1", 0, "SELECT 1"),
    ],
)
@pytest.mark.parametrize("level", ["repeatable_read", "serializable"])
def test_asyncpg_cursor_keeps_rows(start_cluster, level, first_statement, fetched_count, statement):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(SETUP)

    async def fetch_ids():
        reader = await begin_block(cluster, level)
        await reader.execute(first_statement)
        cursor = await reader.cursor("TABLE jobs")
        rows = [await cursor.fetchrow() for _ in range(fetched_count)]
        writer.execute("INSERT INTO jobs VALUES (3); UPDATE depots SET total = 1 WHERE id = 1")
        await reader.execute(statement)
        rows += await cursor.fetch(10)
        await reader.close()
        return [row["id"] for row in rows]

    assert asyncio.run(fetch_ids()) == [1, 2]


async def try_commit(connection):
    """Returns the SQLSTATE of COMMIT, and closes the connection."""
    try:
        await connection.execute("COMMIT")
    except asyncpg.PostgresError as error:
        return error.sqlstate
    finally:
        await connection.close()
    return SUCCESS


@pytest.mark.parametrize("fetched_count", [0, 1])
@pytest.mark.parametrize("lock", [LOCK_NUMBER, "LOCK depots IN SHARE MODE", "SELECT 1"])
@pytest.mark.parametrize(
    ("level", "statement", "sqlstate"),
    [
        ("serializable", "SELECT 1", SUCCESS),
        ("serializable", "INSERT INTO depots VALUES (3, 0)", "40001"),
        ("read_committed", "INSERT INTO depots VALUES (3, 0)", SUCCESS),
    ],
)
def test_only_serializable_write_certifies_rows_of_portal(
    start_cluster, level, statement, sqlstate, lock, fetched_count
):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(SETUP)

    async def run_block():
        reader = await begin_block(cluster, level)
        cursor = await reader.cursor("TABLE jobs UNION ALL TABLE jobs")
        rows = [await cursor.fetchrow() for _ in range(fetched_count)]
        writer.execute("INSERT INTO jobs VALUES (3)")
        await reader.execute(lock)
        while row := await cursor.fetchrow():
            rows.append(row)
        await reader.execute(statement)
        return [row["id"] for row in rows], await try_commit(reader)

    assert asyncio.run(run_block()) == ([1, 2, 1, 2], sqlstate)


@pytest.mark.parametrize("is_read_by_portal", [False, True])
@pytest.mark.parametrize("level", ["read_committed", "serializable"])
def test_stale_read_under_lock_beside_bound_portal_is_certified(
    start_cluster, level, is_read_by_portal
):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(SETUP)
    query = "SELECT total FROM depots WHERE id = 1"

    async def run_block():
        reader = await begin_block(cluster, level)
        await reader.cursor("TABLE jobs")
        writer.execute(f"{LOCK_NUMBER}; DELETE FROM jobs; UPDATE depots SET total = 1")
        await reader.execute(LOCK_NUMBER)
        if is_read_by_portal:
            row = await (await reader.cursor(query)).fetchrow()
        else:
            row = await reader.fetchrow(query)
        return row["total"], await try_commit(reader)

    assert asyncio.run(run_block()) in [(0, "40001"), (1, SUCCESS)]
