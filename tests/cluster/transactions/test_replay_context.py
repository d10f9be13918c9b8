"""A replay runs with the state of the client's session and node."""

import pytest
from outcomes import fetch_value, try_execute
from sql_workloads import execute_concurrently


@pytest.mark.parametrize(
    "other_id", [pytest.param(1, id="conflict"), pytest.param(2, id="control")]
)
def test_replayed_statement_reads_the_connected_node_as_local(start_cluster, other_id):
    cluster = start_cluster()
    other_connection = cluster.execute_setup(
        "CREATE TABLE trailers (id int PRIMARY KEY, scan_count int, last_site text)",
        "INSERT INTO trailers VALUES (1, 0, NULL), (2, 0, NULL)",
    )
    follower = next(node for node in range(3) if not cluster.get_status(node)["is_sequencer"])
    connection = cluster.open_connection(follower)
    execute_concurrently(
        connection,
        "UPDATE trailers SET scan_count = scan_count + 1,"
        " last_site = (SELECT site FROM quorate.nodes WHERE is_local) WHERE id = 1",
        other_connection,
        f"UPDATE trailers SET scan_count = scan_count + 1 WHERE id = {other_id}",
    )
    stored_site = fetch_value(connection, "SELECT last_site FROM trailers WHERE id = 1")
    assert stored_site == cluster.nodes[follower]["site"]


@pytest.mark.parametrize("timing", ["DEFERRED", pytest.param("IMMEDIATE", id="control")])
def test_replay_obeys_set_constraints_immediate(start_cluster, timing):
    cluster = start_cluster(node_count=1)
    other_connection = cluster.execute_setup(
        "CREATE TABLE lanes (id int PRIMARY KEY)",
        "CREATE TABLE parcels (id int PRIMARY KEY,"
        f" lane_id int REFERENCES lanes DEFERRABLE INITIALLY {timing})",
        "INSERT INTO lanes VALUES (1), (2); INSERT INTO parcels VALUES (1, 1)",
    )
    connection = cluster.open_connection()
    connection.execute("SET quorate.replay_transactions = on")
    connection.execute("BEGIN; SET CONSTRAINTS ALL IMMEDIATE")
    connection.execute("UPDATE parcels SET lane_id = lane_id + 1 WHERE id = 1")
    connection.execute("UPDATE parcels SET lane_id = lane_id - 1 WHERE id = 1")
    # After this, the block's first update would reference the missing lane 3.
    other_connection.execute("UPDATE parcels SET lane_id = 2")
    assert try_execute(connection, "COMMIT").sqlstate == "40001"
