import os

import pytest
from fault_cluster import FaultCluster


@pytest.fixture
def cluster(request, tmp_path):
    """A cluster under recorded load. An indirect parameter supplies settings."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces and loop devices need root")
    with FaultCluster(tmp_path, getattr(request, "param", None)) as fault_cluster:
        fault_cluster.initialize_cluster()
        fault_cluster.start_clients()
        yield fault_cluster
