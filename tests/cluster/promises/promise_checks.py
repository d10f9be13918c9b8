"""Checks of a Record against the promises in docs/guarantees.md. Each yields its violations."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator

from promise_record import INDEFINITE_SQLSTATES, Operation, Record, Timeline
from promise_workloads import ACCOUNT_COUNT, COUNTER_COUNT, INITIAL_BALANCE, LEASE_SECONDS

REFUSAL_SECONDS = 5.0
WORKLOAD_SQLSTATES = {
    "bank": "23514",
    "unique": "23505",
    "foreign-key": "23503",
    "cancel": "57014",
    "rewrite": "55P03",
    "mutex": "55P03",
    "exclusion": "23P01",
    # A block that has moved a row can deadlock with the change of a partition.
    "partition": "40P01",
}
# For each table whose first final column is the writing operation: its workload and kind prefix.
WRITERS = {
    "increments": ("counter", ""),
    "transfers": ("bank", ""),
    "tickets": ("phantom", ""),
    "claims": ("unique", ""),
    "items": ("set", "insert"),
    "pairs": ("pair", ""),
    "probes": ("probe", ""),
}


def check_outcomes(record: Record) -> Iterator[str]:
    """P1: a transaction took effect once if acknowledged, never if refused, else at most once."""
    yield from check_writers(record, WRITERS)


def check_writers(record: Record, writers: dict[str, tuple[str, str]]) -> Iterator[str]:
    for table, (workload, kind) in writers.items():
        row_counts = Counter(row[0] for row in record.get_rows(table))
        for operation in record.select_operations(workload, kind):
            row_count = row_counts.pop(operation.identifier, 0)
            expected = {"ok": [1], "failed": [0], "unknown": [0, 1]}[operation.outcome]
            if not operation.is_write or operation.values.get("is_empty"):
                expected = [0]
            if row_count not in expected:
                yield f"{table} has {row_count} rows, expected {expected}, for {operation}"
        if row_counts:
            yield f"{table} has rows that no client wrote: {row_counts}"


def check_sqlstates(record: Record) -> Iterator[str]:
    for operation in record.operations:
        expected = {"25006", "57P03", WORKLOAD_SQLSTATES.get(operation.workload)}
        expected |= INDEFINITE_SQLSTATES | {"40001"}
        if not operation.is_write and operation.workload != "sequence":
            expected -= {"40001", "25006", "08007"}
        if operation.sqlstate not in expected:
            yield f"unexpected sqlstate in {operation}"


def check_replicas(record: Record) -> Iterator[str]:
    """P2, P5: all nodes end with the same rows."""
    for node, tables in record.final_rows.items():
        for table, rows in tables.items():
            if rows != record.get_rows(table):
                yield f"{table} on {node} differs from the first node"


def check_pairs(record: Record) -> Iterator[str]:
    """P2: exactly one of two conflicting blocks commits."""
    pairs = defaultdict(list)
    for operation in record.select_operations("pair"):
        if "key" in operation.values:
            pairs[operation.values["key"]].append(operation)
    stored_keys = {key for _, key in record.get_rows("pairs")}
    for key, pair in pairs.items():
        if sum(operation.outcome == "ok" for operation in pair) > 1:
            yield f"both blocks committed: {pair}"
        if key not in stored_keys and any(operation.sqlstate == "40001" for operation in pair):
            yield f"40001 without a winner: {pair}"


def check_quorum_losses(record: Record) -> Iterator[str]:
    """P3: without a quorum, no write or linearizable read succeeds, and refusal takes 5 s."""
    for loss in record.quorum_losses:
        for operation in record.operations:
            if operation.node not in loss.nodes or operation.start_time < loss.start_time:
                continue
            needs_quorum = operation.is_write or operation.is_linearizable
            if needs_quorum and operation.outcome == "ok" and operation.end_time < loss.end_time:
                yield f"acknowledged during {loss}: {operation}"
            if operation.workload != "probe" or operation.start_time > loss.end_time:
                continue
            if operation.kind == "first" and operation.end_time > loss.start_time + REFUSAL_SECONDS:
                yield f"no refusal within {REFUSAL_SECONDS} s of {loss}: {operation}"
            if operation.kind == "late" and operation.outcome != "failed":
                yield f"not refused {REFUSAL_SECONDS} s into {loss}: {operation}"


def check_counters(record: Record) -> Iterator[str]:
    """Increments, replayed or not, form one serial order that agrees with real time."""
    for key, final_value in record.get_rows("counters"):
        rows = [row for row in record.get_rows("increments") if row[1] == key]
        stored = {identifier: value for identifier, _, value in rows if value is not None}
        if final_value != len(rows):
            yield f"counter {key} is {final_value} after {len(rows)} increments"
        if len(set(stored.values())) != len(stored):
            yield f"two increments of counter {key} produced one value"
        acknowledged = select_increments(record, key)
        timeline = Timeline((other.end_time, other.values.get("n", 0)) for other in acknowledged)
        for operation in acknowledged:
            value = operation.values.get("n")
            if value != stored.get(operation.identifier):
                yield f"the stored value is {stored.get(operation.identifier)} for {operation}"
            if value and value <= get_lower_bound(timeline, operation.start_time):
                yield f"ordered before an increment that was already acknowledged: {operation}"


def select_increments(record: Record, key: int) -> list[Operation]:
    operations = record.select_operations("counter", outcome="ok")
    return [operation for operation in operations if operation.values["key"] == key]


def get_lower_bound(increments: Timeline, limit: float) -> float:
    return max(increments.get_maximum_before(limit), increments.count_points_before(limit))


def check_prefixes(record: Record) -> Iterator[str]:
    """P2, P4: all snapshots of the counters, stale ones included, are prefixes of one order."""
    reads = record.select_operations("snapshot", outcome="ok")
    for read in reads:
        if read.values.get("count") not in (None, sum(read.values["counters"])):
            yield f"a transaction is partly visible in {read}"
    snapshots = sorted((read.values["counters"] for read in reads), key=sum)
    snapshots.append([value for _, value in record.get_rows("counters")])
    for earlier, later in itertools.pairwise(snapshots):
        if any(first > second for first, second in zip(earlier, later, strict=True)):
            yield f"no order has both prefixes {earlier} and {later}"


def check_recency(record: Record) -> Iterator[str]:
    """P4, P5: a read sees what was acknowledged before it, before its process, or by its node."""
    reads = record.select_operations("snapshot", outcome="ok")
    start_times = defaultdict(list)
    for node, start_time in record.process_starts:
        start_times[node].append((start_time, start_time))
    process_starts = {node: Timeline(points) for node, points in start_times.items()}
    for key in range(COUNTER_COUNT):
        increments = select_increments(record, key)
        written = Timeline((other.end_time, other.values.get("n", 0)) for other in increments)
        observed = Timeline((read.end_time, read.values["counters"][key]) for read in reads)
        written_by_node = {
            node: Timeline(
                (other.end_time, other.values.get("n", 0))
                for other in increments
                if other.node == node
            )
            for node in process_starts
        }
        for read in reads:
            bounds = {}
            if read.is_linearizable:
                bounds["acknowledged"] = get_lower_bound(written, read.start_time)
                bounds["read"] = observed.get_maximum_before(read.start_time)
            if read.settings.get("allow_stale_reads") != "on":
                process_start = process_starts[read.node].get_maximum_before(read.start_time)
                bounds["acknowledged before the restart"] = get_lower_bound(written, process_start)
                bounds["acknowledged by this node"] = get_lower_bound(
                    written_by_node[read.node], read.start_time
                )
            for reason, bound in bounds.items():
                if read.values["counters"][key] < bound:
                    yield f"value {bound} of counter {key} was {reason}, but is missing in {read}"
    for operation in record.select_operations("set", "use", "ok"):
        if operation.values["row_count"] != 1:
            yield f"an acknowledged row is missing in {operation}"


def check_bank(record: Record) -> Iterator[str]:
    for read in record.select_operations("bank", "read", "ok"):
        balances = [balance for _, balance in read.values["rows"]]
        if sum(balances) != ACCOUNT_COUNT * INITIAL_BALANCE or min(balances) < 0:
            yield f"wrong total or negative balance in {read}"
        if sorted(read.values["index_rows"]) != read.values["rows"]:
            yield f"the index differs from the table in {read}"
    expected = dict.fromkeys(range(ACCOUNT_COUNT), INITIAL_BALANCE)
    for _, source, target, amount in record.get_rows("transfers"):
        expected[source] -= amount
        expected[target] += amount
    if dict(record.get_rows("accounts")) != expected:
        yield f"the balances are {record.get_rows('accounts')}, expected {expected}"


def check_phantoms(record: Record) -> Iterator[str]:
    queues = defaultdict(list)
    for _, queue, ordinal in record.get_rows("tickets"):
        queues[queue].append(ordinal)
    for queue, ordinals in queues.items():
        if sorted(ordinals) != list(range(len(ordinals))):
            yield f"no serial order gives queue {queue} the ordinals {sorted(ordinals)}"


def check_unique_keys(record: Record) -> Iterator[str]:
    names = Counter(name for _, name in record.get_rows("claims"))
    yield from (f"name {name} has {count} rows" for name, count in names.items() if count > 1)
    for operation in record.select_operations("unique"):
        found_duplicate = operation.sqlstate == "23505" or operation.values.get("is_empty")
        if found_duplicate and operation.values["name"] not in names:
            yield f"the duplicate does not exist: {operation}"


def check_foreign_keys(record: Record) -> Iterator[str]:
    if orphans := set(record.get_rows("children")) - set(record.get_rows("parents")):
        yield f"children refer to the deleted parents {orphans}"


def check_sequences(record: Record) -> Iterator[str]:
    draws = record.select_operations("sequence", outcome="ok")
    counts = Counter(number for draw in draws for number in draw.values["numbers"])
    if duplicates := [number for number, count in counts.items() if count > 1]:
        yield f"nextval() repeated {duplicates[:10]}"


def check_expiry(record: Record) -> Iterator[str]:
    """A row is visible for its whole ttl, leaves table and index together, and never returns."""
    reads = record.select_operations("expiry", "read", "ok")
    last_visible_times: dict[int, float] = defaultdict(float)
    for read in reads:
        if sorted(read.values["rows"]) != read.values["index_rows"]:
            yield f"the index differs from the table in operation {read.identifier}"
        for row in read.values["rows"]:
            last_visible_times[row] = max(last_visible_times[row], read.start_time)
    reads.sort(key=lambda read: read.end_time)
    read_ends = Timeline((read.end_time, 0) for read in reads)
    for insert in record.select_operations("expiry", "insert", "ok"):
        for index in range(read_ends.count_points_before(insert.end_time), len(reads)):
            read = reads[index]
            if read.start_time > insert.end_time and insert.identifier not in read.values["rows"]:
                if (age := read.end_time - insert.start_time) < LEASE_SECONDS:
                    yield f"expired after {age:.3f} s, expected {LEASE_SECONDS} s: {insert}"
                if last_visible_times[insert.identifier] > read.end_time:
                    yield f"visible again after operation {read.identifier}: {insert}"
                break


def check_drains(record: Record) -> Iterator[str]:
    """A draining node answers every commit in progress before it closes the connection."""
    committed = {row[0] for table in WRITERS for row in record.get_rows(table)}
    for node, start_time, end_time in record.drains:
        for operation in record.operations:
            overlaps = operation.start_time < end_time and operation.end_time > start_time
            is_unanswered = operation.outcome != "ok" and operation.sqlstate in (None, "57P01")
            is_committed = operation.identifier in committed
            if operation.node == node and overlaps and is_unanswered and is_committed:
                yield f"committed, but not answered during a drain: {operation}"


def check_procedures(record: Record) -> Iterator[str]:
    yield from record.violations


CHECKS = [
    check_outcomes,
    check_sqlstates,
    check_replicas,
    check_pairs,
    check_quorum_losses,
    check_counters,
    check_prefixes,
    check_recency,
    check_bank,
    check_phantoms,
    check_unique_keys,
    check_foreign_keys,
    check_sequences,
    check_expiry,
    check_drains,
    check_procedures,
]
