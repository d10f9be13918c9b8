"""Checks that only the long run adds. Each yields its violations."""

from collections.abc import Callable, Iterator

from promise_checks import check_writers, get_lower_bound, select_increments
from promise_record import Record, Timeline
from promise_workloads import COUNTER_COUNT, LEASE_SECONDS

# A deadline is rounded up by at most 2.002% of the ttl. The checks count from the acknowledgement,
# and the commit's round trip exceeds the remaining 0.002%.
MAXIMUM_ROUNDING_FRACTION = 0.02
MAXIMUM_LEASE_SECONDS = LEASE_SECONDS * (1 + MAXIMUM_ROUNDING_FRACTION)
MAXIMUM_LAG_SECONDS = 3
LONG_WRITERS = {
    "staged_writes": ("staged", ""),
    "cancelled_writes": ("cancel", ""),
    "scans": ("resend", "send"),
    "rewritten_writes": ("rewrite", "increment"),
}
HEAVY_WRITERS = {"document_writes": ("document", ""), "spilled_writes": ("spill", "")}


def check_long_outcomes(record: Record) -> Iterator[str]:
    """P1 for staged, cancelled and resent writes, and for writes during a schema change."""
    yield from check_writers(record, LONG_WRITERS)


def check_totals(record: Record, table: str = "totals") -> Iterator[str]:
    """No increment of those writes is lost, repeated or partly applied."""
    for workload, total, expected in record.get_rows(table):
        if total != expected:
            yield f"the total of workload {workload} is {total}, expected {expected}"


def check_equal_results(record: Record) -> Iterator[str]:
    """Key look-ups, prefix scans, indexes and the writers' records agree in every snapshot."""
    for operation in record.operations:
        results = operation.values.get("results", [])
        if any(result != results[0] for result in results):
            yield f"the results of one snapshot differ in {operation}"


def check_resends(record: Record) -> Iterator[str]:
    """A resend that changes nothing succeeds only if the original is committed."""
    stored_scans = {scan for _, scan in record.get_rows("scans")}
    for operation in record.select_operations("resend", "send", "ok"):
        if operation.values["scan"] not in stored_scans:
            yield f"the scan does not exist: {operation}"
    for read in record.select_operations("resend", "read", "ok"):
        if read.values["row_count"] != 1:
            yield f"an acknowledged scan is missing in {read}"


def check_expiry_deadlines(record: Record) -> Iterator[str]:
    """A linearizable read that starts after a row's rounded deadline does not see the row."""
    deadlines = {
        insert.identifier: insert.end_time + MAXIMUM_LEASE_SECONDS
        for insert in record.select_operations("expiry", "insert", "ok")
    }
    for read in record.select_operations("expiry", "read", "ok"):
        for row in read.values["rows"]:
            if (delay := read.start_time - deadlines.get(row, read.start_time)) > 0:
                yield f"row {row} is visible {delay:.3f} s late in operation {read.identifier}"


def check_read_lag(record: Record) -> Iterator[str]:
    """A default read sees every commit that was acknowledged MAXIMUM_LAG_SECONDS earlier."""
    for key in range(COUNTER_COUNT):
        increments = select_increments(record, key)
        written = Timeline((each.end_time, each.values.get("n", 0)) for each in increments)
        for read in record.select_operations("snapshot", outcome="ok"):
            bound = get_lower_bound(written, read.start_time - MAXIMUM_LAG_SECONDS)
            if not read.settings and read.values["counters"][key] < bound:
                yield f"value {bound} of counter {key} is missing in {read}"


def check_heavy_writes(record: Record) -> Iterator[str]:
    """P1 for documents and spilled transactions, whose contents must also be intact."""
    yield from check_writers(record, HEAVY_WRITERS)
    yield from check_totals(record, "heavy_totals")


LONG_CHECKS: list[Callable[[Record], Iterator[str]]] = [
    check_long_outcomes,
    check_totals,
    check_equal_results,
    check_resends,
    check_expiry_deadlines,
    check_read_lag,
]
