"""Fixtures for every test directory. Import helpers with `from cluster import ...`.

A case whose ID contains `control` leaves out the trigger of its test.
"""

import contextlib
import ctypes
import itertools
import os
import re
import resource
import shutil
import subprocess
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import psycopg
import pytest
from cluster import Cluster
from dev_cluster import BASE_PORT, DevCluster, require_root
from lock_sessions import LockSessions

pytest_plugins = ["scheduling"]

# The default uses select(), which fails once a worker has over 1,024 open descriptors.
psycopg.waiting.wait = psycopg.waiting.wait_selector

CLONE_NEWNET = 0x40000000
# select() fails on a descriptor above 1,023, in whichever test opens it.
MAX_LEAKED_DESCRIPTOR_COUNT = 200


def pytest_itemcollected(item):
    """Expects the `cases` of a known_bug to fail, or by default all but the controls."""
    case = item.callspec.id if hasattr(item, "callspec") else ""
    for marker in item.iter_markers("known_bug"):
        cases = marker.kwargs.get("cases")
        if case in cases if cases else "control" not in case:
            strict = marker.kwargs.get("strict", True)
            item.add_marker(pytest.mark.xfail(reason=marker.args[0], strict=strict))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport() -> Generator[None, Any, None]:
    """With CI=true, fails a test that is skipped for want of root, a tool or an earlier release."""
    report = (yield).get_result()
    if os.environ.get("CI") == "true" and report.skipped and not hasattr(report, "wasxfail"):
        _, _, reason = report.longrepr
        if re.search(r"\broot\b|not installed|could not import|build-release", reason):
            report.outcome = "failed"
            report.longrepr = f"CI must run this test. {reason}"


@pytest.fixture(autouse=True)
def check_descriptor_leak() -> Iterator[None]:
    initial_count = len(os.listdir("/proc/self/fd"))
    yield
    leaked_count = len(os.listdir("/proc/self/fd")) - initial_count
    assert leaked_count <= MAX_LEAKED_DESCRIPTOR_COUNT, (
        f"the test left {leaked_count} descriptors open"
    )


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


@pytest.fixture
def sessions(shared_cluster: Cluster) -> Iterator[LockSessions]:
    """Connections to the shared cluster, whose transactions end with the test."""
    lock_sessions = LockSessions(shared_cluster)
    yield lock_sessions
    lock_sessions.close_connections()


@pytest.fixture
def private_network():
    """Moves this thread, and the threads and processes it starts, to a new network namespace."""
    require_root()
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original_namespace:
        assert libc.unshare(CLONE_NEWNET) == 0, f"unshare: errno={ctypes.get_errno()}"
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        yield
        assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


@pytest.fixture
def start_cluster(tmp_path):
    """Yields a function that starts a DevCluster. Other keywords are settings; None omits one."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster_indexes = itertools.count()

    def create_cluster(
        node_count=3,
        memory_budget_mib=512,
        emulate_network=False,
        command_prefix=(),
        host=None,
        **settings,
    ):
        directory = tmp_path / f"cluster-{next(cluster_indexes)}"
        cluster = DevCluster(directory, memory_budget_mib, command_prefix)
        arguments = [
            "--nodes",
            node_count,
            "--base-port",
            BASE_PORT,
            "--host",
            host or cluster.host,
        ]
        if emulate_network:
            require_root()
            arguments += ["--emulate-network", "--loss-percent", 0]
        for name, value in {"sql_thread_count": 2, **settings}.items():
            if value is not None:
                arguments += ["--set", f"{name}={value}"]
        cleanup_stack.callback(cluster.destroy_nodes)
        cluster.create_nodes(arguments)
        return cluster

    with contextlib.ExitStack() as cleanup_stack:
        cleanup_stack.callback(shutil.rmtree, tmp_path)
        yield create_cluster
