"""A ttl that the first release lengthened applies to existing rows after the upgrade."""

import time

import pytest
from node_operations import run_command
from outcomes import fetch_value, poll_until
from release_upgrades import start_old_cluster, upgrade_nodes
from sql_workloads import read_linearizable

INITIAL_TTL_S = 25


def test_lengthened_ttl_without_column_keeps_row_after_upgrade(start_cluster):
    cluster = start_old_cluster(start_cluster, node_count=1)
    cluster.execute_setup(
        f"CREATE TABLE sessions (id int PRIMARY KEY) WITH (ttl = '{INITIAL_TTL_S} seconds')",
        "INSERT INTO sessions VALUES (1)",
        "ALTER TABLE sessions SET (ttl = '1 day')",
    )
    check_time = time.monotonic() + INITIAL_TTL_S + 2
    upgrade_nodes(cluster, [0])
    connection = cluster.open_connection()
    connection.execute("SET quorate.read_consistency = 'linearizable'")
    query = "SELECT count(*) FROM sessions"
    assert fetch_value(connection, query) == 1, f"the upgrade took over {INITIAL_TTL_S=}"

    time.sleep(max(0, check_time - time.monotonic()))

    assert fetch_value(connection, query) == 1


def test_upgrade_gives_each_row_the_deadline_of_its_current_ttl(start_cluster):
    """No row lives longer either, whether its table's ttl or only its comment has changed."""
    new_ttl_s = INITIAL_TTL_S + 15
    lengthen = f"SET (ttl = '{new_ttl_s} s')"
    cluster = start_old_cluster(start_cluster, node_count=1)
    connection = cluster.open_connection()
    for table in ("lengthened", "one_block", "commented"):
        connection.execute(
            f"CREATE TABLE {table} (id int PRIMARY KEY, code int UNIQUE)"
            f" WITH (ttl = '{INITIAL_TTL_S} s')"
        )
    for key in range(20):
        for table in ("lengthened", "commented"):
            connection.execute(f"INSERT INTO {table} VALUES ({key}, {key})")
    connection.execute(f"INSERT INTO one_block VALUES (1, 1); ALTER TABLE one_block {lengthen}")
    write_time = time.monotonic()
    time.sleep(3)
    connection.execute(f"ALTER TABLE lengthened {lengthen}; COMMENT ON TABLE commented IS 'a'")
    upgrade_nodes(cluster, [0])

    def count_rows_at(age_s, table):
        time.sleep(max(0, write_time + age_s - time.monotonic()))
        return read_linearizable(cluster, 0, f"SELECT count(*) FROM {table}")[0][0]

    assert count_rows_at(INITIAL_TTL_S + 1, "commented") == 0
    assert count_rows_at(INITIAL_TTL_S + 1, "lengthened") == 20
    assert count_rows_at(INITIAL_TTL_S + 1, "one_block") == 1
    run_command(cluster, "verify")
    assert count_rows_at(new_ttl_s + 2, "lengthened") == 0


@pytest.mark.known_bug("only the log has the time at which a row was written")
def test_lengthened_ttl_keeps_row_whose_commit_has_left_the_log(start_cluster):
    cluster = start_old_cluster(start_cluster, node_count=1, log_retention_size="1MiB")
    connection = cluster.execute_setup(
        "CREATE TABLE padding (value text)",
        f"CREATE TABLE sessions (id int PRIMARY KEY) WITH (ttl = '{INITIAL_TTL_S} seconds')",
        "INSERT INTO sessions VALUES (1)",
    )
    check_time = time.monotonic() + INITIAL_TTL_S + 2
    first_segment_path = min(cluster.directory.glob("data/*/log/*.segment"))

    def write_until_evicted():
        connection.execute(
            "INSERT INTO padding SELECT repeat('x', 9999) FROM generate_series(1, 999)"
        )
        return not first_segment_path.exists()

    assert poll_until(write_until_evicted, 60)
    connection.execute("ALTER TABLE sessions SET (ttl = '1 day')")
    upgrade_nodes(cluster, [0])
    time.sleep(max(0, check_time - time.monotonic()))

    assert read_linearizable(cluster, 0, "SELECT count(*) FROM sessions") == [(1,)]


@pytest.mark.known_bug("a row expires until the repair pass has reached it", strict=False)
def test_lengthened_ttl_with_column_keeps_row_during_upgrade(start_cluster):
    cluster = start_old_cluster(start_cluster)
    cluster.execute_setup(
        "CREATE TABLE sessions (id int PRIMARY KEY, start_time timestamptz)"
        f" WITH (ttl = '{INITIAL_TTL_S} seconds', ttl_column = 'start_time')",
        "INSERT INTO sessions VALUES (1, now())",
        "ALTER TABLE sessions SET (ttl = '1 day')",
    )
    check_time = time.monotonic() + INITIAL_TTL_S + 2
    upgrade_nodes(cluster, [0])
    time.sleep(max(0, check_time - time.monotonic()))
    connection = cluster.open_connection()
    connection.execute("SET quorate.read_consistency = 'linearizable'")

    assert fetch_value(connection, "SELECT count(*) FROM sessions") == 1


@pytest.mark.known_bug("the upgrade shortens no deadline")
def test_shortened_ttl_expires_row_after_upgrade(start_cluster):
    cluster = start_old_cluster(start_cluster, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE sessions (id int PRIMARY KEY) WITH (ttl = '1 day')",
        "INSERT INTO sessions VALUES (1)",
        "ALTER TABLE sessions SET (ttl = '1 second')",
    )
    upgrade_nodes(cluster, [0])

    assert poll_until(lambda: not read_linearizable(cluster, 0, "SELECT id FROM sessions"), 10)
