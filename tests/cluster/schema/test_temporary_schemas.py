"""Temporary objects belong to one session, and end with it."""

from cluster import wait_until

SCHEMA_COUNT_QUERY = "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'pg_temp_%'"


def test_node_drops_only_the_schemas_of_ended_sessions(cluster):
    first_node, second_node, _ = cluster.nodes
    survivor, closed, crashed = connections = [
        node.open_connection() for node in (first_node, first_node, second_node)
    ]
    for index, connection in enumerate(connections):
        connection.execute(f"CREATE TEMP TABLE own AS SELECT {index} AS value")
    survivor.execute("SET quorate.read_consistency = linearizable")

    def count_schemas():
        return survivor.execute(SCHEMA_COUNT_QUERY).fetchone()[0]

    assert count_schemas() == 3
    assert [each.execute("TABLE own").fetchone()[0] for each in connections] == [0, 1, 2]
    closed.close()
    wait_until(lambda: count_schemas() == 2, "the removal after a disconnection")
    second_node.kill_process()
    crashed.close()
    cluster.start_nodes([second_node])
    cluster.wait_until_synced()
    wait_until(lambda: count_schemas() == 1, "the removal after a restart")
    assert survivor.execute("TABLE own").fetchall() == [(0,)]
    survivor.close()
