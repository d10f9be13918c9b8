"""A node of the previous release does not download snapshots for ever."""

import pytest
from cluster import BINARY_DIRECTORY
from node_operations import signal_until_exit, start_node, wait_until_synced
from outcomes import poll_until
from release_upgrades import get_old_binary_directory, start_old_cluster, upgrade_nodes


@pytest.mark.known_bug("the old node rejects each snapshot", strict=False)
@pytest.mark.parametrize("runs_old_release", [True, False], ids=["old_joiner", "control"])
def test_last_old_node_does_not_repeat_snapshot_transfer(start_cluster, runs_old_release):
    """The joiner may sync, exit or be refused, but must not download snapshots indefinitely."""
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
    start_node(cluster, 2, get_old_binary_directory() if runs_old_release else BINARY_DIRECTORY)
    is_synced = wait_until_synced(cluster, [2], timeout_s=30)
    donated_byte_count = sum(cluster.get_status(node)["donated_byte_count"] for node in (0, 1))
    storage_byte_count = cluster.get_status(0)["storage_byte_count"]
    assert is_synced or donated_byte_count < 8 * storage_byte_count
