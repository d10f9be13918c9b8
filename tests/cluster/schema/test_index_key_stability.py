"""Index keys are equal on all nodes and in all releases."""

import shutil
from pathlib import Path

import pytest
from node_operations import run_command, signal_until_exit, start_node, wait_until_synced
from outcomes import SUCCESS, fetch_value, poll_until, try_execute
from release_upgrades import start_release, upgrade_with_full_stop
from sql_workloads import read_linearizable


@pytest.mark.parametrize("digit_count", [0, 1], ids=["other_setting", "control"])
def test_index_of_previous_release_has_no_entry_for_deleted_row(start_cluster, digit_count):
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, weight float8)",
        "CREATE UNIQUE INDEX ON parcels ((weight::text))",
        "CREATE INDEX ON parcels ((weight::text) DESC)",
        f"SET extra_float_digits = {digit_count}",
        "INSERT INTO parcels VALUES (1, 0.30000000000000004)",
        "INSERT INTO parcels SELECT id, id + 0.1::float8 + 0.2 FROM generate_series(10, 9999) id",
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.execute_setup("DELETE FROM parcels WHERE id = 1")
    assert poll_until(lambda: run_command(cluster, "verify", check=False).returncode == 0, 60)
    outcome = try_execute(connection, "INSERT INTO parcels VALUES (2, 0.3)")
    assert outcome.sqlstate == SUCCESS, outcome
    duplicates = "INSERT INTO parcels SELECT -id, weight FROM parcels ON CONFLICT DO NOTHING"
    assert connection.execute(duplicates).rowcount == 0


def test_stale_entry_refuses_no_row_directly_after_upgrade(start_cluster):
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, weight float8)",
        "CREATE UNIQUE INDEX ON parcels ((weight::text))",
        "SET extra_float_digits = 0",
        "INSERT INTO parcels VALUES (1, 0.30000000000000004)",
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.execute_setup("DELETE FROM parcels")
    assert try_execute(connection, "INSERT INTO parcels VALUES (2, 0.3)").sqlstate == SUCCESS


def start_cluster_with_stale_entries(start_cluster):
    cluster = start_release(start_cluster, 1)
    cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, weight float8)",
        "CREATE UNIQUE INDEX ON parcels ((weight::text))",
        "SET extra_float_digits = 0",
        "INSERT INTO parcels SELECT g, g * 10 + 1e-14::float8 FROM generate_series(1, 6) g",
    )
    upgrade_with_full_stop(cluster)
    return cluster


def test_entry_of_deleted_row_refuses_no_row_during_upgrade(start_cluster):
    connection = start_cluster_with_stale_entries(start_cluster).open_connection()
    connection.execute("DELETE FROM parcels WHERE id < 6")
    for statement in [
        "INSERT INTO parcels VALUES (11, 10)",
        "INSERT INTO parcels VALUES (2, 20)",
        "INSERT INTO parcels VALUES (13, 30) ON CONFLICT DO NOTHING",
        "INSERT INTO parcels VALUES (14, 40) ON CONFLICT ((weight::text)) DO UPDATE SET id = 0",
        "UPDATE parcels SET weight = 60 WHERE id = 6",
    ]:
        assert connection.execute(statement).rowcount == 1, statement

    rows = connection.execute("SELECT id, weight FROM parcels ORDER BY weight").fetchall()
    assert rows == [(11, 10), (2, 20), (13, 30), (14, 40), (6, 60)]
    for _, weight in rows:
        outcome = try_execute(connection, f"INSERT INTO parcels VALUES (0, {weight})")
        assert outcome.sqlstate == "23505", outcome
    duplicates = "INSERT INTO parcels SELECT -id, weight FROM parcels ON CONFLICT DO NOTHING"
    assert connection.execute(duplicates).rowcount == 0


def test_one_of_two_transactions_replaces_entry_of_deleted_row(start_cluster):
    cluster = start_cluster_with_stale_entries(start_cluster)
    first_connection = cluster.execute_setup(
        "DELETE FROM parcels",
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "INSERT INTO parcels VALUES (11, 10)",
    )
    second_connection = cluster.execute_setup("INSERT INTO parcels VALUES (1, 10)")
    assert try_execute(first_connection, "COMMIT").sqlstate == "40001"
    assert second_connection.execute("SELECT id FROM parcels").fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("weight", "expected_sqlstate"),
    [("10", SUCCESS), ("10 + 1e-14::float8", "23505")],
    ids=["stored_key", "correct_key"],
)
def test_live_row_has_correct_entry_during_upgrade(start_cluster, weight, expected_sqlstate):
    connection = start_cluster_with_stale_entries(start_cluster).open_connection()
    outcome = try_execute(connection, f"INSERT INTO parcels VALUES (0, {weight})")
    assert outcome.sqlstate == expected_sqlstate, outcome


@pytest.fixture(params=["America/Regina", "America/Edmonton"], ids=["different_tzdata", "control"])
def zone_name(request):
    return request.param


@pytest.fixture
def cluster(start_cluster, tmp_path, zone_name):
    """Node 2 has a tzdata version in which America/Edmonton has the transitions of zone_name."""
    cluster = start_cluster()
    zone_directory = tmp_path / "zoneinfo"
    (zone_directory / "America").mkdir(parents=True)
    shutil.copy(Path("/usr/share/zoneinfo") / zone_name, zone_directory / "America/Edmonton")
    signal_until_exit(cluster, 2)
    start_node(cluster, 2, environment={"TZDIR": str(zone_directory)})
    assert wait_until_synced(cluster, [2])
    return cluster


def test_unique_index_holds_with_different_tzdata(cluster, zone_name):
    key = "(scanned_at AT TIME ZONE 'America/Edmonton')"
    cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, scanned_at timestamptz)",
        f"CREATE UNIQUE INDEX ON scans ({key})",
        "INSERT INTO scans VALUES (1, '2027-01-04 12:00Z')",
    )
    insert = cluster.try_execute(2, "INSERT INTO scans VALUES (2, '2027-01-04 12:00Z')")
    rows = read_linearizable(cluster, 0, f"SELECT id, {key}::text FROM scans")
    assert (insert.sqlstate, len(rows)) == ("23505", 1)

    # A query follows its node's rules, and every node maintains the same entries.
    connection = cluster.open_connection(2)
    connection.execute(
        "INSERT INTO scans SELECT id, timestamptz '2027-01-01 00:00Z' - id * interval '1 day'"
        " FROM generate_series(3, 5000) id"
    )
    local_time = fetch_value(connection, f"SELECT {key}::text FROM scans WHERE id = 1")
    query = f"SELECT id FROM scans WHERE {key} = '{local_time}'"
    assert connection.execute(query).fetchall() == [(1,)]
    plan = str(connection.execute(f"EXPLAIN {query}").fetchall())
    assert ("scans_timezone_idx" in plan) == (zone_name == "America/Edmonton")
    connection.execute("DELETE FROM scans WHERE id = 1")
    run_command(cluster, "verify")


def test_constant_of_predicate_follows_stored_rules(cluster):
    limit = "timestamp '2027-01-04 06:00' AT TIME ZONE 'America/Edmonton'"
    cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, code text, scanned_at timestamptz)",
        f"CREATE UNIQUE INDEX ON scans (code) WHERE scanned_at < ({limit})",
        "INSERT INTO scans VALUES (1, 'a', '2027-01-04 12:30Z')",
    )

    insert = cluster.try_execute(2, "INSERT INTO scans VALUES (2, 'a', '2027-01-04 12:30Z')")

    rows = read_linearizable(cluster, 0, "SELECT id FROM scans")
    assert (insert.sqlstate, len(rows)) == ("23505", 1)


def test_plan_from_before_first_entry_finds_row(cluster):
    key = "(scanned_at AT TIME ZONE 'America/Edmonton')"
    writer = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, scanned_at timestamptz)",
        f"CREATE INDEX ON scans ({key})",
    )
    reader = cluster.open_connection(2)
    reader.execute("SET quorate.read_consistency = 'linearizable'")
    query = f"SELECT id FROM scans WHERE {key} = %s"
    assert reader.execute(query, ["2027-01-04 00:00"]).fetchall() == []
    writer.execute("INSERT INTO scans VALUES (1, '2027-01-04 12:00Z')")
    (local_time,) = reader.execute(f"SELECT {key}::text FROM scans").fetchone()

    assert reader.execute(query, [local_time]).fetchall() == [(1,)]


@pytest.mark.parametrize("row_count", [100, 50000])
@pytest.mark.parametrize("zone", ["'America/Edmonton'", "zone"], ids=["constant", "column"])
def test_first_writers_conflict_only_with_other_rules(cluster, zone_name, zone, row_count):
    cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, scanned_at timestamptz, zone text)",
        f"CREATE INDEX ON scans ((scanned_at AT TIME ZONE {zone}))",
        "TRUNCATE scans",
    )
    connections = [cluster.open_connection(node) for node in range(3)]
    for node, connection in enumerate(connections):
        connection.execute(
            f"BEGIN; INSERT INTO scans SELECT {node * row_count} + n, '2027-01-04 12:00Z',"
            f" 'America/Edmonton' FROM generate_series(1, {row_count}) n"
        )
    has_other_rules = zone == "zone" and zone_name != "America/Edmonton"
    sqlstates = [try_execute(connection, "COMMIT").sqlstate for connection in connections]
    assert sqlstates == [SUCCESS, SUCCESS, "40001" if has_other_rules else SUCCESS]
    run_command(cluster, "verify")
