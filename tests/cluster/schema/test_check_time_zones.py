"""A CHECK has its writer's time zone on every path. Maintenance keeps the rows of other zones."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from maintenance_tables import CREATE_LOOPING_FUNCTION, ROW_COUNTS, WORKER_ROW_COUNT
from node_operations import run_command, signal_until_exit, start_node, wait_until_synced
from outcomes import SUCCESS, fetch_value, poll_until, try_execute
from psycopg.errors import CheckViolation
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes, wait_for_latest_version
from sql_workloads import wait_for_constraint

SET_LOCAL_ZONE = "SET TimeZone = 'America/Chicago'"
SCAN_TIME = "2027-01-10 22:00-06"
LOCAL_DAY, UTC_DAY = "2027-01-10", "2027-01-11"
CREATE_SCANS = "CREATE TABLE scans (id int PRIMARY KEY, scanned_at timestamptz, day date, size int)"
ADD_CHECK = "ALTER TABLE scans ADD CONSTRAINT same_day CHECK (day = scanned_at::date)"


def format_insert(day, first_id, row_count=1):
    return f"""INSERT INTO scans SELECT id, '{SCAN_TIME}', '{day}', 0
                 FROM generate_series({first_id}, {first_id + row_count - 1}) id"""


def test_copy_workers_have_zone_of_session(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(SET_LOCAL_ZONE, CREATE_SCANS, ADD_CHECK)

    def copy_scans(last_day):
        lines = [f"{index}\t{SCAN_TIME}\t{LOCAL_DAY}\t0\n" for index in range(1, 200_000)]
        with connection.cursor().copy("COPY scans FROM STDIN") as copy:
            copy.write("".join([*lines, f"0\t{SCAN_TIME}\t{last_day}\t0\n"]))

    with pytest.raises(CheckViolation, match="line 200000"):
        copy_scans(UTC_DAY)
    copy_scans(LOCAL_DAY)
    assert fetch_value(connection, "SELECT count(*) FROM scans") == 200_000


def test_replay_has_zone_of_origin(start_cluster):
    cluster = start_cluster()
    cluster.execute_setup(SET_LOCAL_ZONE, CREATE_SCANS, ADD_CHECK, format_insert(LOCAL_DAY, 1))
    for node in range(3):
        connection = cluster.open_connection(node)
        connection.execute(f"{SET_LOCAL_ZONE}; SET quorate.force_retry = replay")
        assert connection.execute("UPDATE scans SET size = size + 1").rowcount == 1
        assert try_execute(connection, f"UPDATE scans SET day = '{UTC_DAY}'").sqlstate == "23514"
    assert fetch_value(connection, "SELECT size FROM scans") == 3


@pytest.mark.parametrize("row_count", ROW_COUNTS)
@pytest.mark.parametrize(("day", "sqlstate"), [(LOCAL_DAY, SUCCESS), (UTC_DAY, "23514")])
def test_validation_has_zone_of_statement(start_cluster, row_count, day, sqlstate):
    connection = start_cluster(node_count=1).execute_setup(
        SET_LOCAL_ZONE, CREATE_SCANS, format_insert(day, 1, row_count)
    )
    assert try_execute(connection, ADD_CHECK).sqlstate == sqlstate


def test_takeover_has_zone_of_statement(start_cluster):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        SET_LOCAL_ZONE,
        CREATE_SCANS,
        format_insert(LOCAL_DAY, 1, WORKER_ROW_COUNT),
        CREATE_LOOPING_FUNCTION,
        """CREATE FUNCTION get_day(timestamptz) RETURNS date STABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN $1::date; END'""",
        "INSERT INTO control VALUES (1)",
    )
    statement = """ALTER TABLE scans ADD CONSTRAINT same_day
        CHECK (get_key(id) > 0 AND day = scanned_at::date AND day = get_day(scanned_at))"""
    with ThreadPoolExecutor() as executor:
        executor.submit(try_execute, connection, statement)
        wait_for_constraint(cluster.open_connection(), "same_day")
        signal_until_exit(cluster, 0, signal.SIGKILL)
    start_node(cluster, 0)
    assert wait_until_synced(cluster, [0])
    connection = cluster.execute_setup("DELETE FROM control")
    query = "SELECT convalidated FROM pg_constraint WHERE conname = 'same_day'"
    assert poll_until(lambda: connection.execute(query).fetchall() != [(False,)], 120)
    assert connection.execute(query).fetchall() == [(True,)]


@pytest.mark.parametrize("is_in_block", [False, True], ids=["online", "block"])
def test_rewrite_keeps_rows_of_other_zones(start_cluster, is_in_block):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        CREATE_SCANS,
        ADD_CHECK,
        format_insert(UTC_DAY, 0),
        SET_LOCAL_ZONE,
        format_insert(LOCAL_DAY, 1, WORKER_ROW_COUNT),
        "RESET TimeZone",
        "VACUUM FULL scans",
    )

    def alter_table(action):
        statement = f"ALTER TABLE scans {action}"
        outcome = try_execute(connection, f"BEGIN; {statement}" if is_in_block else statement)
        connection.execute("COMMIT")
        return outcome.sqlstate

    assert alter_table("ALTER size TYPE text") == SUCCESS
    assert alter_table("ADD code float8 DEFAULT random()") == SUCCESS
    assert alter_table("ALTER scanned_at TYPE timestamptz(0)") == SUCCESS
    assert alter_table("ALTER scanned_at TYPE timestamptz") == SUCCESS
    assert alter_table("ALTER day TYPE date USING day + 5") == "23514"
    assert alter_table("DROP CONSTRAINT scans_pkey") == SUCCESS
    assert alter_table("ADD PRIMARY KEY (id)") == SUCCESS
    assert fetch_value(connection, "SELECT count(*) FROM scans") == WORKER_ROW_COUNT + 1
    run_command(cluster, "verify")


def test_zone_applies_once_every_node_is_upgraded(start_cluster):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(CREATE_SCANS, ADD_CHECK)

    def list_accepted_days(connection):
        connection.execute(SET_LOCAL_ZONE)
        days = []
        for day in (LOCAL_DAY, UTC_DAY):
            connection.execute("BEGIN")
            if try_execute(connection, format_insert(day, 1)).sqlstate == SUCCESS:
                days.append(day)
            connection.execute("ROLLBACK")
        return days

    upgrade_nodes(cluster, [0])
    upgraded = cluster.execute_setup(SET_LOCAL_ZONE, format_insert(UTC_DAY, 0))
    assert list_accepted_days(upgraded) == [UTC_DAY]
    assert list_accepted_days(cluster.open_connection(1)) == [UTC_DAY]
    upgrade_nodes(cluster, [1, 2])
    wait_for_latest_version(cluster)
    assert list_accepted_days(upgraded) == [LOCAL_DAY]
    upgraded.execute("ALTER TABLE scans ALTER scanned_at TYPE timestamptz(0)")
    run_command(cluster, "verify")
