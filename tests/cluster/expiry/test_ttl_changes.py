"""A change of ttl deletes no live row or index entry."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from node_operations import run_command
from outcomes import SUCCESS, fetch_value, try_execute
from release_upgrades import start_release, upgrade_with_full_stop
from sql_workloads import FEATURE_NOT_SUPPORTED, read_linearizable

RETYPE_TTL_COLUMN = "ALTER scanned_at TYPE timestamptz USING scanned_at AT TIME ZONE 'Asia/Tokyo'"


@pytest.mark.parametrize(
    "action_lists",
    [
        pytest.param([f"SET (ttl = '30 days'), {RETYPE_TTL_COLUMN}"], id="longer_ttl"),
        pytest.param([f"RESET (ttl), {RETYPE_TTL_COLUMN}"], id="reset_ttl"),
        pytest.param([f"SET (ttl_column = 'created_at'), {RETYPE_TTL_COLUMN}"], id="ttl_column"),
        pytest.param(["SET (ttl = '30 days')", RETYPE_TTL_COLUMN], id="control_two_statements"),
    ],
)
def test_retyping_with_ttl_change_keeps_rows(start_cluster, action_lists):
    """The conversion moves scanned_at back by 9 hours, which only the old ttl would expire."""
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, scanned_at timestamp, created_at timestamptz)"
        " WITH (ttl = '8 hours', ttl_column = 'scanned_at')",
        "INSERT INTO scans SELECT id, now(), now() FROM generate_series(1, 100) id",
    )
    for actions in action_lists:
        connection.execute(f"ALTER TABLE scans {actions}")
    assert fetch_value(connection, "SELECT count(*) FROM scans") == 100


@pytest.mark.parametrize(
    "delay_s", [pytest.param(3.5, id="long_block"), pytest.param(0, id="control_short_block")]
)
def test_first_ttl_keeps_row_inserted_before_commit(start_cluster, delay_s):
    cluster = start_cluster(node_count=1)
    migrator = cluster.execute_setup("CREATE TABLE sessions (id int PRIMARY KEY)")
    migrator.execute("BEGIN; ALTER TABLE sessions SET (ttl = '3 seconds')")
    time.sleep(delay_s)
    insert = "INSERT INTO sessions VALUES (1) RETURNING now() + interval '3 seconds'"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(fetch_value, cluster.open_connection(), insert)
        wait([future], timeout=1)
        migrator.execute("COMMIT")
    query = "SELECT count(*) = 1 OR clock_timestamp() >= %s FROM sessions"
    assert migrator.execute(query, [future.result()]).fetchone()[0]


@pytest.mark.parametrize(
    "clauses",
    [
        pytest.param(["SET (ttl = '1 day')", "SET (ttl_column = 'delivered_at')"], id="new_column"),
        pytest.param(["SET (ttl = '1 day')", "SET (ttl = '30 days')"], id="reverted_ttl"),
        pytest.param(["SET (ttl = '1 day'), SET (ttl_column = 'delivered_at')"], id="control"),
    ],
)
def test_uncommitted_ttl_setting_deletes_no_rows(start_cluster, clauses):
    """Every row is live under the options before the block and under those that it commits."""
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, created_at timestamptz,"
        " delivered_at timestamptz) WITH (ttl = '30 days', ttl_column = 'created_at')",
        "INSERT INTO parcels SELECT generate_series(1, 100), now() - interval '10 days', now()",
    )
    connection.execute("BEGIN")
    for clause in clauses:
        outcome = try_execute(connection, f"ALTER TABLE parcels {clause}")
        assert outcome.sqlstate in (SUCCESS, FEATURE_NOT_SUPPORTED), outcome
    connection.execute("COMMIT")
    assert fetch_value(connection, "SELECT count(*) FROM parcels") == 100


def test_ttl_set_by_previous_release_applies_after_upgrade(start_cluster):
    """The rows reach an age of 360 days after the upgrade, which is less than each final ttl."""
    cluster = start_release(start_cluster, 1, node_count=1)
    changes = {
        "extended": ("360 days", "SET (ttl = '10 years')"),
        "one_year": ("1 year", "SET (ttl = '1 year')"),
        "permanent": ("360 days", "RESET (ttl, ttl_column)"),
    }
    for table, (initial_ttl, action) in changes.items():
        cluster.execute_setup(
            f"CREATE TABLE {table} (id int PRIMARY KEY, scanned_at timestamptz)"
            f" WITH (ttl = '{initial_ttl}', ttl_column = 'scanned_at')",
            f"CREATE INDEX ON {table} (scanned_at)",
            f"INSERT INTO {table}"
            " SELECT generate_series(1, 100), now() - interval '360 days -25 seconds'",
            f"ALTER TABLE {table} {action}",
        )
    check_time = time.monotonic() + 37  # A deadline is rounded up by at most 10 s.
    upgrade_with_full_stop(cluster)
    time.sleep(max(0, check_time - time.monotonic()))
    for table in changes:
        assert read_linearizable(cluster, 0, f"SELECT count(*) FROM {table}") == [(100,)], table
    run_command(cluster, "verify")
