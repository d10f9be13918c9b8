#!/usr/bin/python3
"""Times common workloads on 1, 3 and 9 nodes, and on PostgreSQL alternately with the single node.

All servers run on this machine over loopback, with synced commits, SERIALIZABLE isolation and SCRAM
logins. pgbench's clients are spread evenly over the nodes. Prints a Markdown table.
"""

import argparse
import contextlib
import os
import re
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import psycopg
from measure import create_directory, make_cheap_verifier

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "library"))

from cluster import ADMIN_PASSWORD, Cluster  # noqa: E402
from postgres_server import run_postgres  # noqa: E402

PARCEL_COUNT = 500_000
COPY_ROW_COUNT = 200_000
CLIENT_COUNT = 36
CLIENT_THREAD_COUNT = 9
# With the default predicate lock table, 36 clients exhaust its shared memory.
POSTGRES_SETTINGS = {"fsync": "on", "shared_buffers": "1GB", "max_pred_locks_per_transaction": 8192}
SETUP = f"""
CREATE TABLE parcels (id int PRIMARY KEY, depot int, scans int, label text);
CREATE TABLE events (batch bigint, item int, label text, PRIMARY KEY (batch, item));
CREATE TABLE imported (LIKE parcels INCLUDING ALL);
INSERT INTO parcels SELECT x, x % 300, 0, md5(x::text) FROM generate_series(1, {PARCEL_COUNT}) x
"""
# The first hundredth of the parcels receives a tenth of the requests.
CHOOSE_KEYS = f"""\\set id random_exponential(1, {PARCEL_COUNT - 99}, 10)
\\set batch random(1, {2**62})
"""
POINT_READ = "SELECT * FROM parcels WHERE id = :id;"
UPDATE = "UPDATE parcels SET scans = scans + 1 WHERE id = :id;"
BATCH_ROWS = ", ".join(f"(:batch, {item}, 'scanned')" for item in range(100))


@dataclass(frozen=True)
class Workload:
    name: str
    script: str
    options: tuple[str, ...] = ("--protocol=prepared",)


WORKLOADS = [
    Workload("Interactive, 4 round trips", f"BEGIN;\n{POINT_READ}\n{UPDATE}\nCOMMIT;"),
    Workload("Update", UPDATE),
    Workload("Update, unprepared", UPDATE, ("--protocol=simple",)),
    Workload("100-row insert", f"INSERT INTO events VALUES {BATCH_ROWS};", ("--protocol=simple",)),
    Workload("Point read", POINT_READ),
    Workload("Point read, unprepared", POINT_READ, ("--protocol=simple",)),
    Workload("100-row range read", "SELECT * FROM parcels WHERE id BETWEEN :id AND :id + 99;"),
    Workload("Connect, read, disconnect", POINT_READ, ("--protocol=simple", "--connect")),
]


class Server:
    """One database, reached through `addresses`, and the rates measured on it."""

    def __init__(self, name, addresses, directory):
        self.name = name
        self.addresses = [f"{address} sslmode=disable" for address in addresses]
        self.directory = directory
        self.rates = defaultdict(list)
        self.update_count = 0
        with psycopg.connect(self.addresses[0], autocommit=True) as connection:
            connection.execute(f"ALTER ROLE admin PASSWORD '{make_cheap_verifier()}'")
            connection.execute(SETUP)
            connection.execute("VACUUM ANALYZE parcels")

    def run_workload(self, workload, duration):
        script_path = self.directory / "workload.sql"
        script_path.write_text(CHOOSE_KEYS + workload.script)
        command = ["pgbench", "--no-vacuum", f"--file={script_path}", f"--time={duration}"]
        command += [f"--client={CLIENT_COUNT // len(self.addresses)}", "--max-tries=1000"]
        command += [f"--jobs={CLIENT_THREAD_COUNT // len(self.addresses)}", "--random-seed=rand"]
        processes = [
            subprocess.Popen(
                [*command, *workload.options, address],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            for address in self.addresses
        ]
        rate = 0.0
        for process in processes:
            output = process.communicate()[0]
            if process.returncode != 0:
                raise SystemExit(f"workload {workload.name!r} failed on {self.name}:\n{output}")
            rate += float(re.search(r"tps = ([0-9.]+)", output)[1])
            if UPDATE in workload.script:
                self.update_count += int(re.search(r"actually processed: (\d+)", output)[1])
        self.rates[workload.name].append(rate)

    def run_copy(self, rows):
        with psycopg.connect(self.addresses[0], autocommit=True) as connection:
            start_time = time.perf_counter()
            with connection.cursor().copy("COPY imported FROM STDIN") as copy:
                copy.write(rows)
            self.rates["COPY, rows"].append(COPY_ROW_COUNT / (time.perf_counter() - start_time))
            connection.execute("TRUNCATE imported, events")

    def check_updates(self):
        with psycopg.connect(self.addresses[-1]) as connection:
            (stored_count,) = connection.execute("SELECT sum(scans) FROM parcels").fetchone()
        if stored_count != self.update_count:
            raise SystemExit(f"{self.name} holds {stored_count} of {self.update_count} updates")


@contextlib.contextmanager
def start_postgres(directory):
    hba_path = directory / "pg_hba.conf"
    hba_path.write_text("host all all all trust\n")
    with run_postgres(**POSTGRES_SETTINGS, hba_file=hba_path) as address:
        server = Server("PostgreSQL", [f"{address} password={ADMIN_PASSWORD}"], directory)
        hba_path.write_text("host all all all scram-sha-256\n")
        with psycopg.connect(address) as connection:
            connection.execute("SELECT pg_reload_conf()")
        yield server


def measure_cluster(node_count, arguments):
    """Returns the cluster's Server, after PostgreSQL's if node_count is 1."""
    settings = {"memory_budget": "4GiB", "log_retention_size": "256MiB"}
    settings["sql_thread_count"] = max(1, os.cpu_count() // 2 // node_count)
    rows = "".join(f"{x}\t{x % 300}\t0\t{x:032x}\n" for x in range(COPY_ROW_COUNT)).encode()
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(create_directory())
        stack.enter_context(contextlib.redirect_stdout(sys.stderr))
        cluster = stack.enter_context(Cluster(directory, node_count, settings)).initialize_cluster()
        addresses = [node.get_connection_string() for node in cluster.nodes]
        servers = [stack.enter_context(start_postgres(directory))] if node_count == 1 else []
        servers.append(Server(f"{node_count} node{'s' * (node_count > 1)}", addresses, directory))
        cluster.verify_data()
        for _ in range(arguments.repeat_count):
            for workload in WORKLOADS:
                for server in servers if arguments.filter in workload.name else []:
                    server.run_workload(workload, arguments.duration)
            for server in servers:
                server.run_copy(rows)
        cluster.verify_data()
        for server in servers:
            server.check_updates()
    return servers


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-counts", type=int, nargs="+", default=[1, 3, 9], choices=[1, 3, 9])
    parser.add_argument("--duration", type=int, default=2, help="seconds per run")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--filter", default="", help="run the workloads whose name contains this")
    arguments = parser.parse_args()
    servers = [
        server for count in arguments.node_counts for server in measure_cluster(count, arguments)
    ]
    print("| Per second (worst run) | " + " | ".join(server.name for server in servers) + " |")
    print("|---" * (len(servers) + 1) + "|")
    for name in servers[0].rates:
        runs = [server.rates[name] for server in servers]
        cells = [f"{statistics.median(rates):,.0f} ({min(rates):,.0f})" for rates in runs]
        print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
