"""Locks, replays and ttl changes during an upgrade from the first release, and under faults."""

import os
from pathlib import Path

import promise_checks as checks
import pytest
from cluster import get_release_directory
from promise_locks import CERTIFIED_KIND, MUTEX_STATEMENTS
from promise_run import CLUSTER_SIZE, FEATURE_CHECKS, FEATURE_WORKLOADS, record_run

FAULT_NAMES = ["upgrade_node"] * CLUSTER_SIZE + ["pause_minority", "kill_minority"]
CHECKS = [
    *FEATURE_CHECKS,
    checks.check_outcomes,
    checks.check_sqlstates,
    checks.check_replicas,
    checks.check_counters,
    checks.check_procedures,
]


@pytest.mark.skipif(os.geteuid() != 0, reason="the network emulator needs root")
def test_features_are_refused_until_the_upgrade_ends_and_then_hold(tmp_path: Path) -> None:
    record = record_run(
        tmp_path,
        FAULT_NAMES,
        seed=1,
        is_long=True,
        initial_binary_directory=get_release_directory(1),
        workloads=[*FEATURE_WORKLOADS, "counter"],
    )
    violations = [violation for check in CHECKS for violation in list(check(record))[:5]]
    assert not violations, "\n".join([f"{record.latest_upgrade_time=}", *violations])

    refused_kinds = {each.kind for each in record.operations if each.sqlstate == "0A000"}
    assert refused_kinds == {*MUTEX_STATEMENTS, "dequeue", "alter"} - {"row"}
    assert record.select_operations("mutex", CERTIFIED_KIND, "ok")
    successes = [each for each in record.operations if each.outcome == "ok"]
    assert any(each.needs_version_2 for each in successes)
