"""A parameter or a value of a binary COPY is stored as the client meant it, or refused."""

import asyncio
import datetime

import psycopg
import pytest
from node_operations import delay_lagging_node
from outcomes import SUCCESS, try_execute
from release_upgrades import start_release, upgrade_nodes
from sql_workloads import LAGGING_NODE, execute_all

SCAN = (datetime.datetime(2026, 1, 2, 18, 30), 1234.56789)


def run_with_asyncpg(cluster, action, node=0, **options):
    asyncpg = pytest.importorskip("asyncpg")
    url = "postgresql://admin@{host}:{port}/quorate".format(**cluster.nodes[node])

    async def run_action():
        client = await asyncpg.connect(url, password=cluster.password, **options)
        try:
            return await action(client)
        finally:
            await client.close()

    return asyncio.run(run_action())


def copy_weight(loader, table_name, type_oid):
    """Returns the SQLSTATE of a binary COPY of the value 1500."""
    try:
        with loader.cursor().copy(f"COPY {table_name} FROM STDIN (FORMAT binary)") as copy:
            copy.set_types([type_oid])
            copy.write_row([1500])
    except psycopg.Error as error:
        return error.sqlstate
    return SUCCESS


def read_weight_type(loader, table_name, is_extended=True):
    query = f"SELECT * FROM {table_name} LIMIT "
    cursor = loader.execute(query + "%s", [0]) if is_extended else loader.execute(query + "0")
    return cursor.description[0].type_code


def test_lagging_node_uses_current_types(start_cluster):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup(
        "CREATE TABLE scans (at timestamp, weight float8)", "CREATE TABLE parcels (weight bigint)"
    )
    delay_lagging_node(cluster)
    client = cluster.open_connection(LAGGING_NODE)

    def define_routine(kind, parameter_types):
        admin.execute(
            f"""DROP ROUTINE IF EXISTS record_scan;
                CREATE {kind} record_scan({parameter_types}) LANGUAGE sql
                BEGIN ATOMIC INSERT INTO scans VALUES ($1, $2); END""".replace(
                "LANGUAGE", "RETURNS void LANGUAGE" if kind == "FUNCTION" else "LANGUAGE"
            )
        )

    def wait_for_lagging_node():
        client.execute(
            "BEGIN; SET LOCAL quorate.read_consistency = linearizable; TABLE scans; COMMIT"
        )

    for kind, command in [("FUNCTION", "SELECT"), ("PROCEDURE", "CALL")]:

        async def call_after_change(driver, kind=kind, command=command):
            define_routine(kind, "timestamp, float8")
            await driver.execute(f"{command} record_scan($1, $2)", *SCAN)

        define_routine(kind, "date, real")
        wait_for_lagging_node()
        run_with_asyncpg(cluster, call_after_change, LAGGING_NODE, statement_cache_size=0)

    define_routine("PROCEDURE", "date, real")
    wait_for_lagging_node()
    define_routine("PROCEDURE", "timestamp, float8")
    for _ in range(3):
        client.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        outcome = try_execute(client, "CALL record_scan(%s, %s)", [str(value) for value in SCAN])
        if try_execute(client, "COMMIT").sqlstate == outcome.sqlstate == SUCCESS:
            break
    assert client.execute("TABLE scans").fetchall() == [SCAN] * 3

    admin.execute("ALTER TABLE parcels ALTER weight TYPE float8")
    type_oid = read_weight_type(client, "parcels")
    wait_for_lagging_node()
    if copy_weight(client, "parcels", type_oid) == "40001":
        copy_weight(client, "parcels", read_weight_type(client, "parcels"))
    assert client.execute("TABLE parcels").fetchall() == [(1500,)]


@pytest.mark.parametrize("first_use", ["portal", "simple_query", "lock"])
def test_binary_copy_is_refused_after_change_of_used_table(shared_cluster, first_use):
    node = shared_cluster.nodes[0]
    table_name = f"used_by_{first_use}"
    with node.open_connection() as migrator, node.open_connection() as loader:
        migrator.execute(f"CREATE TABLE {table_name} (weight bigint)")
        loader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        if first_use == "lock":
            loader.execute(f"LOCK {table_name} IN ACCESS SHARE MODE")
        else:
            read_weight_type(loader, table_name, is_extended=first_use == "portal")
        migrator.execute(f"ALTER TABLE {table_name} ALTER weight TYPE float8")
        assert copy_weight(loader, table_name, "int8") == "40001"
        loader.execute("ROLLBACK")
        assert copy_weight(loader, table_name, "float8") == SUCCESS
        assert loader.execute(f"TABLE {table_name}").fetchall() == [(1500,)]
        loader.execute(f"DROP TABLE {table_name}")


@pytest.mark.parametrize("is_in_block", [False, True])
def test_binary_copy_follows_own_change(shared_cluster, is_in_block):
    with shared_cluster.nodes[0].open_connection() as loader:
        loader.execute("DROP TABLE IF EXISTS own; CREATE TABLE own (weight bigint)")
        if is_in_block:
            loader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        read_weight_type(loader, "own")
        loader.execute("ALTER TABLE own ALTER weight TYPE float8")
        assert copy_weight(loader, "own", "float8") == SUCCESS
        assert loader.execute("TABLE own").fetchall() == [(1500,)]


def test_binary_copy_follows_rollback_of_own_change(shared_cluster):
    with shared_cluster.nodes[0].open_connection() as loader:
        loader.execute("DROP TABLE IF EXISTS own; CREATE TABLE own (weight bigint)")
        loader.execute("BEGIN; SAVEPOINT s; ALTER TABLE own ALTER weight TYPE float8")
        loader.execute("TABLE own; ROLLBACK TO s")
        assert copy_weight(loader, "own", "int8") == SUCCESS


@pytest.mark.parametrize(
    ("ending", "migrator_node", "expected_rows"),
    [("ROLLBACK", 0, [(1, 200)]), ("COMMIT", 0, [(1, 200)]), ("ROLLBACK", 1, [])],
)
@pytest.mark.parametrize("is_mixed", [False, True], ids=["upgraded", "during_upgrade"])
def test_rolled_back_type_does_not_describe_later_type(
    start_cluster, ending, migrator_node, expected_rows, is_mixed
):
    """From cluster version 6 on, nodes reserve their OIDs, so no other node reuses one."""
    asyncpg = pytest.importorskip("asyncpg")
    if is_mixed:
        cluster = start_release(start_cluster, 5)
        upgrade_nodes(cluster, [0, 1])
    else:
        cluster = start_cluster()
        expected_rows = [(1, 200)]
    migrator = cluster.open_connection(migrator_node)
    migrator.execute("SET quorate.read_consistency = linearizable")
    migration = "CREATE TYPE size AS (height int, width int); CREATE TABLE boxes (size size)"

    async def insert_box(client):
        await client.execute("BEGIN; CREATE TYPE draft AS (width int, height int)")
        await client.fetchval("SELECT $1::draft", (1, 2))
        if ending == "ROLLBACK":
            await client.execute(ending)
            migrator.execute(migration)
        else:
            migrator.execute(migration)
            with pytest.raises(asyncpg.SerializationError):
                await client.execute(ending)
        insertion = client.execute("INSERT INTO boxes VALUES ($1)", {"width": 1, "height": 200})
        if expected_rows:
            await insertion
        else:
            with pytest.raises(asyncpg.FeatureNotSupportedError):
                await insertion

    run_with_asyncpg(cluster, insert_box)
    query = "SELECT (size).width, (size).height FROM boxes"
    assert migrator.execute(query).fetchall() == expected_rows


def test_value_of_domain_is_read_with_its_modifier(shared_cluster):
    with shared_cluster.nodes[0].open_connection() as client:
        execute_all(
            client,
            "DROP DOMAIN IF EXISTS code, flags, age",
            "CREATE DOMAIN code AS varchar(5)",
            "CREATE DOMAIN flags AS bit(3)",
            "CREATE DOMAIN age AS interval year",
        )
        for expression, value, expected in [
            ("%s::code", "TV12345", "22001"),
            ("%s::code", "TV123", "TV123"),
            ("%s::code[]", "{TV12345}", "22001"),
            ("%s::flags", "10101", "22026"),
            ("%s::age", "5", "5 years"),
            ("%s::varchar(5)", "TV12345", "TV123"),
            ("'{TV12345}'::code[]", None, "22001"),
            ("'{5}'::age[]", None, '{"5 years"}'),
            *[("'TV12345'::code", None, "TV123")] * 5,
        ]:
            outcome = try_execute(client, f"SELECT {expression}::text", value and [value])
            actual = outcome.rows[0][0] if outcome.sqlstate == SUCCESS else outcome.sqlstate
            assert actual == expected, expression


@pytest.mark.parametrize(
    "body",
    [
        "{add}; saved = 'held'; ROLLBACK; INSERT INTO held VALUES (saved)",
        """BEGIN {add}; list = '{{held}}'; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END;
           INSERT INTO held VALUES (list[1])""",
        """{add}; FOR saved IN SELECT unnest(enum_range(saved)) LOOP
             ROLLBACK; INSERT INTO held VALUES (saved); COMMIT;
           END LOOP""",
    ],
    ids=["rollback", "handler", "loop"],
)
def test_rolled_back_enum_label_is_not_stored(shared_cluster, body):
    with shared_cluster.nodes[0].open_connection() as client:
        client.execute(
            """DROP TABLE IF EXISTS held; DROP TYPE IF EXISTS status;
               CREATE TYPE status AS ENUM ('open'); CREATE TABLE held (status status)"""
        )
        body = body.format(add="ALTER TYPE status ADD VALUE 'held'")
        outcome = try_execute(
            client, f"DO $$ DECLARE saved status; list status[]; BEGIN {body}; END $$"
        )
        assert (outcome.sqlstate, client.execute("TABLE held").fetchall()) == ("55P04", [])


def test_binary_parameter_keeps_type_of_second_description(shared_cluster):
    node = shared_cluster.nodes[0]
    insert = b"INSERT INTO grown (id, weight) VALUES (1, $1)"
    with node.open_connection() as migrator, node.open_connection() as client:
        migrator.execute("DROP TABLE IF EXISTS grown; CREATE TABLE grown (id int)")
        client.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        for text, change in [
            (b"SELECT id FROM grown WHERE id = $1", "ADD weight bigint"),
            (insert, "ALTER weight TYPE float8"),
        ]:
            client.pgconn.prepare(b"", text)
            client.pgconn.describe_prepared(b"")
            migrator.execute(f"ALTER TABLE grown {change}")
        client.pgconn.exec_params(insert, [(1500).to_bytes(8, "big")], None, [1])
        client.execute("COMMIT")
        assert client.execute("SELECT weight FROM grown").fetchall() == [(1500,)]
