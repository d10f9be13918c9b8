"""Each check of the long run must accept a small valid record and reject a corrupted one."""

from collections.abc import Callable, Iterator

import promise_long_checks as checks
import pytest
from promise_record import Operation, Record


def create_record() -> Record:
    operations = [
        Operation(1, "staged", "large", "node", 0, 1, is_write=True),
        Operation(2, "cancel", "write", "node", 0, 1, "failed", "57014", is_write=True),
        Operation(3, "cancel", "write", "node", 0, 1, "unknown", "08007", is_write=True),
        Operation(4, "resend", "send", "node", 0, 1, is_write=True, values={"scan": 7}),
        Operation(5, "resend", "send", "node", 0, 1, values={"scan": 7, "is_empty": True}),
        Operation(6, "resend", "read", "node", 1, 2, values={"row_count": 1}),
        Operation(7, "cells", "compare", "node", 0, 1, values={"results": [[(0, 1)], [(0, 1)]]}),
        Operation(8, "expiry", "insert", "node", 0, 1, is_write=True),
        Operation(9, "expiry", "read", "node", 7.1, 8, values={"rows": [8]}),
        Operation(10, "document", "write", "node", 0, 1, is_write=True),
        Operation(11, "spill", "write", "node", 0, 1, "failed", "40001", is_write=True),
        Operation(12, "counter", "implicit", "node", 0, 1, values={"key": 0}),
        Operation(13, "snapshot", "read", "node", 3.9, 5, values={"counters": [0, 0, 0, 0]}),
    ]
    record = Record(operations)
    record.final_rows["node"] = {
        "staged_writes": [(1,)],
        "cancelled_writes": [(3,)],
        "scans": [(4, 7)],
        "rewritten_writes": [],
        "totals": [("cancel", 1, 1)],
        "document_writes": [(10,)],
        "spilled_writes": [],
        "heavy_totals": [("document", 1, 1)],
    }
    return record


def lose_staged_commit(record: Record) -> None:
    record.get_rows("staged_writes").clear()


def commit_cancelled_write(record: Record) -> None:
    record.get_rows("cancelled_writes").append((2,))


def commit_unknown_write_twice(record: Record) -> None:
    record.get_rows("cancelled_writes").append((3,))


def repeat_increment(record: Record) -> None:
    record.get_rows("totals")[0] = ("cancel", 2, 1)


def return_deleted_row(record: Record) -> None:
    record.select_operations("cells")[0].values["results"][1].append((1, 0))


def acknowledge_resend_without_original(record: Record) -> None:
    record.operations.remove(record.select_operations("resend", "send")[0])
    record.get_rows("scans").clear()


def hide_acknowledged_scan(record: Record) -> None:
    record.select_operations("resend", "read")[0].values["row_count"] = 0


def expire_late(record: Record) -> None:
    record.select_operations("expiry", "read")[0].start_time = 7.2


def exceed_maximum_lag(record: Record) -> None:
    record.select_operations("snapshot")[0].start_time = 4.1


def commit_aborted_spill(record: Record) -> None:
    record.get_rows("spilled_writes").append((11,))


def damage_document(record: Record) -> None:
    record.get_rows("heavy_totals")[0] = ("document", 0, 1)


@pytest.mark.parametrize(
    ("corrupt_record", "check"),
    [
        (lose_staged_commit, checks.check_long_outcomes),
        (commit_cancelled_write, checks.check_long_outcomes),
        (commit_unknown_write_twice, checks.check_long_outcomes),
        (repeat_increment, checks.check_totals),
        (return_deleted_row, checks.check_equal_results),
        (acknowledge_resend_without_original, checks.check_resends),
        (hide_acknowledged_scan, checks.check_resends),
        (expire_late, checks.check_expiry_deadlines),
        (exceed_maximum_lag, checks.check_read_lag),
        (commit_aborted_spill, checks.check_heavy_writes),
        (damage_document, checks.check_heavy_writes),
    ],
)
def test_check_rejects_corrupted_record(
    corrupt_record: Callable[[Record], None], check: Callable[[Record], Iterator[str]]
) -> None:
    record = create_record()
    assert not list(check(record))
    corrupt_record(record)
    assert list(check(record))
