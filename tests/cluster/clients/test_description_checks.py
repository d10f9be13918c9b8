"""A description binds its own transaction and no other, as in PostgreSQL."""

import asyncio
import struct
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg
import pytest
from cluster import wait_until
from postgres_server import run_postgres
from sql_workloads import format_connection_string
from wire_client import (
    COPY_DONE,
    FLUSH,
    SYNC,
    WireClient,
    make_bind,
    make_close,
    make_describe,
    make_execute,
    make_message,
    make_parse,
    make_query,
    make_statement,
)

TABLE = "CREATE TABLE parcels (weight bigint)"
MIGRATION = "ALTER TABLE parcels ALTER weight TYPE float8"
BIGINT_WEIGHT = struct.pack("!q", 1500)
FLOAT_WEIGHT = struct.pack("!d", 1500)
(MISREAD_WEIGHT,) = struct.unpack("!d", BIGINT_WEIGHT)
PARSE_INSERT = make_parse("INSERT INTO parcels VALUES ($1)")
DESCRIBE_INSERT = PARSE_INSERT + make_describe("S")
DESCRIBE_TABLE = make_parse("SELECT * FROM parcels LIMIT 1") + make_describe("S")
BEGIN, COMMIT = make_query("BEGIN"), make_query("COMMIT")


@pytest.mark.parametrize("has_unrelated_change", [True, pytest.param(False, id="control")])
def test_copy_with_current_description_succeeds(start_cluster, has_unrelated_change):
    cluster = start_cluster(node_count=1)
    migrator = cluster.execute_setup(TABLE)

    async def copy_row():
        loader = await asyncpg.connect(cluster.get_url(), statement_cache_size=0)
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


def make_insert(weight):
    return PARSE_INSERT + make_bind(weight, formats=[1]) + make_execute() + SYNC


def make_copy(weight):
    data = b"PGCOPY\n\xff\r\n\0" + struct.pack("!qhi", 0, 1, len(weight)) + weight + b"\xff\xff"
    query = make_query("COPY parcels FROM STDIN (FORMAT binary)")
    return query + make_message("d", data) + COPY_DONE


OTHER_STATEMENTS = [
    make_parse(f"SELECT {index}") + make_describe("S") + make_statement(f"SELECT {index}") + SYNC
    for index in range(5)
]
# The client's requests, where MIGRATION is another session's, and the stored weight.
SCHEDULES = {
    "implicit_transaction": (
        [DESCRIBE_INSERT + FLUSH, MIGRATION, make_insert(BIGINT_WEIGHT)],
        1500,
    ),
    "block": (
        [
            BEGIN,
            DESCRIBE_INSERT + SYNC,
            MIGRATION,
            *OTHER_STATEMENTS,
            make_insert(BIGINT_WEIGHT),
            COMMIT,
        ],
        1500,
    ),
    "chained_block": (
        [
            BEGIN,
            DESCRIBE_INSERT + SYNC,
            make_query("ROLLBACK AND CHAIN"),
            MIGRATION,
            make_insert(FLOAT_WEIGHT),
            COMMIT,
        ],
        1500,
    ),
}
for statement_name, describe, make_request in [
    ("insert", DESCRIBE_INSERT + SYNC, make_insert),
    ("copy", DESCRIBE_TABLE + SYNC, make_copy),
]:
    for type_name, weight, stored_weight in [
        ("old_type", BIGINT_WEIGHT, MISREAD_WEIGHT),
        ("new_type", FLOAT_WEIGHT, 1500),
    ]:
        SCHEDULES[f"{statement_name}_of_{type_name}_after_sync"] = (
            [describe, MIGRATION, make_request(weight)],
            stored_weight,
        )
        SCHEDULES[f"{statement_name}_of_{type_name}_after_own_change"] = (
            [BEGIN, describe, make_query(MIGRATION), make_request(weight), COMMIT],
            stored_weight,
        )


@pytest.fixture(params=["quorate", "postgres"])
def connection_string(request, start_cluster):
    if request.param == "quorate":
        yield format_connection_string(start_cluster(node_count=1), 0)
    else:
        with run_postgres() as postgres_connection_string:
            yield postgres_connection_string


def run_schedule(connection_string, steps, is_postgres):
    """Returns the stored rows."""
    with (
        psycopg.connect(connection_string, autocommit=True) as migrator,
        psycopg.connect(connection_string, autocommit=True) as observer,
        ThreadPoolExecutor(1) as executor,
        WireClient.open_authenticated(connection_string) as client,
    ):
        migrator.execute(f"DROP TABLE IF EXISTS parcels; {TABLE}")

        def start_migration():
            migration = executor.submit(migrator.execute, MIGRATION)
            # Only in PostgreSQL does a block that has merely read a table delay its migration.
            if not is_postgres:
                migration.result(timeout=60)
                return
            list_waits = "SELECT FROM pg_locks WHERE NOT granted"
            wait_until(
                lambda: migration.done() or observer.execute(list_waits).rowcount,
                "the migration commits or waits",
            )

        for step in steps:
            if step is MIGRATION:
                start_migration()
            else:
                client.exchange(step, last_types="n" if step.endswith(FLUSH) else "Z")
        return executor.submit(migrator.execute, "TABLE parcels").result().fetchall()


def test_binary_value_has_type_of_its_transaction(connection_string, request):
    is_postgres = request.node.callspec.params["connection_string"] == "postgres"
    rows = {
        name: run_schedule(connection_string, steps, is_postgres)
        for name, (steps, _) in SCHEDULES.items()
    }
    assert rows == {name: [(weight,)] for name, (_, weight) in SCHEDULES.items()}


def test_names_are_identified_by_63_bytes(connection_string):
    name, alias = "n" * 63 + "first", "n" * 63 + "second"
    with WireClient.open_authenticated(connection_string) as client:
        client.exchange(make_parse("SELECT 1", name) + SYNC)
        assert client.exchange(make_parse("SELECT 2", alias) + SYNC)[0] == "E ERROR 42P05"
        request = make_describe("S", alias) + make_bind(statement=alias, portal=name)
        assert client.exchange(request + make_execute(alias) + SYNC)[-2] == "C b'SELECT 1\\x00'"
        assert client.exchange(make_query(f"EXECUTE {name[:63]}"))[-2] == "C b'SELECT 1\\x00'"
        client.exchange(make_close("S", alias) + SYNC)
        assert client.exchange(make_bind(statement=name) + SYNC)[0] == "E ERROR 26000"
