"""The checks of COPY and of full disks must accept a valid record, and no corrupted one."""

from collections.abc import Callable

import pytest
from bulk_loads import check_bulk_loads
from checks import check_sqlstates
from history import Operation, Record

LOAD, READ, TRIM, REFUSED_LOAD = range(4)


def create_record() -> Record:
    load_values = {"row_count": 10, "is_invalid": False}
    transactions = [
        ("load", dict(load_values)),
        ("read", {"load": LOAD, "counts": [10, 10]}),
        ("trim", {"load": LOAD}),
        ("load", dict(load_values)),
    ]
    record = Record(full_disks=[(1.5, 9)])
    for index, (kind, values) in enumerate(transactions):
        operation = Operation(index, "copy", kind, "node", index, index + 1, values=values)
        operation.is_write = kind != "read"
        record.operations.append(operation)
    record.operations[READ].settings = {"read_consistency": "linearizable"}
    refuse_operation(record.operations[REFUSED_LOAD])
    record.final_rows["node"] = {"copied_rows": [(LOAD, 1)]}
    return record


def refuse_operation(operation: Operation) -> None:
    operation.outcome, operation.sqlstate = "failed", "53100"


def find_violations(record: Record) -> list[str]:
    return [*check_bulk_loads(record), *check_sqlstates(record)]


def lose_load(record: Record) -> None:
    record.get_rows("copied_rows").clear()


def read_part_of_load(record: Record) -> None:
    record.operations[READ].settings = {}
    record.operations[READ].values["counts"] = [4, 4]


def lose_index_entries(record: Record) -> None:
    record.operations[READ].values["counts"] = [10, 0]


def miss_acknowledged_load(record: Record) -> None:
    record.operations[READ].values["counts"] = [0, 0]


def keep_deleted_rows(record: Record) -> None:
    record.get_rows("copied_rows")[0] = (LOAD, 10)


def commit_invalid_load(record: Record) -> None:
    record.operations[LOAD].values["is_invalid"] = True


def commit_refused_load(record: Record) -> None:
    record.get_rows("copied_rows").append((REFUSED_LOAD, 10))


def refuse_with_free_space(record: Record) -> None:
    record.full_disks[0] = (1.5, 2.5)


def refuse_read(record: Record) -> None:
    refuse_operation(record.operations[READ])


def refuse_deletion(record: Record) -> None:
    refuse_operation(record.operations[TRIM])


@pytest.mark.parametrize(
    ("corrupt_record", "expected_text"),
    [
        (lose_load, "has 0 rows"),
        (read_part_of_load, "expected one of the counts"),
        (lose_index_entries, "expected one of the counts"),
        (miss_acknowledged_load, "expected one of the counts"),
        (keep_deleted_rows, "10 intact rows remain"),
        (commit_invalid_load, "1 intact rows remain"),
        (commit_refused_load, "has 1 rows"),
        (refuse_with_free_space, "unexpected sqlstate"),
        (refuse_read, "unexpected sqlstate"),
        (refuse_deletion, "unexpected sqlstate"),
    ],
)
def test_check_rejects_corrupted_record(
    corrupt_record: Callable[[Record], None], expected_text: str
) -> None:
    record = create_record()
    assert not find_violations(record)
    corrupt_record(record)
    assert any(expected_text in text for text in find_violations(record))
