"""Starts DevClusters of earlier releases, and upgrades them.

A release is identified by its number in tools/build-release, which is also its cluster version.
"""

import shutil
import subprocess

from cluster import BINARY_DIRECTORY, get_release_directory
from node_operations import get_log_path, restart_until_synced
from outcomes import poll_until
from sql_workloads import load_keyed_rows

# The oldest release whose nodes can run beside those of this one.
PREVIOUS_RELEASE = 5
# The last release that stores definitions as SQL text.
LAST_TEXT_RELEASE = 3
LATEST_CLUSTER_VERSION = 6
MAX_LOAD_COUNT = 8


def start_stopped_nodes(cluster, release=None):
    """Starts the nodes with the program of `release`, or by default of this release."""
    binary_directory = get_release_directory(release) if release else BINARY_DIRECTORY
    command = [binary_directory / "quorate", "dev", "up", "--directory", cluster.directory]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    # Earlier releases do not always report or raise the version.
    if release is not None and release >= LAST_TEXT_RELEASE:
        wait_for_version(cluster, release)


def back_up_with_release(cluster, release, directory, node=0):
    command = [get_release_directory(release) / "quorate", "backup", "--directory", directory]
    command += ["--config", cluster.config_path, "--node", cluster.nodes[node]["name"]]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def start_release(start_cluster, release, **options):
    """Returns an empty cluster in which every node runs `release`."""
    get_release_directory(release)
    cluster = start_cluster(**options)
    cluster.run_dev("down")
    shutil.rmtree(cluster.directory / "data")
    start_stopped_nodes(cluster, release)
    return cluster


def wait_for_version(cluster, version):
    def has_version(node):
        return cluster.get_status(node).get("cluster_version", 0) >= version

    assert poll_until(lambda: all(map(has_version, range(len(cluster.nodes)))), 30)


def wait_for_latest_version(cluster):
    wait_for_version(cluster, LATEST_CLUSTER_VERSION)


def upgrade_nodes(cluster, nodes):
    """Restarts `nodes` of PREVIOUS_RELEASE on this release, one at a time."""
    for node in nodes:
        restart_until_synced(cluster, node)
    if len(nodes) == len(cluster.nodes):
        wait_for_latest_version(cluster)


def upgrade_with_full_stop(cluster):
    """Stops all nodes, of any release, and starts them on this one."""
    cluster.run_dev("down")
    start_stopped_nodes(cluster)
    wait_for_latest_version(cluster)


def wait_for_log_message(cluster, node, message):
    """Waits until the running process of `node` has logged `message`."""

    def is_logged():
        log_text = get_log_path(cluster, node).read_text()
        return message in log_text.rpartition("starting: version=")[2]

    assert poll_until(is_logged, 120)


def wait_until_verified(cluster, node=0):
    """Also accepts the message with which release 0.3.0 ends its own pass."""
    wait_for_log_message(cluster, node, "no table is left")


def wait_until_converted(cluster, node=0):
    wait_for_log_message(cluster, node, "no definition is left to convert")


def wait_for_version_5_rules(cluster, node=0):
    """Waits until `node` applies them, and every index that they may outdate is verified."""
    wait_for_log_message(cluster, node, "every index follows the rules of cluster version 5")


def evict_epoch_openings(cluster, node, mebibyte_count):
    """Loads rows until the log of `node` holds no view. A view during a load requires another."""
    for _ in range(MAX_LOAD_COUNT):
        initial_status = cluster.get_status(node)
        load_keyed_rows(cluster, mebibyte_count)
        last_evicted = initial_status["applied_sequence_number"]
        assert poll_until(
            lambda bound=last_evicted: (
                cluster.get_status(node)["first_retained_sequence_number"] > bound
            ),
            90,
        )
        if cluster.get_status(node)["view_id"] == initial_status["view_id"]:
            return
    raise AssertionError(f"the view of {node=} changed during each of {MAX_LOAD_COUNT} loads")
