"""Checks a history against the promises. Knows nothing of the server's internals.

Elements are unique and lists only grow, so a key's final list is the order of its writes, and a
read names the write that it saw and the write that it missed. These dependencies, with those that
real time implies, must have no cycle.
"""

import bisect
import graphlib
from collections import defaultdict
from collections.abc import Iterator

from history import Append, History, Outcome, Transaction

REFUSAL_SECONDS = 5
EXPECTED_SQLSTATES = {None, "40001", "25006", "57P03", "08007", "57P01"}

Lists = dict[int, tuple[int, ...]]


def find_violations(history: History) -> list[str]:
    (first_node, lists), *others = history.final_lists.items()
    violations = [
        f"P5: the data of {node} differs from that of {first_node}"
        for node, other_lists in others
        if other_lists != lists
    ]
    violations += check_outcomes(history.transactions, lists)
    violations += check_reads(history.transactions, lists)
    violations += check_isolations(history)
    # The dependencies are defined only if the lists are consistent.
    return violations or list(check_dependencies(history.transactions, lists))


def check_outcomes(transactions: list[Transaction], lists: Lists) -> Iterator[str]:
    stored = {(key, element) for key, elements in lists.items() for element in elements}
    if len(stored) != sum(map(len, lists.values())):
        yield "P2: an append was applied twice"
    unexplained = set(stored)
    for transaction in transactions:
        appends = {(append.key, append.element) for append in transaction.get_appends()}
        unexplained -= appends
        visible = appends & stored
        if transaction.outcome is Outcome.COMMITTED and visible != appends:
            yield f"P1: an acknowledged commit is missing: {transaction}"
        elif transaction.outcome is Outcome.ABORTED and visible:
            yield f"P2: an aborted transaction is visible: {transaction}"
        elif visible and visible != appends:
            yield f"P2: a transaction is partly visible: {transaction}"
        if transaction.sqlstate not in EXPECTED_SQLSTATES:
            yield f"unexpected SQLSTATE: {transaction}"
    if unexplained:
        yield f"no client wrote {unexplained}"


def list_external_reads(transaction: Transaction) -> Iterator[tuple[int, tuple[int, ...] | None]]:
    """Yields each read without the transaction's own appends; None if it lacks one of them."""
    own_elements: dict[int, tuple[int, ...]] = defaultdict(tuple)
    for operation in transaction.operations:
        if isinstance(operation, Append):
            own_elements[operation.key] += (operation.element,)
            continue
        length = len(operation.elements) - len(own_elements[operation.key])
        has_own_elements = operation.elements[max(length, 0) :] == own_elements[operation.key]
        yield operation.key, operation.elements[:length] if has_own_elements else None


def check_reads(transactions: list[Transaction], lists: Lists) -> Iterator[str]:
    for transaction in transactions:
        for key, elements in list_external_reads(transaction):
            if elements is None:
                yield f"a read of key {key} misses the transaction's own write: {transaction}"
            elif elements != lists.get(key, ())[: len(elements)]:
                yield f"P4: a read of key {key} is no prefix of {lists.get(key)}: {transaction}"


def check_isolations(history: History) -> Iterator[str]:
    for isolation in history.isolations:
        for transaction in history.transactions:
            if transaction.node != isolation.node or not transaction.get_appends():
                continue
            if (
                transaction.outcome is Outcome.COMMITTED
                and isolation.start_time < transaction.start_time
                and transaction.end_time < isolation.end_time
            ):
                yield f"P3: a node without a quorum acknowledged a write: {transaction}"
            deadline = max(isolation.start_time, transaction.start_time) + REFUSAL_SECONDS
            if deadline < min(isolation.end_time, transaction.end_time):
                yield f"P3: a write was not refused within {REFUSAL_SECONDS} s: {transaction}"


def check_dependencies(transactions: list[Transaction], lists: Lists) -> Iterator[str]:
    writers = {
        append.element: transaction
        for transaction in transactions
        for append in transaction.get_appends()
    }
    graph: graphlib.TopologicalSorter[object] = graphlib.TopologicalSorter()

    def add_dependency(earlier: object, later: object) -> None:
        if earlier is not later:
            graph.add(later, earlier)

    committed = {writers[element] for elements in lists.values() for element in elements}
    acknowledged = [each for each in transactions if each.outcome is Outcome.COMMITTED]
    committed.update(acknowledged)
    for elements in lists.values():
        for earlier, later in zip(elements, elements[1:], strict=False):
            add_dependency(writers[earlier], writers[later])
    for transaction in committed:
        for key, seen in list_external_reads(transaction):
            elements = lists.get(key, ())
            if seen:
                add_dependency(writers[seen[-1]], transaction)
            if len(seen) < len(elements):
                add_dependency(transaction, writers[elements[len(seen)]])

    # Vertex i stands for the moment at which the first i + 1 acknowledgements had arrived.
    acknowledged.sort(key=lambda transaction: transaction.end_time)
    end_times = [transaction.end_time for transaction in acknowledged]
    previous_on_connection: dict[int, Transaction] = {}
    for index, transaction in enumerate(acknowledged):
        add_dependency(transaction, index)
        add_dependency(index - 1, index)
        if previous := previous_on_connection.get(transaction.connection_id):
            add_dependency(previous, transaction)
        previous_on_connection[transaction.connection_id] = transaction
    for transaction in committed:
        # A write or a linearizable read follows all earlier acknowledgements (P2, P4). Any other
        # read follows those from before its node started, or the node was not synced (P5).
        is_strict = transaction.is_linearizable or transaction.get_appends()
        time = transaction.start_time if is_strict else transaction.boot_time
        add_dependency(bisect.bisect_left(end_times, time) - 1, transaction)
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        cycle = [vertex for vertex in error.args[1] if isinstance(vertex, Transaction)]
        yield f"P2, P4 or P5: no serial order explains these transactions: {cycle[:12]}"
