"""Starts clusters of the second release."""

import shutil
import subprocess

import pytest
from cluster import REPOSITORY_DIRECTORY


def start_second_release_nodes(cluster):
    binary_path = REPOSITORY_DIRECTORY / "build/release-2/quorate"
    if not binary_path.exists():
        pytest.skip(f"{binary_path} is missing; run tools/build-release 2")
    command = [binary_path, "dev", "up", "--directory", cluster.directory]
    subprocess.run(command, check=True, capture_output=True)


def start_second_release(start_cluster, **options):
    """Returns an empty cluster in which every node runs the second release."""
    cluster = start_cluster(**options)
    cluster.run_dev("down")
    shutil.rmtree(cluster.directory / "data")
    start_second_release_nodes(cluster)
    return cluster
