#!/usr/bin/python3
"""Alternates the variants of runtime/turn_experiments.h within one run of evening-sort."""

import contextlib
import statistics
import struct
import sys
import time
from pathlib import Path

import measure

SLICE_S = 3


def read_counters(cluster):
    sql_ns = other_ns = wake_count = 0
    for node in cluster.nodes:
        for task in Path(f"/proc/{node.process.pid}/task").iterdir():
            with contextlib.suppress(OSError):
                run_ns, _, slice_count = map(int, (task / "schedstat").read_text().split())
                is_sql = (task / "comm").read_text().startswith("sql-")
                sql_ns += run_ns * is_sql
                other_ns += run_ns * (not is_sql)
                wake_count += slice_count * is_sql
    commit_count = cluster.nodes[2].get_metrics()["quorate_applied_commits_total"]
    return commit_count, sql_ns / 1000, other_ns / 1000, wake_count


def main():
    parser = measure.make_argument_parser(__doc__)
    parser.add_argument("--variants", nargs="+", help="comma-separated fields of TurnExperiments")
    options, flags = parser.parse_known_args()
    options.flags = flags
    path = options.output.with_suffix(".experiments").resolve()
    path.write_bytes(bytes(16))
    measure.os.environ["QUORATE_TURN_EXPERIMENTS"] = str(path)
    with contextlib.redirect_stdout(sys.stderr), measure.create_cluster(options) as cluster:
        load = measure.start_quorate_load(options, cluster)
        start_time = time.monotonic()
        slices = []
        for index in range(options.duration // SLICE_S):
            variant = options.variants[index % len(options.variants)]
            with path.open("r+b") as file:
                file.write(struct.pack("3i", *map(int, variant.split(","))))
            before = read_counters(cluster)
            time.sleep(start_time + (index + 1) * SLICE_S - 0.1 - time.monotonic())
            count, *totals = (b - a for a, b in zip(before, read_counters(cluster), strict=True))
            slices.append((variant, [total / count for total in totals]))
        seconds = measure.collect_report(load)["seconds"][1::SLICE_S]
    print("medians of sql_us, other_us, wakes, writes/s, p50_ms and p99_ms; all sql_us")
    for variant in options.variants:
        rows = [
            [*costs, second["count"], second["p50_ms"], second["p99_ms"]]
            for (name, costs), second in zip(slices, seconds, strict=False)
            if name == variant
        ]
        medians = [round(statistics.median(column), 2) for column in zip(*rows, strict=True)]
        print(variant, medians, [round(row[0], 1) for row in rows])


if __name__ == "__main__":
    main()
