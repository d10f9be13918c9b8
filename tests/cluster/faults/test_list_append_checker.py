"""The checker must reject the history that each kind of server bug would leave."""

import pytest
from history import DEFINITE_SQLSTATES, Operation, QuorumLoss, Record
from list_append_checker import Append, Read, find_violations


def make_transaction(start_time, *accesses, duration=1, outcome="ok", **fields):
    """The value `boot_time` is the start of the node's process."""
    operation = Operation(0, "list", "", "a", start_time, start_time + duration, outcome)
    operation.connection_id = fields.get("connection_id", id(accesses[0]))
    operation.values = {"accesses": list(accesses), "boot_time": fields.get("boot_time", 0)}
    if fields.get("is_linearizable"):
        operation.settings["read_consistency"] = "linearizable"
    return operation


def check_history(transactions, lists, quorum_losses=(), other_lists=None):
    record = Record(transactions, list(quorum_losses))
    record.process_starts = [("a", each.values["boot_time"]) for each in transactions]
    for node, node_lists in {
        "a": lists,
        "b": lists if other_lists is None else other_lists,
    }.items():
        record.final_rows[node] = {"lists": list(node_lists.items())}
    return find_violations(record)


def test_accepts_stale_prefix_reads_and_either_unknown_outcome():
    transactions = [
        make_transaction(1, Append(1, 10), Read(1, (10,))),
        make_transaction(3, Read(1, ())),
        make_transaction(3, Append(1, 11), outcome="unknown"),
        make_transaction(3, Append(1, 12), outcome="unknown"),
        make_transaction(5, Read(1, (10, 11)), is_linearizable=True),
    ]
    assert check_history(transactions, {1: (10, 11)}) == []


WRITE = make_transaction(1, Append(1, 10), connection_id=1)
BUGS = {
    "acknowledged before the sync": ([WRITE], {}, "P1"),
    "applied twice": ([WRITE], {1: (10, 10)}, "twice"),
    "aborted but visible": (
        [make_transaction(1, Append(1, 10), outcome="failed")],
        {1: (10,)},
        "aborted",
    ),
    "partly applied": (
        [make_transaction(1, Append(1, 10), Append(2, 11), outcome="unknown")],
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
    assert "P3" in check_history([WRITE], {1: (10,)}, [QuorumLoss("cut", ["a"], 0, 3)])[0]


def test_rejects_a_late_refusal():
    write = make_transaction(1, Append(1, 10), duration=7, outcome="unknown")
    assert "not refused" in check_history([write], {}, [QuorumLoss("cut", ["a"], 2, 20)])[0]


def test_rejects_a_fork():
    assert "P5" in check_history([WRITE], {1: (10,)}, other_lists={})[0]


@pytest.mark.parametrize("sqlstate", sorted(DEFINITE_SQLSTATES - {"40001", "25006", "57P03"}))
def test_rejects_an_abort_that_only_other_workloads_expect(sqlstate):
    write = make_transaction(1, Append(1, 10), outcome="failed")
    write.sqlstate = sqlstate
    assert "unexpected SQLSTATE" in check_history([write], {})[0]
