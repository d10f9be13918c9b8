"""The checker must reject the history that each kind of server bug would leave."""

import pytest
from history import Append, History, Isolation, Outcome, Read, Transaction
from history_checker import find_violations


def make_transaction(start_time, *operations, duration=1, outcome=Outcome.COMMITTED, **fields):
    return Transaction(
        node="a",
        connection_id=fields.pop("connection_id", id(operations[0])),
        start_time=start_time,
        end_time=start_time + duration,
        operations=list(operations),
        outcome=outcome,
        **fields,
    )


def check_history(transactions, lists, isolations=(), other_lists=None):
    final_lists = {"a": lists, "b": lists if other_lists is None else other_lists}
    return find_violations(History(transactions, list(isolations), final_lists))


def test_accepts_stale_prefix_reads_and_either_unknown_outcome():
    transactions = [
        make_transaction(1, Append(1, 10), Read(1, (10,))),
        make_transaction(3, Read(1, ())),
        make_transaction(3, Append(1, 11), outcome=Outcome.UNKNOWN),
        make_transaction(3, Append(1, 12), outcome=Outcome.UNKNOWN),
        make_transaction(5, Read(1, (10, 11)), is_linearizable=True),
    ]
    assert check_history(transactions, {1: (10, 11)}) == []


WRITE = make_transaction(1, Append(1, 10), connection_id=1)
BUGS = {
    "acknowledged before the sync": ([WRITE], {}, "P1"),
    "applied twice": ([WRITE], {1: (10, 10)}, "twice"),
    "aborted but visible": (
        [make_transaction(1, Append(1, 10), outcome=Outcome.ABORTED)],
        {1: (10,)},
        "aborted",
    ),
    "partly applied": (
        [make_transaction(1, Append(1, 10), Append(2, 11), outcome=Outcome.UNKNOWN)],
        {1: (10,)},
        "partly",
    ),
    "read of a truncated entry": (
        [WRITE, make_transaction(1, Read(1, (9,)))],
        {1: (10,)},
        "no prefix",
    ),
    "skipped certification": (
        [
            make_transaction(1, Read(2, ()), Append(1, 10)),
            make_transaction(1, Read(1, ()), Append(2, 11)),
        ],
        {1: (10,), 2: (11,)},
        "no serial order",
    ),
    "skipped barrier": (
        [WRITE, make_transaction(3, Read(1, ()), is_linearizable=True)],
        {1: (10,)},
        "no serial order",
    ),
    "answer before synced": (
        [WRITE, make_transaction(4, Read(1, ()), boot_time=3)],
        {1: (10,)},
        "no serial order",
    ),
    "own commit not visible": (
        [WRITE, make_transaction(3, Read(1, ()), connection_id=1)],
        {1: (10,)},
        "no serial order",
    ),
}


@pytest.mark.parametrize("bug", BUGS)
def test_rejects_planted_bug(bug):
    transactions, lists, expected = BUGS[bug]
    assert expected in " ".join(check_history(transactions, lists))


def test_rejects_a_quorum_of_two():
    assert "P3" in check_history([WRITE], {1: (10,)}, [Isolation("a", 0, 3)])[0]


def test_rejects_a_late_refusal():
    write = make_transaction(1, Append(1, 10), duration=7, outcome=Outcome.UNKNOWN)
    assert "not refused" in check_history([write], {}, [Isolation("a", 2, 20)])[0]


def test_rejects_a_fork():
    assert "P5" in check_history([WRITE], {1: (10,)}, other_lists={})[0]
