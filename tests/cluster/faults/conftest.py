import os
from random import Random

import pytest
from fault_injector import FaultInjector
from history import Record
from list_append import SEED, ListAppendClients
from volume import ClusterOnVolumes


@pytest.fixture
def cluster(request, tmp_path):
    """Five emulated nodes on volumes. An indirect parameter supplies settings."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces and loop devices need root")
    settings = getattr(request, "param", None)
    with ClusterOnVolumes(tmp_path, 5, settings, is_emulated=True) as cluster:
        yield cluster.initialize_cluster()


@pytest.fixture
def clients(cluster):
    """The recorded load, which has committed through every node."""
    clients = ListAppendClients(cluster, Record())
    try:
        clients.wait_for_commits()
        yield clients
    finally:
        clients.stop_event.set()


@pytest.fixture
def faults(cluster, clients):
    return FaultInjector(cluster, clients.record, Random(SEED))
