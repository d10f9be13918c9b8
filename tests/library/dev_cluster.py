"""A cluster of `quorate dev up`, with a watchdog that limits its memory and its lifetime."""

import contextlib
import itertools
import json
import os
import re
import select
import signal
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from cluster import BINARY_DIRECTORY, reserve_loopback_address
from outcomes import CONNECTION_FAILURE, SUCCESS, Outcome, try_execute
from thread_stacks import save_stacks_if_unresponsive

BASE_PORT = 18600
WATCHDOG_RSS_LIMIT_MIB = 4096
WATCHDOG_TIMEOUT_S = 240


def require_root():
    if os.geteuid() != 0:
        pytest.skip("mounts and network namespaces require root")


class DevCluster:
    """A local cluster. Methods identify a node by its index in endpoints.json."""

    def __init__(self, directory, memory_budget_mib, command_prefix):
        self.directory = directory
        self.config_path = directory / "quorate.toml"
        self.memory_budget_mib = memory_budget_mib
        self.command_prefix = command_prefix
        self.nodes = []
        self.password = None
        self.peak_rss_mib = 0
        self.cleanup_stack = contextlib.ExitStack()
        self.stop_event = threading.Event()
        self.host, reservation = reserve_loopback_address()
        self.cleanup_stack.enter_context(reservation)

    def run_quorate(self, *arguments, environment=None, check=True, timeout_s=60):
        command = [*self.command_prefix, BINARY_DIRECTORY / "quorate", *map(str, arguments)]
        variables = {name: value for name, value in os.environ.items() if name != "QUORATE_CONFIG"}
        variables.update(environment or {})
        result = subprocess.run(
            command, env=variables, capture_output=True, text=True, timeout=timeout_s
        )
        assert not check or result.returncode == 0, result.stdout + result.stderr
        return result

    def run_dev(self, command, *arguments, **options):
        arguments = ["dev", command, "--directory", self.directory, *arguments]
        return self.run_quorate(*arguments, **options)

    def create_nodes(self, arguments):
        self.run_dev("up", "--set", f"memory_budget={self.memory_budget_mib}MiB", *arguments)
        endpoints = json.loads((self.directory / "endpoints.json").read_text())
        self.nodes = endpoints["nodes"]
        self.password = endpoints["password"]
        threading.Thread(target=self.run_watchdog, daemon=True).start()

    def destroy_nodes(self):
        self.stop_event.set()
        # All probes come before any kill, because a login waits for a quorum.
        for node in range(len(self.nodes)):
            name, host, port = (self.nodes[node][key] for key in ("name", "host", "port"))
            stacks_path = self.directory / f"{name}.stacks"
            with contextlib.suppress(OSError):
                save_stacks_if_unresponsive(self.get_pid(node), host, port, stacks_path)
        for node in range(len(self.nodes)):
            with contextlib.suppress(OSError), open(os.pidfd_open(self.get_pid(node))) as process:
                self.send_signal(node, signal.SIGKILL)
                poller = select.poll()
                poller.register(process)
                poller.poll(30_000)  # The ports are free only after the last thread has exited.
        self.run_dev("down", check=False)
        self.cleanup_stack.close()

    def limit_disk_size(self, size_mib):
        """Creates the cluster again, with each data directory on a tmpfs of size_mib."""
        require_root()
        self.run_dev("down")
        for path in (self.directory / "data").iterdir():
            options = f"size={size_mib}m,mode=700"
            subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", path], check=True)
            self.cleanup_stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
        self.run_dev("up")
        # A new emulator has other addresses.
        self.nodes = json.loads((self.directory / "endpoints.json").read_text())["nodes"]

    def set_network(self, *arguments):
        command = [BINARY_DIRECTORY / "quorate-emulator", "set", "--directory", self.directory]
        subprocess.run([*command, *arguments], check=True, capture_output=True)

    def get_pid(self, node):
        return int(Path(self.nodes[node]["pid_file"]).read_text())

    def get_rss_mib(self, node):
        """Returns the anonymous resident memory of node, or 0 if it is not running."""
        try:
            process_directory = Path(f"/proc/{self.get_pid(node)}")
            # After the node's exit, a node of another test may reuse its process ID.
            arguments = (process_directory / "cmdline").read_text().split("\0")
            if str(self.config_path) not in arguments:
                return 0
            status = (process_directory / "status").read_text()
        except (OSError, ValueError):
            return 0
        match = re.search(r"Name:\s+quorate.*RssAnon:\s+(\d+)", status, re.DOTALL)
        return int(match[1]) / 1024 if match else 0

    def send_signal(self, node, signal_number):
        if self.get_rss_mib(node):
            with contextlib.suppress(OSError):
                os.kill(self.get_pid(node), signal_number)

    def run_watchdog(self):
        """Records peak_rss_mib. Kills nodes at either limit, which also unblocks their clients."""
        start_time = time.monotonic()
        while not self.stop_event.wait(0.05):
            elapsed_s = time.monotonic() - start_time
            for node in range(len(self.nodes)):
                rss_mib = round(self.get_rss_mib(node))
                self.peak_rss_mib = max(self.peak_rss_mib, rss_mib)
                if rss_mib > WATCHDOG_RSS_LIMIT_MIB or (rss_mib and elapsed_s > WATCHDOG_TIMEOUT_S):
                    print(f"watchdog: SIGKILL to {node=}: {rss_mib=}, {elapsed_s=:.0f}")
                    self.send_signal(node, signal.SIGKILL)

    def assert_memory_within_budget(self, max_ratio=1):
        if self.peak_rss_mib > max_ratio * self.memory_budget_mib:
            pytest.fail(f"peak_rss_mib={self.peak_rss_mib}, budget_mib={self.memory_budget_mib}")

    def get_status(self, node):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = "http://{host}:{http_port}/status".format(**self.nodes[node])
        try:
            with opener.open(url, timeout=3) as response:
                return json.load(response)
        except OSError:
            return {"state": "unresponsive" if self.get_rss_mib(node) else "exited"}

    def get_metric(self, node, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = "http://{host}:{http_port}/metrics".format(**self.nodes[node])
        with opener.open(url, timeout=30) as response:
            lines = response.read().decode().splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(f"{name} "))

    def get_states(self):
        return [self.get_status(node)["state"] for node in range(len(self.nodes))]

    def assert_synced(self):
        states = self.get_states()
        assert set(states) == {"synced"}, f"{states=}"

    def open_connection(self, node=0, user="admin", password=None, timeout_s=10):
        connection = psycopg.connect(
            "host={host} port={port} dbname=quorate".format(**self.nodes[node]),
            user=user,
            password=password or self.password,
            connect_timeout=timeout_s,
            autocommit=True,
            prepare_threshold=None,
        )
        self.cleanup_stack.callback(connection.close)
        return connection

    def get_url(self, node=0):
        """For drivers other than psycopg."""
        address = "{host}:{port}".format(**self.nodes[node])
        return f"postgresql://admin:{self.password}@{address}/quorate"

    def try_execute(self, node, statement, parameters=None):
        """Runs statement on a new connection, with a statement_timeout of 10 s."""
        try:
            with contextlib.closing(self.open_connection(node)) as connection:
                connection.execute("SET statement_timeout = '10s'")
                return try_execute(connection, statement, parameters)
        except psycopg.Error as error:
            return Outcome(error.sqlstate or CONNECTION_FAILURE, str(error), [], 0)

    def execute_setup(self, *statements):
        """Runs statements on node 0. Returns that connection once every node has applied them."""
        connection = self.open_connection()
        for statement in statements:
            connection.execute(statement)
        for node in range(1, len(self.nodes)):
            with self.open_connection(node) as reader:
                reader.execute("SET quorate.read_consistency = 'linearizable'")
                reader.execute("SELECT count(*) FROM pg_namespace")
        return connection

    @contextlib.contextmanager
    def run_loops(self, step, nodes, interval_s=0):
        """Repeats step(connection) in one thread per entry of nodes. Yields the list of results."""
        stop_event = threading.Event()
        results = []

        def run_loop(connection):
            with contextlib.closing(connection):
                results.append(step(connection))
                while not stop_event.wait(interval_s) and not connection.closed:
                    results.append(step(connection))

        connections = [self.open_connection(node) for node in nodes]
        with ThreadPoolExecutor(len(connections)) as executor:
            futures = [executor.submit(run_loop, connection) for connection in connections]
            try:
                yield results
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    @contextlib.contextmanager
    def check_small_writes(self, latency_limit_s):
        """Asserts that one-row inserts on every node commit within latency_limit_s meanwhile."""
        keys = itertools.count()

        def insert_row(connection):
            return try_execute(connection, f"INSERT INTO probe VALUES ({next(keys)})")

        self.execute_setup("CREATE TABLE probe (id bigint PRIMARY KEY)")
        with self.run_loops(insert_row, range(len(self.nodes)), interval_s=0.02) as outcomes:
            yield
        sqlstates = {outcome.sqlstate for outcome in outcomes}
        max_latency_s = max(outcome.duration_s for outcome in outcomes)
        if sqlstates != {SUCCESS} or max_latency_s > latency_limit_s:
            pytest.fail(f"one-row inserts: {max_latency_s=:.2f}, {latency_limit_s=}, {sqlstates=}")
