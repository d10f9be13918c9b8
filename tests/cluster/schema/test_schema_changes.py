"""Schema changes, sequences and constraints on a cluster, under load and faults."""

import contextlib
import random
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pytest
from cluster import Cluster, Node, wait_until

Connection = psycopg.Connection[Any]
RETRYABLE_SQLSTATES = (None, "40001", "25006", "57P03", "08007")


@contextlib.contextmanager
def run_load(
    nodes: list[Node], operation: Callable[[Connection, random.Random], object]
) -> Iterator[Callable[[], None]]:
    """Repeats `operation` on each node. Yields a function that waits for 20 more successes."""
    for node in nodes:
        node.execute_sql("SELECT FROM pg_database")  # A linearizable read waits for the schema.
    is_finished = threading.Event()
    success_counts = [0] * len(nodes)

    def repeat_operation(index: int) -> None:
        generator = random.Random(index)
        while not is_finished.is_set():
            try:
                with nodes[index].open_connection() as connection:
                    while not is_finished.is_set():
                        operation(connection, generator)
                        success_counts[index] += 1
            except psycopg.Error as error:
                if error.sqlstate not in RETRYABLE_SQLSTATES:
                    raise
                is_finished.wait(0.01)

    def wait_for_progress() -> None:
        expected_count = sum(success_counts) + 20
        wait_until(lambda: sum(success_counts) >= expected_count, "the load makes progress")

    with ThreadPoolExecutor(len(nodes)) as pool:
        futures = [pool.submit(repeat_operation, index) for index in range(len(nodes))]
        try:
            wait_for_progress()
            yield wait_for_progress
        finally:
            is_finished.set()
        for future in futures:
            future.result()


def load_parcels(node: Node, row_count: int) -> None:
    node.execute_sql("CREATE TABLE parcels (id int PRIMARY KEY, route int, scans int)")
    for start in range(0, row_count, 50_000):
        node.execute_sql(
            "INSERT INTO parcels SELECT i, i %% 1000, 0 FROM generate_series(%s::int, %s::int) i",
            (start, min(start + 50_000, row_count) - 1),
        )


def reroute_parcel(connection: Connection, generator: random.Random) -> None:
    parcel_id = int(200_000 * generator.random() ** 4)
    connection.execute("UPDATE parcels SET route = route + 1 WHERE id = %s", (parcel_id,))


def list_index_states(node: Node, name: str) -> list[Any]:
    query = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass(%s)"
    return node.execute_sql(query, (name,))


def test_index_build_and_drop_do_not_stop_writes(cluster: Cluster) -> None:
    node = cluster.find_follower()
    load_parcels(node, 200_000)
    node.execute_sql(
        "CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0)"
    )
    with run_load(cluster.nodes, reroute_parcel) as wait_for_progress, ThreadPoolExecutor() as pool:
        with node.open_connection(autocommit=False) as clerk:
            clerk.execute("UPDATE other SET n = n + 1")
            build = pool.submit(node.execute_sql, "CREATE INDEX by_route ON parcels (route)")
            wait_until(lambda: list_index_states(node, "by_route"), "the build starts")
            wait_for_progress()
            build.result()
        cluster.verify_data()
        node.execute_sql("DROP INDEX by_route")
        wait_for_progress()
    assert node.execute_sql("SELECT n FROM other") == [(1,)]
    cluster.verify_data()


@pytest.mark.parametrize("killed_role", ["sequencer", "origin"])
def test_index_build_survives_a_node_failure(cluster: Cluster, killed_role: str) -> None:
    origin = cluster.find_follower()
    killed = origin if killed_role == "origin" else cluster.find_sequencer()
    observer = next(node for node in cluster.nodes if node is not origin and node is not killed)
    load_parcels(origin, 200_000)
    with run_load([observer], reroute_parcel), ThreadPoolExecutor() as pool:
        # The expression is slow, so that the failure comes in the middle of the build.
        statement = "CREATE INDEX by_route ON parcels (route, md5(repeat('x', 24000) || id::text))"
        build = pool.submit(origin.execute_sql, statement)
        states = wait_until(lambda: list_index_states(observer, "by_route"), "the build starts")
        killed.kill_process()
        assert states == [(False,)]
        assert (build.exception() is None) == (killed is not origin)
        wait_until(lambda: list_index_states(observer, "by_route") == [(True,)], "the build ends")
    cluster.start_nodes()
    cluster.verify_data()
    assert killed.execute_sql("SELECT count(*) FROM parcels WHERE route >= 0") == [(200_000,)]


def test_cancelled_build_leaves_no_index(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    load_parcels(node, 100_000)
    with node.open_connection() as connection, ThreadPoolExecutor() as pool:
        statement = "CREATE INDEX slow ON parcels (md5(repeat('x', 1000000) || id::text))"
        build = pool.submit(connection.execute, statement)
        wait_until(lambda: list_index_states(node, "slow"), "the build starts")
        connection.cancel()
        assert isinstance(build.exception(), psycopg.errors.QueryCanceled)
    assert list_index_states(node, "slow") == []


def test_generated_keys_are_unique_across_membership_changes(cluster: Cluster) -> None:
    cluster.nodes[0].execute_sql("CREATE TABLE events (id serial)")
    acknowledged_ids: list[int] = []

    def insert_event(connection: Connection, _: random.Random) -> None:
        rows = connection.execute("INSERT INTO events DEFAULT VALUES RETURNING id").fetchall()
        acknowledged_ids.append(rows[0][0])

    with run_load(cluster.nodes * 2, insert_event) as wait_for_progress:
        for _ in range(2):
            paused = cluster.find_sequencer()
            paused.send_signal(signal.SIGSTOP)
            wait_for_progress()
            paused.send_signal(signal.SIGCONT)
            cluster.wait_until_synced()
            cluster.find_sequencer().kill_process()
            wait_for_progress()
            cluster.start_nodes()
    stored_ids = [row[0] for row in cluster.nodes[0].execute_sql("SELECT id FROM events")]
    assert len(set(stored_ids)) == len(stored_ids)
    assert len(set(acknowledged_ids)) == len(acknowledged_ids)
    assert set(acknowledged_ids) <= set(stored_ids)


def test_deleting_duplicate_keyless_rows(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.execute_sql("CREATE TABLE log AS SELECT i % 2 AS n FROM generate_series(1, 400000) i")
    with node.open_connection() as connection:
        assert connection.execute("DELETE FROM log WHERE n = 0").rowcount == 200_000
    assert cluster.nodes[1].execute_sql("SELECT count(*), min(n) FROM log") == [(200_000, 1)]
    cluster.verify_data()


@pytest.mark.sanitizer
@pytest.mark.parametrize("action", ["NO ACTION", "CASCADE"])
def test_racing_parent_and_child_changes_leave_no_orphan(cluster: Cluster, action: str) -> None:
    cluster.nodes[0].execute_sql(
        "CREATE TABLE parents (id int PRIMARY KEY);"
        f"CREATE TABLE children (parent_id int REFERENCES parents ON DELETE {action});"
        "CREATE INDEX ON children (parent_id)"
    )
    cluster.verify_data()
    statements = [
        "INSERT INTO parents VALUES (%s) ON CONFLICT DO NOTHING",
        "INSERT INTO children VALUES (%s)",
        "DELETE FROM parents WHERE id = %s",
        "DELETE FROM children WHERE parent_id = %s",
    ]
    orphan_query = "SELECT * FROM children WHERE parent_id NOT IN (TABLE parents)"

    def change_rows(connection: Connection, generator: random.Random) -> None:
        connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        expected_errors = (psycopg.errors.ForeignKeyViolation, psycopg.errors.SerializationFailure)
        with contextlib.suppress(*expected_errors), connection.transaction():
            connection.execute(generator.choice(statements), (generator.randrange(2),))
        assert connection.execute(orphan_query).fetchall() == []

    with run_load(cluster.nodes * 2, change_rows) as wait_for_progress:
        for _ in range(40):
            wait_for_progress()
    cluster.verify_data()


def test_roles_and_passwords_are_replicated(cluster: Cluster) -> None:
    # SASLprep maps the no-break space and the ligature, on the client and on the server.
    password = "\ufb01rst\u00a0password"
    cluster.nodes[0].execute_sql(
        f"CREATE USER scanner PASSWORD '{password}';CREATE TABLE t (); GRANT SELECT ON t TO scanner"
    )
    cluster.verify_data()
    with cluster.nodes[1].open_connection(user="scanner", password=password) as connection:
        connection.execute("SELECT FROM t", prepare=True)
        connection.execute("ALTER ROLE scanner PASSWORD 'second'")
        cluster.nodes[2].execute_sql("REVOKE SELECT ON t FROM scanner")
        cluster.verify_data()
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT FROM t", prepare=True)
    cluster.nodes[2].open_connection(user="scanner", password="second").close()
    cluster.nodes[2].execute_sql("ALTER ROLE scanner VALID UNTIL '2001-01-01'")
    for rejected_password in (password, "second"):
        with pytest.raises(psycopg.OperationalError, match="authentication failed"):
            cluster.nodes[2].open_connection(user="scanner", password=rejected_password)
