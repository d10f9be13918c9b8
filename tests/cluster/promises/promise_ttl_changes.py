"""The long run's workload and check for a ttl that changes while rows expire."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from random import Random

from promise_checks import check_writers
from promise_long_checks import MAXIMUM_ROUNDING_FRACTION
from promise_record import Client, Operation, Record

# None is RESET (ttl).
TTL_SECONDS = (1, 2, 4, 8, None)
INITIAL_TTL_SECONDS = 4
MAXIMUM_ROUNDING_SECONDS = 8 * MAXIMUM_ROUNDING_FRACTION

TTL_SCHEMA = f"""
CREATE TABLE sessions (id bigint PRIMARY KEY, tag bigint UNIQUE)
    WITH (ttl = '{INITIAL_TTL_SECONDS} s');
CREATE TABLE ttl_changes (ordinal bigint PRIMARY KEY, operation bigint);
"""

TTL_FINAL_QUERIES = {"ttl_changes": "SELECT operation FROM ttl_changes ORDER BY ordinal"}


@dataclass
class TtlChange:
    """A change that committed between `start_time` and `end_time`."""

    seconds: float | None
    start_time: float
    end_time: float


def use_changing_ttl(client: Client, generator: Random) -> None:
    kind = generator.choices(["alter", "insert", "read"], [1, 30, 40])[0]
    settings = {"read_consistency": "linearizable"} if kind == "read" else {}
    with client.record_operation("ttl", kind, kind != "read", **settings) as operation:
        if kind == "insert":
            client.execute_sql("INSERT INTO sessions VALUES (%s, %s)", [operation.identifier] * 2)
            return
        client.begin_block()
        if kind == "alter":
            seconds = operation.values["seconds"] = generator.choice(TTL_SECONDS)
            action = f"SET (ttl = '{seconds} s')" if seconds else "RESET (ttl)"
            client.execute_sql(
                f"ALTER TABLE sessions {action};"
                f"INSERT INTO ttl_changes SELECT count(*), {operation.identifier} FROM ttl_changes"
            )
        else:
            queries = ["SELECT id FROM sessions", "SELECT tag FROM sessions WHERE tag > 0"]
            operation.values["results"] = [
                sorted(row[0] for row in client.execute_sql(query)) for query in queries
            ]
        client.commit_block()


def list_ttl_changes(record: Record) -> list[TtlChange]:
    """Returns the committed changes in order, between the initial ttl and a final sentinel."""
    operations = {each.identifier: each for each in record.select_operations("ttl", "alter")}
    changes = [TtlChange(None, math.inf, math.inf)]
    for (identifier,) in reversed(record.get_rows("ttl_changes")):
        operation = operations[identifier]
        end_time = operation.end_time if operation.outcome == "ok" else changes[-1].end_time
        changes.append(TtlChange(operation.values["seconds"], operation.start_time, end_time))
    return [TtlChange(INITIAL_TTL_SECONDS, -math.inf, -math.inf), *reversed(changes)]


def compute_expiry_bounds(insert: Operation, changes: list[TtlChange]) -> tuple[float, float]:
    """Returns the earliest and the latest time at which the row of `insert` may expire."""
    earliest_origin, latest_origin = insert.start_time, insert.end_time
    earliest = math.inf
    for change, following in itertools.pairwise(changes):
        if change.seconds is None:
            earliest_origin = max(earliest_origin, following.start_time)
            latest_origin = max(latest_origin, following.end_time)
            continue
        deadline = max(earliest_origin + change.seconds, change.start_time)
        if deadline <= following.end_time:
            earliest = min(earliest, deadline)
        deadline = max(latest_origin + change.seconds, change.end_time) + MAXIMUM_ROUNDING_SECONDS
        if deadline < following.start_time:
            return earliest, deadline
    return earliest, math.inf


def check_ttl_changes(record: Record) -> Iterator[str]:
    """A change applies to every row that has not expired, and brings back no row that has."""
    yield from check_writers(record, {"ttl_changes": ("ttl", "alter")})
    changes = list_ttl_changes(record)
    reads = record.select_operations("ttl", "read", "ok")
    visible_rows = [set(read.values["results"][0]) for read in reads]
    for insert in record.select_operations("ttl", "insert", "ok"):
        last_visible_time, first_absent_time = -math.inf, math.inf
        for read, rows in zip(reads, visible_rows, strict=True):
            if insert.identifier in rows:
                last_visible_time = max(last_visible_time, read.start_time)
            elif read.start_time > insert.end_time:
                first_absent_time = min(first_absent_time, read.end_time)
        earliest, latest = compute_expiry_bounds(insert, changes)
        if first_absent_time < earliest:
            yield f"expired {earliest - first_absent_time:.3f} s early: {insert}"
        if last_visible_time > latest:
            yield f"visible {last_visible_time - latest:.3f} s late: {insert}"
        if last_visible_time > first_absent_time:
            yield f"visible again after time {first_absent_time:.3f}: {insert}"
