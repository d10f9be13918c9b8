"""A constraint or index that never takes effect neither changes nor skips any row."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute

ROW_COUNT = 1_000_000
INSERT_DUPLICATE = "INSERT INTO parcels VALUES (0, 5) ON CONFLICT DO NOTHING"


def write_during_foreign_key_validation(start_cluster, action, write, last_depot_id):
    """Returns the SQLSTATEs of the change and the write, and the count of depot 2's parcels."""
    cluster = start_cluster()
    migration = cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY)",
        "INSERT INTO depots VALUES (1), (2)",
        "CREATE TABLE parcels (id int PRIMARY KEY, depot_id int)",
        f"INSERT INTO parcels SELECT generate_series(1, {ROW_COUNT}), 1",
        f"INSERT INTO parcels VALUES (-1, 2), (-2, 2), ({ROW_COUNT + 1}, {last_depot_id})",
        "CREATE INDEX ON parcels (depot_id)",
    )
    writer = cluster.open_connection(2)
    writer.execute("SET quorate.read_consistency = 'linearizable'")
    statement = f"ALTER TABLE parcels ADD FOREIGN KEY (depot_id) REFERENCES depots {action}"
    query = "SELECT count(*) FROM pg_constraint WHERE contype = 'f'"
    with ThreadPoolExecutor(1) as executor:
        change = executor.submit(try_execute, migration, statement)
        while not change.done() and fetch_value(writer, query) == 0:
            pass
        outcome = try_execute(writer, write)
    parcel_count = fetch_value(writer, "SELECT count(*) FROM parcels WHERE depot_id = 2")
    return change.result().sqlstate, outcome.sqlstate, parcel_count


@pytest.mark.parametrize(
    ("action", "write"),
    [
        pytest.param("ON DELETE CASCADE", "DELETE FROM depots WHERE id = 2", id="cascade"),
        pytest.param("ON UPDATE SET NULL", "UPDATE depots SET id = 3 WHERE id = 2", id="set_null"),
        pytest.param("", "TRUNCATE depots CASCADE", id="truncate"),
    ],
)
def test_failed_foreign_key_changes_no_row(start_cluster, action, write):
    result = write_during_foreign_key_validation(start_cluster, action, write, last_depot_id=99)
    assert result == ("23503", SUCCESS, 2)


def test_delete_cascades_once_foreign_key_is_complete(start_cluster):
    result = write_during_foreign_key_validation(
        start_cluster, "ON DELETE CASCADE", "DELETE FROM depots WHERE id = 2", last_depot_id=1
    )
    assert result == (SUCCESS, SUCCESS, 0)


def start_uncommitted_index(start_cluster):
    cluster = start_cluster(node_count=1)
    migration = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, code int)",
        "INSERT INTO parcels SELECT i, i FROM generate_series(1, 200000) i",
        "BEGIN",
        "CREATE UNIQUE INDEX ON parcels (code)",
    )
    return cluster, migration


@pytest.mark.parametrize(("ending", "expected_count"), [("ROLLBACK", 1), ("COMMIT", 0)])
def test_do_nothing_waits_for_uncommitted_index(start_cluster, ending, expected_count):
    cluster, migration = start_uncommitted_index(start_cluster)
    observer = cluster.open_connection()
    waiter_query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
    with ThreadPoolExecutor(1) as executor:
        insert = executor.submit(try_execute, cluster.open_connection(), INSERT_DUPLICATE)
        poll_until(lambda: insert.done() or fetch_value(observer, waiter_query) == 1, 30)
        migration.execute(ending)
    assert insert.result().sqlstate == SUCCESS, insert.result()
    assert fetch_value(observer, "SELECT count(*) FROM parcels WHERE id = 0") == expected_count


def test_wait_for_uncommitted_index_is_limited(start_cluster):
    cluster, _ = start_uncommitted_index(start_cluster)
    expected_sqlstates = {
        f"SET lock_timeout = '100ms'; {INSERT_DUPLICATE}": "55P03",
        f"SET statement_timeout = '100ms'; {INSERT_DUPLICATE}": "57014",
        f"SELECT pg_advisory_xact_lock(1); {INSERT_DUPLICATE}": "55P03",
        "INSERT INTO parcels VALUES (5, 6), (0, 0) ON CONFLICT DO NOTHING": SUCCESS,
    }
    for statement, sqlstate in expected_sqlstates.items():
        assert try_execute(cluster.open_connection(), statement).sqlstate == sqlstate, statement
