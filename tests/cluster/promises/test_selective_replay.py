"""check_selective_replays must accept a valid record, and no corrupted one."""

from collections.abc import Callable

import pytest
from history import Operation, Record
from selective_replay import check_selective_replays


def create_record() -> Record:
    """Three concurrent transactions, whose only serial order is that of their identifiers."""
    steps = [
        [("write", 0), ("read", 100)],
        [("indirect-write", 0), ("write", 100), ("read", 11)],
        [("select", 11), ("write", 0)],
    ]
    record = Record()
    for index, own_steps in enumerate(steps):
        values = {
            "steps": own_steps,
            "first_own_key": 10,
            "selected": [[0, False, 11, 1]] if index == 2 else [],
        }
        operation = Operation(index, "selective", "", "node", 1, 2, is_write=True, values=values)
        record.operations.append(operation)
    record.final_rows["node"] = {
        "versions": [(0, 2), (11, 1), (100, 1)],
        "accesses": [
            (0, 0, True, 0, 1),
            (0, 1, False, 100, 0),
            (1, 0, False, 0, 1),
            (1, 0, True, 11, 1),
            (1, 1, True, 100, 1),
            (1, 2, False, 11, 1),
            (2, 1, True, 0, 2),
        ],
        "selective_writes": [(0,), (1,), (2,)],
    }
    return record


def drop_statement_that_was_not_replayed(record: Record) -> None:
    del record.get_rows("accesses")[1]


def apply_both_executions(record: Record) -> None:
    record.get_rows("versions")[0] = (0, 3)


def keep_key_of_first_execution(record: Record) -> None:
    record.get_rows("accesses")[3] = (1, 0, True, 10, 1)


def miss_write_of_replayed_statement(record: Record) -> None:
    record.get_rows("accesses")[5] = (1, 2, False, 11, 0)


def read_later_version(record: Record) -> None:
    record.get_rows("accesses")[1] = (0, 1, False, 100, 1)


def return_outdated_result(record: Record) -> None:
    record.operations[2].values["selected"] = [[0, False, 11, 0]]


def reverse_real_time(record: Record) -> None:
    record.operations[0].start_time, record.operations[0].end_time = 3, 4


def commit_part_of_failed_transaction(record: Record) -> None:
    record.operations[2].outcome = "failed"
    record.get_rows("selective_writes").pop()


@pytest.mark.parametrize(
    ("corrupt_record", "expected_text"),
    [
        (drop_statement_that_was_not_replayed, "stored the accesses []"),
        (apply_both_executions, "once each"),
        (keep_key_of_first_execution, "key of another version"),
        (miss_write_of_replayed_statement, "inconsistent"),
        (read_later_version, "no serial order"),
        (return_outdated_result, "no serial order"),
        (reverse_real_time, "no serial order"),
        (commit_part_of_failed_transaction, "failed transaction is visible"),
    ],
)
def test_check_rejects_corrupted_record(
    corrupt_record: Callable[[Record], None], expected_text: str
) -> None:
    record = create_record()
    assert not list(check_selective_replays(record))
    corrupt_record(record)
    assert any(expected_text in text for text in check_selective_replays(record))
