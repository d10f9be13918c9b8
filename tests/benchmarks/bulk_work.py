#!/usr/bin/python3
"""Measures bulk work beside `evening-sort`, on the cluster of measure.py. Requires root.

For each kind of work it prints the rate, the small writes' p99 before and during it, the servers'
processor time, and the resources that limited admission.
"""

import collections
import contextlib
import random
import statistics
import string
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import measure

ROW_SIZE = 200
ROWS_PER_BLOCK = 5000
BLOCK_SIZE = ROW_SIZE * ROWS_PER_BLOCK
BASELINE_SECONDS = 6
SCHEMA = """
    CREATE TABLE shipments (id bigint PRIMARY KEY, status int, depot int, route int, details text);
    CREATE INDEX ON shipments (route);
    CREATE TABLE readings (parcel bigint, device int, sequence bigint, depot int,
                           PRIMARY KEY (parcel, device, sequence))
"""


def make_block_template():
    """COPY text whose keys start with ###### in place of the block's number."""
    lines = []
    for index in range(ROWS_PER_BLOCK):
        line = f"######{index:04}\t0\t{random.randrange(300)}\t{random.randrange(100_000)}\t"
        details = random.choices(string.ascii_lowercase + "01234 ", k=ROW_SIZE - 1 - len(line))
        lines.append(line + "".join(details) + "\n")
    return "".join(lines).encode()


def list_copy_jobs(options):
    template = make_block_template()

    def make_job(first_block):
        def copy_blocks(connection):
            with connection.cursor().copy("COPY shipments FROM STDIN") as copy:
                for block in range(first_block, first_block + options.batch_megabytes):
                    copy.write(template.replace(b"######", b"%06d" % block))

        return copy_blocks

    return [make_job(block) for block in range(0, options.megabytes, options.batch_megabytes)]


def list_statement_jobs(statements):
    return [lambda connection, text=text: connection.execute(text) for text in statements]


def list_insert_jobs(options):
    """500,000 narrow rows are about 10 MB."""
    insert = "INSERT INTO readings SELECT i * 50, 1, {}, 7 FROM generate_series(1, 500000) i"
    return list_statement_jobs(map(insert.format, range(options.megabytes // 10)))


def list_update_jobs(options):
    step = options.batch_megabytes * 10_000
    return list_statement_jobs(
        f"UPDATE shipments SET status = 1 WHERE id >= {key} AND id < {key + step}"
        for key in range(0, options.megabytes * 10_000, step)
    )


# The last three use the rows of the first. Without it, those are loaded beforehand.
WORK = {
    "copy": list_copy_jobs,
    "insert": list_insert_jobs,
    "update": list_update_jobs,
    "index": lambda _: list_statement_jobs(["CREATE INDEX ON shipments (depot, route)"]),
    "scan": lambda _: list_statement_jobs(["SELECT max(details) FROM shipments"] * 120),
}


def run_jobs(cluster, jobs, connection_count):
    """Returns how often each state and limiting resource was seen meanwhile."""

    def run_connection(index):
        with cluster.nodes[index % len(cluster.nodes)].open_connection() as connection:
            for job in jobs[index::connection_count]:
                job(connection)

    observations = collections.Counter()
    with ThreadPoolExecutor(connection_count) as executor:
        futures = [executor.submit(run_connection, index) for index in range(connection_count)]
        while wait(futures, timeout=0.2).not_done:
            for status in (node.get_status() for node in cluster.nodes):
                observations[status["state"]] += 1
                admission = status.get("admission", {})
                if admission.get("pressure", 0) > 0.4:
                    observations[admission["limiting_resource"]] += 1
    for future in futures:
        future.result()
    return dict(observations)


def read_processor_seconds(cluster):
    return sum(node.get_metrics()["process_cpu_seconds_total"] for node in cluster.nodes)


def read_p99_series(load):
    """One value in milliseconds for each second so far."""
    lines = [line for line in load.log_path.read_text().splitlines() if "writes/s" in line]
    return [float(line.split("p99")[1].split()[0]) for line in lines]


def measure_work(options, cluster, load, name):
    jobs = WORK[name](options)
    time.sleep(BASELINE_SECONDS)
    assert load.process.poll() is None, load.log_path.read_text()
    earlier_p99s = read_p99_series(load)
    start_processor_seconds, start_time = read_processor_seconds(cluster), time.monotonic()
    observations = run_jobs(cluster, jobs, 12 if name == "scan" else options.bulk_connections)
    seconds = time.monotonic() - start_time
    processor_seconds = read_processor_seconds(cluster) - start_processor_seconds
    time.sleep(1)
    p99s = read_p99_series(load)[len(earlier_p99s) :]
    measure.record_result(
        options,
        name,
        seconds=round(seconds, 1),
        megabytes_per_second=round(options.megabytes / seconds),
        p99_before_ms=statistics.median_low(earlier_p99s[-BASELINE_SECONDS:]),
        p99_during_ms=statistics.median_high(p99s),
        worst_second_p99_ms=max(p99s),
        processor_seconds=round(processor_seconds, 1),
        observations=observations,
    )


def main():
    parser = measure.make_argument_parser(__doc__)
    parser.add_argument("work", nargs="+", choices=WORK)
    parser.add_argument("--megabytes", type=int, default=2000)
    parser.add_argument("--batch-megabytes", type=int, default=100, help="per transaction")
    parser.add_argument("--bulk-connections", type=int, default=3)
    parser.set_defaults(rate=25_000, parcels=1_000_000, duration=3600)
    options, flags = parser.parse_known_args()
    options.flags = flags
    with contextlib.redirect_stdout(sys.stderr), measure.create_cluster(options) as cluster:
        cluster.nodes[0].execute_sql(SCHEMA)
        if "copy" not in options.work:
            run_jobs(cluster, list_copy_jobs(options), options.bulk_connections)
        load = measure.start_quorate_load(options, cluster, "--skip-check")
        for name in options.work:
            measure_work(options, cluster, load, name)
        load.process.kill()
        cluster.verify_data()


if __name__ == "__main__":
    main()
