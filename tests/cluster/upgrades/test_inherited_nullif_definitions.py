"""Definitions over NULLIF(date, timestamp) keep working for the statements that used them."""

import pytest
from outcomes import SUCCESS, try_execute
from release_upgrades import LAST_TEXT_RELEASE, start_release, upgrade_with_full_stop
from sql_workloads import fetch_rows

DAY_TYPES = pytest.mark.parametrize("day_type", ["date", "timestamp"], ids=["date", "control"])
SCHEMA = """CREATE TABLE scans (day {}, at timestamp);
    CREATE UNIQUE INDEX scan_days ON scans (nullif(day, at));
    INSERT INTO scans SELECT date '2000-01-01' + n, 'epoch' FROM generate_series(1, 5000) n"""


@DAY_TYPES
def test_index_of_earlier_release_is_used_after_upgrade(start_cluster, day_type):
    cluster = start_release(start_cluster, 2, node_count=1)
    query = "EXPLAIN SELECT * FROM scans WHERE nullif(day, at) = timestamp '2000-01-05'"
    assert "scan_days" in str(fetch_rows(cluster.execute_setup(SCHEMA.format(day_type)), query))
    upgrade_with_full_stop(cluster)
    assert "scan_days" in str(fetch_rows(cluster.open_connection(), query))


@DAY_TYPES
def test_index_of_earlier_release_is_arbiter_after_upgrade(start_cluster, day_type):
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE, node_count=1)
    cluster.execute_setup(SCHEMA.format(day_type))
    upgrade_with_full_stop(cluster)
    upsert = "INSERT INTO scans VALUES ('2000-01-02', 'epoch') ON CONFLICT (nullif(day, at))"
    outcome = cluster.try_execute(0, f"{upsert} DO NOTHING")
    assert outcome.sqlstate == SUCCESS, outcome


@DAY_TYPES
def test_view_of_earlier_release_is_replaced_by_same_text(start_cluster, day_type):
    cluster = start_release(start_cluster, 2, node_count=1)
    statement = "CREATE OR REPLACE VIEW days AS SELECT nullif(day, at) AS day FROM scans"
    cluster.execute_setup(SCHEMA.format(day_type), statement, statement)
    upgrade_with_full_stop(cluster)
    outcome = try_execute(cluster.open_connection(), statement)
    assert outcome.sqlstate == SUCCESS, outcome
