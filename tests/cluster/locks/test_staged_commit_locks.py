"""A large commit waits only for locks on rows that it writes."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import (
    SUCCESS,
    try_execute,
)
from sql_workloads import (
    BULK_TABLES,
    LOCK_DEPOT,
    SETTINGS,
    UPDATE_SIZES,
)


@pytest.mark.parametrize("row_count", UPDATE_SIZES)
def test_update_does_not_wait_for_row_lock_in_other_table(start_cluster, row_count):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup(BULK_TABLES, "BEGIN", LOCK_DEPOT)
    outcome = cluster.try_execute(0, f"UPDATE parcels SET zone = zone + 1 WHERE id <= {row_count}")
    assert outcome.sqlstate == SUCCESS, outcome


@pytest.mark.parametrize(
    "lock_clause", [pytest.param("FOR UPDATE", id="row_locks"), pytest.param("", id="control")]
)
def test_create_table_as_commits_beside_short_row_locks(start_cluster, lock_clause):
    """Eight sessions hold one row each of an unrelated table, for 50 to 150 ms at a time."""
    cluster = start_cluster()
    connection = cluster.execute_setup(
        BULK_TABLES,
        "INSERT INTO depots SELECT generate_series(1, 1000)",
        "SET statement_timeout = '30s'",
    )

    def hold_row(worker):
        query = f"SELECT FROM depots WHERE id = {random.randrange(1000)} {lock_clause}"
        try_execute(worker, f"BEGIN; {query}")
        time.sleep(random.uniform(0.05, 0.15))
        try_execute(worker, "COMMIT")

    with cluster.run_loops(hold_row, [index % 3 for index in range(8)]):
        outcome = try_execute(connection, "CREATE TABLE copies AS TABLE parcels")
    assert outcome.sqlstate == SUCCESS, outcome


@pytest.mark.parametrize("row_count", [20_000, pytest.param(2000, id="control_not_staged")])
def test_bulk_insert_does_not_wait_for_lock_on_another_table(start_cluster, row_count):
    """The keys of depots lie between those of scans and those of its index."""
    cluster = start_cluster(node_count=1, **SETTINGS)
    holder = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, parcel_id int, note text)",
        "CREATE TABLE depots (id int PRIMARY KEY)",
        "CREATE INDEX ON scans (parcel_id)",
        "INSERT INTO depots VALUES (1)",
    )
    holder.execute("BEGIN; SELECT * FROM depots WHERE id = 1 FOR UPDATE NOWAIT")
    rows = f"SELECT i, i, repeat('x', 200) FROM generate_series(1, {row_count}) i"
    outcome = cluster.try_execute(0, f"INSERT INTO scans {rows}")
    assert outcome.sqlstate == SUCCESS, outcome


@pytest.mark.parametrize("row_count", [20_000, pytest.param(2000, id="control_not_staged")])
def test_bulk_inserts_into_different_tables_do_not_deadlock(start_cluster, row_count):
    """The two transactions lock and write disjoint sets of tables."""
    cluster = start_cluster(node_count=1, **SETTINGS)
    cluster.execute_setup(
        "CREATE TABLE imports (id int PRIMARY KEY)",
        "CREATE TABLE scans (id int PRIMARY KEY, code int, note text)",
        "CREATE TABLE parcels (id int PRIMARY KEY, code int, note text)",
        "CREATE INDEX ON scans (code)",
    )
    rows = f"SELECT i, i, repeat('x', 200) FROM generate_series(1, {row_count}) i"
    connections = [cluster.open_connection(), cluster.open_connection()]
    connections[0].execute(f"BEGIN; LOCK TABLE scans; INSERT INTO scans {rows}")
    connections[1].execute(f"BEGIN; LOCK TABLE parcels; INSERT INTO parcels {rows}")
    connections[1].execute("INSERT INTO imports VALUES (1)")
    with ThreadPoolExecutor(len(connections)) as executor:
        outcomes = list(executor.map(lambda session: try_execute(session, "COMMIT"), connections))
    assert [outcome.sqlstate for outcome in outcomes] == [SUCCESS, SUCCESS], outcomes


@pytest.mark.parametrize("has_early_index", [False, pytest.param(True, id="control")])
def test_bulk_insert_is_not_starved_by_short_locks_on_another_table(start_cluster, has_early_index):
    """In the control, the keys of depots do not lie between those of scans and of its index."""
    cluster = start_cluster(node_count=3, **SETTINGS)
    definitions = ["CREATE TABLE depots (id int PRIMARY KEY)", "CREATE INDEX ON scans (parcel_id)"]
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, parcel_id int, note text)",
        *(reversed(definitions) if has_early_index else definitions),
        "INSERT INTO depots SELECT generate_series(1, 1000)",
    )

    def lock_random_depot(locker):
        key = random.randint(1, 1000)
        try_execute(locker, f"BEGIN; SELECT * FROM depots WHERE id = {key} FOR UPDATE")
        time.sleep(random.uniform(0.01, 0.03))
        return try_execute(locker, "COMMIT").sqlstate

    connection.execute("SET statement_timeout = '30s'")
    with cluster.run_loops(lock_random_depot, [0, 1, 2] * 15):
        rows = "SELECT i, i, repeat('x', 200) FROM generate_series(1, 20000) i"
        outcome = try_execute(connection, f"INSERT INTO scans {rows}")
    assert outcome.sqlstate == SUCCESS, outcome


@pytest.mark.parametrize(
    "locking_clause",
    [pytest.param("FOR UPDATE NOWAIT", id="locked"), pytest.param("", id="control")],
)
def test_column_rewrite_in_block_ignores_row_lock_in_other_table(start_cluster, locking_clause):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, weight numeric, note text)",
        "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)",
        "INSERT INTO parcels SELECT g, g, repeat('x', 100) FROM generate_series(1, 50000) g",
    )
    worker = cluster.open_connection()
    worker.execute(f"BEGIN; SELECT * FROM jobs {locking_clause}")
    with ThreadPoolExecutor(1) as executor:
        rewrite = "BEGIN; ALTER TABLE parcels ALTER weight TYPE int; COMMIT"
        executor.submit(try_execute, cluster.open_connection(), rewrite)
        time.sleep(2)
        connection.execute("SET statement_timeout = '5s'")
        outcome = try_execute(connection, "UPDATE parcels SET note = '' WHERE id = 1")
        worker.execute("ROLLBACK")
    assert outcome.sqlstate == SUCCESS


def test_bulk_update_is_not_starved_by_locks_between_its_rows(start_cluster):
    """The update writes the even rows. One odd row stays locked, and others are locked briefly."""
    cluster = start_cluster(node_count=3, **SETTINGS)
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, note text)",
        "INSERT INTO scans SELECT generate_series(1, 60000)",
        "SET statement_timeout = '60s'",
    )
    holder = cluster.open_connection(1)
    holder.execute("BEGIN; SELECT FROM scans WHERE id = 1001 FOR UPDATE")

    def lock_odd_row(locker):
        key = 2 * random.randrange(1000, 30000) + 1
        try_execute(locker, f"BEGIN; SELECT FROM scans WHERE id = {key} FOR UPDATE")
        return try_execute(locker, "COMMIT")

    with cluster.run_loops(lock_odd_row, [0, 1, 2] * 4):
        update = "UPDATE scans SET note = repeat('x', 200) WHERE id % 2 = 0"
        outcome = try_execute(connection, update)
    assert outcome.sqlstate == SUCCESS, outcome
