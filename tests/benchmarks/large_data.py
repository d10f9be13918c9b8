#!/usr/bin/python3
"""Measures databases that exceed the memory. docs/sizing.md has the results.

`keys` gives one node over 2^32 rows without a payload, and reads, writes and verifies them.
`evening-sort` is the peak at full size, with storage's counters. It requires root, and takes the
options of measure.py. TMPDIR selects the disk.
"""

import contextlib
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import measure
from cluster import Cluster
from filler_rows import create_filler_table

ROWS_PER_FILE = 2_200_000
STORAGE_COUNTERS = ["reads_total", "written_bytes_total", "stall_seconds_total"]


@contextlib.contextmanager
def record_duration(results, name):
    start_time = time.monotonic()
    yield
    results[f"{name}_s"] = round(time.monotonic() - start_time, 1)
    print(results, file=sys.stderr, flush=True)


def read_storage_metric(cluster, name):
    """The mean of the nodes."""
    values = [node.get_metrics()[f"quorate_storage_{name}"] for node in cluster.nodes]
    return sum(values) / len(values)


def change_rows(node, keys):
    """Of every three keys, updates one, deletes one and inserts the negative of one."""
    statements = [
        "UPDATE filler SET body = 'x' WHERE id = %s",
        "DELETE FROM filler WHERE id = %s",
        "INSERT INTO filler SELECT -id, 'x' FROM filler WHERE id = %s",
    ]
    with node.open_connection() as connection:
        for index, key in enumerate(keys):
            assert connection.execute(statements[index % 3], [key]).rowcount == 1, key


def measure_keys(options):
    file_count = -(-options.key_count // ROWS_PER_FILE)
    last_id = file_count * ROWS_PER_FILE
    keys = random.Random(1).sample(range(1, last_id + 1), 30_000)
    results = {"row_count": last_id + 1}
    settings = {"memory_budget": options.memory_budget or "2GiB", "background_thread_count": 6}
    with measure.create_directory() as directory, Cluster(directory, 1, settings) as cluster:
        (node,) = cluster.initialize_cluster().nodes
        with record_duration(results, "write_files"):
            create_filler_table(node, 0, file_count, ROWS_PER_FILE)
        with record_duration(results, "start"):
            cluster.start_nodes()
        with record_duration(results, "change_rows"), ThreadPoolExecutor(8) as executor:
            batches = [keys[offset : offset + 3000] for offset in range(0, len(keys), 3000)]
            list(executor.map(lambda batch: change_rows(node, batch), batches))
        node.kill_process()
        cluster.start_nodes()
        with record_duration(results, "scan"):
            rows = node.execute_sql("SELECT count(*), sum(id), sum(length(body)) FROM filler")
        id_sum = last_id * (last_id + 1) // 2 - sum(keys[1::3]) - sum(keys[2::3])
        assert rows == [(last_id + 1, id_sum, len(keys) // 3 * 2)], rows
        with record_duration(results, "verify"):
            output = cluster.run_command("verify", timeout=None).stdout
        print(output, file=sys.stderr)
        results["disk_mb"] = round(read_storage_metric(cluster, "disk_bytes") / 1e6)
        measure.record_result(
            options, "keys", memory_mib=measure.read_peak_memory(cluster), **results
        )


def measure_evening_sort(options):
    options.full_size = True
    results = {}
    with measure.create_cluster(options) as cluster:
        with record_duration(results, "load"):
            load = measure.start_quorate_load(options, cluster)
        initial_counts = [read_storage_metric(cluster, name) for name in STORAGE_COUNTERS]
        disk_sizes = []
        end_time = time.monotonic() + options.duration - 1
        while time.monotonic() < end_time and load.process.poll() is None:
            disk_sizes.append(round(read_storage_metric(cluster, "disk_bytes") / 1e6))
            time.sleep(1)
        read_count, written_size, stall_seconds = (
            read_storage_metric(cluster, name) - initial_count
            for name, initial_count in zip(STORAGE_COUNTERS, initial_counts, strict=True)
        )
        report = measure.collect_report(load)
        write_count = report["writes"]["count"]
        results |= {
            "reads_per_own_write": round(read_count * len(cluster.nodes) / write_count, 2),
            "written_bytes_per_write": round(written_size / write_count),
            "loaded_disk_mb": disk_sizes[0],
            "max_disk_mb": max(disk_sizes),
            "stall_s": round(stall_seconds, 1),
            "memory_mib": measure.read_peak_memory(cluster),
        }
        measure.record_result(options, "evening-sort", report, **results)


def main():
    scenarios = {"keys": measure_keys, "evening-sort": measure_evening_sort}
    parser = measure.make_argument_parser(__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--key-count", type=int, default=2**32 + 1, help="for keys")
    options, options.flags = parser.parse_known_args()
    # Cluster prints the nodes' logs.
    with contextlib.redirect_stdout(sys.stderr):
        scenarios[options.scenario](options)


if __name__ == "__main__":
    main()
