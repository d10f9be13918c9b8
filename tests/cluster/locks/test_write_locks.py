"""The writes of READ COMMITTED blocks wait for each other, and stay valid through a failover."""

import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until
from node_operations import delay_lagging_node
from outcomes import SUCCESS, fetch_value, start_blocked_statement, try_execute
from postgres_server import POSTGRES_BINARY_DIRECTORY
from sql_workloads import LAGGING_NODE

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
SCHEMA = """
    DROP TABLE IF EXISTS loads, docks;
    CREATE TABLE docks (id int PRIMARY KEY, code int UNIQUE, n int DEFAULT 0);
    CREATE INDEX ON docks (n);
    CREATE TABLE loads (dock_id int REFERENCES docks, code int REFERENCES docks (code));
    CREATE INDEX ON loads (dock_id);
    CREATE INDEX ON loads (code);
    INSERT INTO docks VALUES (1, 1), (2, 2), (3, 3);
    INSERT INTO loads VALUES (3)"""
INCREMENT = "UPDATE docks SET n = n + 1 WHERE id = 1 RETURNING n"
DELETE_DOCK = "DELETE FROM docks WHERE id = 1"
INSERT_DOCK = "INSERT INTO docks VALUES (4, 4)"
INSERT_LOAD = "INSERT INTO loads VALUES (1)"
UPSERT = f"{INSERT_DOCK} ON CONFLICT (code) DO UPDATE SET n = docks.n + 1 RETURNING n"
UNRELATED_WRITE = "UPDATE docks SET n = 7 WHERE id = 2"
LARGE_ROW_COUNT = 40_000


def open_connections(cluster, nodes):
    """Creates the schema, and returns one connection to each of `nodes`."""
    cluster.nodes[0].execute_sql(SCHEMA)
    for node in nodes:
        node.execute_sql("TABLE docks")
    return [node.open_connection() for node in nodes]


@pytest.fixture
def connections(shared_cluster):
    connections = open_connections(shared_cluster, shared_cluster.nodes[1:])
    yield connections
    for connection in connections:
        connection.rollback()
        connection.close()


@pytest.mark.parametrize(
    ("first_write", "second_write", "sqlstate", "rows"),
    [
        pytest.param(INCREMENT, INCREMENT, SUCCESS, [(2,)], id="update"),
        pytest.param(DELETE_DOCK, INCREMENT, SUCCESS, [], id="deleted_row"),
        pytest.param(UPSERT, UPSERT, SUCCESS, [(1,)], id="upsert"),
        pytest.param(INSERT_DOCK, "INSERT INTO docks VALUES (5, 4)", "23505", [], id="unique_key"),
        pytest.param(DELETE_DOCK, "INSERT INTO docks VALUES (5, 1)", SUCCESS, [], id="freed_key"),
        pytest.param(DELETE_DOCK, INSERT_LOAD, "23503", [], id="deleted_parent"),
        pytest.param(INSERT_LOAD, DELETE_DOCK, "23503", [], id="new_child"),
        pytest.param(
            "INSERT INTO loads (code) VALUES (1)",
            "UPDATE docks SET code = 9 WHERE id = 1",
            "23503",
            [],
            id="secondary_key",
        ),
        pytest.param("DELETE FROM loads", "DELETE FROM docks", SUCCESS, [], id="deleted_child"),
    ],
)
def test_second_writer_waits_and_sees_first(connections, first_write, second_write, sqlstate, rows):
    holder, waiter = connections
    holder.execute(f"{BEGIN}; {first_write}")
    future = start_blocked_statement(holder, waiter, f"{BEGIN}; {second_write}")
    holder.execute("COMMIT")

    assert (future.result().sqlstate, future.result().rows) == (sqlstate, rows)
    waiter.execute("COMMIT")


@pytest.mark.parametrize(
    ("first_write", "second_write"),
    [
        (INSERT_LOAD, INCREMENT),
        (INCREMENT, INSERT_LOAD),
        (INSERT_LOAD, INSERT_LOAD),
        ("INSERT INTO docks VALUES (1) ON CONFLICT DO NOTHING", DELETE_DOCK),
        (f"SAVEPOINT s; {INCREMENT}; {INSERT_LOAD}; ROLLBACK TO s; {INSERT_DOCK}", DELETE_DOCK),
    ],
    ids=["child_first", "parent_first", "two_children", "skipped_row", "savepoint"],
)
def test_compatible_writers_do_not_wait(connections, first_write, second_write):
    first, second = connections
    first.execute(f"{BEGIN}; {first_write}")
    second.execute(f"{BEGIN}; SET LOCAL lock_timeout = 1; {second_write}; COMMIT")
    first.execute(f"{UNRELATED_WRITE}; COMMIT")


def test_retried_statement_takes_each_session_lock_once(connections):
    holder, waiter = connections
    holder.execute(f"{BEGIN}; {DELETE_DOCK}")
    update = "UPDATE docks SET n = 1 WHERE id < 3 RETURNING pg_try_advisory_lock(id)"
    future = start_blocked_statement(holder, waiter, f"{BEGIN}; {update}")
    holder.execute("COMMIT")

    assert future.result().rows == [(True,)]
    unlocks = waiter.execute("SELECT pg_advisory_unlock(key) FROM unnest(ARRAY[1, 2, 2]) key")
    assert unlocks.fetchall() == [(False,), (True,), (False,)]


def test_blocking_process_is_reported(shared_cluster, connections):
    holder, waiter = connections
    holder.execute(f"{BEGIN}; {INCREMENT}")
    query = f"SELECT pg_blocking_pids({waiter.info.backend_pid})"
    future = start_blocked_statement(holder, waiter, f"{BEGIN}; {INCREMENT}")

    assert shared_cluster.nodes[2].execute_sql(query) == [([holder.info.backend_pid],)]
    holder.execute("COMMIT")
    future.result()
    assert shared_cluster.nodes[2].execute_sql(query) == [([],)]


def test_insert_on_lagging_node_waits_for_removal_of_its_key(start_cluster):
    cluster = start_cluster(emulate_network=True)
    holder = cluster.execute_setup(SCHEMA)
    delay_lagging_node(cluster)
    waiter = cluster.open_connection(LAGGING_NODE)
    waiter.execute(f"{BEGIN}; TABLE docks")
    holder.execute(f"{BEGIN}; {DELETE_DOCK}")
    future = start_blocked_statement(holder, waiter, "INSERT INTO docks VALUES (1)")
    holder.execute("COMMIT")

    assert future.result().sqlstate == SUCCESS


def test_large_update_waits_for_writer_and_blocks_later_ones(connections):
    small_writer, large_writer = connections
    large_writer.execute(f"INSERT INTO docks SELECT generate_series(4, {LARGE_ROW_COUNT})")
    small_writer.execute(f"{BEGIN}; {INCREMENT}")
    future = start_blocked_statement(
        small_writer, large_writer, f"{BEGIN}; UPDATE docks SET n = n + 1"
    )
    small_writer.execute("COMMIT")
    assert future.result().message == f"UPDATE {LARGE_ROW_COUNT}"
    future = start_blocked_statement(large_writer, small_writer, INCREMENT)
    large_writer.execute("COMMIT")

    assert future.result().rows == [(3,)]


@pytest.mark.parametrize(("key", "sqlstate"), [(101, SUCCESS), (100, "40001")])
def test_large_insert_blocks_nobody_and_commits_no_duplicate(connections, key, sqlstate):
    loader, writer = connections
    loader.execute(f"{BEGIN}; INSERT INTO docks SELECT generate_series(4, {LARGE_ROW_COUNT}, 2)")
    writer.execute(f"SET lock_timeout = 1; INSERT INTO docks VALUES ({key}); {INCREMENT}")
    wait_until(
        lambda: fetch_value(loader, "SELECT n FROM docks WHERE id = 1"), "the block sees the commit"
    )

    assert try_execute(loader, "COMMIT").sqlstate == sqlstate


# By name: a block's statement, and a write that must wait for it. {0} is the case's own key.
FAILOVER_CASES = {
    "updated_row": (
        "UPDATE docks SET n = 1 WHERE id = {0}",
        "UPDATE docks SET n = 2 WHERE id = {0}",
    ),
    "deleted_row": ("UPDATE docks SET n = 1 WHERE id = {0}", "DELETE FROM docks WHERE id = {0}"),
    "locked_row": (
        "SELECT FROM docks WHERE id = {0} FOR UPDATE",
        "UPDATE docks SET n = 2 WHERE id = {0}",
    ),
    "unique_key": (
        "INSERT INTO docks VALUES (-{0}, {0})",
        "UPDATE docks SET code = {0} WHERE id = {0}",
    ),
    "parent": ("INSERT INTO loads VALUES ({0})", "DELETE FROM docks WHERE id = {0}"),
    "child": ("DELETE FROM docks WHERE id = {0}", "INSERT INTO loads VALUES ({0})"),
}


def test_block_keeps_its_locks_through_a_failover(cluster):
    sequencer, node = cluster.find_sequencer(), cluster.find_follower()
    (writer,) = open_connections(cluster, [node])
    writer.execute("INSERT INTO docks SELECT generate_series(10, 99)")
    blocks = []
    for key, (statement, _) in enumerate(FAILOVER_CASES.values(), start=10):
        blocks.append(node.open_connection())
        blocks[-1].execute(f"{BEGIN}; {statement.format(key)}")
    # Waits until the grants are stable.
    writer.execute("TABLE pg_locks")
    sequencer.kill_process()
    writer.execute("SET lock_timeout = '100ms'")

    for key, (name, (_, write)) in enumerate(FAILOVER_CASES.items(), start=10):
        assert try_execute(writer, write.format(key)).sqlstate == "55P03", name
    assert {try_execute(block, "TABLE loads; COMMIT").message for block in blocks} == {"COMMIT"}


def test_pgbench_fails_no_transaction(shared_cluster):
    command = [POSTGRES_BINARY_DIRECTORY / "pgbench"]
    addresses = [
        node.get_connection_string(options=r"-c default_transaction_isolation=read\ committed")
        for node in shared_cluster.nodes
    ]
    subprocess.run([*command, "-i", "-I", "dtpG", addresses[0]], check=True, capture_output=True)

    def run_pgbench(address):
        return subprocess.check_output([*command, "-n", "-c", "3", "-t", "30", address], text=True)

    for node in shared_cluster.nodes:
        node.execute_sql("TABLE pgbench_branches")
    with ThreadPoolExecutor() as executor:
        for report in executor.map(run_pgbench, addresses):
            assert "processed: 90/90" in report, report
    sums = shared_cluster.nodes[0].execute_sql(
        "SELECT sum(abalance) FROM pgbench_accounts "
        "UNION SELECT sum(tbalance) FROM pgbench_tellers "
        "UNION SELECT sum(bbalance) FROM pgbench_branches "
        "UNION SELECT sum(delta) FROM pgbench_history"
    )
    assert len(sums) == 1, sums


def try_connect(node):
    try:
        return node.open_connection()
    except psycopg.OperationalError:
        return None


def test_constraints_and_increments_hold_through_failovers(cluster):
    """Blocks race each other and optimistic statements while sequencers are killed."""
    open_connections(cluster, cluster.nodes)
    is_stopped, sqlstates, counter_values = threading.Event(), [], []
    writes = [
        "INSERT INTO docks VALUES ({0}, {1}) ON CONFLICT DO NOTHING",
        "UPDATE docks SET code = {1}, n = n + 1 WHERE id = {0}",
        "DELETE FROM docks WHERE id = {0}",
        "INSERT INTO loads VALUES ({0})",
        "INSERT INTO loads (code) VALUES ({1})",
        "DELETE FROM loads USING docks WHERE id = {0}"
        " AND (dock_id = id OR loads.code = docks.code)",
    ]
    violations = """
        SELECT 'orphan' FROM loads
        WHERE NOT EXISTS (SELECT FROM docks WHERE id = dock_id OR code + 0 = loads.code)
        UNION SELECT 'duplicate' FROM docks GROUP BY code + 0 HAVING count(*) > 1"""

    def run_client(index):
        generator, node = random.Random(index), cluster.nodes[index % 3]
        connection = node.open_connection()
        while not is_stopped.is_set():
            if connection.closed:
                connection = wait_until(lambda: try_connect(node), "the node accepts clients")
            write = generator.choice(writes).format(*generator.choices(range(10, 14), k=2))
            if generator.random() < 0.3:
                try_execute(connection, write)
                continue
            outcome = try_execute(connection, f"{BEGIN}; {write}; {INCREMENT}")
            sqlstates.append(outcome.sqlstate)
            if try_execute(connection, "COMMIT").message == "COMMIT":
                counter_values.append(outcome.rows[0][0])
            assert not try_execute(connection, violations).rows

    def wait_for_commits():
        target_count = len(counter_values) + 60
        wait_until(
            lambda: len(counter_values) >= target_count or any(client.done() for client in clients),
            "60 more blocks commit",
        )

    with ThreadPoolExecutor(6) as executor:
        clients = [executor.submit(run_client, index) for index in range(6)]
        try:
            wait_for_commits()
            for _ in range(3):
                cluster.find_sequencer().kill_process()
                wait_for_commits()
                cluster.start_nodes()
        finally:
            is_stopped.set()
    for client in clients:
        client.result()

    assert len(set(counter_values)) == len(counter_values)
    assert cluster.nodes[0].execute_sql(INCREMENT)[0][0] > max(counter_values)
    assert not [sqlstate for sqlstate in sqlstates if sqlstate.startswith("XX")]
    cluster.verify_data()


def test_online_schema_changes_lose_no_write_of_open_blocks(shared_cluster):
    migrator = shared_cluster.nodes[0].open_connection()
    migrator.execute(
        "CREATE TABLE parcels AS SELECT id, id AS code, 0 AS n FROM generate_series(1, 20000) id;"
        "CREATE INDEX ON parcels (id)"
    )
    is_stopped, committed_keys = threading.Event(), []
    writes = [
        "UPDATE parcels SET n = n + 1, code = -code WHERE id = {0}",
        "WITH old AS (DELETE FROM parcels WHERE id = {0} RETURNING *) "
        "INSERT INTO parcels SELECT id, code, n + 1 FROM old",
    ]

    def run_client(index):
        generator, node = random.Random(index), shared_cluster.nodes[index % 3]
        node.execute_sql("SELECT FROM parcels LIMIT 1")
        with node.open_connection() as connection:
            while not is_stopped.is_set():
                key = generator.randrange(1, 20000, 1000)
                write = try_execute(connection, f"{BEGIN}; {generator.choice(writes).format(key)}")
                # The second query takes a snapshot that may have a step of the schema change.
                ending = "SELECT pg_sleep(0.01); SELECT 1; COMMIT"
                is_committed = try_execute(connection, ending).message == "COMMIT"
                # As in PostgreSQL, a write that has waited for a deletion misses the inserted row.
                if is_committed and write.message.endswith(" 1"):
                    committed_keys.append(key)
                connection.rollback()

    def wait_for_commits():
        target_count = len(committed_keys) + 10
        wait_until(lambda: len(committed_keys) >= target_count, "10 more blocks commit")

    with ThreadPoolExecutor(6) as executor:
        clients = executor.map(run_client, range(6))
        try:
            for change in (
                "CREATE INDEX ON parcels (n)",
                "CREATE UNIQUE INDEX ON parcels (code)",
                "ALTER TABLE parcels ALTER n TYPE numeric",
                "ALTER TABLE parcels ADD PRIMARY KEY (id)",
            ):
                wait_for_commits()
                migrator.execute(change)
        finally:
            is_stopped.set()
        list(clients)

    totals = shared_cluster.nodes[0].execute_sql("SELECT count(*), sum(n) FROM parcels")
    assert totals == [(20000, len(committed_keys))]
    shared_cluster.verify_data()
