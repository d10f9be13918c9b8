"""Measures clerks' and dashboards' queries over skewed data on one Quorate node and on PostgreSQL.

PYTHONPATH=tests/library python3 tests/benchmarks/compare_clerk_queries.py

Each query is sent unprepared, with literals and with parameters. The times are the servers' CPU
times, planning included, or with --worker-count the elapsed times. The results must be equal.
"""

import argparse
import re
import statistics
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from string import Template

from compare_queries import Server, compare_statement, start_servers, wait_until_idle

QUERY_DIRECTORY = Path(__file__).with_name("clerk_queries")
QUERY_SETS = (
    "development",
    "validation",
    "holdout",
    "untuned",
    "aggregates",
    "reports",
    "audits",
    "billing",
)
LOAD_BATCH_SIZE = 20_000
VALUE_PATTERN = re.compile(r"\{('[^']*'|[\d.]+)\}")


def read_script(name: str, **values: int) -> str:
    return Template((QUERY_DIRECTORY / f"{name}.sql").read_text()).substitute(values)


def load_data(parcel_count: int, server: Server) -> None:
    server.connection.execute(read_script("schema", parcel_count=parcel_count))
    for first in range(1, parcel_count + 1, LOAD_BATCH_SIZE):
        last = min(first + LOAD_BATCH_SIZE - 1, parcel_count)
        server.connection.execute(
            read_script("load", parcel_count=parcel_count, first=first, last=last)
        )
    server.connection.execute("VACUUM ANALYZE")
    wait_until_idle(server)


def enable_workers(servers: list[Server], worker_count: int) -> None:
    for server in servers:
        server.connection.execute(f"SET max_parallel_workers_per_gather = {worker_count}")
        server.measures_elapsed_time = True
    # PostgreSQL would otherwise choose two or three for tables of this size.
    for table in ("parcels", "events", "declarations"):
        servers[1].connection.execute(
            f"ALTER TABLE {table} SET (parallel_workers = {worker_count})"
        )


def print_comparison(servers: list[Server], set_name: str, arguments: argparse.Namespace) -> None:
    print(f"| Query of {set_name} | Quorate, ms | PostgreSQL, ms | Ratio | With parameters |")
    print("|---|---|---|---|---|")
    ratios = []
    for name, query in re.findall(r"^-- (.*)\n([^-].*);$", read_script(set_name), re.MULTILINE):
        if not re.search(arguments.filter, name):
            continue
        values = [value.strip("'") for value in VALUE_PATTERN.findall(query)]
        forms = [
            (VALUE_PATTERN.sub(r"\1", query), None),
            (VALUE_PATTERN.sub("%s", query.replace("%", "%%")), values),
        ]
        times = [
            statistics.median(samples)
            for text, parameters in forms
            for samples in compare_statement(
                servers, text, arguments.repeat_count, params=parameters, prepare=False
            )
        ]
        ratios.append(max(times[0] / times[1], times[2] / times[3]))
        print(
            f"| {name} | {times[0]:.2f} | {times[1]:.2f} | {times[0] / times[1]:.1f} "
            f"| {times[2] / times[3]:.1f} |",
            flush=True,
        )
    if ratios:
        print(
            f"\nBy the worse form of {len(ratios)} queries: geometric mean "
            f"{statistics.geometric_mean(ratios):.2f}, highest {max(ratios):.1f}, "
            f"{sum(ratio > 3 for ratio in ratios)} above 3.\n"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parcel-count", type=int, default=1_000_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--filter", default="", help="a regular expression for query names")
    parser.add_argument("--sets", nargs="+", default=QUERY_SETS, choices=QUERY_SETS)
    parser.add_argument("--worker-count", type=int, default=0, help="per scan, on both servers")
    arguments = parser.parse_args()
    with start_servers(
        shared_buffers="2GB",
        default_transaction_isolation="read committed",
        work_mem="64MB",
        max_worker_processes=64,
        max_parallel_workers=64,
    ) as servers:
        with ThreadPoolExecutor(len(servers)) as pool:
            list(pool.map(partial(load_data, arguments.parcel_count), servers))
        if arguments.worker_count > 0:
            enable_workers(servers, arguments.worker_count)
        for set_name in arguments.sets:
            print_comparison(servers, set_name, arguments)


if __name__ == "__main__":
    main()
