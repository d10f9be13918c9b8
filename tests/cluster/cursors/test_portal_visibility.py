"""Portals and locking clauses see the writes that they see in PostgreSQL."""

import asyncio

import asyncpg
import pytest
from outcomes import try_execute
from sql_workloads import create_parcels_and_migrations


@pytest.mark.parametrize("is_fetched", [False, True], ids=["bound", "control_fetched"])
def test_bound_portal_ignores_later_writes(start_cluster, is_fetched):
    cluster = start_cluster(node_count=1)
    create_parcels_and_migrations(cluster)

    async def fetch_after_delete():
        connection = await asyncpg.connect(cluster.get_url())
        async with connection.transaction():
            cursor = await connection.cursor("SELECT id FROM parcels ORDER BY id")
            rows = await cursor.fetch(1) if is_fetched else []
            await connection.execute("DELETE FROM parcels")
            return [row["id"] for row in rows + await cursor.fetch(10)]

    assert asyncio.run(fetch_after_delete()) == [1, 2]


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(
            "WITH done AS ({delete}) {select} WHERE EXISTS (TABLE done) {lock}", id="with"
        ),
        pytest.param("{delete}; {select} {lock}", id="control"),
    ],
)
def test_locking_clause_skips_a_row_that_its_statement_deleted(start_cluster, statement):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2)"
    )
    statement = statement.format(
        delete="DELETE FROM jobs WHERE id = 1 RETURNING id",
        select="SELECT id FROM jobs",
        lock="ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
    )
    assert try_execute(connection, statement).rows == [(2,)]
