"""Row, table, advisory and implicit locks across real nodes."""

import contextlib
import json
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import psycopg
import pytest
from cluster import Cluster, Node, run_program, wait_until
from psycopg import errors

Connection = psycopg.Connection[Any]
LOCK_FIRST = "SELECT n FROM items WHERE id = 1 FOR UPDATE"
LOCK_SECOND = "SELECT n FROM items WHERE id = 2 FOR UPDATE"
INCREMENT = "UPDATE items SET n = n + 1 WHERE id = 1"
ROW_MODES = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"]


def fetch_value(connection: Connection, sql: str) -> Any:
    return connection.execute(sql).fetchall()[0][0]


def create_items(cluster: Cluster) -> None:
    cluster.nodes[0].execute_sql(
        "DROP TABLE IF EXISTS items, loads; CREATE TABLE items (id int PRIMARY KEY, n int);"
        "CREATE TABLE loads (id uuid PRIMARY KEY DEFAULT gen_random_uuid());"
        "INSERT INTO items SELECT generate_series(1, 200), 0"
    )
    for node in cluster.nodes:
        node.execute_sql("TABLE items")


def begin_with_lock(connection: Connection, sql: str) -> None:
    """Returns once the lock is granted, which an uncontended FOR UPDATE does not await."""
    connection.execute(f"BEGIN; {sql}")
    assert fetch_value(connection, "SELECT bool_and(granted) FROM pg_locks")


def start_waiting(observer: Connection, connection: Connection, sql: str) -> Future[Any]:
    """Runs `sql` in a thread, and returns once a lock request waits."""
    pool = ThreadPoolExecutor(1)
    future = pool.submit(connection.execute, sql)
    pool.shutdown(wait=False)

    def is_waiting() -> bool:
        assert not future.done(), future.result()
        return bool(fetch_value(observer, "SELECT count(*) FROM pg_locks WHERE NOT granted"))

    wait_until(is_waiting, f"{sql!r} waits for a lock")
    return future


def count_attempts(connection: Connection, run_statements: Callable[[Connection], object]) -> int:
    """Retries a block until it commits."""
    for attempt_count in range(1, 1000):
        with contextlib.suppress(errors.SerializationFailure):
            with connection.transaction():
                run_statements(connection)
            return attempt_count
    raise AssertionError("the transaction starves")


def run_clients(cluster: Cluster, run_client: Callable[[Connection], Any]) -> list[Any]:
    """Runs four clients on each node, and returns their results."""

    def run_on_node(node: Node) -> Any:
        with node.open_connection() as connection:
            return run_client(connection)

    with ThreadPoolExecutor(4 * len(cluster.nodes)) as pool:
        return list(pool.map(run_on_node, 4 * cluster.nodes))


@pytest.fixture
def connections(shared_cluster: Cluster) -> Iterator[list[Connection]]:
    """One connection per node, and the table `items` with 200 rows."""
    create_items(shared_cluster)
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(contextlib.closing(node.open_connection()))
            for node in shared_cluster.nodes
        ]
    wait_until(
        lambda: not shared_cluster.nodes[0].execute_sql("TABLE pg_locks"),
        "the locks of closed connections are released",
    )


@pytest.mark.parametrize("level", ["SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED"])
def test_waiter_reads_the_holders_commit(connections: list[Connection], level: str) -> None:
    holder, waiter, observer = connections
    begin_with_lock(holder, f"{LOCK_FIRST}; {INCREMENT}; INSERT INTO loads DEFAULT VALUES")
    waiter.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT n FROM items WHERE id = 2")
    result = start_waiting(observer, waiter, LOCK_FIRST)
    expected_locks = [("tuple", "items", "ExclusiveLock", "east-1")]
    if level == "READ COMMITTED":
        # The waiter already delays schema changes.
        expected_locks.insert(0, ("relation", "items", "RowExclusiveLock", "central-1"))
    query = "SELECT locktype, relation::regclass::text, mode, node_name FROM pg_locks WHERE granted"
    assert sorted(observer.execute(query)) == expected_locks
    holder.execute("COMMIT")
    assert result.result().fetchall() == [(1,)]
    assert fetch_value(waiter, "SELECT count(*) FROM loads") == 1
    waiter.execute(f"{INCREMENT}; COMMIT")


def test_waiter_whose_earlier_read_has_changed_conflicts(connections: list[Connection]) -> None:
    holder, waiter, observer = connections
    begin_with_lock(holder, f"{LOCK_SECOND}; {INCREMENT}")
    waiter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM items WHERE id = 1")
    result = start_waiting(observer, waiter, f"{LOCK_SECOND}; {INCREMENT}; COMMIT")
    holder.execute("COMMIT")
    with pytest.raises(errors.SerializationFailure):
        result.result()


def test_row_lock_modes_conflict_as_in_postgresql(connections: list[Connection]) -> None:
    holder, other, _ = connections
    for held_index, held_mode in enumerate(ROW_MODES):
        begin_with_lock(holder, f"SELECT FROM items WHERE id = 1 FOR {held_mode}")
        for index, mode in enumerate(ROW_MODES):
            is_refused = held_index + index >= 3
            with pytest.raises(errors.LockNotAvailable) if is_refused else contextlib.nullcontext():
                other.execute(f"SELECT FROM items WHERE id = 1 FOR {mode} NOWAIT")
        holder.execute("ROLLBACK")


@pytest.mark.parametrize("lock", [LOCK_FIRST, "LOCK items", "LOCK items IN SHARE MODE"])
def test_write_waits_for_a_lock_and_then_commits(connections: list[Connection], lock: str) -> None:
    holder, writer, observer = connections
    begin_with_lock(holder, lock)
    result = start_waiting(observer, writer, INCREMENT + " RETURNING n")
    holder.execute(f"{INCREMENT}; COMMIT")
    assert result.result().fetchall() == [(2,)]


@pytest.mark.parametrize(
    ("setting", "error"),
    [("lock_timeout", errors.LockNotAvailable), ("statement_timeout", errors.QueryCanceled)],
)
def test_timeout_ends_every_wait(
    connections: list[Connection], setting: str, error: type[Exception]
) -> None:
    holder, waiter, _ = connections
    begin_with_lock(holder, f"{LOCK_FIRST}; SELECT pg_advisory_xact_lock(7)")
    for sql in (LOCK_FIRST, INCREMENT, "LOCK items", "SELECT pg_advisory_lock(7)"):
        with pytest.raises(error):
            waiter.execute(f"SET LOCAL {setting} = 500; {sql}")
    holder.execute("COMMIT")
    assert fetch_value(waiter, LOCK_FIRST) == 0


def test_write_waits_for_a_migration_and_obeys_it(connections: list[Connection]) -> None:
    holder, writer, observer = connections
    begin_with_lock(holder, "ALTER TABLE items ADD CHECK (n = 0)")
    result = start_waiting(observer, writer, INCREMENT)
    holder.execute("COMMIT")
    with pytest.raises(errors.CheckViolation):
        result.result()


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK", "SELECT 1 / 0", "disconnection"])
def test_indexes_of_a_block_are_built_beside_writers(
    shared_cluster: Cluster, connections: list[Connection], ending: str
) -> None:
    def list_indexes() -> list[Any]:
        return shared_cluster.nodes[1].execute_sql(
            "SELECT indexrelid::regclass::text, indisvalid FROM pg_index "
            "WHERE indrelid = 'items'::regclass AND NOT indisprimary ORDER BY 1"
        )

    migrator, writer, _ = connections
    migrator.execute(
        "TRUNCATE items; INSERT INTO items SELECT i, i FROM generate_series(1, 50000) i"
    )
    migrator.execute(
        "BEGIN; ALTER TABLE loads ADD note text; INSERT INTO loads DEFAULT VALUES;"
        "CREATE UNIQUE INDEX first ON items (n); CREATE INDEX second ON items (n, id)"
    )
    writer.execute("UPDATE items SET n = -1 WHERE id = 1; DELETE FROM items WHERE id = 2")
    assert [is_valid for _, is_valid in list_indexes()] == [False, False]
    if ending == "disconnection":
        migrator.close()
        wait_until(lambda: not list_indexes(), "the provisional indexes are dropped")
    else:
        with contextlib.suppress(errors.DivisionByZero):
            migrator.execute(ending)
    assert list_indexes() == ([("first", True), ("second", True)] if ending == "COMMIT" else [])
    for node in shared_cluster.nodes:
        assert node.execute_sql("SELECT id FROM items WHERE n < 4 ORDER BY n") == [(1,), (3,)]
        assert len(node.execute_sql("TABLE loads")) == (ending == "COMMIT")
    shared_cluster.verify_data()


def test_duplicate_fails_the_index_of_a_block(connections: list[Connection]) -> None:
    connections[0].execute("INSERT INTO items SELECT i, i FROM generate_series(201, 50000) i")
    with pytest.raises(errors.UniqueViolation, match='index "first"'):
        connections[0].execute("BEGIN; CREATE UNIQUE INDEX first ON items (n)")
    connections[1].execute("UPDATE items SET n = 0 WHERE id = 201")


def test_rollback_to_a_savepoint_releases_later_locks(connections: list[Connection]) -> None:
    holder, other, _ = connections
    begin_with_lock(holder, f"{LOCK_FIRST}; SAVEPOINT s; {LOCK_SECOND}")
    holder.execute("ROLLBACK TO s")
    other.execute(f"BEGIN; {LOCK_SECOND} NOWAIT; SAVEPOINT s")
    with pytest.raises(errors.LockNotAvailable):
        other.execute(f"{LOCK_FIRST} NOWAIT")
    other.execute("ROLLBACK TO s; DELETE FROM items WHERE id = 2; COMMIT")


@pytest.mark.parametrize("last_request", [LOCK_FIRST, f"{INCREMENT}; COMMIT", "LOCK items"])
def test_deadlock_fails_one_transaction(connections: list[Connection], last_request: str) -> None:
    first, second, observer = connections
    begin_with_lock(first, LOCK_FIRST)
    begin_with_lock(second, LOCK_SECOND)
    result = start_waiting(observer, first, f"{LOCK_SECOND}; COMMIT")
    with pytest.raises(errors.DeadlockDetected):
        second.execute(last_request)
    result.result()


def test_session_advisory_lock_counts_and_outlasts_rollback(connections: list[Connection]) -> None:
    holder, other, _ = connections
    holder.execute("BEGIN; SELECT pg_advisory_lock(-7), pg_advisory_lock(-7); ROLLBACK")
    assert other.execute("SELECT classid, objid, objsubid FROM pg_locks").fetchall() == [
        (2**32 - 1, 2**32 - 7, 1)
    ]
    assert fetch_value(other, "SELECT pg_try_advisory_xact_lock(-1, -7)")
    for is_held in (True, True, False):
        assert fetch_value(other, "SELECT pg_try_advisory_xact_lock_shared(-7)") != is_held
        assert fetch_value(holder, "SELECT pg_advisory_unlock(-7)") == is_held
    for release in ("SELECT pg_advisory_unlock_all()", "DISCARD ALL"):
        holder.execute("SELECT pg_advisory_lock_shared(1)")
        assert fetch_value(other, "SELECT pg_try_advisory_xact_lock_shared(1)")
        assert not fetch_value(other, "SELECT pg_try_advisory_xact_lock(1)")
        holder.execute(release)
        assert fetch_value(other, "SELECT pg_try_advisory_xact_lock(1)")


def test_advisory_waiter_sees_the_holders_migration(connections: list[Connection]) -> None:
    holder, waiter, observer = connections
    begin_with_lock(holder, "SELECT pg_advisory_xact_lock(7); ALTER TABLE items ADD note text")
    result = start_waiting(observer, waiter, "BEGIN; SELECT pg_advisory_xact_lock(7)")
    holder.execute("COMMIT")
    result.result()
    waiter.execute("ALTER TABLE items DROP note; COMMIT")


@pytest.mark.parametrize("lock", [LOCK_FIRST, "LOCK items", "SELECT pg_advisory_xact_lock(7)"])
@pytest.mark.parametrize("level", ["REPEATABLE READ", "READ COMMITTED"])
def test_lock_protects_a_capacity_check(shared_cluster: Cluster, lock: str, level: str) -> None:
    def load_parcel(connection: Connection) -> None:
        connection.execute(f"SET TRANSACTION ISOLATION LEVEL {level}; {lock}")
        if fetch_value(connection, "SELECT count(*) FROM loads") < 5:
            connection.execute("SELECT pg_sleep(0.02); INSERT INTO loads DEFAULT VALUES")

    create_items(shared_cluster)
    run_clients(shared_cluster, lambda connection: count_attempts(connection, load_parcel))
    assert shared_cluster.nodes[0].execute_sql("SELECT count(*) FROM loads") == [(5,)]


@pytest.mark.parametrize(
    "claim",
    [
        "SELECT id FROM items WHERE n = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        "SELECT id FROM items WHERE n = 0 ORDER BY id % 7 LIMIT 3 FOR UPDATE SKIP LOCKED",
        "UPDATE items SET n = 2 WHERE id IN "
        "(SELECT id FROM items WHERE n = 0 LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING id",
    ],
)
def test_skip_locked_runs_each_job_once_without_an_abort(
    shared_cluster: Cluster, claim: str
) -> None:
    def run_worker(connection: Connection) -> list[int]:
        job_ids: list[int] = []
        while True:
            with connection.transaction():
                claimed_ids = [row[0] for row in connection.execute(claim)]
                if not claimed_ids:
                    return job_ids
                job_ids += claimed_ids
                connection.execute("UPDATE items SET n = 1 WHERE id = ANY(%s)", [claimed_ids])

    create_items(shared_cluster)
    job_ids = [job_id for part in run_clients(shared_cluster, run_worker) for job_id in part]
    assert sorted(job_ids) == list(range(1, 201))


@pytest.mark.parametrize(
    ("row_count", "key_size", "policy"),
    [(1500, 8000, "SKIP LOCKED"), (3000, 8000, "SKIP LOCKED"), (20_000, 8, "")],
)
def test_many_rows_and_long_keys_are_locked(
    connections: list[Connection], row_count: int, key_size: int, policy: str
) -> None:
    holder, other, _ = connections
    holder.execute(
        "DROP TABLE IF EXISTS names; CREATE TABLE names (name text PRIMARY KEY);"
        f"INSERT INTO names SELECT lpad(i::text, {key_size}) FROM generate_series(1, {row_count}) i"
    )
    lock = f"SELECT FROM names LIMIT {row_count} FOR UPDATE {policy}"
    if key_size * row_count > 2**23:
        with pytest.raises(errors.OutOfMemory, match="locks exceed the limit"):
            holder.execute(lock)
        return
    begin_with_lock(holder, lock)
    assert other.execute("SELECT FROM names FOR UPDATE SKIP LOCKED").rowcount == 0
    holder.execute("COMMIT")
    with pytest.raises(errors.ProgramLimitExceeded):
        other.execute("SELECT FROM names FOR UPDATE SKIP LOCKED")


def test_skip_locked_finds_a_job_added_after_the_snapshot(connections: list[Connection]) -> None:
    worker, producer, _ = connections
    worker.execute("BEGIN; SELECT 1")
    producer.execute("INSERT INTO loads DEFAULT VALUES")
    assert worker.execute("SELECT FROM loads LIMIT 1 FOR UPDATE SKIP LOCKED").rowcount == 1


@pytest.mark.parametrize(
    "statements",
    [
        f"SELECT n FROM items WHERE id = 1; {INCREMENT}",
        "SELECT count(*) FROM loads; INSERT INTO loads DEFAULT VALUES",
    ],
)
def test_contending_blocks_do_not_starve(shared_cluster: Cluster, statements: str) -> None:
    def run_client(connection: Connection) -> int:
        return max(count_attempts(connection, lambda c: c.execute(statements)) for _ in range(20))

    create_items(shared_cluster)
    assert max(run_clients(shared_cluster, run_client)) <= 10
    total = "SELECT n + (SELECT count(*) FROM loads) FROM items WHERE id = 1"
    assert shared_cluster.nodes[0].execute_sql(total) == [(240,)]


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE items SET body = repeat('x', 1000)",
        "BEGIN; CREATE INDEX ON items (n); COMMIT",
        "BEGIN; ALTER TABLE items ALTER n TYPE numeric; COMMIT",
    ],
)
def test_large_change_commits_beside_small_writes(shared_cluster: Cluster, statement: str) -> None:
    is_done = threading.Event()

    def increment_until_done(connection: Connection) -> int:
        row_count = 0
        while not is_done.is_set():
            key = (id(connection) + 37 * row_count) % 5000 + 1
            row_count += connection.execute(f"UPDATE items SET n = n + 1 WHERE id = {key}").rowcount
        return row_count

    create_items(shared_cluster)
    node = shared_cluster.nodes[0]
    node.execute_sql(
        "INSERT INTO items SELECT generate_series(201, 5000), 0; ALTER TABLE items ADD body text"
    )
    with ThreadPoolExecutor(1) as pool:
        row_counts = pool.submit(run_clients, shared_cluster, increment_until_done)
        try:
            wait_until(lambda: node.execute_sql("SELECT sum(n) > 100 FROM items")[0][0], "n grows")
            node.execute_sql(statement)
        finally:
            is_done.set()
    assert node.execute_sql("SELECT sum(n) FROM items") == [(sum(row_counts.result()),)]


def test_change_of_sequencer_keeps_row_locks_and_advisory_locks(cluster: Cluster) -> None:
    create_items(cluster)
    sequencer = cluster.find_sequencer()
    node, other_node = (node for node in cluster.nodes if node is not sequencer)
    holder, advisory_holder = node.open_connection(), node.open_connection()
    waiter, observer = other_node.open_connection(), other_node.open_connection()
    advisory_holder.execute("SELECT pg_advisory_lock(7)")
    begin_with_lock(holder, LOCK_FIRST)
    result = start_waiting(observer, waiter, f"BEGIN; {LOCK_FIRST}")
    sequencer.kill_process()
    observer.execute("INSERT INTO loads DEFAULT VALUES")
    assert not result.done()
    holder.execute("COMMIT")
    result.result()
    waiter.execute(f"{INCREMENT}; COMMIT")
    assert not fetch_value(observer, "SELECT pg_try_advisory_lock(7)")
    advisory_holder.execute(INCREMENT)
    assert fetch_value(advisory_holder, "SELECT pg_advisory_unlock(7)")
    assert fetch_value(observer, "SELECT pg_try_advisory_lock(7)")
    cluster.start_nodes()
    assert sequencer.execute_sql("SELECT node_name FROM pg_locks") == [(other_node.name,)]
    cluster.verify_data()


def test_locks_of_a_paused_node_pass_on_and_its_holder_cannot_commit(cluster: Cluster) -> None:
    create_items(cluster)
    node = cluster.find_follower()
    holder, waiter = node.open_connection(), cluster.find_sequencer().open_connection()
    holder.execute("SELECT pg_advisory_lock(7)")
    begin_with_lock(row_holder := node.open_connection(), LOCK_FIRST)
    node.send_signal(signal.SIGSTOP)
    waiter.execute(f"SELECT pg_advisory_lock(7); {LOCK_FIRST}")
    node.send_signal(signal.SIGCONT)
    for connection in (holder, row_holder):
        with pytest.raises(psycopg.Error):
            connection.execute("INSERT INTO loads DEFAULT VALUES; COMMIT")
    cluster.wait_until_synced()
    assert node.execute_sql("TABLE loads") == []
    with pytest.raises(psycopg.OperationalError):
        holder.execute("SELECT 1")


def test_job_queue_benchmark_checks_its_data(shared_cluster: Cluster) -> None:
    arguments = ["--directory", shared_cluster.directory, "--duration", 2, "--warmup", 0, "--json"]
    report = json.loads(
        run_program("quorate-bench", "job-queue", "--connections", 6, *arguments).stdout
    )
    assert report["nodes_with_wrong_data"] == [] and report["p50_ms"] > 0
