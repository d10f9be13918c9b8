"""Routines, cursors and long blocks count rows under a lock, while sequencers change."""

import os
from pathlib import Path

import promise_checks as checks
import pytest
from promise_locked_reads import check_ordinals
from promise_run import record_run

FAULT_NAMES = ["pause_sequencers", "drain_node", "kill_minority"]


@pytest.mark.skipif(os.geteuid() != 0, reason="the network emulator needs root")
def test_reads_under_locks_hold_under_faults(tmp_path: Path) -> None:
    record = record_run(tmp_path, FAULT_NAMES, seed=1, workloads=["ordinal", "counter"])
    for check in (check_ordinals, checks.check_sqlstates, checks.check_replicas):
        assert not list(check(record))[:5]

    rows = record.get_rows("ordinals")
    rows[1] = (rows[1][0], *rows[0][1:])
    assert list(check_ordinals(record))
