"""A subscription whose connection string names every node of its source."""

import os
import shutil

from cluster import wait_until


def test_replaced_node_serves_a_slot_from_the_log_of_a_peer(create_cluster):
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
    address = writer.get_connection_string(
        host=",".join(node.host for node in source.nodes),
        port=",".join(str(node.sql_port) for node in source.nodes),
    )
    target.execute_sql(f"CREATE SUBSCRIPTION feed CONNECTION '{address}' PUBLICATION feed")
    writer.execute_sql("INSERT INTO parcels VALUES (1)")
    wait_until(lambda: target.execute_sql("TABLE parcels"), "the first row arrives")

    target.kill_process()
    writer.execute_sql("INSERT INTO parcels VALUES (2)")
    # A staged commit, whose records need several replies.
    writer.execute_sql("INSERT INTO parcels SELECT generate_series(3, 99990)")
    # These follow it in the same reply.
    for key in range(99991, 100001):
        writer.execute_sql("INSERT INTO parcels VALUES (%s)", [key])
    replaced.kill_process()
    shutil.rmtree(replaced.data_directory)
    source.start_nodes()
    assert replaced.get_status()["last_transfer"]["kind"] == "snapshot"
    assert replaced.execute_sql("SELECT wal_status FROM pg_replication_slots") == [("reserved",)]
    query = (
        "SELECT count(*), md5(string_agg(lsn::text || data::text, '')) FROM "
        "pg_logical_slot_peek_binary_changes('feed', NULL, NULL, 'proto_version', '1', "
        "'publication_names', 'feed')"
    )
    assert replaced.execute_sql(query) == writer.execute_sql(query)
    target.cluster.start_nodes()
    wait_until(
        lambda: target.execute_sql("SELECT count(*) FROM parcels") == [(100000,)], "all rows arrive"
    )
    assert replaced.execute_sql("SELECT count(*) FROM pg_stat_replication") == [(1,)]
    assert "sqlstate=55000" not in target.read_log()
