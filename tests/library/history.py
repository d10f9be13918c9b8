"""What clients sent and received, and the faults meanwhile. Times are time.monotonic()."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

# After these errors nothing was written, even if they answer a commit.
DEFINITE_SQLSTATES = {"40001", "40P01", "25006", "57P03", "57014", "53100", "55P03"}
DEFINITE_SQLSTATES |= {"23503", "23505", "23514"}
# These leave a commit's outcome unknown. None is a broken connection.
INDEFINITE_SQLSTATES = {"08007", "57P01", None}
# A node that has lost its quorum refuses requests within this time.
REFUSAL_SECONDS = 5


@dataclass(eq=False)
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
    connection_id: int = 0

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
class Record:
    operations: list[Operation] = field(default_factory=list)
    quorum_losses: list[QuorumLoss] = field(default_factory=list)
    # Pairs of a name and a time: of a node whose process started, and of a fault.
    process_starts: list[tuple[str, float]] = field(default_factory=list)
    faults: list[tuple[str, float]] = field(default_factory=list)
    # The node, the time of its SIGTERM, and the time of its exit.
    drains: list[tuple[str, float, float]] = field(default_factory=list)
    # Intervals from the filling of disks until every node accepts insertions again.
    full_disks: list[tuple[float, float]] = field(default_factory=list)
    # The rows after the last fault, by node and table.
    final_rows: dict[str, dict[str, list[Any]]] = field(default_factory=dict)
    # Violations that a client or a fault's own procedure observed, such as an exit status.
    violations: list[str] = field(default_factory=list)
    # Evidence that a code path ran, such as "kill relay".
    observations: list[str] = field(default_factory=list)
    # Until an upgrade raises the cluster version, clients use neither replay nor locks.
    is_upgrade: bool = False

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

    def index_process_starts(self) -> dict[str, "Timeline"]:
        """By node. The maximum before a time is the start of the process that then ran, or 0."""
        start_times = defaultdict(list)
        for node, start_time in self.process_starts:
            start_times[node].append((start_time, start_time))
        timelines = {node: Timeline(points) for node, points in start_times.items()}
        return defaultdict(lambda: Timeline([]), timelines)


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
