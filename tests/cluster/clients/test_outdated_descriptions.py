"""The types that asyncpg caches follow each schema change that precedes their description.

The `postgres` cases run the same client against PostgreSQL 15.
"""

import asyncio
import contextlib

import asyncpg
import psycopg
import pytest
from postgres_server import run_postgres

SWAPS = {
    "table_swap": """CREATE TABLE parcels_new (id int PRIMARY KEY, weight float8);
        INSERT INTO parcels_new SELECT * FROM parcels;
        DROP TABLE parcels; ALTER TABLE parcels_new RENAME TO parcels""",
    "column_swap": """ALTER TABLE parcels ADD weight_new float8;
        UPDATE parcels SET weight_new = weight;
        ALTER TABLE parcels RENAME weight TO weight_old;
        ALTER TABLE parcels RENAME weight_new TO weight""",
}
WEIGHT_SCHEMA = "CREATE TABLE parcels (id int PRIMARY KEY, weight bigint); CREATE TABLE imports ()"
COUNT_QUERY = "SELECT count(*) FROM parcels WHERE weight > $1"
# The text that copy_weight() makes asyncpg prepare.
DESCRIPTION_QUERY = 'SELECT "id", "weight" FROM "parcels" LIMIT 1'
WIDEN_WEIGHT = "ALTER TABLE parcels ALTER weight TYPE float8; INSERT INTO parcels VALUES (1, 1.2)"

at_weaker_levels = pytest.mark.parametrize("level", ["repeatable_read", "read_committed"])
only_quorate = pytest.mark.parametrize("run_clients", ["quorate"], indirect=True)
on_both_servers = pytest.mark.parametrize("run_clients", ["quorate", "postgres"], indirect=True)


@pytest.fixture
def run_clients(request, start_cluster):
    """Yields a function that runs a coroutine function with two connections to one node."""
    with contextlib.ExitStack() as stack:
        if request.param == "quorate":
            cluster = start_cluster(node_count=1)
            address, password = cluster.nodes[0], cluster.password
        else:
            address = psycopg.conninfo.conninfo_to_dict(stack.enter_context(run_postgres()))
            password = None
        options = {"host": address["host"], "port": int(address["port"]), "password": password}

        async def run_with_connections(run_case):
            async with contextlib.AsyncExitStack() as connections:
                arguments = []
                for _ in range(2):
                    connection = await asyncpg.connect(user="admin", database="quorate", **options)
                    connections.push_async_callback(connection.close)
                    arguments.append(connection)
                return await run_case(*arguments)

        yield lambda run_case: asyncio.run(run_with_connections(run_case))


async def copy_weight(loader):
    return await loader.copy_records_to_table(
        "parcels", records=[(1, 1500)], columns=["id", "weight"]
    )


@at_weaker_levels
@on_both_servers
@pytest.mark.parametrize("is_during_block", [True, pytest.param(False, id="control")])
@pytest.mark.parametrize("swap", SWAPS)
def test_retried_binary_copy_stores_its_values(run_clients, level, swap, is_during_block):
    async def run_case(migrator, loader):
        await migrator.execute(WEIGHT_SCHEMA)
        if not is_during_block:
            await migrator.execute(SWAPS[swap])
        for attempt_index in range(3):
            with contextlib.suppress(asyncpg.SerializationError):
                async with loader.transaction(isolation=level):
                    await loader.execute("INSERT INTO imports DEFAULT VALUES")
                    if is_during_block and attempt_index == 0:
                        await migrator.execute(SWAPS[swap])
                    await copy_weight(loader)
                break
        return await migrator.fetchval("SELECT weight FROM parcels")

    assert run_clients(run_case) == 1500


@only_quorate
@pytest.mark.parametrize("swap", SWAPS)
def test_binary_copy_from_description_of_read_only_block_is_refused(run_clients, swap):
    async def run_case(migrator, loader):
        await migrator.execute(WEIGHT_SCHEMA)
        with pytest.raises(asyncpg.SerializationError):
            async with loader.transaction(isolation="repeatable_read"):
                await loader.execute("TABLE imports")
                await migrator.execute(SWAPS[swap])
                await copy_weight(loader)
        with pytest.raises(asyncpg.FeatureNotSupportedError):
            await copy_weight(loader)
        return await migrator.fetchval("SELECT count(*) FROM parcels")

    assert run_clients(run_case) == 0


@pytest.mark.known_bug(
    "asyncpg keeps the description from the old snapshot", cases=["quorate-repeatable_read"]
)
@at_weaker_levels
@on_both_servers
def test_binary_copy_succeeds_when_retried_after_refusal(run_clients, level):
    async def run_case(migrator, loader):
        await migrator.execute(WEIGHT_SCHEMA)
        with contextlib.suppress(asyncpg.SerializationError):
            async with loader.transaction(isolation=level):
                await loader.execute("TABLE imports")
                await migrator.execute(SWAPS["table_swap"])
                await copy_weight(loader)
        await migrator.execute("DELETE FROM parcels")
        for _ in range(3):
            with contextlib.suppress(asyncpg.FeatureNotSupportedError):
                await copy_weight(loader)
                break
        return await migrator.fetchval("SELECT weight FROM parcels")

    assert run_clients(run_case) == 1500


@at_weaker_levels
@on_both_servers
@pytest.mark.parametrize("swap", SWAPS)
def test_binary_copy_from_executed_description_stores_no_wrong_value(run_clients, level, swap):
    async def run_case(migrator, loader):
        await migrator.execute(WEIGHT_SCHEMA)
        async with loader.transaction(isolation=level):
            await loader.execute("TABLE imports")
            await migrator.execute(SWAPS[swap])
            await loader.fetch(DESCRIPTION_QUERY)
        with contextlib.suppress(asyncpg.FeatureNotSupportedError):
            await copy_weight(loader)
        # An execution makes asyncpg replace an outdated statement.
        await loader.execute("DELETE FROM parcels WHERE weight = 1500")
        await loader.fetch(DESCRIPTION_QUERY)
        await loader.copy_records_to_table("parcels", records=[(2, 1500)], columns=["id", "weight"])
        return [row["weight"] for row in await migrator.fetch("TABLE parcels")]

    assert run_clients(run_case) == [1500]


@at_weaker_levels
@on_both_servers
def test_query_executed_before_change_does_not_prevent_binary_copy(run_clients, level):
    async def run_case(migrator, loader):
        await migrator.execute(WEIGHT_SCHEMA)
        async with loader.transaction(isolation=level):
            await loader.execute("TABLE imports")
            await migrator.execute("CREATE TABLE unrelated ()")
            await loader.fetch("TABLE parcels")
        await migrator.execute(SWAPS["table_swap"])
        await copy_weight(loader)
        return await migrator.fetchval("SELECT weight FROM parcels")

    assert run_clients(run_case) == 1500


@only_quorate
def test_session_with_stale_reads_copies_after_type_change(run_clients):
    async def run_case(migrator, loader):
        await migrator.execute(WEIGHT_SCHEMA)
        await loader.execute("SET quorate.allow_stale_reads = on")
        await loader.fetch("TABLE parcels")
        await migrator.execute(SWAPS["table_swap"])
        await copy_weight(loader)
        return await migrator.fetchval("SELECT weight FROM parcels")

    assert run_clients(run_case) == 1500


@only_quorate
@pytest.mark.parametrize(
    "migration",
    [*SWAPS.values(), "ALTER TABLE parcels DROP weight, ADD price float8"],
    ids=[*SWAPS, "other_name"],
)
def test_binary_copy_from_cached_description_is_refused(run_clients, migration):
    async def run_case(migrator, loader):
        await migrator.execute(WEIGHT_SCHEMA)
        columns = ["id", "weight"] if migration in SWAPS.values() else None
        await loader.copy_records_to_table("parcels", records=[(1, 1500)], columns=columns)
        await migrator.execute(migration)
        with pytest.raises(asyncpg.FeatureNotSupportedError):
            await loader.copy_records_to_table("parcels", records=[(2, 1500)], columns=columns)

    run_clients(run_case)


@on_both_servers
@pytest.mark.parametrize(
    ("change", "record"),
    [
        pytest.param("ALTER code TYPE text", {"id": 2, "code": "b"}, id="varchar_to_text"),
        pytest.param("ALTER code TYPE grade USING code::grade", {"id": 2, "code": "b"}, id="enum"),
        pytest.param("DROP code", {"id": 2}, id="dropped_column"),
        pytest.param("ALTER code TYPE int USING 0", {"id": 2}, id="other_column"),
        pytest.param("ALTER code TYPE int USING 0", {"code": 7}, id="new_description"),
        pytest.param("ALTER code TYPE varchar(40)", {"id": 2, "code": "b"}, id="control"),
    ],
)
def test_valid_binary_copy_succeeds_after_change(run_clients, change, record):
    async def run_case(migrator, loader):
        await migrator.execute(
            "CREATE TYPE grade AS ENUM ('a', 'b'); CREATE TABLE parcels (id int, code varchar(20))"
        )
        await loader.copy_records_to_table("parcels", records=[(1, "a")], columns=["id", "code"])
        await migrator.execute(f"ALTER TABLE parcels {change}; DELETE FROM parcels")
        await loader.copy_records_to_table(
            "parcels", records=[tuple(record.values())], columns=list(record)
        )
        return dict(await migrator.fetchrow(f"SELECT {', '.join(record)} FROM parcels"))

    assert run_clients(run_case) == record


@at_weaker_levels
@on_both_servers
@pytest.mark.parametrize("first_statement", ["TABLE imports", "INSERT INTO imports DEFAULT VALUES"])
def test_query_prepared_after_type_change_has_new_parameter_type(
    run_clients, level, first_statement
):
    async def run_case(migrator, reader):
        await migrator.execute(WEIGHT_SCHEMA)
        allowed_errors = [asyncpg.SerializationError] if "INSERT" in first_statement else []
        with contextlib.suppress(*allowed_errors):
            async with reader.transaction(isolation=level):
                await reader.execute(first_statement)
                await migrator.execute(WIDEN_WEIGHT)
                assert await reader.fetchval(COUNT_QUERY, 1.5) == 0
        # Inside a block, asyncpg does not prepare a statement again after an error.
        async with reader.transaction():
            return await reader.fetchval(COUNT_QUERY, 1.5)

    assert run_clients(run_case) == 0


@at_weaker_levels
@on_both_servers
def test_query_prepared_before_type_change_keeps_parameter_type(run_clients, level):
    async def run_case(migrator, reader):
        await migrator.execute(WEIGHT_SCHEMA)
        async with reader.transaction(isolation=level):
            await reader.execute("TABLE imports")
            await migrator.execute("CREATE TABLE unrelated ()")
            statement = await reader.prepare(COUNT_QUERY)
        await migrator.execute(WIDEN_WEIGHT)
        return await statement.fetchval(1.5)

    assert run_clients(run_case) == 1


@only_quorate
@pytest.mark.parametrize("new_type", ["text", "grade"])
def test_parameter_type_that_old_snapshot_rejects_is_not_kept(run_clients, new_type):
    async def run_case(migrator, reader):
        await migrator.execute(WEIGHT_SCHEMA + "; INSERT INTO parcels VALUES (1, 2)")
        async with reader.transaction(isolation="repeatable_read"):
            await reader.execute("TABLE imports")
            await migrator.execute(
                "CREATE TYPE grade AS ENUM ('a', 'b');"
                f"ALTER TABLE parcels ALTER weight TYPE {new_type} USING 'b'"
            )
            statement = await reader.prepare(COUNT_QUERY)
            assert await statement.fetchval(1) == 1
        with pytest.raises(asyncpg.InvalidCachedStatementError):
            await statement.fetchval(1)

    run_clients(run_case)
