"""Starts clusters of the first release, and upgrades their nodes."""

import shutil
import subprocess

from cluster import get_release_directory
from node_operations import restart_until_synced
from outcomes import poll_until


def get_old_binary_directory():
    """Returns the programs of the first release, which .ci/run builds."""
    return get_release_directory(1)


def start_old_cluster(start_cluster, **options):
    """Returns an empty cluster in which every node runs the previous release."""
    old_binary_path = get_old_binary_directory() / "quorate"
    cluster = start_cluster(**options)
    cluster.run_dev("down")
    shutil.rmtree(cluster.directory / "data")
    command = [old_binary_path, "dev", "up", "--directory", cluster.directory]
    subprocess.run(command, check=True, capture_output=True)
    return cluster


def upgrade_nodes(cluster, nodes):
    for node in nodes:
        restart_until_synced(cluster, node)
    if len(nodes) == len(cluster.nodes):
        assert poll_until(
            lambda: all(cluster.get_status(node)["cluster_version"] >= 2 for node in nodes), 30
        )
