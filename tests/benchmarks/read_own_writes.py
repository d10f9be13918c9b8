#!/usr/bin/python3
"""Times a read on each node directly after a write on each other one. Needs root."""

import itertools
import statistics
import tempfile
import time
from pathlib import Path

from cluster import Cluster

ROUND_COUNT = 20
PREFIXES = {
    "default": "",
    "position": "SET LOCAL quorate.min_sequence_number = {};",
    "linearizable": "SET LOCAL quorate.read_consistency = 'linearizable';",
}


def measure_reads(cluster):
    cluster.nodes[0].execute_sql("CREATE TABLE parcels (id int PRIMARY KEY)")
    connections = [node.open_connection() for node in cluster.nodes]
    waits = {mode: [] for mode in PREFIXES}
    miss_counts = dict.fromkeys(PREFIXES, 0)
    cases = itertools.product(range(ROUND_COUNT), itertools.permutations(connections, 2), PREFIXES)
    for key, (_, (writer, reader), mode) in enumerate(cases):
        writer.execute("INSERT INTO parcels VALUES (%s)", [key])
        [(position,)] = writer.execute("SHOW quorate.last_sequence_number")
        start_time = time.monotonic()
        cursor = reader.execute(
            f"{PREFIXES[mode].format(position)} SELECT FROM parcels WHERE id = {key}"
        )
        waits[mode].append(1000 * (time.monotonic() - start_time))
        while cursor.nextset():
            pass
        miss_counts[mode] += cursor.rowcount == 0
    for mode, values in waits.items():
        print(
            f"mode={mode} read_count={len(values)} miss_count={miss_counts[mode]} "
            f"mean_ms={statistics.mean(values):.1f} p50_ms={statistics.median(values):.1f} "
            f"p99_ms={statistics.quantiles(values, n=100)[-1]:.1f}"
        )


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), node_count=5, is_emulated=True) as emulated_cluster,
    ):
        measure_reads(emulated_cluster.initialize_cluster())
