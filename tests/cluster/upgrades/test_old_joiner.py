"""A node of the previous release does not download snapshots for ever."""

from node_operations import get_log_path, signal_until_exit, start_node, wait_until_synced
from outcomes import poll_until
from release_upgrades import get_old_binary_directory, start_old_cluster, upgrade_nodes


def test_last_old_node_does_not_repeat_snapshot_transfer(start_cluster):
    """The donors refuse the snapshot, and the node syncs once it is upgraded."""
    cluster = start_old_cluster(start_cluster, log_retention_size="1MiB")
    cluster.execute_setup("CREATE TABLE labels (id int PRIMARY KEY, image text)")
    upgrade_nodes(cluster, [0, 1])
    signal_until_exit(cluster, 2)
    connection = cluster.open_connection()
    connection.execute("INSERT INTO labels SELECT generate_series(1, 10)")
    for _ in range(150):  # More than two log segments of 64 MiB.
        connection.execute("UPDATE labels SET image = repeat(md5(random()::text), 3200)")
    field = "first_retained_sequence_number"
    assert poll_until(lambda: min(cluster.get_status(node)[field] for node in (0, 1)) > 1, 60)
    start_node(cluster, 2, get_old_binary_directory())

    def has_refused(node):
        return "upgrade the node: joiner=" in get_log_path(cluster, node).read_text()

    assert poll_until(lambda: has_refused(0) and has_refused(1), 60)
    assert "DATA_LOSS" not in get_log_path(cluster, 2).read_text()
    signal_until_exit(cluster, 2)
    start_node(cluster, 2)
    assert wait_until_synced(cluster, [2], timeout_s=60)
