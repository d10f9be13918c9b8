"""A case whose ID contains `control` leaves out the trigger of its test."""

import contextlib
import itertools
import resource
import shutil

import pytest
from dev_cluster import BASE_PORT, DevCluster, require_root


def pytest_itemcollected(item):
    """Expects the `cases` of a known_bug to fail, or by default all but the controls."""
    case = item.callspec.id if hasattr(item, "callspec") else ""
    for marker in item.iter_markers("known_bug"):
        cases = marker.kwargs.get("cases")
        if case in cases if cases else "control" not in case:
            strict = marker.kwargs.get("strict", True)
            item.add_marker(pytest.mark.xfail(reason=marker.args[0], strict=strict))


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
