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
from promise_copies import Repository, Standby, check_standby
from promise_faults import FAULT_NAMES, POWER_LOSS_FAULT_NAMES, execute_with_retry
from promise_feed import (
    FeedRecorder,
    check_feeds,
    finish_consumers,
    start_consumers,
    wait_for_consumers,
)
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
from promise_notifications import (
    NOTIFICATION_FINAL_QUERIES,
    NOTIFICATION_SCHEMA,
    NOTIFICATION_WORKLOADS,
    check_notifications,
)
from promise_positions import POSITION_SCHEMA, check_positions, pass_position
from promise_record import Client, Record
from promise_replay import REPLAY_FINAL_QUERIES, REPLAY_SCHEMA, check_replays, load_trailer
from promise_replicas import (
    REPLICA_DEFINITIONS,
    check_staleness,
    disturb_replica,
    list_writable_nodes,
    read_from_replicas,
)
from promise_routines import ROUTINE_FINAL_QUERIES, ROUTINE_SCHEMA, call_routine, check_routines
from promise_schema_changes import (
    SCHEMA_CHANGE_FINAL_QUERIES,
    SCHEMA_CHANGE_SCHEMA,
    check_created_tables,
    create_table,
)
from promise_tables import TABLE_FINAL_QUERIES, TABLE_SCHEMA, TABLE_WORKLOADS, check_tables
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
# A slot or an archive is lost once its position is beyond the retention.
FEED_SETTINGS = {"log_retention_size": "512MiB"}
BENCHMARK_OPTIONS = {"connections": 1000, "parcels": 500_000, "retention_mode": "expiry"}
# Seconds between a client's transactions.
DEFAULT_MEAN_DELAY = 0.15
MEAN_DELAYS = {
    "counter": 0.04,
    "snapshot": 0.04,
    "document": 0.25,
    "spill": 20,
    "audit": 5,
    "create": 2,
}
CLIENT_COUNTS_PER_NODE = {"document": 4, "stock": 3}
FAULT_COUNT_PER_UPGRADE = 3
FEATURE_WORKLOADS = LOCK_WORKLOADS | {"ttl": use_changing_ttl, "replay": load_trailer}
FEATURE_SCHEMA = LOCK_SCHEMA + REPLAY_SCHEMA + TTL_SCHEMA
FEATURE_FINAL_QUERIES = LOCK_FINAL_QUERIES | REPLAY_FINAL_QUERIES | TTL_FINAL_QUERIES
FEATURE_CHECKS = [*LOCK_CHECKS, check_replays, check_ttl_changes]
# A run that starts on the previous release adds these once the cluster version is 6.
VERSION_6_WORKLOADS = (
    {"routine": call_routine, "create": create_table} | TABLE_WORKLOADS | NOTIFICATION_WORKLOADS
)
VERSION_6_SCHEMA = (
    ROUTINE_SCHEMA + TABLE_SCHEMA + NOTIFICATION_SCHEMA + POSITION_SCHEMA + SCHEMA_CHANGE_SCHEMA
)
VERSION_6_FINAL_QUERIES = (
    ROUTINE_FINAL_QUERIES
    | TABLE_FINAL_QUERIES
    | NOTIFICATION_FINAL_QUERIES
    | SCHEMA_CHANGE_FINAL_QUERIES
)
VERSION_6_CHECKS = [
    check_routines,
    check_tables,
    check_notifications,
    check_positions,
    check_created_tables,
]
VERSION_6_TWO_CLIENT_WORKLOADS = {"position": pass_position}
RARE_WORKLOAD_NAMES = {"spill", "audit"}
ALL_SINGLE_CLIENT_WORKLOADS = (
    SINGLE_CLIENT_WORKLOADS
    | LONG_SINGLE_CLIENT_WORKLOADS
    | FEATURE_WORKLOADS
    | VERSION_6_WORKLOADS
    | HEAVY_WORKLOADS
    | LOCKED_READ_WORKLOADS
)
ALL_TWO_CLIENT_WORKLOADS = (
    TWO_CLIENT_WORKLOADS | LONG_TWO_CLIENT_WORKLOADS | VERSION_6_TWO_CLIENT_WORKLOADS
)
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
        self._node_count = len(list_writable_nodes(cluster))
        self._threads = [
            threading.Thread(target=self._run_client, args=[name, index, seed], daemon=True)
            for name in workloads
            for index in range(self._node_count * CLIENT_COUNTS_PER_NODE.get(name, 1))
        ]
        for thread in self._threads:
            thread.start()

    def _run_client(self, workload: str, client_index: int, seed: int) -> None:
        generator = Random(f"{seed} {workload} {client_index}")
        clients: dict[tuple[str, bool], Client] = {}

        def get_client(index: int, is_first: bool) -> Client:
            node = list_writable_nodes(self._cluster)[index]
            client = Client(self._record, node, self._is_weakened)
            return clients.setdefault((node.name, is_first), client)

        mean_delay = MEAN_DELAYS.get(workload, DEFAULT_MEAN_DELAY)
        try:
            while not self._is_stopping.wait(generator.expovariate(1 / mean_delay)):
                client = get_client(client_index % self._node_count, True)
                if workload in ALL_SINGLE_CLIENT_WORKLOADS:
                    ALL_SINGLE_CLIENT_WORKLOADS[workload](client, generator)
                else:
                    other_client = get_client(generator.randrange(self._node_count), False)
                    ALL_TWO_CLIENT_WORKLOADS[workload](client, other_client, generator)
        except Exception:
            self._record.violations.append(f"client {workload} failed: {traceback.format_exc()}")
        for client in clients.values():
            client.close_connection()

    def wait_for_progress(self) -> None:
        """Waits for a success of every frequent workload, and for a commit on every node."""
        first_index = len(self._record.operations)
        expected = {
            *self._workloads,
            *(node.name for node in list_writable_nodes(self._cluster)),
        } - RARE_WORKLOAD_NAMES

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
    uses_version_6: bool = False,
    has_feed: bool = False,
    has_standby: bool = False,
    has_backup: bool = False,
    has_replicas: bool = False,
) -> Record:
    """Runs a new cluster in `directory` through `fault_names`, and deletes its data."""
    record = Record()
    schema = SCHEMA + LONG_SCHEMA + FEATURE_SCHEMA if is_long else SCHEMA
    workloads = workloads or (LONG_WORKLOAD_NAMES if is_long else WORKLOAD_NAMES)
    final_queries = FINAL_QUERIES | (LONG_FINAL_QUERIES | FEATURE_FINAL_QUERIES if is_long else {})
    settings = SETTINGS
    if uses_version_6:
        final_queries = final_queries | VERSION_6_FINAL_QUERIES
    if is_heavy:
        schema += HEAVY_SCHEMA
        workloads = [*workloads, *HEAVY_WORKLOADS]
        final_queries = final_queries | HEAVY_FINAL_QUERIES
        settings = SETTINGS | HEAVY_SETTINGS
    if LOCKED_READ_WORKLOADS.keys() & workloads:
        schema += LOCKED_READ_SCHEMA
        final_queries = final_queries | LOCKED_READ_FINAL_QUERIES
    if has_feed or has_backup:
        settings = settings | FEED_SETTINGS
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory / "data", ignore_errors=True)
        volume_stack = stack.enter_context(contextlib.ExitStack())
        cluster = stack.enter_context(Cluster(directory, CLUSTER_SIZE, settings, is_emulated=True))
        volumes = {node: Volume(node.data_directory) for node in cluster.nodes if has_power_loss}
        for volume in volumes.values():
            volume_stack.callback(volume.remove_volume)
        cluster.binary_directory = initial_binary_directory or cluster.binary_directory
        if has_replicas:
            for site, is_read_only in REPLICA_DEFINITIONS:
                cluster.define_replica(site, is_read_only)
            cluster.write_configuration()
        for node in cluster.nodes + cluster.replicas:
            record.process_starts.append((node.name, time.monotonic()))
        cluster.initialize_cluster().nodes[0].execute_sql(schema)
        for node in cluster.nodes + cluster.replicas:
            execute_with_retry(node, FINAL_QUERIES["counters"])
        faults = HeavyFaults(cluster, record, Random(seed), volumes)
        # The directory of an earlier release has no quorate-bench.
        cluster.binary_directory = BINARY_DIRECTORY
        repository = Repository(cluster, record, seed)
        consumers: list[FeedRecorder] = []

        def run_faults(names: Iterable[str], workload_names: list[str]) -> None:
            # With the first load's seed, a second one would repeat its random keys.
            load = Load(cluster, record, workload_names, seed + len(record.faults), is_weakened)
            stack.callback(load.stop_clients)
            load.wait_for_progress()
            for name in names:
                record.faults.append((name, time.monotonic()))
                print(f"{time.strftime('%T', time.gmtime())} {name}", file=sys.stderr)
                if has_replicas:
                    disturb_replica(cluster, record, faults.generator)
                getattr(faults, name)()
                cluster.wait_until_synced()
                load.wait_for_progress()
                wait_for_consumers(cluster, consumers)
            load.stop_clients()
            load.join_clients()

        benchmark = cluster.start_benchmark(**benchmark_options) if benchmark_options else None
        remaining_names = iter(fault_names)
        if uses_version_6:
            if initial_binary_directory:
                run_faults(take_until_upgraded(remaining_names), workloads)
            execute_with_retry(cluster.nodes[0], VERSION_6_SCHEMA)
            workloads = [*workloads, *VERSION_6_WORKLOADS, *VERSION_6_TWO_CLIENT_WORKLOADS]
        with contextlib.ExitStack() as copy_stack:
            if has_feed:
                consumers += start_consumers(cluster, record, seed)
            if has_standby:
                copy_stack.enter_context(Standby(cluster, record, seed).follow_cluster())
            if has_backup:
                copy_stack.enter_context(repository.follow_cluster())
            copy_stack.enter_context(read_from_replicas(cluster, record, seed))
            run_faults(remaining_names, workloads)
            if consumers:
                finish_consumers(cluster, record, consumers)
        if benchmark:
            (directory / "benchmark.json").write_text(json.dumps(benchmark.collect_report()))
        for node in cluster.nodes + cluster.replicas:
            record.final_rows[node.name] = {
                table: execute_with_retry(node, query) for table, query in final_queries.items()
            }
        if has_backup:
            repository.record_restored_rows(final_queries)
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


def take_until_upgraded(names: Iterator[str]) -> Iterator[str]:
    upgrade_count = 0
    while upgrade_count < CLUSTER_SIZE:
        name = next(names)
        upgrade_count += name == "upgrade_node"
        yield name


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="new; keeps logs and record")
    parser.add_argument("--duration", type=float, default=300, help="seconds of faults")
    parser.add_argument("--seed", type=int, default=Random().randrange(10**6))
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES + HEAVY_FAULT_NAMES)
    parser.add_argument("--heavy", action="store_true", help="add bulk writes and their faults")
    parser.add_argument("--locked-reads", action="store_true", help="add READ COMMITTED routines")
    parser.add_argument("--feed", action="store_true", help="replay the change feed")
    parser.add_argument("--standby", action="store_true", help="--feed, and a subscribed cluster")
    parser.add_argument("--backup", action="store_true", help="archive, back up and restore")
    parser.add_argument("--replicas", action="store_true", help="add replicas and their clients")
    parser.add_argument("--upgrade-from", type=Path, help="directory of the previous release")
    parser.add_argument("--power-loss", action="store_true", help="kills discard unsynced writes")
    parser.add_argument("--rate", type=int, help="add evening-sort at this many writes per second")
    parser.add_argument("--weaken", action="store_true", help="request weaker guarantees")
    arguments = parser.parse_args()
    arguments.feed |= arguments.standby
    choices = FAULT_NAMES + (HEAVY_FAULT_NAMES if arguments.heavy else [])
    choices = POWER_LOSS_FAULT_NAMES if arguments.power_loss else choices
    if arguments.rate or arguments.replicas:
        # The benchmark's data check reads every node that existed at its start, and the replicas
        # take the fixture's spare ports.
        choices = [name for name in choices if name != "replace_node"]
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
            uses_version_6=True,
            has_feed=arguments.feed,
            has_standby=arguments.standby,
            has_backup=arguments.backup,
            has_replicas=arguments.replicas,
        )
    (directory / "record.json").write_text(json.dumps(dataclasses.asdict(record)))
    print("faults:", dict(Counter(name for name, _ in record.faults)))
    print("outcomes:", dict(Counter(f"{o.outcome} {o.sqlstate}" for o in record.operations)))
    print("successes:", dict(Counter(o.workload for o in record.operations if o.outcome == "ok")))
    print("observations:", dict(Counter(record.observations)))
    print("feed transactions:", {slot: len(feed) for slot, feed in record.feeds.items()})
    violation_count = 0
    checks = CHECKS + LONG_CHECKS + FEATURE_CHECKS + VERSION_6_CHECKS
    checks += [check_heavy_writes] if arguments.heavy else []
    checks += [check_staleness] if arguments.replicas else []
    checks += [check_feeds] if arguments.feed else []
    checks += [check_standby] if arguments.standby else []
    checks += LOCKED_READ_CHECKS if arguments.locked_reads else []
    for check in checks:
        violations = list(check(record))
        violation_count += len(violations)
        print(f"{check.__name__}: {len(violations)} violations", *violations[:3], sep="\n    ")
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
