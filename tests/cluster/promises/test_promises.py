"""One short run under faults. Each check must accept its record and reject a corrupted copy."""

import copy
import os
from collections.abc import Callable, Iterator

import promise_checks as checks
import pytest
from promise_record import Operation, Record
from promise_run import record_run
from promise_workloads import WORKLOAD_NAMES

Check = Callable[[Record], Iterator[str]]
SHORT_FAULT_NAMES = [
    "kill_minority",
    "cut_site_inbound",
    "pause_minority",
    "drain_node",
    "restore_quorum_member",
    "wipe_node",
    "restart_bare_quorum",
]


@pytest.fixture(scope="module")
def record(tmp_path_factory: pytest.TempPathFactory) -> Record:
    if os.geteuid() != 0:
        pytest.skip("the network emulator needs root")
    return record_run(tmp_path_factory.mktemp("promises"), SHORT_FAULT_NAMES, seed=1)


def find_last_success(record: Record, workload: str, kind: str = "") -> Operation:
    return record.select_operations(workload, kind, "ok")[-1]


def lose_acknowledged_commit(record: Record) -> None:
    record.get_rows("items").remove((find_last_success(record, "set", "insert").identifier,))


def commit_twice(record: Record) -> None:
    record.get_rows("increments").append(record.get_rows("increments")[0])


def refuse_committed_write(record: Record) -> None:
    find_last_success(record, "counter").outcome = "failed"


def abort_read(record: Record) -> None:
    find_last_success(record, "snapshot").sqlstate = "40001"


def commit_both_blocks(record: Record) -> None:
    record.operations.append(find_last_success(record, "pair"))


def abort_both_blocks(record: Record) -> None:
    winner = find_last_success(record, "pair")
    winner.outcome, winner.sqlstate = "failed", "40001"
    record.get_rows("pairs").remove((winner.identifier, winner.values["key"]))


def acknowledge_without_quorum(record: Record) -> None:
    record.select_operations("probe", "first")[0].outcome = "ok"


def delay_refusal(record: Record) -> None:
    record.select_operations("probe", "first")[0].end_time += checks.REFUSAL_SECONDS


def fork_snapshot(record: Record) -> None:
    find_last_success(record, "snapshot").values["counters"][:2] = [0, 10**9]


def return_initial_counters(record: Record, settings: dict[str, str]) -> None:
    read = find_last_success(record, "snapshot")
    read.settings, read.values["counters"] = settings, [0] * len(read.values["counters"])


def return_stale_linearizable_read(record: Record) -> None:
    return_initial_counters(record, {"read_consistency": "linearizable", "allow_stale_reads": "on"})


def return_stale_default_read(record: Record) -> None:
    return_initial_counters(record, {})


def lose_transfer(record: Record) -> None:
    record.get_rows("transfers").append((0, 0, 1, 1))


def miss_phantom(record: Record) -> None:
    record.get_rows("tickets").append(record.get_rows("tickets")[0])


def duplicate_unique_key(record: Record) -> None:
    record.get_rows("claims").append(record.get_rows("claims")[0])


def orphan_child(record: Record) -> None:
    record.get_rows("children").append((-1,))


def repeat_number(record: Record) -> None:
    record.operations.append(find_last_success(record, "sequence"))


def expire_early(record: Record) -> None:
    record.operations += [
        Operation(-1, "expiry", "insert", "node", 1, 2),
        Operation(-2, "expiry", "read", "node", 3, 4, values={"rows": [], "index_rows": []}),
    ]


def abandon_commit_in_drain(record: Record) -> None:
    write = find_last_success(record, "counter")
    write.outcome = "unknown"
    record.drains.append((write.node, write.start_time, write.end_time))


CORRUPTIONS: list[tuple[Callable[[Record], None], Check]] = [
    (lose_acknowledged_commit, checks.check_outcomes),
    (lose_acknowledged_commit, checks.check_replicas),
    (commit_twice, checks.check_outcomes),
    (commit_twice, checks.check_counters),
    (refuse_committed_write, checks.check_outcomes),
    (abort_read, checks.check_sqlstates),
    (commit_both_blocks, checks.check_pairs),
    (abort_both_blocks, checks.check_pairs),
    (acknowledge_without_quorum, checks.check_quorum_losses),
    (delay_refusal, checks.check_quorum_losses),
    (fork_snapshot, checks.check_prefixes),
    (return_stale_linearizable_read, checks.check_recency),
    (return_stale_default_read, checks.check_recency),
    (lose_transfer, checks.check_bank),
    (miss_phantom, checks.check_phantoms),
    (duplicate_unique_key, checks.check_unique_keys),
    (orphan_child, checks.check_foreign_keys),
    (repeat_number, checks.check_sequences),
    (expire_early, checks.check_expiry),
    (abandon_commit_in_drain, checks.check_drains),
]


# One test, because pytest-xdist would repeat a shared fixture's run in every worker.
def test_promises_hold_under_faults(record: Record) -> None:
    violations = {check.__name__: list(check(record))[:5] for check in checks.CHECKS}
    assert not any(violations.values()), violations
    assert all(record.select_operations(name, outcome="ok") for name in WORKLOAD_NAMES)

    for corrupt_record, check in CORRUPTIONS:
        corrupted = copy.deepcopy(record)
        corrupt_record(corrupted)
        assert list(check(corrupted)), f"{check.__name__} missed {corrupt_record.__name__}"
