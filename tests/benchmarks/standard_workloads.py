"""Loads, runs and checks the workloads of compare_workloads.py."""

import json
import math
import os
import random
import re
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from measure import BINARY_DIRECTORY, wait_until

ROWS_PER_SCALE = 100_000
WARMUP_S = 1
# pgbench's --time includes the logins.
CONNECT_S = 1
# A thread opens its connections one after the other.
CLIENTS_PER_THREAD = 5


@dataclass
class Result:
    rate: float
    p99_ms: float
    retry_count: int
    failure_count: int = 0


@dataclass
class Target:
    """A cluster, and the PGOPTIONS of its clients."""

    directory: Path
    endpoints: dict
    scale: int
    options: str = ""

    def list_nodes(self, is_read_only=False):
        """PostgreSQL's readers use the server at their site, and its writers the primary."""
        return [
            node
            for node in self.endpoints["nodes"]
            if (node["pid_file"] if is_read_only else not node.get("is_standby"))
        ]

    def run_command(self, command, node=None):
        """Runs a client of `node`, by default the first. Returns its output."""
        node = node or self.endpoints["nodes"][0]
        parameters = {
            "host": node["host"],
            "port": str(node["port"]),
            "user": self.endpoints.get("user", "admin"),
            "password": self.endpoints.get("password", ""),
        }
        database = self.endpoints.get("database", "quorate")
        environment = {f"PG{name.upper()}": value for name, value in parameters.items()}
        if command[0] == "sysbench":
            parameters["db"] = database
            command = [*command, *(f"--pgsql-{name}={value}" for name, value in parameters.items())]
            # Concurrent processes must not draw the same keys.
            command += [f"--rand-seed={random.randrange(1, 2**31)}", "--db-driver=pgsql"]
        result = subprocess.run(
            ["nsenter", f"--net={node['network_namespace']}", *map(str, command)],
            env=os.environ | environment | {"PGDATABASE": database, "PGOPTIONS": self.options},
            capture_output=True,
            text=True,
        )
        if result.returncode != 0:
            raise SystemExit(f"{command} failed:\n{result.stdout[-2000:]}{result.stderr[-2000:]}")
        return result.stdout

    def run_at_each_node(self, command, is_read_only):
        nodes = self.list_nodes(is_read_only)
        with ThreadPoolExecutor(len(nodes)) as executor:
            return "".join(executor.map(lambda node: self.run_command(command, node), nodes))

    def execute_sql(self, sql, node=None):
        return self.run_command(["psql", "-XAtc", sql], node).strip()

    def wait_for_replication(self):
        name = f"marker_{time.time_ns()}"
        self.execute_sql(f"CREATE TABLE {name} (id int)")
        query = f"SELECT 1 FROM pg_class WHERE relname = '{name}'"
        nodes = self.list_nodes(is_read_only=True)
        wait_until(
            lambda: all(self.execute_sql(query, node) for node in nodes), f"every node has {name}"
        )


def sum_matches(pattern, text):
    return sum(map(float, re.findall(pattern, text)))


def read_pgbench_log(path):
    """Returns the latency in microseconds and the end time of each committed transaction."""
    rows = re.findall(r"^\d+ \d+ (\d+) \d+ (\d+) (\d+)", path.read_text(), re.MULTILINE)
    return [
        (int(latency), int(seconds) + int(fraction) / 1e6) for latency, seconds, fraction in rows
    ]


@dataclass
class Pgbench:
    name: str
    flags: tuple[str, ...]
    is_read_only: bool = False

    # Its columns must be equal.
    CHECK_QUERY = """SELECT coalesce(sum(delta), 0), (SELECT sum(abalance) FROM pgbench_accounts),
        (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches)
        FROM pgbench_history"""

    def load_tables(self, target):
        target.run_command(["pgbench", "-iq", "-I", "dtpGv", f"--scale={target.scale}"])

    def list_flags(self, target):
        return self.flags

    def run_clients(self, target, client_count, duration_s):
        clients_per_node = client_count // len(target.list_nodes())
        sampling_rate = 0.05 if self.is_read_only else 1
        with tempfile.TemporaryDirectory() as log_directory:
            command = ["pgbench", "-n", *self.list_flags(target), f"--client={clients_per_node}"]
            command += [f"--jobs={math.ceil(clients_per_node / CLIENTS_PER_THREAD)}"]
            command += [
                f"--time={WARMUP_S + duration_s + CONNECT_S}",
                "--max-tries=0",
                "--random-seed=rand",
            ]
            command += ["--log", f"--log-prefix={log_directory}/latencies"]
            command += [f"--sampling-rate={sampling_rate}"]
            report = target.run_at_each_node(command, self.is_read_only)
            logs = list(filter(None, map(read_pgbench_log, Path(log_directory).iterdir())))
        if len(set((sums := target.execute_sql(self.CHECK_QUERY)).split("|"))) != 1:
            raise SystemExit(f"workload {self.name!r} left unequal sums={sums}")
        # Each process connects for a different time, and finishes its queued transactions late.
        start_times = [
            min(end_time - latency_us / 1e6 for latency_us, end_time in log) for log in logs
        ]
        start_time = max(start_times) + WARMUP_S
        measured_s = min(start_times) + WARMUP_S + duration_s - start_time
        latencies_us = [
            latency_us
            for log in logs
            for latency_us, end_time in log
            if 0 <= end_time - start_time < measured_s
        ]
        if len(latencies_us) < 2:
            raise SystemExit(
                f"duration_s={duration_s} is too short for client_count={client_count}"
            )
        return Result(
            rate=len(latencies_us) / sampling_rate / measured_s,
            p99_ms=statistics.quantiles(latencies_us, n=100, method="inclusive")[-1] / 1000,
            retry_count=int(sum_matches(r"\ntotal number of retries: (\d+)", report)),
        )


@dataclass
class LocksAndCounters(Pgbench):
    """A block locks an account, charges it, and increments two counters with few, uneven keys."""

    locks_first: bool = True

    CHECK_QUERY = """SELECT count(*), (SELECT -sum(balance) FROM accounts),
        (SELECT sum(charge_count) FROM regions), (SELECT sum(charge_count) FROM products)
        FROM charges"""
    CHOOSE_KEYS = r"""
        \set account 100 * random_zipfian(1, :row_count / 100, 1.001) - random(0, 99)
        \set region random_zipfian(1, :scale * 30, 1.1)
        \set product random_zipfian(1, :scale * 300, 1.1)
    """
    CHARGE_ACCOUNT = r"""SELECT balance FROM accounts WHERE id = :account FOR UPDATE \gset
        UPDATE accounts SET balance = :balance - 1 WHERE id = :account;
        INSERT INTO charges VALUES (:account, :product, now());
    """
    INCREMENT_COUNTERS = """UPDATE products SET charge_count = charge_count + 1 WHERE id = :product;
        UPDATE regions SET charge_count = charge_count + 1 WHERE id = :region;
    """

    def load_tables(self, target):
        for table, column, rows_per_scale in [
            ("accounts", "balance", ROWS_PER_SCALE),
            ("products", "charge_count", 300),
            ("regions", "charge_count", 30),
        ]:
            target.execute_sql(f"""CREATE TABLE {table} (id int PRIMARY KEY, {column} int);
                INSERT INTO {table} SELECT generate_series(1, {rows_per_scale * target.scale}), 0
            """)
            target.execute_sql(f"VACUUM ANALYZE {table}")
        target.execute_sql("""CREATE TABLE charges (account_id int REFERENCES accounts,
            product_id int, charged_at timestamptz)""")

    def list_flags(self, target):
        parts = [self.CHARGE_ACCOUNT, self.INCREMENT_COUNTERS][:: 1 if self.locks_first else -1]
        script_path = target.directory / "workload.sql"
        script_path.write_text("".join([self.CHOOSE_KEYS, "BEGIN;\n", *parts, "COMMIT;\n"]))
        variables = {"scale": target.scale, "row_count": ROWS_PER_SCALE * target.scale}
        definitions = (f"--define={name}={value}" for name, value in variables.items())
        return [*self.flags, f"--file={script_path}", *definitions]


@dataclass
class Sysbench:
    name: str
    is_read_only: bool = False

    def make_command(self, target):
        return [*self.name.split(), f"--tables={target.scale}", f"--table-size={ROWS_PER_SCALE}"]

    def load_tables(self, target):
        target.run_command([*self.make_command(target), "--threads=8", "prepare"])
        target.execute_sql("VACUUM ANALYZE")

    def run_clients(self, target, client_count, duration_s):
        command = [*self.make_command(target), f"--time={WARMUP_S + duration_s + 1}", "run"]
        command += ["--percentile=99", "--report-interval=1"]
        command += [f"--threads={client_count // len(target.list_nodes())}"]
        report = target.run_at_each_node(command, self.is_read_only)
        rates = re.findall(r"\[ (\d+)s \] thds: \d+ tps: ([0-9.]+)", report)
        return Result(
            rate=len(target.list_nodes())
            * statistics.mean(
                float(rate) for second, rate in rates if 0 < int(second) - WARMUP_S <= duration_s
            ),
            p99_ms=max(map(float, re.findall(r"99th percentile: +([0-9.]+)", report))),
            retry_count=int(sum_matches(r"ignored errors: +(\d+)", report)),
        )


class Tpcc:
    name = "tpcc"
    is_read_only = False

    def run_benchmark(self, target, *flags):
        command = [BINARY_DIRECTORY / "quorate-bench", "tpcc", "--json", *flags]
        command += ["--directory", target.directory, "--warehouses", target.scale]
        return json.loads(target.run_command(command))

    def load_tables(self, target):
        self.run_benchmark(target, "--duration=1", "--warmup=0", "--connections=5", "--skip-check")

    def run_clients(self, target, client_count, duration_s):
        flags = [f"--duration={duration_s}", f"--connections={client_count}", "--warmup=1"]
        report = self.run_benchmark(target, "--skip-load", *flags)
        print(report["counts_by_node"])
        p99_ms = report["p99_ms"] or float("inf")
        return Result(report["per_second"], p99_ms, report["abort_count"], report["failure_count"])


QUERY_MODES = ["simple", "extended", "prepared"]
WORKLOADS = [
    *(Pgbench(f"pgbench {mode}", ("-M", mode)) for mode in QUERY_MODES),
    *(Pgbench(f"pgbench -S {mode}", ("-S", "-M", mode), is_read_only=True) for mode in QUERY_MODES),
    LocksAndCounters("lock, then counters", ("-M", "prepared")),
    LocksAndCounters("counters, then lock", ("-M", "prepared"), locks_first=False),
    Sysbench("sysbench oltp_read_only", is_read_only=True),
    Sysbench("sysbench oltp_read_write"),
    Sysbench("sysbench oltp_read_write --rand-type=uniform"),
    Tpcc(),
]
