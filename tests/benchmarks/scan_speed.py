"""Measures whole-table work on one node with 8 processors and ten times more rows than memory.

PYTHONPATH=tests/library python3 tests/benchmarks/scan_speed.py

It loads parcels and events with one COPY each. The statements use the events, and the commands
both tables. The table files leave the page cache before each operation and twice a second.
"""

import argparse
import contextlib
import os
import shutil
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

from cluster import Cluster
from compare_queries import Server, wait_until_idle
from load_speed import SHAPES, copy_files, generate_inputs, read_thread_ticks

SCHEMA = """
    CREATE TABLE events (parcel_id bigint, device_id int, device_sequence bigint, depot_id int,
        status int, scanned_at timestamptz, PRIMARY KEY (parcel_id, device_id, device_sequence))
    WITH (ttl = '90 days')
"""
# An awk statement that prints row i.
EVENT_FIELDS = (
    'printf "%d\\t%d\\t%d\\t%d\\t%d\\t2027-01-%02d %02d:%02d:%02d.%06d+00\\n", '
    "i / 12, i % 12 * 800 + rand() * 799, rand() * 1e6, rand() * 300, i % 12, "
    "1 + rand() * 30, rand() * 24, rand() * 60, rand() * 60, rand() * 1e6"
)
STATEMENTS = {
    "count": "SELECT count(*) FROM events",
    "group": "SELECT depot_id, status, count(*), max(scanned_at) FROM events GROUP BY 1, 2",
    "analyze": "ANALYZE events",
    "check": "ALTER TABLE events ADD CHECK (status >= 0)",
    "index": "CREATE INDEX ON events (depot_id)",
    "unique-index": "CREATE UNIQUE INDEX ON events (device_id, parcel_id)",
}
# In their order of execution.
OPERATIONS = ["count", "group", "analyze", "check", "verify", "backup", "index", "unique-index"]
INPUT_FILE_ROW_COUNT = 2_000_000


def evict_files(directory: Path) -> int:
    """Drops the files from the page cache, and returns their total size."""
    size = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            size += os.fstat(file.fileno()).st_size
    return size


class Measurement:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.node = cluster.nodes[0]
        # Of the table that was loaded last.
        self.row_count = 0
        self.storage_directory = self.node.data_directory / "storage"
        self.backup_directory = cluster.directory / "backup"

    def read_cpu_seconds(self) -> float:
        return self.node.get_metrics()["process_cpu_seconds_total"] if self.node.is_running() else 0

    def time_operation(self, name: str, operation: Callable[[], object], size: int = 0) -> object:
        """The rate refers to `size` bytes, or else to the table files."""
        size = size or evict_files(self.storage_directory)
        nodes = [self.node] * self.node.is_running()
        start_time, start_ticks = time.monotonic(), read_thread_ticks(nodes)
        start_cpu_seconds = self.read_cpu_seconds()
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(operation)
            while wait([future], timeout=0.5).not_done:
                evict_files(self.storage_directory)
        seconds = time.monotonic() - start_time
        result = future.result()
        ticks = read_thread_ticks(nodes) - start_ticks
        print(
            f"operation={name} seconds={seconds:.2f} "
            f"million_rows/s={self.row_count / seconds / 1e6:.1f} MB/s={size / seconds / 1e6:.0f} "
            f"cpu_seconds={self.read_cpu_seconds() - start_cpu_seconds:.1f}",
            *(f"{thread}={count / 100:.1f}" for thread, count in ticks.most_common(4)),
            flush=True,
        )
        return result

    def require_row_count(self, result: object) -> None:
        if result != [(self.row_count,)]:
            raise SystemExit(f"expected {self.row_count} rows, found {result}")

    def measure_load(self, table_name: str, inputs: list[Path], row_count: int) -> None:
        self.row_count = row_count
        size = sum(path.stat().st_size for path in inputs)
        copy = partial(copy_files, self.node, table_name, inputs)
        self.time_operation(f"load-{table_name}", copy, size)
        self.require_row_count(self.node.execute_sql(f"SELECT count(*) FROM {table_name}"))

    def measure_backup_and_restore(self) -> None:
        """The node continues from the restored data."""
        run_command = partial(self.cluster.run_command, timeout=3600)
        arguments = ["--directory", self.backup_directory, "--node", self.node.name]
        self.time_operation("backup", partial(run_command, "backup", *arguments))
        self.node.stop_process()
        shutil.rmtree(self.node.data_directory)
        os.sync()
        size = evict_files(self.backup_directory)
        self.time_operation("restore", partial(run_command, "restore", *arguments), size)
        shutil.rmtree(self.backup_directory)
        self.cluster.start_nodes()
        self.require_row_count(self.node.execute_sql(STATEMENTS["count"]))

    def measure_operation(self, name: str) -> None:
        with self.node.open_connection() as connection:
            assert self.node.process is not None
            if name == "count" or name.endswith("index"):
                wait_until_idle(Server(connection, self.node.process.pid))
        if name == "backup":
            self.measure_backup_and_restore()
        elif name == "verify":
            self.time_operation(name, partial(self.cluster.run_command, name, timeout=3600))
        else:
            result = self.time_operation(name, partial(self.node.execute_sql, STATEMENTS[name]))
            if name == "count":
                self.require_row_count(result)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=60_000_000, help="of events")
    parser.add_argument("--parcel-count", type=int, default=35_000_000)
    parser.add_argument("--memory-budget", default="1GiB")
    parser.add_argument("--input-directory", type=Path, help="keeps the generated input")
    parser.add_argument("--operations", nargs="*", default=OPERATIONS, choices=OPERATIONS)
    arguments = parser.parse_args()
    settings = {
        "memory_budget": arguments.memory_budget,
        "log_retention_size": "256MiB",
        "sql_thread_count": 4,
        "transfer_rate_limit": "4GiB",
    }
    with tempfile.TemporaryDirectory() as directory:
        input_directory = arguments.input_directory or Path(directory)
        parcel_schema, parcel_fields = SHAPES["parcels"]
        loads = []
        for name, fields, row_count in [
            ("parcels", parcel_fields, arguments.parcel_count),
            ("events", EVENT_FIELDS, arguments.row_count),
        ]:
            starts = range(0, row_count, INPUT_FILE_ROW_COUNT)
            inputs = generate_inputs(input_directory / f"scan-{name}", fields, starts)
            loads.append((name, inputs, row_count))
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
        with Cluster(Path(directory) / "cluster", node_count=1, settings=settings) as cluster:
            node = cluster.initialize_cluster().nodes[0]
            node.execute_sql(f"{SCHEMA}; {parcel_schema}; ALTER TABLE t RENAME TO parcels")
            measurement = Measurement(cluster)
            for load in loads:
                measurement.measure_load(*load)
            for name in arguments.operations:
                measurement.measure_operation(name)


if __name__ == "__main__":
    main()
