"""The long run's workloads and checks for docs/locks.md."""

import itertools
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from random import Random

from promise_checks import check_writers
from promise_record import Client, Record, Timeline
from promise_workloads import ISOLATION_LEVELS, get_shared_key

# A statement that returns false has not acquired its lock.
MUTEX_STATEMENTS = {
    "row": "SELECT id FROM mutexes WHERE id = 0 FOR UPDATE",
    "row-nowait": "SELECT id FROM mutexes WHERE id = 1 FOR NO KEY UPDATE NOWAIT",
    "table": "LOCK TABLE locked_table IN EXCLUSIVE MODE",
    "advisory": "SELECT pg_advisory_xact_lock(10)",
    "advisory-try": "SELECT pg_try_advisory_xact_lock(11)",
    "advisory-session": "SELECT pg_advisory_lock(12)",
}

LOCK_SCHEMA = """
CREATE TABLE mutexes (id int PRIMARY KEY);
CREATE TABLE locked_table (id int PRIMARY KEY);
CREATE TABLE mutex_writes (kind text, operation bigint, ordinal bigint);
CREATE INDEX ON mutex_writes (kind);
CREATE TABLE shared_counter (id int PRIMARY KEY, n bigint);
CREATE TABLE share_writes (operation bigint);
CREATE TABLE jobs (id bigint PRIMARY KEY);
CREATE TABLE finished_jobs (operation bigint, job bigint);
INSERT INTO mutexes VALUES (0), (1);
INSERT INTO shared_counter VALUES (0, 0);
"""

LOCK_FINAL_QUERIES = {
    "mutex_writes": "SELECT operation, kind, ordinal FROM mutex_writes ORDER BY 2, 3, 1",
    "share_writes": "SELECT operation FROM share_writes ORDER BY 1",
    "jobs": "SELECT id FROM jobs UNION ALL SELECT job FROM finished_jobs ORDER BY 1",
    "finished_jobs": "SELECT operation FROM finished_jobs ORDER BY 1",
}
LOCK_WRITERS = {
    "mutex_writes": ("mutex", ""),
    "share_writes": ("share", "hold"),
    "jobs": ("job", "enqueue"),
    "finished_jobs": ("job", "dequeue"),
}


def hold_lock(generator: Random) -> None:
    """Sleeps, sometimes long enough for a fault to end the lock."""
    time.sleep(generator.choices([0, 0.05, 1.5], [20, 10, 1])[0])


def write_under_mutex(client: Client, generator: Random) -> None:
    """Inserts the number of earlier rows, which only the lock protects at the weaker levels."""
    kind = list(MUTEX_STATEMENTS)[get_shared_key(1.5) % len(MUTEX_STATEMENTS)]
    statement = "SELECT true" if client.is_weakened else MUTEX_STATEMENTS[kind]
    isolation_level = generator.choice(ISOLATION_LEVELS)
    with client.record_operation("mutex", kind) as operation:
        if kind == "advisory-session":
            client.execute_sql(statement)
            client.begin_block(isolation_level)
        else:
            client.begin_block(isolation_level)
            if any(value is False for (value,) in client.execute_sql(statement)):
                operation.values["is_empty"] = True
                return
        operation.values["grant_time"] = time.monotonic()
        count = client.execute_sql("SELECT count(*) FROM mutex_writes WHERE kind = %s", [kind])
        hold_lock(generator)
        row = [kind, operation.identifier, count[0][0]]
        client.execute_sql("INSERT INTO mutex_writes VALUES (%s, %s, %s)", row)
        operation.values["commit_time"] = time.monotonic()
        client.commit_block()
    if kind == "advisory-session":
        client.close_connection()


def share_counter(client: Client, generator: Random) -> None:
    """Races increments that take no lock against holders of a shared lock on their row."""
    kind = generator.choice(["increment", "increment", "hold"])
    with client.record_operation("share", kind) as operation:
        if kind == "increment":
            update = "UPDATE shared_counter SET n = n + 1 WHERE id = 0 RETURNING n"
            operation.values["n"] = client.execute_sql(update)[0][0]
            return
        client.begin_block(generator.choice(ISOLATION_LEVELS))
        clause = "" if client.is_weakened else "FOR SHARE"
        rows = client.execute_sql(f"SELECT n FROM shared_counter WHERE id = 0 {clause}")
        hold_lock(generator)
        client.execute_sql("INSERT INTO share_writes VALUES (%s)", [operation.identifier])
        operation.values |= {"n": rows[0][0], "commit_time": time.monotonic()}
        client.commit_block()


def use_job_queue(client: Client, generator: Random) -> None:
    kind = generator.choice(["enqueue", "dequeue"])
    with client.record_operation("job", kind) as operation:
        if kind == "enqueue":
            client.execute_sql("INSERT INTO jobs VALUES (%s)", [operation.identifier])
            return
        client.begin_block(generator.choice(ISOLATION_LEVELS))
        jobs = client.execute_sql("SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
        operation.values["grant_time"] = time.monotonic()
        operation.values["is_empty"] = not jobs
        for (job,) in jobs:
            hold_lock(generator)
            client.execute_sql(
                f"DELETE FROM jobs WHERE id = {job};"
                f"INSERT INTO finished_jobs VALUES ({operation.identifier}, {job})"
            )
        client.commit_block()


def check_lock_outcomes(record: Record) -> Iterator[str]:
    """P1 for writes under a lock. Every job is either still queued or finished once."""
    yield from check_writers(record, LOCK_WRITERS)


def check_mutexes(record: Record) -> Iterator[str]:
    """Holders that commit do not overlap in time, and each sees the commits of the earlier ones."""
    rows = record.get_rows("mutex_writes")
    for (kind, ordinal), count in Counter((kind, ordinal) for _, kind, ordinal in rows).items():
        if count > 1:
            yield f"{count} holders of lock {kind} committed ordinal {ordinal}"
    holders = defaultdict(list)
    for operation in record.select_operations("mutex", outcome="ok"):
        if not operation.values.get("is_empty"):
            holders[operation.kind].append(operation)
        elif operation.kind != "advisory-try":
            yield f"the statement neither acquired its lock nor failed: {operation}"
    for operations in holders.values():
        operations.sort(key=lambda operation: operation.values["grant_time"])
        for earlier, later in itertools.pairwise(operations):
            if later.values["grant_time"] < earlier.values["commit_time"]:
                yield f"two holders overlap: {earlier} and {later}"


def check_shared_locks(record: Record) -> Iterator[str]:
    """No write to a row commits between its locking read and that transaction's commit."""
    increments = record.select_operations("share", "increment", "ok")
    acknowledged = Timeline((each.end_time, each.values["n"]) for each in increments)
    for holder in record.select_operations("share", "hold", "ok"):
        value = acknowledged.get_maximum_before(holder.values["commit_time"])
        if value > holder.values["n"]:
            yield f"value {value} was acknowledged before the commit of {holder}"


LOCK_WORKLOADS = {"mutex": write_under_mutex, "share": share_counter, "job": use_job_queue}
LOCK_CHECKS = [check_lock_outcomes, check_mutexes, check_shared_locks]
