#!/usr/bin/env python3
"""A depot scanner that records each scan exactly once, through any number of node failures.

Usage: scanner.py CONNECTION_STRING DEVICE_ID DEPOT_ID

Reads lines of "DEVICE_SEQUENCE PARCEL_ID" from standard input. The connection string lists
several nodes, nearest first: "host=east-1,east-2,central-1 user=scanner dbname=quorate".
"""

import contextlib
import os
import random
import socket
import sys
import threading
import time
from collections.abc import Iterator
from typing import Any

import psycopg

# Lost a conflict or a deadlock; nothing was written.
CONFLICT_SQLSTATES = {"40001", "40P01"}
# Outside the primary component, not synced, shutting down, overloaded, or outcome unknown.
FAILOVER_SQLSTATES = {"25006", "57P03", "57P01", "53000", "53300", "08007"}
REPLY_TIMEOUT_SECONDS = 5


@contextlib.contextmanager
def limit_reply_time(connection: psycopg.Connection[Any]) -> Iterator[None]:
    """Breaks the connection to a node that stops answering. libpq has no such timeout."""
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:

        def break_connection() -> None:
            with contextlib.suppress(OSError):
                duplicate.shutdown(socket.SHUT_RDWR)

        timer = threading.Timer(REPLY_TIMEOUT_SECONDS, break_connection)
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()


class Scanner:
    def __init__(self, connection_string: str, device_id: int, depot_id: int) -> None:
        self.parameters: dict[str, Any] = psycopg.conninfo.conninfo_to_dict(connection_string)
        self.parameters.setdefault("connect_timeout", 2)
        self.device_id = device_id
        self.depot_id = depot_id
        self.connection: psycopg.Connection[Any] | None = None

    def record_scan(self, device_sequence: int, parcel_id: int, timeout: float = 120) -> None:
        """Returns once the scan is committed, by this call or an earlier one.

        After any exception the scan may still commit, so repeat it with the same device_sequence.
        """
        deadline = time.monotonic() + timeout
        while True:
            try:
                self._send_scan(device_sequence, parcel_id)
                return
            except psycopg.errors.UniqueViolation:
                return  # An attempt whose outcome was unknown did commit.
            except psycopg.Error as error:
                is_disconnected = isinstance(error, psycopg.OperationalError) and not error.sqlstate
                needs_failover = is_disconnected or error.sqlstate in FAILOVER_SQLSTATES
                if not needs_failover and error.sqlstate not in CONFLICT_SQLSTATES:
                    raise
                if time.monotonic() > deadline:
                    raise
                if needs_failover:
                    print(f"reconnecting after: {error}", file=sys.stderr)
                    self._close_connection()
                    self._rotate_hosts()
                    time.sleep(random.uniform(0.05, 0.2))

    def _send_scan(self, device_sequence: int, parcel_id: int) -> None:
        if self.connection is None:
            # psycopg 3.1 takes a statement for prepared even if an error made the node skip it.
            self.connection = psycopg.connect(
                autocommit=True, prepare_threshold=None, **self.parameters
            )
        # One round trip and one transaction. The scan's key makes a resend change nothing.
        with limit_reply_time(self.connection), self.connection.pipeline():
            self.connection.execute(
                "INSERT INTO scans VALUES (%s, %s, %s, %s)",
                (parcel_id, self.device_id, device_sequence, self.depot_id),
            )
            self.connection.execute(
                "UPDATE parcels SET depot_id = %s, scan_count = scan_count + 1 WHERE id = %s",
                (self.depot_id, parcel_id),
            )

    def _rotate_hosts(self) -> None:
        """libpq skips a host that is down or not synced, but not one that is silent or full."""
        for name in self.parameters.keys() & {"host", "hostaddr", "port"}:
            first, *others = str(self.parameters[name]).split(",")
            self.parameters[name] = ",".join([*others, first])

    def _close_connection(self) -> None:
        if self.connection is not None:
            self.connection.close()
            self.connection = None


def run_scanner() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    scanner = Scanner(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
    for line in sys.stdin:
        if line.strip():
            device_sequence, parcel_id = map(int, line.split())
            scanner.record_scan(device_sequence, parcel_id)
            print(f"recorded {device_sequence}", flush=True)


if __name__ == "__main__":
    run_scanner()
