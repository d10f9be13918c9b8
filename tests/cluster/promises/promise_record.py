"""What clients sent and received, and the client that records it. Times are time.monotonic()."""

import bisect
import contextlib
import itertools
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

import psycopg
from cluster import Node

# After these errors nothing was written, even if they answer a commit.
DEFINITE_SQLSTATES = {"40001", "40P01", "25006", "57P03", "57014", "0A000"}
DEFINITE_SQLSTATES |= {"23503", "23505", "23514", "23P01"}
# These leave a commit's outcome unknown. None is a broken connection.
INDEFINITE_SQLSTATES = {"08007", "57P01", None}
DEFAULT_SETTINGS = {
    "read_consistency": "prefix",
    "retry_implicit_transactions": "on",
    "replay_transactions": "off",
    "allow_stale_reads": "off",
}

FeedRow = tuple[str | None, ...]

_identifiers = itertools.count(1)


@dataclass
class Operation:
    """One transaction. `outcome` is "ok", "failed" (nothing was written) or "unknown"."""

    identifier: int
    workload: str
    kind: str
    node: str
    start_time: float
    end_time: float = 0.0
    outcome: str = "ok"
    sqlstate: str | None = None
    message: str = ""
    is_write: bool = False
    settings: dict[str, str] = field(default_factory=dict)
    values: dict[str, Any] = field(default_factory=dict)

    @property
    def is_linearizable(self) -> bool:
        return self.settings.get("read_consistency") == "linearizable"


@dataclass
class QuorumLoss:
    """An interval during which `nodes` could not reach a quorum."""

    fault: str
    nodes: list[str]
    start_time: float
    end_time: float


@dataclass
class FeedChange:
    """`kind` is the type of a pgoutput message: I, U, D or T."""

    kind: str
    table: str
    key_indexes: list[int]
    old_row: FeedRow = ()
    new_row: FeedRow = ()


@dataclass
class Record:
    operations: list[Operation] = field(default_factory=list)
    quorum_losses: list[QuorumLoss] = field(default_factory=list)
    # Pairs of a name and a time: of a node whose process started, and of a fault.
    process_starts: list[tuple[str, float]] = field(default_factory=list)
    faults: list[tuple[str, float]] = field(default_factory=list)
    # The node, the time of its SIGTERM, and the time of its exit.
    drains: list[tuple[str, float, float]] = field(default_factory=list)
    # The rows after the last fault, by node and table.
    final_rows: dict[str, dict[str, list[Any]]] = field(default_factory=dict)
    # Violations that a fault's own procedure observed, such as an exit status.
    violations: list[str] = field(default_factory=list)
    # Evidence that a code path ran, such as "kill relay".
    observations: list[str] = field(default_factory=list)
    # The transactions of the change feed by slot and end position, and the rows before and after.
    feeds: dict[str, dict[int, list[FeedChange]]] = field(default_factory=dict)
    initial_published_rows: dict[str, list[FeedRow]] = field(default_factory=dict)
    final_published_rows: dict[str, list[FeedRow]] = field(default_factory=dict)
    standby_rows: dict[str, list[FeedRow]] = field(default_factory=dict)

    def select_operations(
        self, workload: str, kind: str = "", outcome: str = ""
    ) -> list[Operation]:
        """Returns the operations of `workload` whose kind starts with `kind`."""
        return [
            operation
            for operation in self.operations
            if operation.workload == workload
            and operation.kind.startswith(kind)
            and outcome in ("", operation.outcome)
        ]

    def get_rows(self, table: str) -> list[Any]:
        return next(iter(self.final_rows.values()))[table]


class Timeline:
    """The running maximum of (time, value) pairs."""

    def __init__(self, points: Iterable[tuple[float, float]]) -> None:
        ordered = sorted(points)
        self._times = [point[0] for point in ordered]
        self._maximums = [0, *itertools.accumulate((point[1] for point in ordered), max)]

    def count_points_before(self, limit: float) -> int:
        return bisect.bisect_left(self._times, limit)

    def get_maximum_before(self, limit: float) -> float:
        return self._maximums[self.count_points_before(limit)]


class Client:
    """One connection to `node`, reopened when it breaks. Not thread-safe.

    With `is_weakened`, it records linearizable reads and serializable transactions but requests
    neither, so that the checks must report violations.
    """

    def __init__(self, record: Record, node: Node, is_weakened: bool = False) -> None:
        self.record = record
        self.node = node
        self.is_weakened = is_weakened
        self._connection: psycopg.Connection[Any] | None = None
        self._settings: dict[str, str] = {}
        self._refusal: psycopg.Error | None = None
        self._may_have_committed = False
        self._is_in_block = False

    def close_connection(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = None

    def _is_in_failed_block(self) -> bool:
        failed_status = psycopg.pq.TransactionStatus.INERROR
        return bool(self._connection and self._connection.info.transaction_status == failed_status)

    def _apply_settings(self, settings: dict[str, str]) -> None:
        if self.is_weakened:
            settings = settings | {"read_consistency": "prefix"}
        if self._connection is None or self._connection.closed:
            options = " ".join(f"-c quorate.{name}={value}" for name, value in settings.items())
            self._connection = self.node.open_connection(options=options)
            self._settings = dict(settings)
        for name, value in settings.items():
            if self._settings.get(name) != value:
                self._connection.execute(f"SET quorate.{name} = '{value}'", prepare=False)
                self._settings[name] = value

    @contextlib.contextmanager
    def record_operation(
        self, workload: str, kind: str, is_write: bool = True, **settings: str
    ) -> Iterator[Operation]:
        """Records the body as one transaction, and suppresses its psycopg errors.

        If the connection is refused, the body's first statement raises that error.
        """
        self._refusal = None
        try:
            self._apply_settings(DEFAULT_SETTINGS | settings)
        except psycopg.Error as error:
            self._refusal = error
        self._may_have_committed = self._is_in_block = False
        operation = Operation(next(_identifiers), workload, kind, self.node.name, time.monotonic())
        operation.is_write, operation.settings = is_write, settings
        try:
            yield operation
        except psycopg.Error as error:
            operation.sqlstate, operation.message = error.sqlstate, str(error)[:300]
            is_unknown = self._may_have_committed and error.sqlstate not in DEFINITE_SQLSTATES
            operation.outcome = "unknown" if is_write and is_unknown else "failed"
        operation.end_time = operation.end_time or time.monotonic()
        self.record.operations.append(operation)
        # As in PostgreSQL, a COMMIT that is cancelled before it starts leaves a failed block.
        if self._is_in_block or (operation.sqlstate == "57014" and self._is_in_failed_block()):
            try:
                self.execute_sql("ROLLBACK")
            except psycopg.Error:
                self.close_connection()
        if operation.outcome != "ok" and operation.sqlstate in (None, "25006", "57P03"):
            time.sleep(0.2)

    def execute_sql(self, sql: str, parameters: Sequence[object] | None = None) -> list[Any]:
        """Returns the rows of the first statement of `sql`."""
        if self._refusal is not None:
            raise self._refusal
        assert self._connection is not None
        self._may_have_committed = not self._is_in_block
        cursor = self._connection.execute(sql, parameters, prepare=None if parameters else False)
        return cursor.fetchall() if cursor.description else []

    def add_notification_handler(self, handler: Callable[[psycopg.Notify], None]) -> None:
        assert self._connection is not None
        self._connection.add_notify_handler(handler)

    def begin_block(self, isolation_level: str = "SERIALIZABLE") -> None:
        self._is_in_block = True
        level = "REPEATABLE READ" if self.is_weakened else isolation_level
        self.execute_sql(f"BEGIN ISOLATION LEVEL {level}")

    def commit_block(self) -> None:
        self._is_in_block = False
        self.execute_sql("COMMIT")
