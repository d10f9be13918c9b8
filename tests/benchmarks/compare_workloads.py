#!/usr/bin/python3
"""Runs standard workloads on Quorate and on PostgreSQL with quorum commit, alternately.

Each system has five nodes on the emulated three-site network, which needs root. The clients use TLS
and are spread evenly over the nodes' sites. Prints a Markdown table.
"""

import argparse
import contextlib
import json
import re
import subprocess
import sys

from measure import (
    BINARY_DIRECTORY,
    PROCESSORS,
    REPOSITORY_DIRECTORY,
    Cluster,
    create_directory,
    make_cheap_verifier,
)
from standard_workloads import WORKLOADS, Target

PEER_CLUSTER = REPOSITORY_DIRECTORY / "tools/peers/peer_cluster.py"
# The system and the PGOPTIONS of each column. Read-only workloads omit those with options.
CONFIGURATIONS = {
    "postgres-read-committed": ("postgres", ""),
    "postgres-serializable": ("postgres", "-c default_transaction_isolation=serializable"),
    "read-committed": ("quorate", r"-c default_transaction_isolation=read\ committed"),
    "repeatable-read": ("quorate", r"-c default_transaction_isolation=repeatable\ read"),
    "serializable": ("quorate", ""),
    "replay": ("quorate", "-c quorate.replay_transactions=on"),
}


@contextlib.contextmanager
def start_system(system, directory):
    if system == "quorate":
        settings = {
            "memory_budget": "6GiB",
            "log_retention_size": "256MiB",
            "sql_thread_count": max(len(PROCESSORS) // 5 // 2, 1),
        }
        with Cluster(directory, 5, settings, is_emulated=True) as cluster:
            cluster.initialize_cluster()
            cluster.nodes[0].execute_sql(f"ALTER ROLE admin PASSWORD '{make_cheap_verifier()}'")
            yield
        return
    command = [PEER_CLUSTER, "--directory", directory]
    command += ["--emulator", BINARY_DIRECTORY / "quorate-emulator"]
    try:
        subprocess.run([*command, system], check=True, stdout=sys.stderr)
        yield
    finally:
        subprocess.run([*command, "remove"], check=True)


def start_targets(stack, configurations, scale):
    """Returns a Target for each system, and one by the name of each configuration.

    Until `stack` ends, the systems run and print() writes to the standard error.
    """
    directory = stack.enter_context(create_directory())
    stack.enter_context(contextlib.redirect_stdout(sys.stderr))
    systems, targets = {}, {}
    for name in configurations:
        system, options = CONFIGURATIONS[name]
        if system not in systems:
            stack.enter_context(start_system(system, directory / system))
        endpoints = json.loads((directory / system / "endpoints.json").read_text())
        systems[system] = Target(directory / system, endpoints, scale)
        targets[name] = Target(directory / system, endpoints, scale, options)
    return list(systems.values()), targets


def format_results(results):
    rates = " / ".join(f"{result.rate:,.0f}" for result in results)
    failure_count = sum(result.failure_count for result in results)
    failures = f", {failure_count} failed" if failure_count else ""
    return f"{rates} ({max(result.p99_ms for result in results):,.1f} ms{failures})"


def compare_workload(workload, targets, arguments):
    """Yields one row of the table per client count."""
    for client_count in arguments.client_counts:
        results = {}
        for name, target in arguments.repeat_count * list(targets.items()):
            if not (workload.is_read_only and target.options):
                result = workload.run_clients(target, client_count, arguments.duration)
                print(workload.name, name, client_count, result, flush=True)
                results.setdefault(name, []).append(result)
        cells = [format_results(results[name]) if name in results else "" for name in targets]
        yield [workload.name, str(client_count), *cells]


def print_row(cells):
    print(f"| {' | '.join(cells)} |", file=sys.__stdout__, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--filter", default="", help="a regular expression for workload names")
    parser.add_argument(
        "--configurations", nargs="+", choices=CONFIGURATIONS, default=list(CONFIGURATIONS)
    )
    parser.add_argument(
        "--scale", type=int, default=10, help="branches, warehouses, or units of 100,000 rows"
    )
    parser.add_argument("--client-counts", type=int, nargs="+", default=[5, 100, 1000])
    parser.add_argument("--duration", type=int, default=10, help="seconds per run")
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        systems, targets = start_targets(stack, arguments.configurations, arguments.scale)
        print_row(["Transactions/s (worst p99)", "Clients", *targets])
        print_row(["---"] * (2 + len(targets)))
        loaded_types = set()
        for workload in (each for each in WORKLOADS if re.search(arguments.filter, each.name)):
            for target in systems if type(workload) not in loaded_types else []:
                workload.load_tables(target)
                target.wait_for_replication()
            loaded_types.add(type(workload))
            for row in compare_workload(workload, targets, arguments):
                print_row(row)


if __name__ == "__main__":
    main()
