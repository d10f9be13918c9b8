"""The promises hold for clients of replicas, under faults of voters and replicas."""

import os
from pathlib import Path

import promise_checks as checks
import pytest
from promise_replicas import REPLICA_DEFINITIONS, check_staleness
from promise_run import CLUSTER_SIZE, record_run

FAULT_NAMES = ["kill_minority", "cut_site_inbound", "pause_minority", "kill_all"]


@pytest.mark.skipif(os.geteuid() != 0, reason="the network emulator needs root")
def test_promises_on_replicas_hold_under_faults(tmp_path: Path) -> None:
    record = record_run(tmp_path, FAULT_NAMES, seed=1, has_replicas=True)
    for check in (*checks.CHECKS, check_staleness):
        assert not list(check(record))[:5]
    reads = record.select_operations("snapshot", outcome="ok")
    linearizable_nodes = {read.node for read in reads if read.is_linearizable}
    assert len(linearizable_nodes) == CLUSTER_SIZE + len(REPLICA_DEFINITIONS)

    reads[-1].settings, reads[-1].values["counters"] = {}, [0] * len(reads[-1].values["counters"])
    assert list(check_staleness(record))
