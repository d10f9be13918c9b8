"""Runs a cluster of real `quorate` processes for tests.

Each cluster listens on a loopback address of its own, so tests can run in parallel.
QUORATE_BINARY_DIRECTORY selects the build; the default is build/test.
"""

import base64
import ctypes
import hashlib
import hmac
import json
import os
import random
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import psycopg
from runtime_records import create_runtime_parent
from thread_stacks import save_stacks_if_unresponsive

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = REPOSITORY_DIRECTORY / os.environ.get("QUORATE_BINARY_DIRECTORY", "build/test")
ADMIN_PASSWORD = "integration-test-password"
# Generous enough for a sanitizer build on two processors.
DEFAULT_TIMEOUT = 120.0
SITES = ("east", "central", "west")

_RESERVATION_PORT = 18499
_FIRST_PORT = 18500
_PR_SET_PDEATHSIG = 1
_LIBC = ctypes.CDLL(None)
_HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
_CRASH_MARKERS = ("Sanitizer:", "runtime error:", "assertion", "terminate called")
_MAX_CRASH_REPORT_LINE_COUNT = 150

T = TypeVar("T")

create_runtime_parent()


def wait_until(condition: Callable[[], T], description: str, timeout: float = DEFAULT_TIMEOUT) -> T:
    """Polls `condition` and returns its first true value, or raises TimeoutError."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout={timeout} s expired while waiting until {description}")
        time.sleep(0.05)
    return value


def get_release_directory(number: int) -> Path:
    """Returns the programs of an earlier release, or skips the test. .ci/run builds them."""
    directory = REPOSITORY_DIRECTORY / f"build/release-{number}"
    if not (directory / "quorate").exists():
        import pytest  # The benchmarks use this module without pytest.

        pytest.skip(f"{directory} lacks quorate; run tools/build-release {number}")
    return directory


def make_cheap_verifier() -> str:
    """A SCRAM verifier of ADMIN_PASSWORD with one iteration, for clients that log in often.

    libpq needs about 80 ms of CPU per login for the usual 4,096 iterations.
    """
    salt = os.urandom(16)
    salted_password = hashlib.pbkdf2_hmac("sha256", ADMIN_PASSWORD.encode(), salt, 1)
    stored_key = hashlib.sha256(hmac.digest(salted_password, b"Client Key", "sha256")).digest()
    server_key = hmac.digest(salted_password, b"Server Key", "sha256")
    fields = (base64.b64encode(field).decode() for field in (salt, stored_key, server_key))
    return "SCRAM-SHA-256$1:{}${}:{}".format(*fields)


def reserve_loopback_address() -> tuple[str, socket.socket]:
    """Returns a loopback address that no other test uses while the socket stays open."""
    generator = random.SystemRandom()
    while True:
        host = "127." + ".".join(str(generator.randint(1, 254)) for _ in range(3))
        reservation = socket.socket()
        try:
            reservation.bind((host, _RESERVATION_PORT))
            return host, reservation
        except OSError:
            reservation.close()


def run_program(
    name: str, *arguments: object, check: bool = True, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs a program of the build. `options` go to subprocess.run."""
    options.setdefault("timeout", 3 * DEFAULT_TIMEOUT)
    command = [str(BINARY_DIRECTORY / name), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert not check or result.returncode == 0, (
        f"{command} exited with {result.returncode}:\n{result.stdout}\n{result.stderr}"
    )
    return result


def find_crash_report(log_text: str) -> str | None:
    """Returns the lines of a node's log from its first sanitizer report or assertion failure."""
    lines = log_text.splitlines()
    for index, line in enumerate(lines):
        if any(marker in line for marker in _CRASH_MARKERS):
            return "\n".join(lines[index : index + _MAX_CRASH_REPORT_LINE_COUNT])
    return None


def _kill_with_parent() -> None:
    _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def _format_toml_keys(values: Mapping[str, object]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())


@dataclass(eq=False)
class Node:
    """One configured node. After changing a field, call Cluster.write_configuration()."""

    cluster: "Cluster" = field(repr=False)
    name: str
    site: str
    host: str
    sql_port: int
    peer_port: int
    http_port: int
    # Further keys of its [[nodes]] table, such as weight.
    settings: dict[str, object] = field(default_factory=dict)
    # Added to the environment of every start, such as LD_PRELOAD.
    environment: dict[str, str] = field(default_factory=dict)
    # Runs before the command of every start, and must execute it in the same process.
    command_prefix: Sequence[str] = ()
    process: subprocess.Popen[bytes] | None = None

    @property
    def data_directory(self) -> Path:
        return self.cluster.directory / "data" / self.name

    @property
    def log_path(self) -> Path:
        return self.cluster.directory / f"{self.name}.log"

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def start_process(self, command_prefix: Sequence[str] = ()) -> None:
        """Starts the node and returns at once."""
        assert not self.is_running(), f"node {self.name} is already running"
        command = [*command_prefix, str(self.cluster.binary_directory / "quorate"), "start"]
        command += ["--config", str(self.cluster.configuration_path), "--node", self.name]
        if self.cluster.is_emulated:
            emulator = [str(BINARY_DIRECTORY / "quorate-emulator"), "exec", "--site", self.site]
            command = [*emulator, "--directory", str(self.cluster.directory), "--", *command]
        # The parent-death signal would also fire when the starting thread ends.
        is_main_thread = _LIBC.gettid() == os.getpid()
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                [*self.command_prefix, *command],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=os.environ | self.environment,
                preexec_fn=_kill_with_parent if is_main_thread else None,
            )
        (self.cluster.directory / f"{self.name}.pid").write_text(f"{self.process.pid}\n")

    def send_signal(self, signal_number: int) -> None:
        assert self.process is not None, f"node {self.name} is not running"
        self.process.send_signal(signal_number)

    def wait_for_exit(self) -> int:
        """Returns the exit status of a process that is expected to end."""
        assert self.process is not None, f"node {self.name} is not running"
        exit_status = self.process.wait(DEFAULT_TIMEOUT)
        self.process = None
        return exit_status

    def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        self.wait_for_exit()

    def stop_process(self) -> None:
        """Stops the node with SIGTERM and requires exit status 0."""
        self.send_signal(signal.SIGTERM)
        assert self.wait_for_exit() == 0, self.read_log()[-4000:]

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def fetch_http(self, path: str, timeout: float = 10) -> tuple[int, str]:
        """Returns the status code and body; the code is 0 if the node does not answer."""
        try:
            url = f"http://{self.host}:{self.http_port}{path}"
            with _HTTP_OPENER.open(url, timeout=timeout) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)

    def get_status(self, timeout: float = 10) -> dict[str, Any]:
        """Returns the /status document, or {"state": "unreachable"}."""
        status_code, body = self.fetch_http("/status", timeout)
        return json.loads(body) if status_code == 200 else {"state": "unreachable"}

    def is_live(self) -> bool:
        return self.fetch_http("/live")[0] == 200

    def has_started(self) -> bool:
        """Whether the node has opened its data, and accepts the operator's commands."""
        return self.fetch_http("/status")[0] == 200

    def get_metrics(self) -> dict[str, float]:
        lines = self.fetch_http("/metrics")[1].splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {name: float(value) for name, value in samples}

    def wait_for_state(self, state: str, timeout: float = DEFAULT_TIMEOUT) -> None:
        def has_state() -> bool:
            assert self.is_running(), f"node {self.name} is not running:\n{self.read_log()[-4000:]}"
            return bool(self.get_status()["state"] == state)

        wait_until(has_state, f"node {self.name} is {state}", timeout)

    def get_connection_string(self, **parameters: Any) -> str:
        defaults = {"host": self.host, "port": self.sql_port, "dbname": "quorate", "user": "admin"}
        defaults |= {"password": ADMIN_PASSWORD, "connect_timeout": 30}
        # libpq ignores the variable once a connection has options of its own.
        if "options" in parameters and "PGOPTIONS" in os.environ:
            parameters["options"] = f"{os.environ['PGOPTIONS']} {parameters['options']}"
        return psycopg.conninfo.make_conninfo(**(defaults | parameters))

    def open_connection(
        self, autocommit: bool = True, **parameters: Any
    ) -> psycopg.Connection[Any]:
        return psycopg.connect(self.get_connection_string(**parameters), autocommit=autocommit)

    def execute_sql(self, sql: str, parameters: Sequence[object] | None = None) -> list[Any]:
        """Runs `sql` on a new connection with linearizable reads, and returns its rows."""
        with self.open_connection(options="-c quorate.read_consistency=linearizable") as connection:
            cursor = connection.execute(sql, parameters)
            return cursor.fetchall() if cursor.description else []


class Cluster:
    """A configuration, its certificates and its processes, under `directory`.

    The constructor starts no node. `settings` are top-level configuration keys. `is_emulated` puts
    the sites behind quorate-emulator, which needs root. As a context manager, it stops everything
    on exit and fails if a node crashed.
    """

    def __init__(
        self,
        directory: Path,
        node_count: int = 3,
        settings: Mapping[str, object] | None = None,
        is_emulated: bool = False,
    ) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.binary_directory = BINARY_DIRECTORY
        self.configuration_path = directory / "quorate.toml"
        self.is_emulated = is_emulated
        self.settings: dict[str, object] = {
            "cluster_name": "test",
            "credentials_directory": "credentials",
            "memory_budget": "512MiB",
            "sql_thread_count": 2,
            **(settings or {}),
        }
        self.nodes: list[Node] = []
        self.replicas: list[Node] = []
        self._all_nodes: list[Node] = []
        self._benchmarks: list[subprocess.Popen[str]] = []
        self.host, self._reservation = reserve_loopback_address()
        self._sites: dict[str, dict[str, str]] = {}
        if is_emulated:
            output = self.run_emulator("start", "--parent-pid", os.getpid())
            self._sites = json.loads(output)["sites"]
        for site in sorted((SITES[index % 3] for index in range(node_count)), key=SITES.index):
            self.define_node(site)
        self.write_configuration()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.close_cluster()

    def define_node(self, site: str) -> Node:
        """Adds a node to `nodes`, named SITE-NUMBER."""
        number = 1 + sum(node.site == site for node in self._all_nodes)
        host = self._sites[site]["address"] if self.is_emulated else self.host
        port = _FIRST_PORT + len(self._all_nodes)
        node = Node(self, f"{site}-{number}", site, host, port, port + 20, port + 40)
        self.nodes.append(node)
        self._all_nodes.append(node)
        return node

    def define_replica(self, site: str, is_read_only: bool = True) -> Node:
        """Like define_node, but adds a node of kind "replica" to `replicas`."""
        node = self.define_node(site)
        self.replicas.append(self.nodes.pop())
        node.settings |= {"kind": "replica", "read_only": is_read_only}
        return node

    def write_configuration(self) -> None:
        """Writes quorate.toml, the missing certificates, and endpoints.json for quorate-bench."""
        text = _format_toml_keys(self.settings)
        endpoints = []
        for node in self.nodes + self.replicas:
            text += "\n[[nodes]]\n" + _format_toml_keys(
                {
                    "name": node.name,
                    "site": node.site,
                    "peer_address": f"{node.host}:{node.peer_port}",
                    "sql_address": f"{node.host}:{node.sql_port}",
                    "http_address": f"{node.host}:{node.http_port}",
                    "data_directory": f"data/{node.name}",
                    **node.settings,
                }
            )
        for node in self.nodes:
            endpoints.append(
                {
                    "name": node.name,
                    "site": node.site,
                    "host": node.host,
                    "port": node.sql_port,
                    "network_namespace": self._sites.get(node.site, {}).get("namespace_path", ""),
                    "pid_file": str(self.directory / f"{node.name}.pid"),
                }
            )
        self.configuration_path.write_text(text)
        document = {"password": ADMIN_PASSWORD, "nodes": endpoints}
        (self.directory / "endpoints.json").write_text(json.dumps(document))
        self.run_command("certs", "create")

    def run_command(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs `quorate ARGUMENTS --config FILE`. `options` are those of run_program."""
        options.setdefault("env", os.environ | {"QUORATE_ADMIN_PASSWORD": ADMIN_PASSWORD})
        program = str(self.binary_directory / "quorate")
        return run_program(program, *arguments, "--config", self.configuration_path, **options)

    def run_emulator(self, verb: str, *arguments: object) -> str:
        """For example run_emulator("set", "--site", "east", "--cut")."""
        return run_program(
            "quorate-emulator", verb, "--directory", self.directory, *arguments
        ).stdout

    def start_nodes(self, nodes: Iterable[Node] | None = None, state: str = "synced") -> None:
        """Starts `nodes`, or all that are stopped, and waits until they are in `state`."""
        selected = [node for node in nodes or self.nodes + self.replicas if not node.is_running()]
        for node in selected:
            node.start_process()
        for node in selected:
            node.wait_for_state(state)

    def confirm_nodes(self, nodes: Iterable[Node]) -> None:
        """Runs `quorate node confirm` for each of the started nodes, once it answers."""
        for node in nodes:
            wait_until(node.has_started, f"node {node.name} answers")
            self.run_command("node", "confirm", "--node", node.name)

    def initialize_cluster(self) -> "Cluster":
        """Starts all nodes and runs `quorate init`."""
        self.start_nodes(state="uninitialized")
        self.run_command("init")
        self.wait_until_synced()
        return self

    def wait_until_synced(self) -> None:
        for node in self.nodes + self.replicas:
            if node.is_running():
                node.wait_for_state("synced")

    def get_node(self, name: str) -> Node:
        return next(node for node in self.nodes + self.replicas if node.name == name)

    def find_sequencer(self) -> Node:
        def find_candidate() -> Node | None:
            for node in self.nodes:
                status = node.get_status(timeout=2)
                if status["state"] == "synced" and status["is_sequencer"]:
                    return node
            return None

        sequencer = wait_until(find_candidate, "a synced node is the sequencer")
        assert sequencer is not None
        return sequencer

    def find_follower(self) -> Node:
        """Returns a running node other than the sequencer."""
        sequencer = self.find_sequencer()
        return next(node for node in self.nodes if node is not sequencer and node.is_running())

    def verify_data(self) -> None:
        self.wait_until_synced()
        self.run_command("verify")

    def start_benchmark(self, *arguments: object, **options: object) -> "Benchmark":
        """Starts a small evening-sort and returns once its load runs.

        `options` override flags: rate=1000 is --rate 1000.
        """
        flags = {"rate": 300, "duration": 5, "warmup": 0, "connections": 30, "parcels": 5000}
        command = [str(self.binary_directory / "quorate-bench"), "evening-sort", "--json"]
        command += ["--directory", str(self.directory), *map(str, arguments)]
        for name, value in (flags | options).items():
            command += [f"--{name.replace('_', '-')}", str(value)]
        benchmark = Benchmark(command, self.directory / f"benchmark-{len(self._benchmarks)}.log")
        self._benchmarks.append(benchmark.process)
        benchmark.wait_for_progress()
        return benchmark

    def close_cluster(self) -> None:
        for process in self._benchmarks:
            process.kill()
            process.wait()
        problems = []
        # All probes come before any kill, because a login waits for a quorum.
        for node in self._all_nodes:
            if node.process is not None and node.is_running():
                stacks_path = self.directory / f"{node.name}.stacks"
                save_stacks_if_unresponsive(node.process.pid, node.host, node.sql_port, stacks_path)
        for node in self._all_nodes:
            if node.process is not None and node.is_running():
                node.kill_process()
            elif node.process is not None and node.process.returncode != -signal.SIGKILL:
                problems.append(f"node {node.name} exited with {node.process.returncode}")
            log_text = node.read_log()
            if report := find_crash_report(log_text):
                problems.append(f"node {node.name} logged a crash:\n{report}")
            # pytest shows this only for a test that failed.
            print(f"--- {node.log_path}\n{log_text[-5000:]}")
        if self.is_emulated:
            self.run_emulator("stop")
        self._reservation.close()
        if problems:
            raise AssertionError("\n".join(problems))


class Benchmark:
    """A running quorate-bench process."""

    def __init__(self, command: Sequence[str], log_path: Path) -> None:
        self.log_path = log_path
        with log_path.open("w") as log_file:
            self.process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=log_file, text=True
            )

    def _count_progress_lines(self) -> int:
        return self.log_path.read_text().count("writes/s")

    def wait_for_progress(self, second_count: int = 1) -> None:
        """Waits for `second_count` further seconds of load, or for the end of the load."""
        expected_count = self._count_progress_lines() + second_count

        def has_progressed() -> bool:
            log_text = self.log_path.read_text()
            assert self.process.poll() in (None, 0), log_text
            return self._count_progress_lines() >= expected_count or "Checking" in log_text

        wait_until(has_progressed, "the benchmark reports progress")

    def collect_report(self, timeout: float = 5 * DEFAULT_TIMEOUT) -> dict[str, Any]:
        """Waits for the end, requires that the data check passed, and returns the report."""
        output, _ = self.process.communicate(timeout=timeout)
        assert output, self.log_path.read_text()
        report: dict[str, Any] = json.loads(output)
        assert self.process.returncode == 0, report["check"]
        assert report["writes"]["count"] > 0, report["failure_reasons"]
        return report
