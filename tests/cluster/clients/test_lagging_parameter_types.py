"""A lagging node types parameters from the current schema."""

import asyncio
import contextlib
import datetime
import time

import psycopg
import pytest
from node_operations import delay_lagging_node, get_sequencer_and_followers
from outcomes import SUCCESS, fetch_value, try_execute
from psycopg import pq
from sql_workloads import JOBS_SCHEMA, LAGGING_NODE

LINEARIZABLE = {"quorate.read_consistency": "linearizable"}


@pytest.mark.parametrize(
    ("settings", "statement_cache_size", "delay_s"),
    [
        pytest.param({}, 100, 0, id="default"),
        pytest.param(LINEARIZABLE, 0, 0, id="linearizable_unnamed_statement"),
        pytest.param(LINEARIZABLE, 100, 0, id="control_linearizable_named_statement"),
        pytest.param({}, 100, 1, id="control_change_applied"),
    ],
)
def test_insert_on_lagging_node_uses_new_column_types(
    start_cluster, settings, statement_cache_size, delay_s
):
    asyncpg = pytest.importorskip("asyncpg")
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup("CREATE TABLE scans (id int PRIMARY KEY, at date, weight real)")
    delay_lagging_node(cluster)
    row = (1, datetime.datetime(2026, 1, 2, 18, 30), 1234.56789)

    async def insert_after_type_change():
        client = await asyncpg.connect(
            cluster.get_url(LAGGING_NODE),
            statement_cache_size=statement_cache_size,
            server_settings=settings,
        )
        admin.execute("ALTER TABLE scans ALTER at TYPE timestamp, ALTER weight TYPE float8")
        time.sleep(delay_s)
        with contextlib.suppress(asyncpg.FeatureNotSupportedError):
            await client.execute("INSERT INTO scans VALUES ($1, $2, $3)", *row)
        await client.close()

    asyncio.run(insert_after_type_change())
    admin.execute("SET quorate.read_consistency = 'linearizable'")
    assert admin.execute("SELECT * FROM scans").fetchall() in ([row], [])


@pytest.mark.parametrize("prepare", [True, pytest.param(False, id="control_unnamed_statement")])
def test_retried_block_on_lagging_node_uses_new_column_type(start_cluster, prepare):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup("CREATE TABLE scans (at date)")
    delay_lagging_node(cluster)
    client = cluster.open_connection(LAGGING_NODE)
    client.prepare_threshold = 5
    admin.execute("ALTER TABLE scans ALTER at TYPE timestamp")
    for _ in range(5):
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            with client.transaction():
                client.execute(
                    "INSERT INTO scans VALUES (%s)", ["2026-01-02 18:30"], prepare=prepare
                )
            break
    assert fetch_value(client, "SELECT at::text FROM scans") == "2026-01-02 18:30:00"


@pytest.mark.parametrize(
    ("statement", "parameters"),
    [
        pytest.param("INSERT INTO scans VALUES (%s)", ["3000000000"], id="parameter"),
        pytest.param("INSERT INTO scans VALUES ('3000000000')", None, id="control_literal"),
    ],
)
def test_bind_on_lagging_node_accepts_value_of_widened_column(start_cluster, statement, parameters):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup("CREATE TABLE scans (id int)")
    delay_lagging_node(cluster)
    client = cluster.open_connection(LAGGING_NODE)
    admin.execute("ALTER TABLE scans ALTER id TYPE bigint")
    assert try_execute(client, statement, parameters).sqlstate in (SUCCESS, "40001")


@pytest.mark.parametrize("delay_s", [0, 1], ids=["lagging_node", "control"])
def test_statement_prepared_after_schema_change_executes(start_cluster, delay_s):
    cluster = start_cluster(emulate_network=True)
    cluster.execute_setup(*JOBS_SCHEMA)
    sequencer, _, lagging_node = get_sequencer_and_followers(cluster)
    cluster.set_network("--site", cluster.nodes[lagging_node]["site"], "--round-trip-ms", "300")
    client = cluster.open_connection(lagging_node).pgconn
    cluster.open_connection(sequencer).execute("ALTER TABLE jobs ADD COLUMN note text")
    time.sleep(delay_s)
    client.prepare(b"insert_job", b"INSERT INTO jobs VALUES (2) RETURNING *")
    column_count = client.describe_prepared(b"insert_job").nfields
    result = client.exec_prepared(b"insert_job", [])
    assert result.status == pq.ExecStatus.TUPLES_OK, f"{column_count=}, {result.error_message}"


def test_binary_copy_on_lagging_node_uses_new_column_types(start_cluster):
    asyncpg = pytest.importorskip("asyncpg")
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup("CREATE TABLE parcels (weight bigint, price real)")
    delay_lagging_node(cluster)

    async def copy_after_type_change():
        client = await asyncpg.connect(cluster.get_url(LAGGING_NODE))
        admin.execute("ALTER TABLE parcels ALTER weight TYPE float8, ALTER price TYPE int")
        await client.copy_records_to_table("parcels", records=[(1500, 12)])
        return [tuple(row) for row in await client.fetch("TABLE parcels")]

    assert asyncio.run(copy_after_type_change()) == [(1500, 12)]


def test_unnamed_table_description_on_lagging_node_has_new_column_type(start_cluster):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup("CREATE TABLE parcels (weight bigint)")
    delay_lagging_node(cluster)
    client = cluster.open_connection(LAGGING_NODE).pgconn
    admin.execute("ALTER TABLE parcels ALTER weight TYPE float8")
    client.prepare(b"", b"SELECT * FROM parcels LIMIT 1")
    assert client.describe_prepared(b"").ftype(0) == psycopg.postgres.types["float8"].oid


def test_regclass_parameter_names_sequence_created_through_other_node(start_cluster):
    cluster = start_cluster(emulate_network=True)
    delay_lagging_node(cluster)
    client = cluster.open_connection(LAGGING_NODE)
    cluster.open_connection().execute("CREATE SEQUENCE labels")
    assert try_execute(client, "SELECT nextval(%s)", ["labels"]).rows == [(1,)]


@pytest.mark.parametrize("uses_sql_prepare", [False, True], ids=["parse", "prepare"])
def test_query_on_lagging_node_uses_new_parameter_type(start_cluster, uses_sql_prepare):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup("CREATE TABLE parcels (weight int)")
    delay_lagging_node(cluster)
    client = cluster.open_connection(LAGGING_NODE)
    admin.execute("ALTER TABLE parcels ALTER weight TYPE float8")
    query = "SELECT count(*) FROM parcels WHERE weight > $1"
    if uses_sql_prepare:
        client.execute(f"PREPARE count_parcels AS {query}")
    else:
        client.pgconn.prepare(b"count_parcels", query.encode())
    description = client.pgconn.describe_prepared(b"count_parcels")
    assert description.param_type(0) == psycopg.postgres.types["float8"].oid


@pytest.mark.parametrize("first_statement", ["SELECT 1", "BEGIN; SELECT 1"])
def test_stale_read_is_prepared_after_loss_of_quorum(start_cluster, first_statement):
    cluster = start_cluster(emulate_network=True)
    client = cluster.open_connection(LAGGING_NODE)
    client.execute("CREATE TABLE parcels (label text); INSERT INTO parcels VALUES ('a')")
    client.execute("SET quorate.allow_stale_reads = on")
    client.execute(first_statement)
    cluster.set_network("--site", cluster.nodes[LAGGING_NODE]["site"], "--cut")
    client.prepare_threshold = 0
    rows = client.execute("SELECT count(*) FROM parcels WHERE label = %s", ["a"], prepare=True)
    assert rows.fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("query", "parameters"),
    [("SELECT 'lost'::status::text", None), ("SELECT %s::status::text", ["lost"])],
    ids=["literal", "parameter"],
)
def test_query_accepts_enum_label_added_through_other_node(start_cluster, query, parameters):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup("CREATE TYPE status AS ENUM ('sorted')")
    delay_lagging_node(cluster)
    client = cluster.open_connection(LAGGING_NODE)
    admin.execute("ALTER TYPE status ADD VALUE 'lost'")
    assert try_execute(client, query, parameters).rows == [("lost",)]
    assert try_execute(client, "SELECT %s::status", ["absent"]).sqlstate == "22P02"


ENUM_MIGRATIONS = {
    "enum_replaced": """ALTER TYPE status RENAME TO status_old;
        CREATE TYPE status AS ENUM ('sorted', 'lost');
        ALTER TABLE parcels ALTER status TYPE status USING status::text::status;
        DROP TYPE status_old""",
    "enum_to_text": "ALTER TABLE parcels ALTER status TYPE text",
}


@pytest.mark.parametrize(
    "statement",
    ["INSERT INTO parcels VALUES (%s)", "SELECT FROM parcels WHERE status = %s"],
    ids=["write", "query"],
)
@pytest.mark.parametrize("migration", ENUM_MIGRATIONS)
def test_parameter_accepts_label_after_enum_migration(start_cluster, migration, statement):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup(
        "CREATE TYPE status AS ENUM ('sorted', 'damaged')", "CREATE TABLE parcels (status status)"
    )
    delay_lagging_node(cluster)
    client = cluster.open_connection(LAGGING_NODE)
    admin.execute(ENUM_MIGRATIONS[migration])
    outcome = try_execute(client, statement, ["lost"])
    assert outcome.sqlstate == SUCCESS, outcome.message


@pytest.mark.parametrize("first_statement", ["SELECT 1", "BEGIN READ ONLY; SELECT 1"])
def test_stale_read_is_prepared_without_waiting_for_quorum(start_cluster, first_statement):
    cluster = start_cluster(emulate_network=True)
    client = cluster.open_connection(LAGGING_NODE)
    client.execute("CREATE TABLE parcels (label text); INSERT INTO parcels VALUES ('a')")
    client.execute("SET quorate.allow_stale_reads = on; SET statement_timeout = '1s'")
    client.execute(first_statement)
    cluster.set_network("--site", cluster.nodes[LAGGING_NODE]["site"], "--cut")
    client.prepare_threshold = 0
    outcome = try_execute(client, "SELECT count(*) FROM parcels WHERE label = %s", ["a"])
    assert outcome.rows == [(1,)], outcome


@pytest.mark.parametrize("migration", ENUM_MIGRATIONS)
def test_described_query_accepts_label_after_enum_migration(start_cluster, migration):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup(
        "CREATE TYPE status AS ENUM ('sorted', 'damaged')", "CREATE TABLE parcels (status status)"
    )
    delay_lagging_node(cluster)
    client = cluster.open_connection(LAGGING_NODE).pgconn
    admin.execute(ENUM_MIGRATIONS[migration])
    query = b"SELECT count(*) FROM parcels WHERE status = $1"
    client.prepare(b"", query)
    client.describe_prepared(b"")
    result = client.exec_params(query, [b"lost"], param_formats=[psycopg.pq.Format.BINARY])
    assert result.ntuples == 1, result.error_message
