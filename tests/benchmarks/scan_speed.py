"""Measures whole-table work on one node with 8 processors and ten times more rows than memory.

PYTHONPATH=tests/library python3 tests/benchmarks/scan_speed.py

The table files are dropped from the page cache before each operation and twice a second.
"""

import argparse
import contextlib
import os
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

from cluster import Cluster, Node
from compare_queries import Server, wait_until_idle

SCHEMA = """
    CREATE TABLE events (parcel_id bigint, device_id int, device_sequence bigint, depot_id int,
        status int, scanned_at timestamptz, PRIMARY KEY (parcel_id, device_id, device_sequence))
    WITH (ttl = '90 days')
"""
LOAD = """
    INSERT INTO events
    SELECT i / 12, i % 12 * 800 + random() * 799, random() * 1e6, random() * 300, i % 12,
           now() - random() * interval '30 days'
    FROM generate_series({}::int8, {}) i
"""
LOAD_BATCH_SIZE = 50_000
STATEMENTS = {
    "count": "SELECT count(*) FROM events",
    "group": "SELECT depot_id, status, count(*), max(scanned_at) FROM events GROUP BY 1, 2",
    "analyze": "ANALYZE events",
    "check": "ALTER TABLE events ADD CHECK (status >= 0)",
    "index": "CREATE INDEX ON events (depot_id)",
}


def evict_table_files(node: Node) -> int:
    """Returns their total size."""
    size = 0
    for path in (node.data_directory / "storage").rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            size += os.fstat(file.fileno()).st_size
    return size


def measure_operation(
    name: str, operation: Callable[[], object], node: Node, server: Server, row_count: int
) -> None:
    size = evict_table_files(node)
    start_time, start_cpu_seconds = time.monotonic(), server.read_cpu_seconds()
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(operation)
        while wait([future], timeout=0.5).not_done:
            evict_table_files(node)
    seconds = time.monotonic() - start_time
    if (result := future.result()) != [(row_count,)] and name == "count":
        raise SystemExit(f"expected {row_count} rows, found {result}")
    print(
        f"operation={name} seconds={seconds:.2f} million_rows/s={row_count / seconds / 1e6:.1f} "
        f"file_MB/s={size / seconds / 1e6:.0f} "
        f"cpu_seconds={server.read_cpu_seconds() - start_cpu_seconds:.1f}",
        flush=True,
    )


def load_events(node: Node, row_count: int) -> None:
    statements = [
        LOAD.format(first, min(first + LOAD_BATCH_SIZE, row_count) - 1)
        for first in range(0, row_count, LOAD_BATCH_SIZE)
    ]
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(node.execute_sql, statements))


def main() -> None:
    names = ["count", "group", "analyze", "check", "verify", "index"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=100_000_000)
    parser.add_argument("--memory-budget", default="512MiB")
    parser.add_argument("--operations", nargs="+", default=names, choices=names)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
    settings = {
        "memory_budget": arguments.memory_budget,
        "log_retention_size": "256MiB",
        "sql_thread_count": 4,
    }
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), node_count=1, settings=settings) as cluster,
        cluster.initialize_cluster().nodes[0].open_connection() as connection,
    ):
        node = cluster.nodes[0]
        assert node.process is not None
        server = Server(connection, node.process.pid)
        connection.execute(SCHEMA)
        load_events(node, arguments.row_count)
        wait_until_idle(server)
        for name in arguments.operations:
            operation: Callable[[], object] = (
                partial(cluster.run_command, "verify", timeout=3600)
                if name == "verify"
                else partial(node.execute_sql, STATEMENTS[name])
            )
            measure_operation(name, operation, node, server, arguments.row_count)


if __name__ == "__main__":
    main()
