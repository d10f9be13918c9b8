"""Runs statements, and returns their errors as values."""

import dataclasses
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from cluster import wait_until

SUCCESS = "00000"
CONNECTION_FAILURE = "08006"
# After these SQLSTATEs nothing was written, and the client may send the statement again.
RETRYABLE = {"40001", "25006", "57P03"}
RESOURCE_REFUSALS = {"53200", "54000"}


@dataclasses.dataclass
class Outcome:
    sqlstate: str
    message: str
    rows: list
    duration_s: float


def try_execute(connection, statement, parameters=None):
    """Returns the Outcome of statement, with the rows of its last result set."""
    start_time = time.monotonic()
    rows = []
    try:
        cursor = connection.execute(statement, parameters)
        while True:
            if cursor.description:
                rows = cursor.fetchall()
            if not cursor.nextset():
                return Outcome(SUCCESS, cursor.statusmessage, rows, time.monotonic() - start_time)
    except psycopg.Error as error:
        sqlstate = error.sqlstate or CONNECTION_FAILURE
        return Outcome(sqlstate, str(error), [], time.monotonic() - start_time)


def execute_with_retry(connection, statement, attempt_count=5):
    """Repeats statement after a RETRYABLE error, and returns the last Outcome."""
    for _ in range(attempt_count):
        outcome = try_execute(connection, statement)
        if outcome.sqlstate not in RETRYABLE:
            break
        connection.rollback()
        time.sleep(0.05 if outcome.sqlstate == "40001" else 1)
    return outcome


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


def start_blocked_statement(observer, connection, statement):
    """Returns the future Outcome of statement, once that waits for a lock."""
    executor = ThreadPoolExecutor(1)
    future = executor.submit(try_execute, connection, statement)
    executor.shutdown(wait=False)

    def is_blocked():
        assert not future.done(), future.result()
        return observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount

    wait_until(is_blocked, f"{statement!r} waits for a lock")
    return future


def poll_until(predicate, timeout_s):
    """Returns whether predicate became true within timeout_s."""
    try:
        wait_until(predicate, "the predicate holds", timeout_s)
    except TimeoutError:
        return False
    return True
