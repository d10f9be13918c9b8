"""Sequences with one OID draw from separate blocks."""

import pytest
from outcomes import fetch_value


def fetch_interleaved_values(connections, query):
    """Returns the list of each connection's results."""
    rounds = [[fetch_value(connection, query) for connection in connections] for _ in range(4)]
    return [list(values) for values in zip(*rounds, strict=True)]


@pytest.mark.parametrize("persistence", ["TEMPORARY", ""], ids=["temporary", "permanent"])
def test_concurrent_new_tables_have_no_gaps(start_cluster, persistence):
    cluster = start_cluster(node_count=1)
    creation = f"CREATE {persistence} TABLE staged (id serial)"
    insertion = "INSERT INTO staged SELECT FROM generate_series(1, 2)"
    blocks = [cluster.execute_setup("BEGIN", creation, insertion) for _ in range(2)]
    query = "INSERT INTO staged DEFAULT VALUES RETURNING id"
    assert fetch_interleaved_values(blocks, query) == [[3, 4, 5, 6]] * 2


def test_uncommitted_restart_causes_no_gaps(start_cluster):
    cluster = start_cluster(node_count=1)
    query = "SELECT nextval('labels')"
    client = cluster.execute_setup("CREATE SEQUENCE labels", query, query)
    block = cluster.execute_setup("BEGIN", "ALTER SEQUENCE labels RESTART 100")
    values = fetch_interleaved_values([client, block], query)
    assert values == [[3, 4, 5, 6], [100, 101, 102, 103]]
    block.execute("COMMIT")
    assert fetch_value(client, query) == 104


def test_evicted_block_repeats_no_value(start_cluster):
    cluster = start_cluster(node_count=1)
    query = "SELECT nextval('labels')"
    client = cluster.execute_setup("CREATE SEQUENCE labels", query, query)
    for _ in range(70):
        client.execute(f"BEGIN; ALTER SEQUENCE labels RESTART; {query}; ROLLBACK")
    assert fetch_value(client, query) > 2
