"""Starts clusters of the second release."""

import shutil
import subprocess

from cluster import get_release_directory
from node_operations import restart_until_synced
from outcomes import poll_until


def start_second_release_nodes(cluster):
    binary_path = get_release_directory(2) / "quorate"
    command = [binary_path, "dev", "up", "--directory", cluster.directory]
    subprocess.run(command, check=True, capture_output=True)


def start_second_release(start_cluster, **options):
    """Returns an empty cluster in which every node runs the second release."""
    cluster = start_cluster(**options)
    cluster.run_dev("down")
    shutil.rmtree(cluster.directory / "data")
    start_second_release_nodes(cluster)
    return cluster


def upgrade_to_version_3(cluster):
    for node in range(len(cluster.nodes)):
        restart_until_synced(cluster, node)
    assert poll_until(lambda: cluster.get_status(0)["cluster_version"] >= 3, 30)
