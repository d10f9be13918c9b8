"""The checks of cluster version 6 must accept a correct record, and reject a wrong one."""

import pytest
from promise_copies import check_standby
from promise_feed import check_feeds
from promise_notifications import check_notifications
from promise_positions import check_positions
from promise_record import FeedChange, Operation, Record
from promise_routines import check_routines
from promise_schema_changes import check_created_tables
from promise_tables import SHIPMENT_COUNT, check_tables


@pytest.mark.parametrize(
    ("kind", "outcome", "parts_and_ordinals", "is_valid"),
    [
        ("function", "ok", [(1, 1), (2, 2)], True),
        ("procedure", "failed", [(1, 1)], True),
        ("procedure", "failed", [(1, 1), (2, 2), (3, 3)], False),
        ("procedure", "ok", [(1, 1), (2, 2)], False),
        ("procedure", "ok", [(1, 1), (1, 2), (2, 3)], False),
        ("function", "unknown", [(1, 1)], False),
        ("function", "ok", [(1, 1), (2, 3)], False),
    ],
)
def test_routine_check(kind, outcome, parts_and_ordinals, is_valid):
    operation = Operation(7, "routine", kind, "node", 1, 2, outcome, is_write=True)
    entries = [(7, part, 0, ordinal) for part, ordinal in parts_and_ordinals]
    record = Record([operation], final_rows={"node": {"entries": entries}})
    assert (not list(check_routines(record))) == is_valid


def create_increment(value):
    return [
        FeedChange("U", "counters", [0], (str(value - 1),), (str(value),)),
        FeedChange("I", "increments", [0], (), (str(value),)),
    ]


FIRST, SECOND = create_increment(1), create_increment(2)
FEEDS = {
    "valid": [{1: FIRST, 2: SECOND}] * 2,
    "lost": [{1: FIRST}],
    "repeated": [{1: FIRST, 2: SECOND, 3: SECOND}],
    "reordered": [{1: SECOND, 2: FIRST}],
    "split": [{1: FIRST, 2: SECOND[:1], 3: SECOND[1:]}],
    "other positions": [{1: FIRST, 2: SECOND}, {1: FIRST, 3: SECOND}],
}


@pytest.mark.parametrize("case", FEEDS)
def test_feed_check(case):
    record = Record(
        feeds=dict(enumerate(FEEDS[case])),
        initial_published_rows={"counters": [("0",)], "increments": []},
        final_published_rows={"counters": [("2",)], "increments": [("1",), ("2",)]},
    )
    assert (not list(check_feeds(record))) == (case == "valid")


@pytest.mark.parametrize(
    ("payloads", "reads", "is_valid"),
    [
        ([2, 3], [(1, 0), (3, 3)], True),
        ([1, 3], [(0, 0)], False),
        ([2, 2], [(1, 0)], False),
        ([3], [(1, 0)], False),
        ([3, 4], [(2, 0)], False),
        ([2, 3], [(1, 0), (2, 3)], False),
    ],
)
def test_notification_check(payloads, reads, is_valid):
    operations = [Operation(n, "notify", "send", "node", 1, 2, is_write=True) for n in (1, 2, 3)]
    values = {"payloads": payloads, "reads": reads}
    operations.append(Operation(4, "listen", "read", "node", 1, 2, values=values))
    record = Record(operations, final_rows={"node": {"notification_writes": [(1,), (2,), (3,)]}})
    assert (not list(check_notifications(record))) == is_valid


SHIPMENTS = [(identifier, 0) for identifier in range(1, SHIPMENT_COUNT + 1)]


@pytest.mark.parametrize(
    "wrong_rows",
    [
        {},
        {"shipments": SHIPMENTS[1:]},
        {"shipments": [(1, 1), *SHIPMENTS[1:]]},
        {"bookings": [(1, 7, 0, 5), (2, 7, 4, 9)]},
        {"bookings": [(1, 7, 0, 1), (2, 7, 5, 9)]},
        {"comment_events": [(4,), (4,)]},
        {"comment_writes": []},
    ],
)
def test_table_check(wrong_rows):
    operations = [
        Operation(identifier, workload, kind, "node", 1, 2, is_write=True)
        for identifier, workload, kind in [
            (1, "exclusion", "book"),
            (2, "exclusion", "book"),
            (3, "exclusion", "book"),
            (4, "audit", "comment"),
        ]
    ]
    operations[2].outcome, operations[2].sqlstate = "failed", "23P01"
    operations[2].values["booking"] = 7, 2, 3
    rows = {"shipments": SHIPMENTS, "shipment_moves": [], "bookings": [(1, 7, 0, 5), (2, 7, 5, 9)]}
    rows |= {"comment_events": [(4,)], "comment_writes": [(4,)]}
    record = Record(operations, final_rows={"node": rows | wrong_rows})
    assert bool(list(check_tables(record))) == bool(wrong_rows)


@pytest.mark.parametrize("rows", [[("2",), ("1",)], [("1",)], [("1",), ("2",), ("2",)]])
def test_standby_check(rows):
    record = Record(final_published_rows={"items": [("1",), ("2",)]}, standby_rows={"items": rows})
    assert (not list(check_standby(record))) == (len(rows) == 2)


@pytest.mark.parametrize("value", [4, 5, 6])
def test_position_check(value):
    operation = Operation(1, "position", "follow", "node", 1, 2, values={"n": value, "minimum": 5})
    assert bool(list(check_positions(Record([operation])))) == (value == 4)


@pytest.mark.parametrize("rows", [[(7, "t7")], [], [(7, "t8")], [(7, "t7"), (7, "t7")]])
def test_created_table_check(rows):
    operation = Operation(7, "create", "permanent", "node", 1, 2, is_write=True)
    final_rows = {"node": {"created_tables": rows, "temporary_writes": []}}
    violations = list(check_created_tables(Record([operation], final_rows=final_rows)))
    assert (not violations) == (rows == [(7, "t7")])
