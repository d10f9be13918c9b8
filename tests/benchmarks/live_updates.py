#!/usr/bin/python3
"""Measures one UPDATE of the parcels that `evening-sort` is writing. Requires root.

On the cluster of measure.py, it runs the load alone, and then once beside each statement, which
begins with the measured seconds. Every run ends with its data check.
"""

import contextlib
import math
import sys
import time

import measure

UPDATE = "UPDATE parcels SET details = reverse(details) WHERE "
ROW_METRIC = "quorate_replayed_rows_total"


def measure_update(options, cluster, condition):
    node = cluster.nodes[0]
    load = measure.start_quorate_load(options, cluster)
    initial_metrics, start_time = node.get_metrics(), time.monotonic()
    with node.open_connection() as connection:
        row_count = connection.execute(UPDATE + condition).rowcount
    seconds = time.monotonic() - start_time
    metrics = node.get_metrics()
    report = measure.collect_report(load)
    measure.record_result(
        options,
        condition,
        report,
        row_count=row_count,
        seconds=round(seconds, 2),
        replayed_row_count=metrics[ROW_METRIC] - initial_metrics[ROW_METRIC],
        max_ms=report["writes"]["max_ms"],
        second_p99_ms=[
            round(each["p99_ms"] or 0) for each in report["seconds"][: math.ceil(seconds) + 1]
        ],
    )


def main():
    parser = measure.make_argument_parser(__doc__)
    parser.add_argument("conditions", nargs="*", default=["id <= 100000", "true"])
    parser.set_defaults(rate=25_000, parcels=1_000_000, duration=15)
    options, flags = parser.parse_known_args()
    options.flags = flags
    with contextlib.redirect_stdout(sys.stderr), measure.create_cluster(options) as cluster:
        report = measure.collect_report(measure.start_quorate_load(options, cluster))
        measure.record_result(options, "alone", report, max_ms=report["writes"]["max_ms"])
        for condition in options.conditions:
            measure_update(options, cluster, condition)
        cluster.verify_data()


if __name__ == "__main__":
    main()
