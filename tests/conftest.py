"""Fixtures for every test directory. Import helpers with `from cluster import ...`."""

import contextlib
import fcntl
import os
import re
import shutil
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest
from cluster import Cluster


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda item: item.get_closest_marker("exclusive") is not None)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Iterator[None]:
    """Makes a test that is marked `exclusive` wait until no parallel worker runs a test."""
    if not hasattr(item.config, "workerinput"):
        yield
        return
    with (Path(item.config.option.basetemp).parent / "exclusive.lock").open("a") as lock_file:
        is_exclusive = item.get_closest_marker("exclusive") is not None
        fcntl.flock(lock_file, fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH)
        yield
        # Forked children may share the descriptor, so closing it is not enough.
        fcntl.flock(lock_file, fcntl.LOCK_UN)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport() -> Generator[None, Any, None]:
    """With CI=true, fails a test that is skipped for want of root, a tool or an earlier release."""
    report = (yield).get_result()
    if os.environ.get("CI") == "true" and report.skipped and not hasattr(report, "wasxfail"):
        _, _, reason = report.longrepr
        if re.search(r"\broot\b|not installed|could not import|build-release", reason):
            report.outcome = "failed"
            report.longrepr = f"CI must run this test. {reason}"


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
