"""A subscription whose connection string names every node of its source."""

import os
import shutil

import pytest
from cluster import wait_until


@pytest.mark.known_bug("a subscription retries only the first host that accepts its connection")
@pytest.mark.parametrize("first_index", [0, 1], ids=["replaced first", "control"])
def test_subscription_skips_a_node_that_lacks_its_position(create_cluster, first_index):
    source = create_cluster(node_count=3, settings={"log_retention_size": "16MiB"})
    replaced, writer, _ = source.initialize_cluster().nodes
    (target,) = create_cluster(node_count=1).initialize_cluster().nodes
    writer.execute_sql("CREATE TABLE padding (payload bytea)")
    for _ in range(24):
        writer.execute_sql("INSERT INTO padding VALUES (%b)", [os.urandom(4 << 20)])
    # A restart flushes the storage, which permits the eviction.
    for node in source.nodes:
        node.stop_process()
        source.start_nodes()
    wait_until(
        lambda: all(
            node.get_status()["first_retained_sequence_number"] > 1 for node in source.nodes
        ),
        "every node evicts its first segment",
    )
    for node in (writer, target):
        node.execute_sql("CREATE TABLE parcels (id int PRIMARY KEY)")
    writer.execute_sql("CREATE PUBLICATION feed FOR TABLE parcels")
    nodes = source.nodes[first_index:] + source.nodes[:first_index]
    address = writer.get_connection_string(
        host=",".join(node.host for node in nodes),
        port=",".join(str(node.sql_port) for node in nodes),
    )
    target.execute_sql(f"CREATE SUBSCRIPTION feed CONNECTION '{address}' PUBLICATION feed")
    writer.execute_sql("INSERT INTO parcels VALUES (1)")
    wait_until(lambda: target.execute_sql("TABLE parcels"), "the first row arrives")

    target.kill_process()
    writer.execute_sql("INSERT INTO parcels VALUES (2)")
    replaced.kill_process()
    shutil.rmtree(replaced.data_directory)
    source.start_nodes()
    assert replaced.get_status()["last_transfer"]["kind"] == "snapshot"
    target.cluster.start_nodes()

    def has_second_row():
        return len(target.execute_sql("TABLE parcels")) == 2

    wait_until(
        lambda: has_second_row() or target.read_log().count("sqlstate=55000") >= 3,
        "the second row arrives, or three attempts fail",
    )
    assert has_second_row()
