"""Runs a PostgreSQL 15 server as the oracle for tests."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg
from cluster import reserve_loopback_address, wait_until

POSTGRES_BINARY_DIRECTORY = Path(
    os.environ.get("QUORATE_POSTGRES_DIRECTORY", "/usr/lib/postgresql/15/bin")
)
# PostgreSQL and PgBouncer refuse to run as root.
UNPRIVILEGED_USER: dict[str, Any] = {"user": "nobody"} if os.geteuid() == 0 else {}

_PORT = 14432


@contextlib.contextmanager
def create_unprivileged_directory() -> Iterator[Path]:
    """Yields a temporary directory that UNPRIVILEGED_USER owns."""
    with tempfile.TemporaryDirectory(prefix="quorate-test-") as directory:
        if UNPRIVILEGED_USER:
            shutil.chown(directory, **UNPRIVILEGED_USER)
        yield Path(directory)


@contextlib.contextmanager
def run_postgres(**settings: object) -> Iterator[str]:
    """Yields the connection string of an empty server whose defaults match Quorate's.

    `settings` override server settings. fsync is off by default.
    """
    host, reservation = reserve_loopback_address()
    with reservation, create_unprivileged_directory() as directory:
        options = {"cwd": directory, **UNPRIVILEGED_USER}
        initdb = [POSTGRES_BINARY_DIRECTORY / "initdb", "-D", "data", "-U", "admin", "--no-sync"]
        initdb += ["--auth=trust", "--locale=C", "--encoding=UTF8"]
        subprocess.run(initdb, check=True, capture_output=True, **options)
        command = [POSTGRES_BINARY_DIRECTORY / "postgres", "-D", "data", "-F", "-k", ""]
        command += ["-h", host, "-p", str(_PORT), "--TimeZone=UTC", "--log_min_messages=panic"]
        command += ["--default_transaction_isolation=serializable"]
        command += [f"--{name}={value}" for name, value in settings.items()]
        process = subprocess.Popen(command, **options)
        try:
            address = f"host={host} port={_PORT} user=admin"
            wait_until(lambda: psycopg.pq.PGconn.ping(address.encode()) == 0, "PostgreSQL starts")
            with psycopg.connect(address, dbname="postgres", autocommit=True) as connection:
                connection.execute("CREATE DATABASE quorate")
            yield f"{address} dbname=quorate"
        finally:
            process.send_signal(signal.SIGQUIT)
            process.wait()
