#!/usr/bin/python3
"""Runs the workloads from which tools/update-profile records the compiler's profile. Requires root.

Within a function that these workloads call, a branch that they never take is optimized for size.
"""

import contextlib
import json
import sys

from measure import Cluster, create_directory, make_cheap_verifier  # isort: skip
import compare_clerk_queries
import compare_queries
import scan_speed
from cluster import BINARY_DIRECTORY, Node
from standard_workloads import WORKLOADS, Pgbench, Target, Tpcc

ROW_COUNT = 100_000
EVENT_LOAD = """
    INSERT INTO events
    SELECT i / 12, i % 12 * 800 + random() * 799, random() * 1e6, random() * 300, i % 12,
           now() - random() * interval '30 days'
    FROM generate_series({}::int8, {}) i
"""


def run_transactions(target: Target) -> None:
    for workload, duration_s in {"evening-sort": 40, "function-sort": 3, "trailer-sort": 3}.items():
        command = [BINARY_DIRECTORY / "quorate-bench", workload, "--directory", target.directory]
        command += [f"--parcels={2 * ROW_COUNT}", f"--duration={duration_s}", "--rate=8000"]
        command += ["--connections=1000", "--retention-mode=expiry", "--threads=2"]
        target.run_command(command + ["--events-per-parcel=12"] * (workload == "evening-sort"))
    for workload in WORKLOADS:
        if type(workload) in (Pgbench, Tpcc):
            workload.load_tables(target)
            target.wait_for_replication()
            for level in ["serializable", r"read\ committed"][: 1 if workload.is_read_only else 2]:
                target.options = f"-c default_transaction_isolation={level}"
                workload.run_clients(target, client_count=6, duration_s=2)


def run_queries(node: Node) -> None:
    with node.open_connection() as connection:
        server = compare_queries.Server(connection, node.process.pid)
        connection.execute(compare_queries.SCHEMA.format(persistence=""))
        compare_queries.load_parcels(ROW_COUNT, server)
        statements = [
            *compare_queries.QUERIES.values(),
            *(f"SELECT {call} FROM p" for call in compare_queries.AGGREGATES),
            scan_speed.SCHEMA,
            EVENT_LOAD.format(0, 5 * ROW_COUNT),
            *scan_speed.STATEMENTS.values(),
            "DROP TABLE events",
        ]
        for statement in statements:
            connection.execute(statement)
        compare_clerk_queries.load_data(ROW_COUNT // 2, server)
        for name in ("development", "aggregates"):
            script = compare_clerk_queries.read_script(name)
            connection.execute(compare_clerk_queries.VALUE_PATTERN.sub(r"\1", script))


def main() -> None:
    settings = {"memory_budget": "1GiB", "log_retention_size": "256MiB", "sql_thread_count": 1}
    for is_emulated in (True, False):
        with (
            create_directory() as directory,
            Cluster(directory, 3 if is_emulated else 1, settings, is_emulated) as cluster,
        ):
            node = cluster.initialize_cluster().nodes[0]
            node.execute_sql(f"ALTER ROLE admin PASSWORD '{make_cheap_verifier()}'")
            if is_emulated:
                endpoints = json.loads((directory / "endpoints.json").read_text())
                run_transactions(Target(directory, endpoints, scale=1))
            else:
                run_queries(node)
                cluster.verify_data()
            # A process writes its profile at its exit.
            for node in cluster.nodes:
                node.stop_process()


if __name__ == "__main__":
    with contextlib.redirect_stdout(sys.stderr):
        main()
