"""Clients that add each of their transactions to a Record, and the threads that run them."""

import contextlib
import itertools
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import psycopg
from cluster import DEFAULT_TIMEOUT, Node, wait_until
from history import DEFINITE_SQLSTATES, Operation, Record

_operation_identifiers = itertools.count(1)
_connection_identifiers = itertools.count(1)


class RecordingClient:
    """One connection to `node`, reopened when it breaks. Not thread-safe."""

    # psycopg's `prepare` argument for a statement without parameters. None prepares a frequent one.
    prepare_without_parameters: bool | None = None

    def __init__(self, record: Record, node: Node, **connection_parameters: Any) -> None:
        self.record = record
        self.node = node
        self._connection_parameters = connection_parameters
        self._connection: psycopg.Connection[Any] | None = None
        self._connection_id = 0
        self._settings: dict[str, str] = {}
        self._refusal: psycopg.Error | None = None
        self._may_have_committed = False
        self._is_in_block = False

    def prepare_connection(self, settings: dict[str, str]) -> None:
        """Connects if necessary, and applies `settings`, whose names lack the prefix `quorate.`."""
        if self._connection is None or self._connection.closed:
            options = " ".join(f"-c quorate.{name}={value}" for name, value in settings.items())
            parameters = self._connection_parameters
            self._connection = self.node.open_connection(options=options, **parameters)
            self._connection_id = next(_connection_identifiers)
            self._settings = dict(settings)
        for name, value in settings.items():
            if self._settings.get(name) != value:
                self._connection.execute(f"SET quorate.{name} = '{value}'", prepare=False)
                self._settings[name] = value

    def close_connection(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = None

    @contextlib.contextmanager
    def record_operation(
        self, workload: str, kind: str, is_write: bool = True, **settings: str
    ) -> Iterator[Operation]:
        """Records the body as one transaction, and suppresses its psycopg errors.

        If the connection is refused, the body's first statement raises that error.
        """
        self._refusal = None
        try:
            self.prepare_connection(settings)
        except psycopg.Error as error:
            self._refusal = error
        self._may_have_committed = self._is_in_block = False
        identifier = next(_operation_identifiers)
        operation = Operation(identifier, workload, kind, self.node.name, time.monotonic())
        operation.is_write, operation.settings = is_write, settings
        operation.connection_id = self._connection_id
        try:
            yield operation
        except psycopg.Error as error:
            operation.sqlstate, operation.message = error.sqlstate, str(error)[:300]
            is_unknown = self._may_have_committed and error.sqlstate not in DEFINITE_SQLSTATES
            operation.outcome = "unknown" if is_write and is_unknown else "failed"
        operation.end_time = time.monotonic()
        self.record.operations.append(operation)
        # As in PostgreSQL, a COMMIT that is cancelled before it starts leaves a failed block.
        if self._is_in_block or (operation.sqlstate == "57014" and self._is_in_failed_block()):
            self._roll_back_block()

    def _is_in_failed_block(self) -> bool:
        failed_status = psycopg.pq.TransactionStatus.INERROR
        return bool(self._connection and self._connection.info.transaction_status == failed_status)

    def _roll_back_block(self) -> None:
        if self._refusal is not None:
            self.close_connection()
            return
        try:
            self.execute_sql("ROLLBACK")
        except psycopg.OperationalError:
            self.close_connection()

    def _start_statement(self) -> psycopg.Cursor[Any]:
        if self._refusal is not None:
            raise self._refusal
        assert self._connection is not None
        self._may_have_committed = not self._is_in_block
        return self._connection.cursor()

    def execute_sql(self, sql: str, parameters: Sequence[object] | None = None) -> list[Any]:
        """Returns the rows of the first statement of `sql`."""
        prepare = None if parameters else self.prepare_without_parameters
        cursor = self._start_statement().execute(sql, parameters, prepare=prepare)
        return cursor.fetchall() if cursor.description else []

    def copy_text(self, sql: str, text: str) -> None:
        """Sends `text` as the input of the COPY FROM STDIN in `sql`."""
        with self._start_statement().copy(sql) as copy:
            copy.write(text)

    def begin_block(self, isolation_level: str | None = None) -> None:
        self._is_in_block = True
        self.execute_sql(f"BEGIN ISOLATION LEVEL {isolation_level}" if isolation_level else "BEGIN")

    def commit_block(self) -> None:
        self._is_in_block = False
        self.execute_sql("COMMIT")


class ClientThreads:
    """Threads that run until `stop_event` is set. An exception becomes a violation in `record`."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.stop_event = threading.Event()
        self._threads: list[threading.Thread] = []

    def start_client(self, run_client: Callable[..., None], *arguments: object) -> None:
        def run_thread() -> None:
            try:
                run_client(*arguments)
            except Exception:
                self.record.violations.append(f"a client failed: {traceback.format_exc()}")

        self._threads.append(threading.Thread(target=run_thread, daemon=True))
        self._threads[-1].start()

    def stop_clients(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Raises TimeoutError unless every request in progress is answered within `timeout`."""
        self.stop_event.set()
        threads = self._threads
        wait_until(lambda: not any(t.is_alive() for t in threads), "all requests end", timeout)
