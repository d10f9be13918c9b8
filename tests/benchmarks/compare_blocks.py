#!/usr/bin/python3
"""Measures transaction blocks on Quorate and on PostgreSQL with quorum commit, alternately.

The clusters are those of compare_workloads.py, so this needs root. Prints Markdown tables.
"""

import argparse
import contextlib
import re
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from compare_workloads import CONFIGURATIONS, print_row, start_targets
from standard_workloads import read_pgbench_log

SITES = ["central", "east", "west"]
PARCELS_PER_SITE = 100_000
SCHEMA = f"""
    CREATE TABLE parcels (id int PRIMARY KEY, scan_count int);
    INSERT INTO parcels SELECT generate_series(1, {len(SITES) * PARCELS_PER_SITE}), 0;
    CREATE TABLE trailers (id int PRIMARY KEY, weight int);
    INSERT INTO trailers SELECT generate_series(1, 300), 0;
    CREATE TABLE notes (id bigserial PRIMARY KEY, body text);
    CREATE TABLE events (id bigserial PRIMARY KEY, parcel_id int REFERENCES parcels, body text)"""
CHOOSE_PARCEL = f"\\set parcel :first_parcel + random(1, {PARCELS_PER_SITE})\n"
WRITES = {
    "update": "UPDATE parcels SET scan_count = scan_count + 1 WHERE id = :parcel;\n",
    "lock": "SELECT scan_count FROM parcels WHERE id = :parcel FOR UPDATE;\n",
    "insert": "INSERT INTO notes (body) VALUES ('note') RETURNING id;\n",
    "insert-child": "INSERT INTO events (parcel_id, body) VALUES (:parcel, 'scan') RETURNING id;\n",
}
INCREMENT = "UPDATE trailers SET weight = weight + 1 WHERE id = 1"
HOT_BLOCKS = {
    "increment": f"{INCREMENT};\n",
    "returning": f"{INCREMENT} RETURNING weight;\n",
    "increment-then-writes": f"{INCREMENT};\n{CHOOSE_PARCEL}{WRITES['update']}"
    + WRITES["insert-child"],
}
HOT_CLIENT_COUNT = 20
WARMUP_S = 0.5
HOT_DURATION_S = 2


def run_blocks(target, nodes, statements, flags):
    """Returns, for each node, the latency in microseconds and the end time of each commit."""

    def run_at_node(node):
        with tempfile.TemporaryDirectory() as log_directory:
            script_path = Path(log_directory) / "block.sql"
            script_path.write_text(f"BEGIN;\n{statements}COMMIT;\n")
            command = ["pgbench", "-n", "-M", "extended", "--random-seed=rand", *flags]
            command += [f"--define=first_parcel={PARCELS_PER_SITE * SITES.index(node['site'])}"]
            command += [f"--file={script_path}", "--log", f"--log-prefix={log_directory}/latencies"]
            target.run_command(command, node)
            paths = Path(log_directory).glob("latencies*")
            return [row for path in paths for row in read_pgbench_log(path)]

    with ThreadPoolExecutor(len(nodes)) as executor:
        return list(executor.map(run_at_node, nodes))


def measure_latency(target, write, write_count):
    """Returns the median milliseconds of a block at each site, whose rows are disjoint."""
    nodes = [next(node for node in target.list_nodes() if node["site"] == site) for site in SITES]
    logs = run_blocks(target, nodes, (CHOOSE_PARCEL + write) * write_count, ["--transactions=11"])
    medians_us = [statistics.median(latency_us for latency_us, _ in log) for log in logs]
    return " / ".join(f"{median_us / 1000:.1f}" for median_us in medians_us)


def measure_rate(target, statements, site):
    """Returns the commits a second of clients at `site`, or at all sites, with retries."""
    nodes = [node for node in target.list_nodes() if site in (node["site"], "all")]
    flags = [f"--client={HOT_CLIENT_COUNT // len(nodes)}", "--jobs=2", "--max-tries=0"]
    logs = run_blocks(target, nodes, statements, [*flags, f"--time={HOT_DURATION_S + 1}"])
    end_times = [end_time for log in logs for _, end_time in log]
    start_time = min(end_times) + WARMUP_S
    commit_count = sum(0 <= end_time - start_time < HOT_DURATION_S for end_time in end_times)
    return f"{commit_count / HOT_DURATION_S:,.0f}"


def print_table(title, cases, measure_case, targets, arguments):
    """`cases` maps the name of each row to the further arguments of `measure_case`."""
    print_row([title, *targets])
    print_row(["---"] * (1 + len(targets)))
    for case_name in (name for name in cases if re.search(arguments.filter, name)):
        cells = {name: [] for name in targets}
        for name, target in arguments.repeat_count * list(targets.items()):
            cells[name].append(measure_case(target, *cases[case_name]))
        print_row([case_name, *map("; ".join, cells.values())])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--filter", default="", help="a regular expression for the rows' names")
    parser.add_argument(
        "--configurations",
        nargs="+",
        choices=CONFIGURATIONS,
        default=["postgres-read-committed", "read-committed"],
    )
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        systems, targets = start_targets(stack, arguments.configurations, scale=1)
        for target in systems:
            target.execute_sql(SCHEMA)
            target.execute_sql("VACUUM ANALYZE")
            target.wait_for_replication()
        cases = {
            f"{write_count} x {name}": (write, write_count)
            for name, write in WRITES.items()
            for write_count in (1, 3, 10)
        }
        print_table(
            f"Milliseconds in {' / '.join(SITES)}", cases, measure_latency, targets, arguments
        )
        cases = {
            f"{name} in {site}": (statements, site)
            for name, statements in HOT_BLOCKS.items()
            for site in [*SITES, "all"]
        }
        print_table("Blocks/s on one row", cases, measure_rate, targets, arguments)


if __name__ == "__main__":
    main()
