"""Runs unmodified PostgreSQL drivers and tools against a cluster."""

import asyncio
import datetime
import decimal
import os
import re
import shutil
import subprocess
import threading
import uuid
from pathlib import Path
from typing import Any

import asyncpg
import psycopg
import pytest
from cluster import ADMIN_PASSWORD, DEFAULT_TIMEOUT, Cluster, Node, wait_until
from postgres_server import (
    POSTGRES_BINARY_DIRECTORY,
    run_pgbouncer,
    run_postgres,
)

CLIENT_DIRECTORY = Path(__file__).parent / "programs"
TYPED_COLUMNS = "id int, weight numeric, seen timestamptz, code uuid, label bytea, stops int8[]"
TYPED_VALUES = (
    decimal.Decimal("-12.050"),
    datetime.datetime(2024, 5, 6, 7, 8, 9, 123456, datetime.UTC),
    uuid.UUID(int=7),
    b"\0\xff",
    [1, None, 2**40],
)


@pytest.fixture
def node(shared_cluster: Cluster) -> Node:
    return shared_cluster.find_follower()


def run_client(server: Node | str, *command: object, **options: Any) -> str:
    """Runs a program whose PG* variables name a node or a connection string. Returns its output."""
    address = server if isinstance(server, str) else server.get_connection_string()
    parameters = psycopg.conninfo.conninfo_to_dict(address)
    environment = {"PGHOST": parameters["host"], "PGPORT": parameters["port"]}
    environment |= {"PGDATABASE": "quorate", "PGUSER": "admin", "PGPASSWORD": ADMIN_PASSWORD}
    environment["PATH"] = f"{POSTGRES_BINARY_DIRECTORY}:{os.environ['PATH']}"
    result = subprocess.run(
        [str(argument) for argument in command],
        env=os.environ | environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=3 * DEFAULT_TIMEOUT,
        **options,
    )
    assert result.returncode == 0, result.stdout[-5000:]
    return result.stdout


def test_psql(node: Node, tmp_path: Path) -> None:
    (tmp_path / "in.csv").write_text('1,"a,b"\n2,\n')
    script = r"""
        \set ON_ERROR_STOP on
        CREATE TABLE psql_parcels (id int PRIMARY KEY, note text);
        \copy psql_parcels FROM in.csv CSV
        \copy (SELECT * FROM psql_parcels ORDER BY id) TO out.csv CSV
        \set FETCH_COUNT 1
        SELECT 'row ' || id FROM psql_parcels ORDER BY id;
        \conninfo
    """
    output = run_client(node, "psql", "-XAt", input=script, cwd=tmp_path)
    assert "COPY 2\nCOPY 2\nrow 1\nrow 2\n" in output
    assert "SSL connection" in output
    assert (tmp_path / "out.csv").read_text() == (tmp_path / "in.csv").read_text()


@pytest.mark.parametrize("mode", ["simple", "extended", "prepared"])
def test_pgbench(node: Node, mode: str) -> None:
    run_client(node, "pgbench", "--initialize", "--foreign-keys")
    scripts = ["-b", "tpcb-like", "-b", "select-only"]
    output = run_client(node, "pgbench", "-M", mode, "-c4", "-t50", "--max-tries=10000", *scripts)
    assert "actually processed: 200/200" in output
    [totals] = node.execute_sql("""
        SELECT (SELECT sum(abalance) FROM pgbench_accounts),
               (SELECT sum(delta) FROM pgbench_history),
               (SELECT sum(tbalance) FROM pgbench_tellers),
               (SELECT sum(bbalance) FROM pgbench_branches)
    """)
    assert len(set(totals)) == 1


def test_sysbench(node: Node) -> None:
    options = ["--db-driver=pgsql", f"--pgsql-host={node.host}", f"--pgsql-port={node.sql_port}"]
    options += ["--pgsql-user=admin", f"--pgsql-password={ADMIN_PASSWORD}", "--pgsql-db=quorate"]
    options += ["--table-size=2000", "--threads=4", "--events=200", "--time=0"]
    run_client(node, "sysbench", *options, "oltp_read_write", "prepare")
    for workload in ("oltp_read_write", "oltp_update_index", "select_random_ranges", "oltp_insert"):
        output = run_client(node, "sysbench", *options, workload, "run")
        assert re.search(r"transactions: +200 ", output), output
    assert node.execute_sql("SELECT count(*) FROM sbtest1") == [(2200,)]
    run_client(node, "sysbench", *options, "oltp_read_write", "cleanup")


def test_jdbc(node: Node) -> None:
    url = f"jdbc:postgresql://{node.host}:{node.sql_port}/quorate?user=admin"
    url += f"&password={ADMIN_PASSWORD}&sslmode=require&targetServerType=primary"
    source = CLIENT_DIRECTORY / "JdbcCheck.java"
    assert "passed" in run_client(
        node, "java", "-cp", "/usr/share/java/postgresql.jar", source, url
    )


@pytest.fixture(scope="module")
def npm_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """A copy of the client programs, with their npm packages."""
    if not shutil.which("npm"):
        pytest.skip("npm is not installed")
    directory = tmp_path_factory.mktemp("clients")
    shutil.copytree(CLIENT_DIRECTORY, directory, dirs_exist_ok=True)
    command = ["npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit"]
    subprocess.run(command, cwd=directory, check=True, timeout=3 * DEFAULT_TIMEOUT)
    return directory


def compare_with_postgres(create_cluster: Any, *command: object, **options: Any) -> None:
    """Runs a program on an empty database of each server, and requires the same output."""
    output = run_client(
        create_cluster(node_count=1).initialize_cluster().nodes[0], *command, **options
    )
    assert "passed" in output
    with run_postgres() as postgres:
        assert output == run_client(postgres, *command, **options)


def test_node_postgres(node: Node, npm_directory: Path) -> None:
    assert "passed" in run_client(node, "node", "node_postgres_check.js", cwd=npm_directory)


@pytest.mark.parametrize("extension", ["uuid-ossp", "pgcrypto"])
def test_typeorm(create_cluster: Any, npm_directory: Path, extension: str) -> None:
    compare_with_postgres(create_cluster, "node", "typeorm_check.js", extension, cwd=npm_directory)


def test_active_record(create_cluster: Any) -> None:
    compare_with_postgres(
        create_cluster, "/usr/bin/ruby", CLIENT_DIRECTORY / "active_record_check.rb"
    )


@pytest.mark.sanitizer
def test_psycopg(node: Node) -> None:
    with node.open_connection() as connection:
        connection.execute(f"CREATE TABLE psycopg_parcels ({TYPED_COLUMNS})")
        rows = [(index, *TYPED_VALUES) for index in range(300)]
        insert = "INSERT INTO psycopg_parcels VALUES (%s, %s, %s, %s, %s, %s)"
        connection.cursor().executemany(insert, rows[:200])
        with connection.cursor().copy("COPY psycopg_parcels FROM STDIN") as copy:
            for row in rows[200:]:
                copy.write_row(row)
        select = "SELECT * FROM psycopg_parcels WHERE id >= %s ORDER BY id"
        for is_binary in (False, True):
            assert connection.execute(select, [0], binary=is_binary).fetchall() == rows
        with connection.transaction(), connection.cursor("parcels") as cursor:
            assert list(cursor.execute(select, [50])) == rows[50:]
        with pytest.raises(psycopg.errors.DivisionByZero), connection.pipeline():
            connection.execute("DELETE FROM psycopg_parcels")
            connection.execute("SELECT 1 / %s", [0])
        assert len(connection.execute(select, [0]).fetchall()) == len(rows)


@pytest.mark.sanitizer
def test_psycopg_cancellation(node: Node) -> None:
    with node.open_connection(application_name="cancelled") as connection:

        def cancel_when_active() -> None:
            query = "SELECT 1 FROM pg_stat_activity WHERE (application_name, state) = (%s, %s)"
            wait_until(lambda: node.execute_sql(query, ["cancelled", "active"]), "the query runs")
            connection.cancel()

        thread = threading.Thread(target=cancel_when_active)
        thread.start()
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SELECT count(*) FROM generate_series(1, 1000000000000)")
        thread.join()
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.sanitizer
def test_asyncpg(node: Node) -> None:
    async def run_checks() -> None:
        url = f"postgresql://admin:{ADMIN_PASSWORD}@{node.host}:{node.sql_port}/quorate"
        async with asyncpg.create_pool(url, min_size=1, max_size=8) as pool:
            await pool.execute(f"CREATE TABLE asyncpg_parcels ({TYPED_COLUMNS})")
            rows = [(index, *TYPED_VALUES) for index in range(120)]
            insert = "INSERT INTO asyncpg_parcels VALUES ($1, $2, $3, $4, $5, $6)"
            await pool.executemany(insert, rows)
            select = "SELECT * FROM asyncpg_parcels ORDER BY id"
            async with pool.acquire() as connection:
                async with connection.transaction():
                    assert [tuple(row) async for row in connection.cursor(select)] == rows
                await connection.fetch(select)
                await pool.execute("ALTER TABLE asyncpg_parcels ADD n int DEFAULT 0")
                assert (await connection.fetchrow(select))["n"] == 0
            increment = "UPDATE asyncpg_parcels SET n = n + 1 WHERE id = $1 RETURNING n"
            values = await asyncio.gather(*(pool.fetchval(increment, 0) for _ in range(100)))
            assert sorted(values) == list(range(1, 101))

    asyncio.run(run_checks())


def test_pgbouncer_in_transaction_mode(node: Node) -> None:
    with (
        run_pgbouncer(node) as address,
        psycopg.connect(address) as first,
        psycopg.connect(address) as second,
    ):
        first.execute("SET TIME ZONE 'Asia/Tokyo'")
        first.commit()
        query = "SELECT current_setting('TimeZone'), pg_backend_pid()"
        [(zone, process_id)] = second.execute(query)
        assert zone == "UTC"
        with pytest.raises(psycopg.errors.DivisionByZero):
            second.execute("SELECT 1 / 0")
        second.rollback()
        assert first.execute(query).fetchall() == [("Asia/Tokyo", process_id)]


@pytest.mark.sanitizer
def test_verified_tls_with_channel_binding(node: Node) -> None:
    authority = node.cluster.directory / "credentials" / "ca.crt"
    parameters = {"sslmode": "verify-full", "sslrootcert": authority, "channel_binding": "require"}
    with node.open_connection(**parameters) as connection:
        value = "x" * 5_000_000
        assert connection.execute("SELECT %s", [value]).fetchall() == [(value,)]


def test_multi_host_string_skips_a_node_that_is_not_synced(
    cluster: Cluster, create_cluster: Any
) -> None:
    unsynced = create_cluster(node_count=1)
    unsynced.start_nodes(state="uninitialized")
    stopped, serving = cluster.nodes[:2]
    stopped.stop_process()
    with pytest.raises(psycopg.OperationalError, match="not synced"):
        unsynced.nodes[0].open_connection()
    nodes = [unsynced.nodes[0], stopped, serving]
    with serving.open_connection(
        host=",".join(node.host for node in nodes),
        port=",".join(str(node.sql_port) for node in nodes),
        target_session_attrs="read-write",
    ) as connection:
        assert (connection.info.host, connection.info.port) == (serving.host, serving.sql_port)


def test_node_outside_the_primary_component(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.execute_sql("CREATE TABLE parcels (id int PRIMARY KEY); INSERT INTO parcels VALUES (1)")
    with node.open_connection() as connection:
        for other in cluster.nodes[1:]:
            other.kill_process()
        node.wait_for_state("non_primary")
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            connection.execute("INSERT INTO parcels VALUES (%s)", [2])
        with pytest.raises(psycopg.errors.CannotConnectNow):
            connection.execute("TABLE parcels")
    with pytest.raises(psycopg.OperationalError, match="not synced"):
        node.open_connection()
    with node.open_connection(options="-c quorate.allow_stale_reads=on") as connection:
        assert connection.execute("TABLE parcels").fetchall() == [(1,)]
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            connection.execute("DELETE FROM parcels")
        connection.execute("SET quorate.read_consistency = linearizable")
        with pytest.raises(psycopg.errors.CannotConnectNow):
            connection.execute("TABLE parcels")


def test_schema_change_is_usable_at_once_on_every_node(shared_cluster: Cluster) -> None:
    connections = [node.open_connection() for node in shared_cluster.nodes]
    for index in range(30):
        connections[index % 3].execute("CREATE TABLE moving (id int PRIMARY KEY)")
        connections[(index + 1) % 3].execute("INSERT INTO moving VALUES (%s)", [index])
        assert connections[(index + 2) % 3].execute("DELETE FROM moving").rowcount == 1
        connections[(index + 2) % 3].execute("DROP TABLE moving")
    for connection in connections:
        connection.close()
