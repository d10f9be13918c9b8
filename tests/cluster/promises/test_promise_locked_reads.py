"""Routines, cursors and long blocks count rows under a lock, while sequencers change."""

import os
from pathlib import Path

import promise_checks as checks
import pytest
from promise_locked_reads import (
    LOCKED_READ_CHECKS,
    LOCKED_READ_WORKLOADS,
    check_ordinals,
    check_stocks,
    check_tallies,
)
from promise_run import record_run

FAULT_NAMES = ["pause_sequencers", "drain_node", "kill_minority"]


@pytest.mark.skipif(os.geteuid() != 0, reason="the network emulator needs root")
def test_reads_under_locks_hold_under_faults(tmp_path: Path) -> None:
    record = record_run(
        tmp_path, FAULT_NAMES, seed=1, workloads=[*LOCKED_READ_WORKLOADS, "counter"]
    )
    for check in (*LOCKED_READ_CHECKS, checks.check_sqlstates, checks.check_replicas):
        assert not list(check(record))[:5]

    rows = record.get_rows("ordinals")
    rows[1] = (rows[1][0], *rows[0][1:])
    assert list(check_ordinals(record))
    record.select_operations("tally-total", outcome="ok")[0].values["difference"] = 1
    assert "differ from their writes" in "".join(check_tallies(record))
    identifier, key, value = record.get_rows("tally_writes")[0]
    record.get_rows("tally_writes")[0] = (identifier, key, value + 1)
    assert "as increment" in "".join(check_tallies(record))
    record.get_rows("stocks")[0] = (0,)
    assert "the stock is 0" in "".join(check_stocks(record))
