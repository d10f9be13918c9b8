"""The example scanner does what the manual says."""

import signal
import subprocess
import sys

import pytest
from cluster import REPOSITORY_DIRECTORY
from sql_workloads import format_connection_string

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples"


def start_scanner(cluster, *nodes):
    command = [sys.executable, EXAMPLE_DIRECTORY / "scanner.py"]
    process = subprocess.Popen(
        [*command, format_connection_string(cluster, *nodes), "1", "1"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    cluster.cleanup_stack.callback(process.kill)
    return process


def format_scans(scan_count):
    return "".join(f"{sequence} {sequence}\n" for sequence in range(1, scan_count + 1))


@pytest.mark.parametrize("resend_count", [6, 5], ids=["six_resends", "control_five_resends"])
def test_scanner_accepts_resent_scans(start_cluster, resend_count):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup((EXAMPLE_DIRECTORY / "scanner_schema.sql").read_text())
    start_scanner(cluster, 0).communicate(format_scans(resend_count), timeout=30)
    scanner = start_scanner(cluster, 0)
    output, errors = scanner.communicate(format_scans(10), timeout=30)
    assert (scanner.returncode, output.count("recorded")) == (0, 10), errors[-200:]


@pytest.mark.parametrize("is_connected", [False, True], ids=["before_connect", "while_connected"])
@pytest.mark.parametrize(
    "signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "control_killed"]
)
def test_scanner_fails_over_from_first_host(start_cluster, signal_number, is_connected):
    cluster = start_cluster()
    cluster.execute_setup((EXAMPLE_DIRECTORY / "scanner_schema.sql").read_text())
    scanner = start_scanner(cluster, 2, 1, 0)
    if is_connected:
        print("1 1", file=scanner.stdin, flush=True)
        assert scanner.stdout.readline() == "recorded 1\n"
    cluster.send_signal(2, signal_number)
    # The scanner's own timeout is 120 s.
    output, errors = scanner.communicate("2 2\n", timeout=130)
    assert output == "recorded 2\n", errors[-200:]


@pytest.mark.parametrize("connection_count", [20, 10], ids=["full", "control_not_full"])
def test_scanner_fails_over_from_full_node(start_cluster, connection_count):
    cluster = start_cluster(max_connections=20)
    cluster.execute_setup((EXAMPLE_DIRECTORY / "scanner_schema.sql").read_text())
    for _ in range(connection_count):
        cluster.open_connection(2)
    output, errors = start_scanner(cluster, 2, 1, 0).communicate("1 1\n", timeout=15)
    assert output == "recorded 1\n", errors[-200:]
