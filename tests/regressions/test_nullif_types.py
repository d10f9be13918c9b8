"""NULLIF of dates and timestamps has the left type, and stored definitions keep their meaning."""

import psycopg
import pytest
from node_operations import restart_until_synced
from outcomes import SUCCESS, try_execute
from postgres_server import run_postgres
from second_release import start_second_release, upgrade_to_version_3
from sql_workloads import dump_and_restore, fetch_rows, read_linearizable

DEFINITIONS = """
    CREATE SCHEMA depot; SET search_path = depot;
    CREATE TABLE scans (
        id int, day date, at timestamp(3), received timestamptz,
        label text GENERATED ALWAYS AS (nullif(day, at) IS NULL) STORED,
        origin text DEFAULT nullif(date '2020-01-01', localtimestamp)::text,
        CHECK (length(nullif(day, at)::text) = {length}));
    CREATE UNIQUE INDEX scan_days ON scans (nullif(day, at));
    CREATE UNIQUE INDEX ON scans (id) WHERE nullif(day, at) > '2019-01-01';
    CREATE VIEW days AS SELECT nullif(nullif(day, at), received) AS day,
        nullif(at, received) AT TIME ZONE 'Asia/Tokyo' AS at FROM scans;
    CREATE VIEW all_scans AS TABLE scans"""
INSERT = "INSERT INTO {} (id, day, at) VALUES (1, '2020-01-01', '2020-01-02')"
UPSERTS = [
    f"{INSERT.format(relation)} ON CONFLICT {target} DO NOTHING RETURNING id"
    for relation in ("depot.scans", "depot.all_scans")
    for target in ("(nullif(day, at))", "(id) WHERE nullif(day, at) > '2019-01-01'")
]
OBSERVATIONS = [
    "DELETE FROM depot.scans RETURNING 1",
    INSERT.format("depot.scans") + " RETURNING label, origin",
    *UPSERTS,
    "SELECT day::text, at::text FROM depot.days",
]


def run_statements(connection, statements):
    outcomes = [try_execute(connection, statement) for statement in statements]
    return [
        outcome.rows if outcome.sqlstate == SUCCESS else outcome.sqlstate for outcome in outcomes
    ]


def create_definitions(connection, length):
    connection.execute(DEFINITIONS.format(length=length))
    connection.execute(INSERT.format("scans"))


@pytest.fixture
def postgres():
    with run_postgres() as address, psycopg.connect(address, autocommit=True) as connection:
        yield connection


def test_new_definitions_match_postgres(start_cluster, postgres, tmp_path):
    cluster = start_cluster(node_count=1)
    connection = cluster.open_connection()
    statements = [
        *OBSERVATIONS,
        # This time does not exist in the zone.
        "SET TimeZone = 'Europe/Vienna'; UPDATE scans SET at = '2020-03-29 02:30' RETURNING 1",
        "SELECT day::text, at::text FROM days",
        "SELECT nullif(at, now())::text, nullif(day, now()) + 1 FROM scans",
        "RESET TimeZone",
    ]
    for server in (connection, postgres):
        create_definitions(server, length=10)
    expected = run_statements(postgres, statements)
    assert not any(isinstance(result, str) for result in expected), expected
    assert run_statements(connection, statements) == expected

    restore = dump_and_restore(cluster, tmp_path / "dump")
    assert restore.returncode == 0, restore.stderr
    assert run_statements(connection, statements) == expected
    plan = fetch_rows(connection, "EXPLAIN SELECT * FROM scans WHERE nullif(day, at) = 'epoch'")
    assert "scan_days" in str(plan)


def test_new_definitions_have_one_meaning_during_upgrade(start_cluster):
    cluster = start_second_release(start_cluster)
    restart_until_synced(cluster, 0)
    create_definitions(cluster.open_connection(), length=10)
    statements = [statement for statement in OBSERVATIONS if statement not in UPSERTS]
    new_results = run_statements(cluster.open_connection(0), statements)
    assert read_linearizable(cluster, 1, "SELECT id FROM depot.scans") == [(1,)]
    old_results = run_statements(cluster.open_connection(1), statements)
    assert new_results[1] == [("false", "2020-01-01")]
    assert old_results == new_results


def test_earlier_definitions_keep_common_type_in_dump(start_cluster, tmp_path):
    cluster = start_second_release(start_cluster, node_count=1)
    connection = cluster.open_connection()
    create_definitions(connection, length=19)
    expected = run_statements(connection, OBSERVATIONS)
    assert not any(isinstance(result, str) for result in expected), expected

    upgrade_to_version_3(cluster)

    assert run_statements(cluster.open_connection(), OBSERVATIONS) == expected
    restore = dump_and_restore(cluster, tmp_path / "dump")
    assert restore.returncode == 0, restore.stderr
    assert run_statements(cluster.open_connection(), OBSERVATIONS) == expected


@pytest.mark.parametrize(
    ("columns", "change"),
    [
        ("day date, at timestamp", "day TYPE timestamp"),
        ("day date, at timestamp", "at TYPE date"),
        ("day date, at date", "at TYPE timestamp"),
        ("day timestamp, at timestamp", "day TYPE date"),
    ],
)
def test_type_change_follows_left_operand(start_cluster, postgres, columns, change):
    statements = [
        f"CREATE TABLE scans ({columns}); CREATE UNIQUE INDEX ON scans (nullif(day, at))",
        f"CREATE TABLE visits ({columns}, CHECK (length(nullif(day, at)::text) = 10))",
        f"ALTER TABLE scans ALTER {change}",
        f"ALTER TABLE visits ALTER {change}",
        "INSERT INTO scans VALUES ('2020-01-01 10:00', 'epoch'), ('2020-01-01 11:00', 'epoch')"
        " ON CONFLICT (nullif(day, at)) DO NOTHING RETURNING day::text",
        "INSERT INTO visits VALUES ('2020-01-01', 'epoch') RETURNING 1",
    ]
    connection = start_cluster(node_count=1).open_connection()
    assert run_statements(connection, statements) == run_statements(postgres, statements)
