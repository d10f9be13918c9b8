"""A node that was away for longer than the log receives only the table files written since."""

import os

import pytest
from cluster import get_release_directory, run_program, wait_until
from disk_damage import flip_bit

MEBIBYTE = 1 << 20
ARCHIVE_SIZE = 48 * MEBIBYTE
SETTINGS = {"memory_budget": "256MiB", "log_retention_size": "1MiB"}
INCREMENTAL_MESSAGE = "the snapshot is incremental"
DIGEST_QUERY = "SELECT count(*), md5(string_agg(id || md5(body), ',' ORDER BY id)) FROM archive"


def load_archive(node):
    with node.open_connection() as connection:
        connection.execute("CREATE TABLE archive (id serial PRIMARY KEY, body bytea)")
        connection.execute("CREATE TABLE scratch (id int PRIMARY KEY, body bytea)")
        for _ in range(ARCHIVE_SIZE // MEBIBYTE):
            rows = [os.urandom(MEBIBYTE // 16) for _ in range(16)]
            connection.execute("INSERT INTO archive (body) SELECT unnest(%b::bytea[])", [rows])


def evict_missed_entries(nodes):
    """Replaces one row until no log of `nodes` has their present last entry."""
    upsert = "INSERT INTO scratch VALUES (1, %b) ON CONFLICT(id) DO UPDATE SET body = excluded.body"
    sequence_number = max(node.get_status()["durable_sequence_number"] for node in nodes)
    with nodes[0].open_connection() as connection:
        for _ in range(96):
            connection.execute(upsert, [os.urandom(MEBIBYTE)])

        # A fetch at the cluster's start pins the log for 30 s.
        def has_evicted():
            connection.execute(upsert, [os.urandom(MEBIBYTE // 16)])
            statuses = [node.get_status() for node in nodes]
            return all(
                each["first_retained_sequence_number"] > sequence_number for each in statuses
            )

        wait_until(has_evicted, "the logs have evicted the missed entries")


def stop_joiner(cluster):
    """Returns the donors and the joiner, which has flushed all that the donors have."""
    *donors, joiner = cluster.nodes
    evict_missed_entries(cluster.nodes)
    cluster.verify_data()
    joiner.stop_process()
    return donors, joiner


def rejoin(cluster, joiner):
    """Returns the size of the transfer."""
    cluster.start_nodes([joiner])
    transfer = joiner.get_status()["last_transfer"]
    assert transfer["kind"] == "snapshot"
    assert joiner.execute_sql(DIGEST_QUERY) == cluster.nodes[0].execute_sql(DIGEST_QUERY)
    cluster.verify_data()
    wait_until(
        lambda: not list(cluster.directory.glob("data/*/storage/temporary-*")),
        "the checkpoints and the combination are removed",
    )
    return transfer["byte_count"]


def test_removals_and_ttl_changes_reach_the_joiner(create_cluster):
    cluster = create_cluster(node_count=3, settings=SETTINGS).initialize_cluster()
    node = cluster.nodes[0]
    for table in ("dropped", "truncated", "shortened", "extended"):
        node.execute_sql(f"CREATE TABLE {table} (id int PRIMARY KEY) WITH (ttl = '1 hour')")
        node.execute_sql(f"INSERT INTO {table} SELECT generate_series(1, 50000)")
    load_archive(node)
    donors, joiner = stop_joiner(cluster)
    for statement in (
        "DROP TABLE dropped",
        "TRUNCATE truncated",
        "ALTER TABLE shortened SET (ttl = '1 second')",
        "ALTER TABLE extended SET (ttl = '1 day')",
        "DELETE FROM extended WHERE id > 10",
        "DELETE FROM archive WHERE id < 4",
        "UPDATE archive SET body = 'new' WHERE id = 5",
    ):
        node.execute_sql(statement)
    wait_until(lambda: node.execute_sql("SELECT count(*) FROM shortened") == [(0,)], "rows expire")
    node.execute_sql("ALTER TABLE shortened SET (ttl = '1 day')")
    evict_missed_entries(donors)

    assert rejoin(cluster, joiner) < ARCHIVE_SIZE
    assert "snapshot transfer failed" not in joiner.read_log()
    for table, expected_count in (("truncated", 0), ("shortened", 0), ("extended", 10)):
        assert joiner.execute_sql(f"SELECT count(*) FROM {table}") == [(expected_count,)]


def damage_kept_files(node):
    paths = list(node.data_directory.glob("storage/database-*/*.table"))
    for path in paths:
        if path.stat().st_size > MEBIBYTE:
            flip_bit(path, MEBIBYTE // 2)
    return paths


def add_stray_row(node):
    run_program("insert_stray_row", node.data_directory / "storage")


@pytest.mark.parametrize(
    ("change_storage", "expected_error"),
    [(add_stray_row, "but the donor's have"), (damage_kept_files, "")],
)
def test_a_wrong_copy_takes_a_full_snapshot(create_cluster, change_storage, expected_error):
    cluster = create_cluster(node_count=3, settings=SETTINGS).initialize_cluster()
    load_archive(cluster.nodes[0])
    donors, joiner = stop_joiner(cluster)
    change_storage(joiner)
    evict_missed_entries(donors)

    assert rejoin(cluster, joiner) > ARCHIVE_SIZE
    assert expected_error in joiner.read_log()
    assert joiner.read_log().count("snapshot installed") == 1


def test_snapshots_are_full_during_an_upgrade(create_cluster):
    cluster = create_cluster(node_count=3, settings=SETTINGS)
    current_directory = cluster.binary_directory
    cluster.binary_directory = get_release_directory(5)
    load_archive(cluster.initialize_cluster().nodes[0])
    donors, joiner = stop_joiner(cluster)
    evict_missed_entries(donors)
    cluster.binary_directory = current_directory

    assert rejoin(cluster, joiner) > ARCHIVE_SIZE
    assert INCREMENTAL_MESSAGE not in joiner.read_log()
