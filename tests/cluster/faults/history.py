"""What clients sent and received, in the list-append workload. Times are time.monotonic()."""

from dataclasses import dataclass, field
from enum import Enum


class Outcome(Enum):
    COMMITTED = "committed"
    ABORTED = "aborted"
    UNKNOWN = "unknown"


@dataclass
class Append:
    key: int
    element: int


@dataclass
class Read:
    key: int
    elements: tuple[int, ...]


@dataclass(eq=False)
class Transaction:
    node: str
    connection_id: int
    start_time: float
    # When the node's process was started.
    boot_time: float = 0.0
    is_linearizable: bool = False
    operations: list[Append | Read] = field(default_factory=list)
    outcome: Outcome = Outcome.UNKNOWN
    sqlstate: str | None = None
    end_time: float = float("inf")

    def get_appends(self) -> list[Append]:
        return [operation for operation in self.operations if isinstance(operation, Append)]


@dataclass
class Isolation:
    """An interval in which `node` certainly could not reach a quorum."""

    node: str
    start_time: float
    end_time: float


@dataclass
class History:
    transactions: list[Transaction] = field(default_factory=list)
    isolations: list[Isolation] = field(default_factory=list)
    # Every node's lists after the faults ended.
    final_lists: dict[str, dict[int, tuple[int, ...]]] = field(default_factory=dict)
