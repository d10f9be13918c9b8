"""Runs a PostgreSQL 15 server as the oracle for tests."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import psycopg
from cluster import ADMIN_PASSWORD, REPOSITORY_DIRECTORY, Node, reserve_loopback_address, wait_until

POSTGRES_BINARY_DIRECTORY = Path(
    os.environ.get("QUORATE_POSTGRES_DIRECTORY", "/usr/lib/postgresql/15/bin")
)
POSTGRES_17_DIRECTORY = REPOSITORY_DIRECTORY / "build/postgresql-17/bin"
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
def run_postgres(version: int = 15, **settings: object) -> Iterator[str]:
    """Yields the connection string of an empty server whose defaults match Quorate's.

    `settings` override server settings. fsync is off by default.
    """
    host, reservation = reserve_loopback_address()
    programs = {15: POSTGRES_BINARY_DIRECTORY, 17: POSTGRES_17_DIRECTORY}[version]
    with reservation, create_unprivileged_directory() as directory:
        options = {"cwd": directory, **UNPRIVILEGED_USER}
        initdb = [programs / "initdb", "-D", "data", "-U", "admin", "--no-sync"]
        initdb += ["--auth=trust", "--locale=C", "--encoding=UTF8"]
        subprocess.run(initdb, check=True, capture_output=True, **options)
        command = [programs / "postgres", "-D", "data", "-F", "-k", ""]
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


@contextlib.contextmanager
def run_pgbouncer(
    node: Node, auth_users: Mapping[str, str] | None = None, auth_query: str = ""
) -> Iterator[str]:
    """Yields the connection string of a pooler in transaction mode with one session on `node`.

    `auth_users` maps the pooler's database names to the roles that run `auth_query`, which must
    have ADMIN_PASSWORD.
    """
    port = node.sql_port + 100
    with create_unprivileged_directory() as directory:
        users = auth_users or {"quorate": "admin"}
        passwords = "".join(f'"{user}" "{ADMIN_PASSWORD}"\n' for user in users.values())
        (directory / "users.txt").write_text(passwords)
        databases = "".join(
            f"{name} = host={node.host} port={node.sql_port} dbname=quorate"
            + (f" auth_user={user}\n" if auth_query else "\n")
            for name, user in users.items()
        )
        (directory / "pgbouncer.ini").write_text(
            f"[databases]\n{databases}"
            f"[pgbouncer]\nlisten_addr = {node.host}\nlisten_port = {port}\nunix_socket_dir =\n"
            "auth_type = scram-sha-256\nauth_file = users.txt\npool_mode = transaction\n"
            "default_pool_size = 1\nserver_tls_sslmode = require\n"
            + (f"auth_query = {auth_query}\n" if auth_query else "")
        )
        address = node.get_connection_string(port=port)
        with run_pgbouncer_process(directory, address):
            yield address


@contextlib.contextmanager
def run_pgbouncer_process(directory: Path, address: str) -> Iterator[None]:
    """Runs PgBouncer with `directory`/pgbouncer.ini, and waits until it answers at `address`."""
    command = ["/usr/sbin/pgbouncer", "pgbouncer.ini"]
    with subprocess.Popen(command, cwd=directory, **UNPRIVILEGED_USER) as process:
        try:
            wait_until(lambda: psycopg.pq.PGconn.ping(address.encode()) == 0, "PgBouncer")
            yield
        finally:
            process.kill()
