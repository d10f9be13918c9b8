"""The checks of locks, replay and ttl changes must accept a valid record, and no corrupted one."""

from collections.abc import Callable

import pytest
from promise_record import Operation, Record
from promise_run import FEATURE_CHECKS


def create_record() -> Record:
    """The identifier of an operation is its index. Row 10 expires at 8 s, after a longer ttl."""
    load = {"trailer": 0, "weight": 40}
    transactions = [
        ("mutex", "row", 0, 3, {"grant_time": 1, "commit_time": 2}),
        ("mutex", "row", 0, 5, {"grant_time": 3, "commit_time": 4}),
        ("share", "hold", 0, 3, {"n": 0, "commit_time": 2}),
        ("share", "increment", 1, 4, {"n": 1}),
        ("job", "enqueue", 0, 1, {}),
        ("job", "dequeue", 1, 2, {}),
        ("replay", "block", 0, 1, load | {"is_empty": False, "returned": ["token"]}),
        ("replay", "block", 0, 1, load | {"is_empty": True, "returned": []}),
        ("ttl", "read", 7, 7.5, {"results": [[10]]}),
        ("ttl", "read", 9, 9.5, {"results": [[]]}),
        ("ttl", "insert", 0, 0.1, {}),
        ("ttl", "alter", 1, 2, {"seconds": 8}),
    ]
    record = Record()
    for index, (workload, kind, start_time, end_time, values) in enumerate(transactions):
        operation = Operation(index, workload, kind, "node", start_time, end_time, values=values)
        operation.is_write = kind != "read"
        record.operations.append(operation)
    record.final_rows["node"] = {
        "mutex_writes": [(0, "row", 0), (1, "row", 1)],
        "share_writes": [(2,)],
        "jobs": [(4,)],
        "finished_jobs": [(5,)],
        "cargo": [(6, 0, 40, 40, "token")],
        "ttl_changes": [(11,)],
    }
    return record


def miss_previous_holder(record: Record) -> None:
    record.get_rows("mutex_writes")[1] = (1, "row", 0)


def grant_held_lock(record: Record) -> None:
    record.operations[1].values["grant_time"] = 1.5


def write_shared_row(record: Record) -> None:
    record.operations[3].end_time = 1.5


def finish_job_twice(record: Record) -> None:
    record.get_rows("jobs").append((4,))


def repeat_replayed_write(record: Record) -> None:
    record.get_rows("cargo")[0] = (6, 0, 20, 40, "token")


def change_returned_value(record: Record) -> None:
    record.operations[6].values["returned"] = ["other token"]


def refuse_load_within_capacity(record: Record) -> None:
    record.operations[7].values["weight"] = 20


def ignore_longer_ttl(record: Record) -> None:
    record.operations[8].values["results"] = [[]]


def ignore_shorter_ttl(record: Record) -> None:
    record.operations[11].values["seconds"] = 1


def ignore_reset_ttl(record: Record) -> None:
    record.operations[11].values["seconds"] = None


def return_expired_row(record: Record) -> None:
    record.operations[8].values["results"], record.operations[9].values["results"] = [[]], [[10]]


@pytest.mark.parametrize(
    ("corrupt_record", "expected_text"),
    [
        (miss_previous_holder, "committed ordinal 0"),
        (grant_held_lock, "two holders overlap"),
        (write_shared_row, "acknowledged before the commit"),
        (finish_job_twice, "jobs has 2 rows"),
        (repeat_replayed_write, "added 20 to 0"),
        (change_returned_value, "the stored values"),
        (refuse_load_within_capacity, "had capacity"),
        (ignore_longer_ttl, "s early"),
        (ignore_shorter_ttl, "s late"),
        (ignore_reset_ttl, "s early"),
        (return_expired_row, "visible again"),
    ],
)
def test_check_rejects_corrupted_record(
    corrupt_record: Callable[[Record], None], expected_text: str
) -> None:
    record = create_record()
    assert not [violation for check in FEATURE_CHECKS for violation in check(record)]
    corrupt_record(record)
    assert any(expected_text in text for check in FEATURE_CHECKS for text in check(record))
