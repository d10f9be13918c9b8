"""The client of the promise workloads."""

import contextlib
import time
from collections.abc import Iterator

from cluster import Node
from history import Operation, Record
from recording_client import RecordingClient

DEFAULT_SETTINGS = {
    "read_consistency": "prefix",
    "retry_implicit_transactions": "on",
    "replay_transactions": "off",
    "allow_stale_reads": "off",
}
# After a refusal or a broken connection.
RETRY_DELAY_SECONDS = 0.2


class Client(RecordingClient):
    """Sets each of DEFAULT_SETTINGS that an operation omits.

    With `is_weakened`, it records linearizable reads and serializable transactions but requests
    neither, so that the checks must report violations.
    """

    prepare_without_parameters = False

    def __init__(self, record: Record, node: Node, is_weakened: bool = False) -> None:
        super().__init__(record, node)
        self.is_weakened = is_weakened

    def prepare_connection(self, settings: dict[str, str]) -> None:
        settings = DEFAULT_SETTINGS | settings
        if self.is_weakened:
            settings["read_consistency"] = "prefix"
        if self.record.is_upgrade:
            del settings["replay_transactions"]
        super().prepare_connection(settings)

    @contextlib.contextmanager
    def record_operation(
        self, workload: str, kind: str, is_write: bool = True, **settings: str
    ) -> Iterator[Operation]:
        with super().record_operation(workload, kind, is_write, **settings) as operation:
            yield operation
        if operation.outcome != "ok" and operation.sqlstate in (None, "25006", "57P03"):
            time.sleep(RETRY_DELAY_SECONDS)

    def begin_block(self, isolation_level: str | None = "SERIALIZABLE") -> None:
        super().begin_block("REPEATABLE READ" if self.is_weakened else isolation_level)
