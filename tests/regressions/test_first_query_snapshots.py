"""A block's snapshot is that of its first query, also after statements that read no rows."""

import pytest
from outcomes import fetch_value


@pytest.mark.parametrize("consistency", ["linearizable", "prefix"])
def test_first_query_sees_acknowledged_commit(start_cluster, consistency):
    cluster = start_cluster(node_count=3 if consistency == "linearizable" else 1)
    reader = cluster.execute_setup(
        "CREATE TABLE scans (id int); CREATE TABLE depots (id int)",
        f"SET quorate.read_consistency = '{consistency}'",
    )
    writer = cluster.open_connection(len(cluster.nodes) - 1)
    for index, statement in enumerate(
        ["SET CONSTRAINTS ALL DEFERRED", "LOCK depots IN ACCESS SHARE MODE", "LOCK depots"]
    ):
        reader.execute(f"BEGIN; {statement}")
        for _ in range(2):
            writer.execute("INSERT INTO scans VALUES (1)")
            assert fetch_value(reader, "SELECT count(*) FROM scans") == 2 * index + 1, statement
        reader.execute("ROLLBACK")
