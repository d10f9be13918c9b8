"""Measures what storage costs one node for data that is unlike evening-sort's.

PYTHONPATH=tests/library python3 tests/benchmarks/storage_costs.py

Prints a Markdown table. QUORATE_BINARY_DIRECTORY selects the build.
"""

import argparse
import os
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster, Node

CONNECTION_COUNT = 4


@dataclass
class Workload:
    schema: list[str]
    writes: list[str]
    # Each returns true.
    reads: list[str]


def list_series(row_count: int, batch_size: int) -> list[str]:
    return [
        f"generate_series({first}, {first + batch_size - 1}) i"
        for first in range(0, row_count, batch_size)
    ]


def make_uuid_workload() -> Workload:
    columns = "id uuid PRIMARY KEY, a uuid, b bigint, c int, d text, e int"
    values = "md5(i::text)::uuid, md5('a' || i)::uuid, i * 2654435761 % 1000003, i % 1000"
    values += ", left(md5('d' || i), 12), i"
    return Workload(
        [f"CREATE TABLE t ({columns})", *(f"CREATE INDEX ON t ({name})" for name in "abcde")],
        [f"INSERT INTO t SELECT {values} FROM {rows}" for rows in list_series(3_000_000, 1000)],
        [
            f"SELECT bool_and((SELECT e FROM t WHERE id = md5(i::text)::uuid) = i) FROM {rows}"
            for rows in list_series(200_000, 1000)
        ],
    )


def make_wide_row_workload() -> Workload:
    key = "i::bigint * 7919 % 300007"
    upsert = "ON CONFLICT (id) DO UPDATE SET body = excluded.body"
    return Workload(
        ["CREATE TABLE t (id bigint PRIMARY KEY, body text)"],
        [
            f"INSERT INTO t SELECT {key}, repeat(md5(i::text), 65) FROM {rows} {upsert}"
            for rows in list_series(600_000, 200)
        ],
        [
            f"SELECT bool_and((SELECT octet_length(body) FROM t WHERE id = {key}) > 0) FROM {rows}"
            for rows in list_series(200_000, 1000)
        ],
    )


def make_small_table_workload() -> Workload:
    def for_each_table(statement: str) -> list[str]:
        return [
            ";".join(statement.format(f"t{number}") for number in range(first, first + 100))
            for first in range(0, 10_000, 100)
        ]

    return Workload(
        for_each_table("CREATE TABLE {} (id int PRIMARY KEY, body text)"),
        [
            write
            for rows in list_series(400, 40)
            for write in for_each_table(f"INSERT INTO {{}} SELECT i, md5(i::text) FROM {rows}")
        ],
        for_each_table("SELECT count(body) = 400 FROM {}"),
    )


WORKLOADS = {
    "uuid-five-indexes": make_uuid_workload,
    "wide-rows": make_wide_row_workload,
    "small-tables": make_small_table_workload,
}


def read_thread_costs(node: Node, name_prefixes: tuple[str, ...]) -> tuple[float, int]:
    """Returns the CPU seconds and the written bytes of the threads with those names."""
    assert node.process is not None
    cpu_seconds, byte_count = 0.0, 0
    for thread in Path(f"/proc/{node.process.pid}/task").iterdir():
        if (thread / "comm").read_text().startswith(name_prefixes):
            fields = (thread / "stat").read_text().rpartition(")")[2].split()
            cpu_seconds += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
            byte_count += int((thread / "io").read_text().split()[3])
    return cpu_seconds, byte_count


def run_statements(node: Node, statements: Iterable[str]) -> None:
    with node.open_connection() as connection:
        for statement in statements:
            cursor = connection.execute(statement)
            assert cursor.description is None or cursor.fetchall() == [(True,)], statement


def measure_workload(node: Node, workload: Workload) -> list[str]:
    background_threads = ("storage-flush", "storage-merge", "storage-compact", "rocksdb")
    run_statements(node, workload.schema)
    start_time = time.monotonic()
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        parts = [workload.writes[index::CONNECTION_COUNT] for index in range(CONNECTION_COUNT)]
        list(pool.map(lambda part: run_statements(node, part), parts))
    write_seconds = time.monotonic() - start_time
    costs = None
    while costs != (costs := read_thread_costs(node, background_threads)):
        time.sleep(2)
    initial_cpu_seconds = read_thread_costs(node, ("",))[0]
    run_statements(node, workload.reads)
    return [
        f"{write_seconds:.1f}",
        f"{costs[0]:.1f}",
        f"{costs[1] / 1e6:.0f}",
        f"{sum(path.stat().st_size for path in node.data_directory.glob('storage/*/*')) / 1e6:.0f}",
        f"{read_thread_costs(node, ('',))[0] - initial_cpu_seconds:.2f}",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", choices=WORKLOADS, action="append")
    names = parser.parse_args().workload or WORKLOADS
    print("| Workload | Writes, s | Background CPU, s | Written MB | Disk MB | Read CPU, s |")
    print("|---|---|---|---|---|---|")
    for name in names:
        with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), 1) as cluster:
            node = cluster.initialize_cluster().nodes[0]
            print(
                "|", " | ".join([name, *measure_workload(node, WORKLOADS[name]())]), "|", flush=True
            )


if __name__ == "__main__":
    main()
