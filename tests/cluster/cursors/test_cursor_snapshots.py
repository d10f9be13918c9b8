"""A lock that needs no wait does not change the rows of a cursor."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute
from sql_workloads import format_connection_string
from wire_client import SYNC, WireClient, make_bind, make_execute, make_parse, make_query

JOBS_TABLE = "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)"


@pytest.mark.parametrize("fetched_count", [pytest.param(0, id="unstarted"), 1])
def test_free_lock_keeps_rows_of_cursor(start_cluster, fetched_count):
    cluster = start_cluster(node_count=1)
    reader = cluster.execute_setup(
        JOBS_TABLE,
        "BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR TABLE jobs",
    )
    rows = [reader.execute("FETCH c").fetchone() for _ in range(fetched_count)]
    cluster.execute_setup("INSERT INTO jobs VALUES (3)")
    reader.execute("SELECT pg_advisory_xact_lock(1)")

    assert rows + reader.execute("FETCH ALL c").fetchall() == [(1,), (2,)]
    # The lock does not cover the cursor's rows, so their change is no conflict.
    assert reader.execute("COMMIT").statusmessage == "COMMIT"


def test_free_lock_keeps_rows_of_bound_portal(start_cluster):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(JOBS_TABLE)
    with WireClient.open_authenticated(format_connection_string(cluster, 0)) as client:
        client.exchange(make_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"))
        client.exchange(make_parse("TABLE jobs") + make_bind(portal="p") + SYNC)
        writer.execute("INSERT INTO jobs VALUES (3)")
        client.exchange(make_query("LOCK jobs"))
        assert "SELECT 2" in client.exchange(make_execute("p") + SYNC)[-2]
        assert "COMMIT" in client.exchange(make_query("COMMIT"))[0]


@pytest.mark.parametrize("level", ["SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED"])
@pytest.mark.parametrize(
    "read",
    ["TABLE bookings", "FETCH c; TABLE bookings", "DECLARE d CURSOR FOR TABLE bookings; FETCH d"],
)
def test_read_under_lock_beside_unstarted_cursor_is_certified(start_cluster, level, read):
    cluster = start_cluster(node_count=1)
    client = cluster.execute_setup(
        f"{JOBS_TABLE}; CREATE TABLE bookings (id int PRIMARY KEY)",
        f"BEGIN ISOLATION LEVEL {level}; DECLARE c CURSOR FOR TABLE jobs",
    )
    other = cluster.execute_setup(
        "SELECT pg_advisory_xact_lock(1); INSERT INTO bookings VALUES (1); DELETE FROM jobs"
    )
    client.execute("SELECT pg_advisory_xact_lock(1)")
    for statement in read.split(";"):
        row_count = client.execute(statement).rowcount
    if row_count == 0:
        try_execute(client, "INSERT INTO bookings VALUES (2)")
    try_execute(client, "COMMIT")

    assert fetch_value(other, "SELECT count(*) FROM bookings") == 1


def test_free_lock_keeps_rows_of_cursor_between_scans(start_cluster):
    cluster = start_cluster(node_count=1)
    reader = cluster.execute_setup(
        JOBS_TABLE,
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "DECLARE c CURSOR FOR SELECT 0 UNION ALL TABLE jobs; FETCH c",
    )
    cluster.execute_setup("INSERT INTO jobs VALUES (3)")
    reader.execute("SELECT pg_advisory_xact_lock(1)")

    assert reader.execute("FETCH ALL c").fetchall() == [(1,), (2,)]


@pytest.mark.parametrize("lock", ["SELECT pg_advisory_xact_lock(1)", "LOCK depots IN SHARE MODE"])
@pytest.mark.parametrize(("is_depot_added", "sqlstate"), [(False, SUCCESS), (True, "40001")])
def test_read_only_block_certifies_only_reads_under_lock(
    start_cluster, lock, is_depot_added, sqlstate
):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(f"{JOBS_TABLE}; CREATE TABLE depots (id int PRIMARY KEY)")
    reader = cluster.execute_setup("BEGIN READ ONLY; DECLARE c CURSOR FOR TABLE jobs")
    writer.execute("DELETE FROM jobs" + "; INSERT INTO depots VALUES (1)" * is_depot_added)
    reader.execute(lock)

    assert reader.execute("FETCH c").fetchall() == [(1,)]
    assert reader.execute("TABLE depots").fetchall() == []
    assert reader.execute("FETCH ALL c").fetchall() == [(2,)]
    assert try_execute(reader, "COMMIT").sqlstate == sqlstate


@pytest.mark.parametrize("has_failed_write", [False, True])
def test_write_certifies_rows_fetched_in_read_only_savepoint(start_cluster, has_failed_write):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(
        f"{JOBS_TABLE}; CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (0)"
    )
    client = cluster.execute_setup(
        "BEGIN; DECLARE c CURSOR FOR TABLE jobs",
        "SAVEPOINT a; SET TRANSACTION READ ONLY; FETCH ALL c; ROLLBACK TO a",
    )
    writer.execute("DELETE FROM jobs")
    if has_failed_write:
        try_execute(client, "INSERT INTO depots VALUES (0)")
        client.execute("ROLLBACK TO a")

    assert try_execute(client, "INSERT INTO depots VALUES (1); COMMIT").sqlstate == "40001"
