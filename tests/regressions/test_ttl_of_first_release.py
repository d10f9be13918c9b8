"""A ttl that the first release lengthened applies to existing rows after the upgrade."""

import time

import pytest
from outcomes import fetch_value
from release_upgrades import start_old_cluster, upgrade_nodes

INITIAL_TTL_S = 15


@pytest.mark.known_bug("rows without a ttl_column keep their original deadline", strict=False)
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
