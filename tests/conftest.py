"""Fixtures for every test directory. Import helpers with `from cluster import ...`."""

import contextlib
import os
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from cluster import Cluster


@pytest.fixture
def create_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """A function that takes Cluster's keyword arguments and returns a cluster, not yet started."""
    with contextlib.ExitStack() as stack:
        clusters: list[Cluster] = []

        def create(**arguments: Any) -> Cluster:
            if arguments.get("is_emulated") and os.geteuid() != 0:
                pytest.skip("the network emulator needs root")
            directory = tmp_path / f"cluster-{len(clusters)}"
            stack.callback(shutil.rmtree, directory / "data", ignore_errors=True)
            clusters.append(stack.enter_context(Cluster(directory, **arguments)))
            return clusters[-1]

        yield create


@pytest.fixture
def cluster(create_cluster: Callable[..., Cluster]) -> Cluster:
    """Three synced nodes, for one test."""
    return create_cluster(node_count=3).initialize_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Three synced nodes for the tests of one module, which must leave them running."""
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=3) as cluster:
        yield cluster.initialize_cluster()
    shutil.rmtree(cluster.directory / "data")
