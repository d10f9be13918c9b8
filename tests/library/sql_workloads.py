"""Schemas, loads and queries that several test modules use."""

import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from outcomes import (
    SUCCESS,
    execute_with_retry,
    fetch_value,
    try_execute,
)

INSUFFICIENT_PRIVILEGE = "42501"
QUERY_CANCELED = "57014"
FEATURE_NOT_SUPPORTED = "0A000"
JOBS_SCHEMA = (
    "CREATE TABLE jobs (id int PRIMARY KEY, priority int)",
    "INSERT INTO jobs VALUES (1, 0)",
)
MEBIBYTE = 1 << 20


# 256 rows of this size fill a log segment of 64 MiB.
WIDE_ROW_SIZE = 256 << 10
SET_LINEARIZABLE = "SET quorate.read_consistency = 'linearizable'; "
SCAN_BULK = "SELECT sum(length(md5(body))) FROM bulk"
LAGGING_NODE = 2
PARCEL_TABLES = (
    "CREATE TABLE depots (depot_id int PRIMARY KEY, name text)",
    "CREATE TABLE parcels (id int PRIMARY KEY, depot_id int, status text)",
    "INSERT INTO depots VALUES (1, 'north'), (2, 'south')",
    "INSERT INTO parcels VALUES (10, 1, 'lost'), (20, 2, 'sorted')",
)
SETTINGS = {"memory_budget_mib": 256, "log_retention_size": "64MiB"}
QUEUE_TABLES = """
    CREATE TABLE depots (id int PRIMARY KEY, is_open bool, job_count int);
    INSERT INTO depots SELECT i, true, 0 FROM generate_series(0, 2) i;
    CREATE TABLE jobs (id int PRIMARY KEY, depot int, state text);
    INSERT INTO jobs SELECT i, i % 3, 'new' FROM generate_series(0, 299) i;
    CREATE TABLE completions (job int)"""
INCREMENT_DEPOT = "UPDATE depots SET job_count = job_count + 1 WHERE id = 0"
LOCK_DEPOT = "SELECT FROM depots WHERE id = 0 FOR UPDATE"
BULK_TABLES = """
    CREATE TABLE parcels (id int PRIMARY KEY, zone int, note text);
    CREATE TABLE depots (id int PRIMARY KEY);
    CREATE INDEX ON parcels (zone);
    INSERT INTO depots VALUES (0);
    INSERT INTO parcels SELECT i, i, repeat('x', 100) FROM generate_series(0, 60000) i"""
UPDATE_SIZES = [pytest.param(60000, id="staged"), pytest.param(1000, id="control_small")]


def make_random_bytes_sql(size):
    """Returns an expression for `size` bytes that differ by row, so table files cannot shrink."""
    offset_count = 100_000
    pool = random.Random(size).randbytes(offset_count + size).hex()
    return f"substr('\\x{pool}'::bytea, 1 + (random() * {offset_count})::int, {size})"


def format_connection_string(cluster, *nodes):
    hosts = ",".join(cluster.nodes[node]["host"] for node in nodes)
    ports = ",".join(str(cluster.nodes[node]["port"]) for node in nodes)
    return f"host={hosts} port={ports} dbname=quorate user=admin password={cluster.password}"


def execute_group(connection, statements, protocol):
    """Runs statements in one implicit transaction: before one Sync, or in one Query message."""
    if protocol == "control_query":
        connection.execute("; ".join(statements))
        return
    with connection.pipeline():
        for statement in statements:
            connection.execute(statement)


def create_parcels_and_migrations(cluster):
    return cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, weight int, label text)",
        "INSERT INTO parcels VALUES (1, 2, 'a'), (2, 0, 'a')",
        "CREATE TABLE migrations (version int PRIMARY KEY)",
    )


def dump_and_restore(cluster, dump_path, *restore_options):
    """Dumps schema depot, drops it, and returns the completed pg_restore process."""
    target = format_connection_string(cluster, 0)
    subprocess.run(["pg_dump", "-Fc", "--schema=depot", "-f", dump_path, target], check=True)
    cluster.execute_setup("DROP SCHEMA depot CASCADE")
    command = ["pg_restore", *restore_options, "--dbname", target, dump_path]
    return subprocess.run(command, capture_output=True, text=True)


def create_user(cluster, name):
    """Returns a connection of a new role that may create objects in schema public."""
    cluster.execute_setup(
        f"CREATE USER {name} PASSWORD 'password'", f"GRANT CREATE ON SCHEMA public TO {name}"
    )
    return cluster.open_connection(user=name, password="password")


def read_linearizable(cluster, node, query):
    outcome = cluster.try_execute(node, f"SET quorate.read_consistency = 'linearizable'; {query}")
    assert outcome.sqlstate == SUCCESS, outcome
    return outcome.rows


def create_wide_table(cluster):
    return cluster.execute_setup("CREATE TABLE wide (id int PRIMARY KEY, payload text)")


def insert_wide_rows(connection, keys):
    for key in keys:
        statement = f"INSERT INTO wide VALUES ({key}, repeat('x', {WIDE_ROW_SIZE}))"
        assert execute_with_retry(connection, statement).sqlstate == SUCCESS


def select_ids(cluster, node, table="t"):
    outcome = cluster.try_execute(node, f"{SET_LINEARIZABLE}SELECT id FROM {table} ORDER BY id")
    return [row[0] for row in outcome.rows] if outcome.sqlstate == SUCCESS else outcome.sqlstate


def load_keyed_rows(cluster, mebibyte_count):
    """Inserts mebibyte_count MiB of incompressible rows through node 0."""
    statement = "CREATE TABLE IF NOT EXISTS bulk (id serial PRIMARY KEY, body bytea)"
    connection = cluster.execute_setup(statement)
    for _ in range(mebibyte_count):
        rows = [os.urandom(1 << 16) for _ in range(16)]
        connection.execute("INSERT INTO bulk (body) VALUES " + ",".join(["(%b)"] * 16), rows)


def load_rows(cluster, mebibyte_count):
    """Inserts mebibyte_count MiB of incompressible rows through node 0."""
    connection = cluster.execute_setup("CREATE TABLE IF NOT EXISTS bulk (body bytea)")
    for _ in range(mebibyte_count):
        rows = [os.urandom(1 << 16) for _ in range(16)]
        connection.execute("INSERT INTO bulk VALUES " + ",".join(["(%b)"] * 16), rows)


def run_client(cluster, *command, input_text=None):
    """Runs a PostgreSQL client program on node 0, and returns its output."""
    url = "postgresql://admin@{host}:{port}/quorate".format(**cluster.nodes[0])
    environment = {**os.environ, "PGPASSWORD": cluster.password}
    result = subprocess.run(
        [*command, url], env=environment, input=input_text, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def wait_for_constraint(connection, name):
    query = f"SELECT count(*) FROM pg_constraint WHERE conname = '{name}'"
    deadline = time.monotonic() + 10
    while not fetch_value(connection, query):
        assert time.monotonic() < deadline, f"constraint {name} did not appear within 10 s"


def wait_for_blocked_statement(observer):
    """Waits until a lock request waits, or a session on the node of observer is in pg_sleep()."""
    query = (
        "SELECT FROM pg_locks WHERE NOT granted"
        " UNION ALL SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    )
    wait_until(lambda: observer.execute(query).rowcount, "a statement is blocked")


def fetch_rows(connection, query):
    outcome = try_execute(connection, query)
    assert outcome.sqlstate == SUCCESS, f"{outcome.sqlstate}: {outcome.message}"
    return outcome.rows


def execute_all(connection, *statements):
    """Sends each statement as its own Query message."""
    for statement in statements:
        connection.execute(statement)


def lose_conflict_on_depot(loser, winner):
    execute_all(loser, "BEGIN", INCREMENT_DEPOT)
    winner.execute(INCREMENT_DEPOT)
    assert try_execute(loser, "COMMIT").sqlstate == "40001"


def count_constraints(connection, name):
    return fetch_value(connection, f"SELECT count(*) FROM pg_constraint WHERE conname = '{name}'")


def execute_concurrently(connection, statement, other_connection, other_statement):
    """Commits other_statement after statement has run, and before its implicit commit."""
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(connection.execute, f"{statement}; SELECT pg_sleep(1)")
        time.sleep(0.4)
        other_connection.execute(other_statement)
        future.result()
