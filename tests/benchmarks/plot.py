#!/usr/bin/python3
"""Draws latency and flapping figures from measure.py's output. Needs python3-matplotlib."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt

SYSTEM_NAMES = {"quorate": "Quorate", "galera": "MariaDB Galera", "postgres": "PostgreSQL"}


def plot_latency(results, path):
    figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
    for label, name in SYSTEM_NAMES.items():
        points = [
            (result["offered"], result["p99_ms"])
            for result in results
            if result["label"] == label and result["p99_ms"]
        ]
        if points:
            axes.plot(*zip(*sorted(points), strict=True), "o", label=name)
    axes.axhline(100, color="gray", linestyle=":", label="100 ms")
    axes.set(xscale="log", yscale="log", xlabel="Writes per second", ylabel="Write p99, ms")
    axes.legend()
    figure.savefig(path)


def plot_flapping(results, path):
    runs = [result for result in results if result["label"].startswith("flapping")]
    if not runs:
        return
    figure, rows = plt.subplots(
        len(runs), figsize=(9, 1.4 * len(runs)), sharex=True, squeeze=False, layout="constrained"
    )
    for run, (axes,) in zip(runs, rows, strict=True):
        counts = run["report"]["commits_per_100_ms"]
        axes.plot([index / 10 for index in range(len(counts))], counts, linewidth=0.5)
        axes.set_title(f"{run['label']}, {run['offered']:,.0f} per second", loc="left", fontsize=9)
        axes.set_ylim(bottom=0)
    figure.supxlabel("Seconds")
    figure.supylabel("Commits per 100 ms")
    figure.savefig(path)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inputs", type=Path, nargs="+")
    parser.add_argument("--output-directory", type=Path, default=Path("docs/images"))
    options = parser.parse_args()
    lines = [line for path in options.inputs for line in path.read_text().splitlines()]
    results = list(map(json.loads, lines))
    plot_latency(results, options.output_directory / "latency.png")
    plot_flapping(results, options.output_directory / "flapping.png")


if __name__ == "__main__":
    main()
