"""Times COPY into a new cluster, and reports the servers' processor time by thread.

PYTHONPATH=tests/library python3 tests/benchmarks/load_speed.py --directory DIRECTORY parcels
"""

import argparse
import collections
import json
import os
import re
import select
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, Node

PARCEL_COLUMNS = "route int NOT NULL, depot int, status int, created_at timestamptz, address text"
PARCEL_FIELDS = (
    'printf "%d\\t%d\\t%d\\t1\\t2027-01-09 10:%02d:%02d+00\\t%s\\n", id, rand() * 100000, '
    "rand() * 300, i % 60, i % 59, substr(text, 1 + int(rand() * 60000), 160)"
)
# The schema, and an awk statement that prints row i.
SHAPES = {
    "parcels": (
        f"CREATE TABLE t (id bigint PRIMARY KEY, {PARCEL_COLUMNS}); CREATE INDEX ON t (route)",
        f"id = i; {PARCEL_FIELDS}",
    ),
    "random-keys": (
        f"CREATE TABLE t (id bigint PRIMARY KEY, {PARCEL_COLUMNS})",
        f"id = i * 48271 % 2147483647; {PARCEL_FIELDS}",
    ),
    "no-key": (f"CREATE TABLE t (id bigint, {PARCEL_COLUMNS})", f"id = i; {PARCEL_FIELDS}"),
    "events": (
        "CREATE TABLE t (parcel bigint, device int, number bigint, depot int, "
        "scanned_at timestamptz, PRIMARY KEY (parcel, device, number)) WITH (ttl = '30 days')",
        'printf "%d\\t%d\\t%d\\t%d\\t2027-01-09 10:%02d:%02d.%06d+00\\n", '
        "i / 12, rand() * 9000, i, rand() * 300, i % 60, i % 59, rand() * 1000000",
    ),
}


def generate_input(path: Path, statement: str, rows: range) -> None:
    if path.exists():
        return
    program = (
        'BEGIN { while (length(text) < 61000) text = text sprintf("%c", 97 + rand() * 26); '
        f"for (i = {rows.start}; i < {rows.stop}; i++) {{ {statement} }} }}"
    )
    with path.open("w") as output:
        subprocess.run(["awk", program], stdout=output, check=True)


def generate_inputs(prefix: Path, statement: str, starts: range) -> list[Path]:
    """Writes one file for each first row in `starts`, unless it exists."""
    prefix.parent.mkdir(parents=True, exist_ok=True)
    row_ranges = [range(start, min(start + starts.step, starts.stop)) for start in starts]
    paths = [Path(f"{prefix}-{rows.start}-{len(rows)}.txt") for rows in row_ranges]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(generate_input, paths, [statement] * len(paths), row_ranges))
    return paths


def read_thread_ticks(nodes: list[Node]) -> collections.Counter[str]:
    ticks: collections.Counter[str] = collections.Counter()
    for node in nodes:
        assert node.process is not None
        for path in Path(f"/proc/{node.process.pid}/task").glob("*/stat"):
            name, _, fields = path.read_text().partition("(")[2].rpartition(")")
            ticks[re.sub(r"-?\d+$", "", name)] += sum(map(int, fields.split()[11:13]))
    return ticks


def copy_files(node: Node, table_name: str, paths: list[Path]) -> None:
    """Sends all files in one statement."""
    with (
        node.open_connection(sslmode="disable") as connection,
        connection.cursor().copy(f"COPY {table_name} FROM STDIN") as copy,
    ):
        for path in paths:
            with path.open("rb") as source:
                while data := source.read(32768):
                    copy.write(data)
                    while connection.pgconn.flush():
                        select.select([], [connection.fileno()], [])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--input-directory", type=Path, help="keeps the generated input")
    parser.add_argument("--rows", type=int, default=3_000_000)
    parser.add_argument("--statements", type=int, default=1)
    parser.add_argument("--connections", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--emulate-network", action="store_true")
    parser.add_argument("--memory-budget", default="3GiB")
    parser.add_argument("--then", help="a statement to time after the load")
    arguments = parser.parse_args()
    schema, statement = SHAPES[arguments.shape]
    inputs = generate_inputs(
        (arguments.input_directory or arguments.directory) / arguments.shape,
        statement,
        range(0, arguments.rows, -(-arguments.rows // arguments.statements)),
    )
    directory = arguments.directory / f"cluster-{os.getpid()}"
    settings = {"memory_budget": arguments.memory_budget, "sql_thread_count": 4}
    try:
        with Cluster(directory, arguments.nodes, settings, arguments.emulate_network) as cluster:
            node = cluster.initialize_cluster().nodes[0]
            node.execute_sql(schema)
            start_ticks, start_time = read_thread_ticks(cluster.nodes), time.monotonic()
            with ThreadPoolExecutor(arguments.connections) as pool:
                list(pool.map(lambda path: copy_files(node, "t", [path]), inputs))
            seconds = time.monotonic() - start_time
            ticks = read_thread_ticks(cluster.nodes) - start_ticks
            megabytes = sum(path.stat().st_size for path in inputs) / 1e6
            report = {
                "shape": arguments.shape,
                "megabytes": round(megabytes),
                "seconds": round(seconds, 2),
                "megabytes_per_second": round(megabytes / seconds),
                "thread_seconds": {name: count / 100 for name, count in ticks.most_common(8)},
            }
            if arguments.then:
                start_time = time.monotonic()
                node.execute_sql(arguments.then)
                report["then_seconds"] = round(time.monotonic() - start_time, 2)
            assert node.execute_sql("SELECT count(*) FROM t") == [(arguments.rows,)]
            print(json.dumps(report))
    finally:
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
