#!/usr/bin/python3
"""Quorate's highest rate with a p99 of 100 ms, against the saturation of each peer.

The three systems run evening-sort in alternation, each time on a new cluster. Requires root and the
packages of packaging/peer-packages.txt. Prints a Markdown table.
"""

import contextlib
import json
import os
import sys

import measure

MAX_P99_MS = 100
PEERS = ["galera", "postgres"]


def measure_best_rate(options, system):
    """Returns the highest rate that counts for `system`, or zero."""
    options.output.touch()
    offset = options.output.stat().st_size
    if system == "quorate":
        measure.measure_capacity(options)
    else:
        options.scenario = system
        os.sched_setaffinity(0, measure.PROCESSORS)
        measure.measure_peer(options, measures_only_saturation=True)
    results = map(json.loads, options.output.read_bytes()[offset:].splitlines())
    return max(
        result["writes_per_second"] * (system in PEERS or 0 < (result["p99_ms"] or 0) <= MAX_P99_MS)
        for result in results
    )


def main():
    parser = measure.make_argument_parser(__doc__)
    parser.add_argument("--repeat-count", type=int, default=3)
    # Further flags go to quorate-bench.
    options, flags = parser.parse_known_args()
    options.flags = flags
    lines = ["| Quorate, p99 within 100 ms | Galera, saturated | PostgreSQL, saturated |"]
    lines.append("|---" * 3 + "|")
    with contextlib.redirect_stdout(sys.stderr):
        for _ in range(options.repeat_count):
            rate, *peer_rates = (measure_best_rate(options, name) for name in ["quorate", *PEERS])
            cells = [f"{peer_rate:,} ({rate / peer_rate:.1f}x)" for peer_rate in peer_rates]
            lines.append(f"| {rate:,} | {' | '.join(cells)} |")
    print("\n".join(lines))


if __name__ == "__main__":
    main()
