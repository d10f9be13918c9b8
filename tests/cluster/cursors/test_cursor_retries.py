"""A block with a cursor that keeps losing gets its turn."""

import random
import time

import pytest
from outcomes import try_execute
from sql_workloads import format_connection_string
from wire_client import SYNC, WireClient, make_bind, make_execute, make_parse, make_query

QUERY = "SELECT total FROM depots WHERE id = 1"
INCREMENT = "UPDATE depots SET total = total + 1 WHERE id = 1"
MAX_ATTEMPT_COUNT = 40


def list_read_requests(case, name):
    if case == "beside_portal":
        start = make_parse("TABLE jobs") + make_bind(portal=name) + make_execute(name, 1)
        return [start + SYNC, make_query(QUERY)]
    statements = {
        "through_cursor": [f"DECLARE {name} CURSOR FOR {QUERY}", f"FETCH ALL {name}"],
        "beside_cursor": [f"DECLARE {name} CURSOR FOR TABLE jobs", f"FETCH {name}", QUERY],
        "control": [f"DECLARE {name} CURSOR FOR TABLE jobs", f"CLOSE {name}", QUERY],
    }
    return [make_query(statement) for statement in statements[case]]


@pytest.mark.parametrize("case", ["through_cursor", "beside_cursor", "beside_portal", "control"])
def test_retry_on_another_connection_commits(start_cluster, case):
    cluster = start_cluster()
    cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY, total int); INSERT INTO depots VALUES (1, 0)",
        "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3)",
    )

    def try_block(index):
        reads = list_read_requests(case, f"cursor_{index}")
        with WireClient.open_authenticated(format_connection_string(cluster, 0)) as client:
            for request in [make_query("BEGIN"), *reads, make_query(INCREMENT)]:
                client.exchange(request)
                # The block is longer than the other writers' statements.
                time.sleep(0.02)
            return "COMMIT" in client.exchange(make_query("COMMIT"))[0]

    with cluster.run_loops(lambda writer: try_execute(writer, INCREMENT), range(3)):
        assert any(try_block(index) for index in range(MAX_ATTEMPT_COUNT))


@pytest.mark.parametrize("uses_one_connection", [True, False], ids=["one_connection", "pool"])
def test_retry_locks_rows_that_cursor_reads_after_a_lock(start_cluster, uses_one_connection):
    cluster = start_cluster()
    first_connection = cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY, total int)",
        "INSERT INTO depots SELECT generate_series(1, 1000), 0",
        "CREATE TABLE reports (id int PRIMARY KEY, total int)",
        "INSERT INTO reports VALUES (1, 0), (2, 0)",
    )
    other = cluster.open_connection()

    def try_block():
        connection = first_connection if uses_one_connection else cluster.open_connection()
        connection.execute("BEGIN; DECLARE c CURSOR FOR TABLE depots")
        other.execute("UPDATE reports SET total = total + 1 WHERE id = 2")
        for statement in [
            "SELECT FROM reports WHERE id = 1 FOR UPDATE",
            "FETCH ALL c",
            "UPDATE reports SET total = total + 1 WHERE id = 1",
            "COMMIT",
        ]:
            time.sleep(0.02)
            outcome = try_execute(connection, statement)
        return outcome.message == "COMMIT"

    def update_depot(writer):
        depot_id = random.randint(1, 1000)
        return try_execute(writer, f"UPDATE depots SET total = total + 1 WHERE id = {depot_id}")

    with cluster.run_loops(update_depot, range(3)):
        assert any(try_block() for _ in range(MAX_ATTEMPT_COUNT))


@pytest.mark.parametrize("case", ["large_table", "busy_table", "control_small_table"])
def test_retry_commits_beside_large_or_changing_cursor(start_cluster, case):
    cluster = start_cluster()
    row_count = 60_000 if case == "large_table" else 5
    cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY, total int); INSERT INTO depots VALUES (1, 0)",
        "CREATE TABLE jobs (id int PRIMARY KEY, body text)",
        "INSERT INTO jobs SELECT g, md5(g::text) || md5((-g)::text)"
        f" FROM generate_series(1, {row_count}) g",
    )
    # In busy_table, the writers also change a row that the cursor has not reached.
    write = INCREMENT + (
        "; UPDATE jobs SET body = 'a' WHERE id = 5" if case == "busy_table" else ""
    )

    def try_block():
        with cluster.open_connection() as connection:
            for statement in [
                "BEGIN ISOLATION LEVEL REPEATABLE READ",
                "DECLARE c CURSOR FOR TABLE jobs",
                "FETCH c",
                INCREMENT,
                "COMMIT",
            ]:
                outcome = try_execute(connection, statement)
                time.sleep(0.02)
            return outcome.message == "COMMIT"

    with cluster.run_loops(lambda writer: try_execute(writer, write), range(3), interval_s=0.002):
        assert any(try_block() for _ in range(MAX_ATTEMPT_COUNT))
