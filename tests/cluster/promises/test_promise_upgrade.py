"""Locks, replays and ttl changes during a rolling upgrade, and under faults."""

import os
from pathlib import Path

import promise_checks as checks
import pytest
from cluster import get_release_directory
from promise_run import CLUSTER_SIZE, FEATURE_CHECKS, FEATURE_WORKLOADS, record_run
from release_upgrades import PREVIOUS_RELEASE

MINORITY_FAULT_NAMES = ["pause_minority", "kill_minority"]
FAULT_NAMES = [
    *["upgrade_node"] * 3,
    *MINORITY_FAULT_NAMES,
    *["upgrade_node"] * (CLUSTER_SIZE - 3),
    *MINORITY_FAULT_NAMES,
]
CHECKS = [
    *FEATURE_CHECKS,
    checks.check_outcomes,
    checks.check_sqlstates,
    checks.check_replicas,
    checks.check_counters,
    checks.check_procedures,
]


@pytest.mark.skipif(os.geteuid() != 0, reason="the network emulator needs root")
def test_features_hold_during_and_after_rolling_upgrade(tmp_path: Path) -> None:
    record = record_run(
        tmp_path,
        FAULT_NAMES,
        seed=1,
        is_long=True,
        initial_binary_directory=get_release_directory(PREVIOUS_RELEASE),
        workloads=[*FEATURE_WORKLOADS, "counter"],
    )
    violations = [violation for check in CHECKS for violation in list(check(record))[:5]]
    assert not violations, "\n".join(violations)

    upgrade_times = [start_time for name, start_time in record.faults if name == "upgrade_node"]
    mixed_successes = [
        each
        for each in record.operations
        if each.outcome == "ok" and upgrade_times[1] < each.start_time < upgrade_times[-1]
    ]
    assert {each.workload for each in mixed_successes} >= set(FEATURE_WORKLOADS)
