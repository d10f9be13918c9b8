"""Runs the workloads on five nodes under faults, and checks the record. See docs/guarantees.md."""

import argparse
import contextlib
import dataclasses
import itertools
import json
import shutil
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from random import Random

from cluster import BINARY_DIRECTORY, Cluster, wait_until
from promise_checks import CHECKS
from promise_faults import FAULT_NAMES, POWER_LOSS_FAULT_NAMES, execute_with_retry
from promise_heavy_faults import HEAVY_FAULT_NAMES, HeavyFaults
from promise_heavy_workloads import (
    HEAVY_FINAL_QUERIES,
    HEAVY_SCHEMA,
    HEAVY_SETTINGS,
    HEAVY_WORKLOADS,
)
from promise_locked_reads import (
    LOCKED_READ_CHECKS,
    LOCKED_READ_FINAL_QUERIES,
    LOCKED_READ_SCHEMA,
    LOCKED_READ_WORKLOADS,
)
from promise_locks import LOCK_CHECKS, LOCK_FINAL_QUERIES, LOCK_SCHEMA, LOCK_WORKLOADS
from promise_long_checks import LONG_CHECKS, check_heavy_writes
from promise_long_workloads import (
    LONG_FINAL_QUERIES,
    LONG_SCHEMA,
    LONG_SINGLE_CLIENT_WORKLOADS,
    LONG_TWO_CLIENT_WORKLOADS,
)
from promise_record import Client, Record
from promise_replay import REPLAY_FINAL_QUERIES, REPLAY_SCHEMA, check_replays, load_trailer
from promise_ttl_changes import TTL_FINAL_QUERIES, TTL_SCHEMA, check_ttl_changes, use_changing_ttl
from promise_workloads import (
    FINAL_QUERIES,
    SCHEMA,
    SINGLE_CLIENT_WORKLOADS,
    TWO_CLIENT_WORKLOADS,
    WORKLOAD_NAMES,
)
from volume import Volume

CLUSTER_SIZE = 5
# The fixture has ports for 20 nodes.
MAXIMUM_REPLACEMENT_COUNT = 15
SETTINGS = {"drain_timeout": "100s", "log_retention_size": "16MiB"}
BENCHMARK_OPTIONS = {"connections": 1000, "parcels": 500_000, "retention_mode": "expiry"}
# Seconds between a client's transactions.
DEFAULT_MEAN_DELAY = 0.15
MEAN_DELAYS = {"counter": 0.04, "snapshot": 0.04, "document": 0.25, "spill": 20}
CLIENT_COUNTS_PER_NODE = {"document": 4}
FAULT_COUNT_PER_UPGRADE = 3
FEATURE_WORKLOADS = LOCK_WORKLOADS | {"ttl": use_changing_ttl, "replay": load_trailer}
FEATURE_SCHEMA = LOCK_SCHEMA + REPLAY_SCHEMA + TTL_SCHEMA
FEATURE_FINAL_QUERIES = LOCK_FINAL_QUERIES | REPLAY_FINAL_QUERIES | TTL_FINAL_QUERIES
FEATURE_CHECKS = [*LOCK_CHECKS, check_replays, check_ttl_changes]
ALL_SINGLE_CLIENT_WORKLOADS = (
    SINGLE_CLIENT_WORKLOADS
    | LONG_SINGLE_CLIENT_WORKLOADS
    | FEATURE_WORKLOADS
    | HEAVY_WORKLOADS
    | LOCKED_READ_WORKLOADS
)
ALL_TWO_CLIENT_WORKLOADS = TWO_CLIENT_WORKLOADS | LONG_TWO_CLIENT_WORKLOADS
LONG_WORKLOAD_NAMES = [
    *WORKLOAD_NAMES,
    *LONG_SINGLE_CLIENT_WORKLOADS,
    *LONG_TWO_CLIENT_WORKLOADS,
    *FEATURE_WORKLOADS,
]


class Load:
    """Client threads for each workload and node."""

    def __init__(
        self, cluster: Cluster, record: Record, workloads: list[str], seed: int, is_weakened: bool
    ) -> None:
        self._workloads = workloads
        self._cluster = cluster
        self._record = record
        self._is_weakened = is_weakened
        self._is_stopping = threading.Event()
        self._threads = [
            threading.Thread(target=self._run_client, args=[name, index, seed], daemon=True)
            for name in workloads
            for index in range(CLUSTER_SIZE * CLIENT_COUNTS_PER_NODE.get(name, 1))
        ]
        for thread in self._threads:
            thread.start()

    def _run_client(self, workload: str, client_index: int, seed: int) -> None:
        generator = Random(f"{seed} {workload} {client_index}")
        clients: dict[tuple[str, bool], Client] = {}

        def get_client(index: int, is_first: bool) -> Client:
            node = self._cluster.nodes[index]
            client = Client(self._record, node, self._is_weakened)
            return clients.setdefault((node.name, is_first), client)

        mean_delay = MEAN_DELAYS.get(workload, DEFAULT_MEAN_DELAY)
        try:
            while not self._is_stopping.wait(generator.expovariate(1 / mean_delay)):
                client = get_client(client_index % CLUSTER_SIZE, True)
                if workload in ALL_SINGLE_CLIENT_WORKLOADS:
                    ALL_SINGLE_CLIENT_WORKLOADS[workload](client, generator)
                else:
                    other_client = get_client(generator.randrange(CLUSTER_SIZE), False)
                    ALL_TWO_CLIENT_WORKLOADS[workload](client, other_client, generator)
        except Exception:
            self._record.violations.append(f"client {workload} failed: {traceback.format_exc()}")
        for client in clients.values():
            client.close_connection()

    def wait_for_progress(self) -> None:
        """Waits for a success of every frequent workload, and for a commit on every node."""
        first_index = len(self._record.operations)
        expected = {*self._workloads, *(node.name for node in self._cluster.nodes)} - {"spill"}

        def has_progressed() -> bool:
            done = [each for each in self._record.operations[first_index:] if each.outcome == "ok"]
            writers = {each.node for each in done if each.is_write}
            return len(done) >= 150 and expected <= writers | {each.workload for each in done}

        wait_until(has_progressed, "every workload and node has committed")

    def stop_clients(self) -> None:
        self._is_stopping.set()

    def join_clients(self) -> None:
        wait_until(lambda: not any(t.is_alive() for t in self._threads), "all requests end")


def record_run(
    directory: Path,
    fault_names: Iterable[str],
    seed: int,
    is_weakened: bool = False,
    is_long: bool = False,
    is_heavy: bool = False,
    initial_binary_directory: Path | None = None,
    has_power_loss: bool = False,
    benchmark_options: dict[str, object] | None = None,
    workloads: list[str] | None = None,
) -> Record:
    """Runs a new cluster in `directory` through `fault_names`, and deletes its data."""
    record = Record()
    schema = SCHEMA + LONG_SCHEMA + FEATURE_SCHEMA if is_long else SCHEMA
    workloads = workloads or (LONG_WORKLOAD_NAMES if is_long else WORKLOAD_NAMES)
    final_queries = FINAL_QUERIES | (LONG_FINAL_QUERIES | FEATURE_FINAL_QUERIES if is_long else {})
    settings = SETTINGS
    if is_heavy:
        schema += HEAVY_SCHEMA
        workloads = [*workloads, *HEAVY_WORKLOADS]
        final_queries = final_queries | HEAVY_FINAL_QUERIES
        settings = SETTINGS | HEAVY_SETTINGS
    if LOCKED_READ_WORKLOADS.keys() & workloads:
        schema += LOCKED_READ_SCHEMA
        final_queries = final_queries | LOCKED_READ_FINAL_QUERIES
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory / "data", ignore_errors=True)
        volume_stack = stack.enter_context(contextlib.ExitStack())
        cluster = stack.enter_context(Cluster(directory, CLUSTER_SIZE, settings, is_emulated=True))
        volumes = {node: Volume(node.data_directory) for node in cluster.nodes if has_power_loss}
        for volume in volumes.values():
            volume_stack.callback(volume.remove_volume)
        cluster.binary_directory = initial_binary_directory or cluster.binary_directory
        record.process_starts += [(node.name, time.monotonic()) for node in cluster.nodes]
        cluster.initialize_cluster().nodes[0].execute_sql(schema)
        for node in cluster.nodes:
            execute_with_retry(node, FINAL_QUERIES["counters"])
        faults = HeavyFaults(cluster, record, Random(seed), volumes)
        # The directory of an earlier release has no quorate-bench.
        cluster.binary_directory = BINARY_DIRECTORY
        benchmark = cluster.start_benchmark(**benchmark_options) if benchmark_options else None
        load = Load(cluster, record, workloads, seed, is_weakened)
        stack.callback(load.stop_clients)
        load.wait_for_progress()
        for name in fault_names:
            record.faults.append((name, time.monotonic()))
            print(f"{time.strftime('%T', time.gmtime())} {name}", file=sys.stderr)
            getattr(faults, name)()
            cluster.wait_until_synced()
            load.wait_for_progress()
        load.stop_clients()
        load.join_clients()
        if benchmark:
            (directory / "benchmark.json").write_text(json.dumps(benchmark.collect_report()))
        for node in cluster.nodes:
            record.final_rows[node.name] = {
                table: execute_with_retry(node, query) for table, query in final_queries.items()
            }
        cluster.verify_data()
        for node in cluster.nodes:
            wait_until(
                lambda node=node: not execute_with_retry(node, "SELECT id FROM leases"),
                f"all leases on {node.name} expire",
            )
    return record


def generate_fault_names(names: list[str], seed: int, duration: float) -> Iterator[str]:
    """Yields permutations of `names` for `duration` seconds."""
    generator = Random(seed)
    deadline = time.monotonic() + duration
    for round_index in range(sys.maxsize):
        for name in generator.sample(names, len(names)):
            if time.monotonic() > deadline:
                return
            if name != "replace_node" or round_index < MAXIMUM_REPLACEMENT_COUNT:
                yield name


def insert_upgrades(names: Iterator[str]) -> Iterator[str]:
    """Upgrades every node, with other faults in between, even if `names` ends earlier."""
    for _ in range(CLUSTER_SIZE):
        yield "upgrade_node"
        yield from itertools.islice(names, FAULT_COUNT_PER_UPGRADE)
    yield from names


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="new; keeps logs and record")
    parser.add_argument("--duration", type=float, default=300, help="seconds of faults")
    parser.add_argument("--seed", type=int, default=Random().randrange(10**6))
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES + HEAVY_FAULT_NAMES)
    parser.add_argument("--heavy", action="store_true", help="add bulk writes and their faults")
    parser.add_argument("--locked-reads", action="store_true", help="add READ COMMITTED routines")
    parser.add_argument("--upgrade-from", type=Path, help="directory of the previous release")
    parser.add_argument("--power-loss", action="store_true", help="kills discard unsynced writes")
    parser.add_argument("--rate", type=int, help="add evening-sort at this many writes per second")
    parser.add_argument("--weaken", action="store_true", help="request weaker guarantees")
    arguments = parser.parse_args()
    choices = FAULT_NAMES + (HEAVY_FAULT_NAMES if arguments.heavy else [])
    choices = POWER_LOSS_FAULT_NAMES if arguments.power_loss else choices
    if not set(arguments.faults or []) <= set(choices):
        parser.error(f"with these options, --faults must be among {choices}")
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    print(f"seed={arguments.seed}")
    benchmark_options = BENCHMARK_OPTIONS | {
        "rate": arguments.rate,
        "duration": round(arguments.duration),
    }
    names = generate_fault_names(arguments.faults or choices, arguments.seed, arguments.duration)
    if arguments.upgrade_from:
        names = insert_upgrades(names)
    with (directory / "log-tails.txt").open("w") as output, contextlib.redirect_stdout(output):
        record = record_run(
            directory,
            names,
            arguments.seed,
            arguments.weaken,
            is_long=True,
            is_heavy=arguments.heavy,
            initial_binary_directory=arguments.upgrade_from and arguments.upgrade_from.resolve(),
            has_power_loss=arguments.power_loss,
            benchmark_options=benchmark_options if arguments.rate else None,
            workloads=[*LONG_WORKLOAD_NAMES, *LOCKED_READ_WORKLOADS]
            if arguments.locked_reads
            else None,
        )
    (directory / "record.json").write_text(json.dumps(dataclasses.asdict(record)))
    print("faults:", dict(Counter(name for name, _ in record.faults)))
    print("outcomes:", dict(Counter(f"{o.outcome} {o.sqlstate}" for o in record.operations)))
    print("successes:", dict(Counter(o.workload for o in record.operations if o.outcome == "ok")))
    print("observations:", dict(Counter(record.observations)))
    violation_count = 0
    heavy_checks = [check_heavy_writes] if arguments.heavy else []
    locked_read_checks = LOCKED_READ_CHECKS if arguments.locked_reads else []
    for check in CHECKS + LONG_CHECKS + FEATURE_CHECKS + heavy_checks + locked_read_checks:
        violations = list(check(record))
        violation_count += len(violations)
        print(f"{check.__name__}: {len(violations)} violations", *violations[:3], sep="\n    ")
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
