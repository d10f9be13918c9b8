"""No value leaves its row while a node of the previous release may read it."""

import contextlib

import psycopg
from cluster import wait_until
from mixed_releases import start_sequencer_and_learner


def test_values_become_external_only_after_the_upgrade(create_cluster):
    cluster = create_cluster(node_count=2)
    upgraded, earlier = start_sequencer_and_learner(cluster, is_sequencer_upgraded=True)
    upgraded.execute_sql(
        "CREATE TABLE t (id int PRIMARY KEY, n int, body text, note text, dropped text);"
        "ALTER TABLE t ALTER note SET STORAGE EXTERNAL, DROP dropped;"
        "INSERT INTO t VALUES (1, 0, repeat('x', 50000), 'note')"
    )
    query = "SELECT body, note FROM t"
    assert earlier.execute_sql(query) == [("x" * 50000, "note")]
    storage_query = (
        "SELECT attstorage FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'note'"
    )
    assert upgraded.execute_sql(storage_query) == [("x",)]

    earlier.stop_process()
    cluster.start_nodes()
    wait_until(lambda: upgraded.get_status()["cluster_version"] == 6, "the upgrade completes")

    upgraded.execute_sql("ALTER TABLE t ALTER note SET STORAGE EXTERNAL")
    assert earlier.execute_sql(storage_query) == [("e",)]
    for _ in range(2):
        upgraded.execute_sql("UPDATE t SET n = n + 1")
        assert earlier.execute_sql(query) == [("x" * 50000, "note")]
    cluster.verify_data()


def test_column_that_is_dropped_during_the_upgrade_leaves_no_values(create_cluster):
    cluster = create_cluster(node_count=2)
    upgraded, earlier = start_sequencer_and_learner(cluster, is_sequencer_upgraded=True)
    upgraded.execute_sql("CREATE TABLE t (id int PRIMARY KEY, body text)")
    with upgraded.open_connection() as migration:
        migration.execute("BEGIN; ALTER TABLE t DROP body")
        earlier.stop_process()
        cluster.start_nodes()
        wait_until(lambda: upgraded.get_status()["cluster_version"] == 6, "the upgrade completes")
        upgraded.execute_sql("INSERT INTO t VALUES (1, repeat('x', 50000))")
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            migration.execute("COMMIT")
    upgraded.execute_sql("ALTER TABLE t DROP IF EXISTS body; DELETE FROM t")
    cluster.verify_data()
