#!/usr/bin/python3
"""Runs pgbench at READ COMMITTED on Quorate and on PostgreSQL with quorum commit, alternately.

Each system has five nodes on the emulated three-site network, which needs root. The clients are
spread evenly over the nodes' sites. Prints a Markdown table.
"""

import argparse
import contextlib
import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measure import create_directory

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "library"))

from cluster import ADMIN_PASSWORD, BINARY_DIRECTORY, REPOSITORY_DIRECTORY, Cluster  # noqa: E402

PEER_CLUSTER = REPOSITORY_DIRECTORY / "tools/peers/peer_cluster.py"


def list_pgbench_commands(directory):
    """Returns one command for the clients of each node."""
    endpoints = json.loads((directory / "endpoints.json").read_text())
    options = (
        f"user={endpoints.get('user', 'admin')} dbname={endpoints.get('database', 'quorate')} "
        rf"password={ADMIN_PASSWORD} options='-c default_transaction_isolation=read\\ committed'"
    )
    return [
        [
            "nsenter",
            f"--net={node['network_namespace']}",
            "pgbench",
            f"host={node['host']} port={node['port']} {options}",
        ]
        for node in endpoints["nodes"]
        if not node.get("is_standby")
    ]


def run_pgbench(commands, client_count, duration_s):
    """Returns the transactions per second, and the number of failed ones."""
    options = [
        "-n",
        "-M",
        "prepared",
        f"--client={client_count // len(commands)}",
        f"--time={duration_s}",
    ]
    with ThreadPoolExecutor(len(commands)) as executor:
        report = "".join(
            executor.map(
                lambda command: subprocess.check_output(command + options, text=True), commands
            )
        )
    return (
        sum(map(float, re.findall(r"tps = ([0-9.]+)", report))),
        sum(map(int, re.findall(r"failed transactions: (\d+)", report))),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=int, default=10)
    parser.add_argument("--client-counts", type=int, nargs="+", default=[5, 100])
    parser.add_argument("--duration", type=int, default=10, help="seconds per run")
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    lines = ["| System | Clients | Transactions/s | Mean latency, ms | Failed |", "|---" * 5 + "|"]
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(create_directory())
        directory.chmod(0o755)
        stack.enter_context(contextlib.redirect_stdout(sys.stderr))
        stack.enter_context(
            Cluster(directory / "Quorate", 5, is_emulated=True)
        ).initialize_cluster()
        options = [
            "--directory",
            directory / "PostgreSQL",
            "--emulator",
            BINARY_DIRECTORY / "quorate-emulator",
        ]
        stack.callback(subprocess.run, [PEER_CLUSTER, "remove", *options], check=True)
        subprocess.run([PEER_CLUSTER, "postgres", *options], check=True)
        systems = {
            name: list_pgbench_commands(directory / name) for name in ("Quorate", "PostgreSQL")
        }
        for commands in systems.values():
            subprocess.run(
                [*commands[0], "-iq", "-I", "dtpGv", f"--scale={arguments.scale}"], check=True
            )
        for client_count in arguments.client_counts:
            for name, commands in arguments.repeat_count * list(systems.items()):
                rate, failure_count = run_pgbench(commands, client_count, arguments.duration)
                latency_ms = 1000 * client_count / rate
                lines.append(
                    f"| {name} | {client_count} | {rate:.0f} | {latency_ms:.0f} | {failure_count} |"
                )
    print("\n".join(lines))


if __name__ == "__main__":
    main()
