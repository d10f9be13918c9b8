#!/usr/bin/python3
"""Measures the performance targets on five nodes and the emulated network. Requires root.

Each scenario prints one summary line per result and appends the full reports to --output, from
which plot.py draws. Every benchmark run ends with its data check, which must pass.
"""

import argparse
import contextlib
import json
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

os.environ.setdefault("QUORATE_BINARY_DIRECTORY", "build/release")
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "library"))

from cluster import (  # noqa: E402
    BINARY_DIRECTORY,
    REPOSITORY_DIRECTORY,
    Benchmark,
    Cluster,
    make_cheap_verifier,
    wait_until,
)
from thread_times import measure_thread_groups  # noqa: E402

RATES = {
    "quorate": [25_000, 60_000, 100_000, 125_000, 150_000, 175_000, 200_000, 250_000],
    "galera": [500, 1000, 2000, 4000, 6000],
    "postgres": [1000, 2000, 4000, 8000, 12_000],
}
FULL_SIZE_EVENTS_PER_PARCEL = 12
# The uncompressed bytes of a parcel, its index entry and its events.
FULL_SIZE_BYTES_PER_PARCEL = 750
EVENTS_PER_WRITE = 0.9207
# The peers use a thread or process per connection, and are fastest with fewer than 10,200.
PEER_CONNECTION_COUNTS = [1000, 2500]


def count_device_interrupts(processor):
    header, *rows = map(str.split, Path("/proc/interrupts").read_text().splitlines())
    column_index = 1 + header.index(f"CPU{processor}")
    return sum(int(row[column_index]) for row in rows if row[0].rstrip(":").isdigit())


PROCESSORS = sorted(os.sched_getaffinity(0))
# Quorate's clients get a quarter of the processors to themselves. The peers may use all of them.
# The servers get those that handle the disk's interrupts, which would delay a client's thread
# during every flush.
PROCESSORS_BY_INTERRUPT_COUNT = sorted(PROCESSORS, key=count_device_interrupts, reverse=True)
CLIENT_PROCESSORS = PROCESSORS_BY_INTERRUPT_COUNT[len(PROCESSORS) * 3 // 4 :]
SERVER_PROCESSORS = PROCESSORS_BY_INTERRUPT_COUNT[: len(PROCESSORS) * 3 // 4] or PROCESSORS


@contextlib.contextmanager
def create_directory():
    directory = Path(tempfile.mkdtemp(prefix="quorate-measure-"))
    directory.chmod(0o755)
    yield directory
    shutil.rmtree(directory)


def compute_memory_limit(options):
    """A tenth of the uncompressed rows."""
    return options.parcels * FULL_SIZE_BYTES_PER_PARCEL // 10


@contextlib.contextmanager
def create_memory_group(name, limit):
    """Yields a command prefix that runs a process within `limit` bytes, page cache included."""
    root, limit_name = Path("/sys/fs/cgroup/memory"), "memory.limit_in_bytes"
    if not root.exists():
        root, limit_name = root.parent, "memory.max"
    group = root / f"quorate-measure-{os.getpid()}-{name}"
    group.mkdir()
    try:
        (group / limit_name).write_text(str(limit))
        yield ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(group / "cgroup.procs")]
    finally:
        group.rmdir()


@contextlib.contextmanager
def create_cluster(options, long_retention_nodes=None):
    """Default settings, for five nodes that share this machine."""
    memory_size = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    node_memory_size = compute_memory_limit(options) if options.full_size else memory_size // 5
    settings = {
        "memory_budget": options.memory_budget or f"{node_memory_size // 2 >> 20}MiB",
        "sql_thread_count": options.sql_threads,
        # Five logs of the default size do not fit one disk.
        "log_retention_size": "1GiB",
    }
    os.sched_setaffinity(0, SERVER_PROCESSORS)
    with (
        contextlib.ExitStack() as memory_groups,
        create_directory() as directory,
        Cluster(directory, options.node_count, settings, True) as cluster,
    ):
        cluster.binary_directory = options.server_directory
        for node in cluster.nodes if options.full_size else []:
            group = create_memory_group(node.name, node_memory_size)
            node.command_prefix = memory_groups.enter_context(group)
        for name in long_retention_nodes or []:
            cluster.get_node(name).settings["log_retention_size"] = "64GiB"
        cluster.write_configuration()
        cluster.run_emulator("set", "--loss-percent", options.loss_percent)
        cluster.initialize_cluster()
        cluster.nodes[0].execute_sql(f"ALTER ROLE admin PASSWORD '{make_cheap_verifier()}'")
        yield cluster
        for node in cluster.nodes:
            shutil.copy(node.log_path, options.output.with_suffix(f".{node.name}.log"))


def start_load(options, directory, *flags, workload="evening-sort", **values):
    values = {
        "parcels": options.parcels,
        "duration": options.duration,
        "rate": options.rate,
    } | values
    if options.full_size:
        # Runs at other rates share the tables, whose ttl belongs to --rate.
        event_count = FULL_SIZE_EVENTS_PER_PARCEL * options.parcels
        values["events_per_parcel"] = FULL_SIZE_EVENTS_PER_PARCEL
        values["retention"] = round(event_count / (EVENTS_PER_WRITE * options.rate))
    command = [BINARY_DIRECTORY / "quorate-bench", workload, "--json", "--directory", directory]
    for name, value in values.items():
        command += [f"--{name.replace('_', '-')}", value]
    return Benchmark(list(map(str, [*command, *flags, *options.flags])), directory / "load.log")


def start_quorate_load(options, cluster, *flags, lead_seconds=0, **values):
    """Returns lead_seconds before the measured seconds begin."""
    flags += ("--skip-load",) * (cluster.directory / "load.log").exists()
    values = {"warmup": 3, "retention_mode": "expiry", "threads": len(CLIENT_PROCESSORS)} | values
    os.sched_setaffinity(0, CLIENT_PROCESSORS)
    load = start_load(options, cluster.directory, *flags, **values)
    os.sched_setaffinity(0, SERVER_PROCESSORS)
    wait_until(
        lambda: (
            load.process.poll() is not None
            or load.log_path.read_text().count("writes/s") >= values["warmup"] - lead_seconds
        ),
        "the warm-up ends",
        timeout=3600,
    )
    return load


def record_result(options, label, report=None, **fields):
    summary = {"label": label}
    if report:
        writes, types = report["writes"], report["types"]
        summary |= {
            "offered": report["offered_writes_per_second"],
            "writes_per_second": round(report["writes_per_second"]),
            **{name: writes[name] for name in ("p50_ms", "p99_ms", "p999_ms", "failure_count")},
            "site_p99_ms": [site["writes"]["p99_ms"] for site in report["sites"].values()],
            "read_p99_ms": [types[name]["p99_ms"] for name in types if "tracking" in name],
            "gap_ms": report["longest_commit_gap_ms"],
            "cpu_us": round(report["cpu_microseconds_per_write"]["servers"] or 0),
            "steal_ms": round(report["steal_ms_per_second"]),
        }
    summary |= fields
    print(
        " ".join(f"{name}={value}" for name, value in summary.items()),
        file=sys.__stdout__,
        flush=True,
    )
    with options.output.open("a") as output:
        output.write(json.dumps(summary | {"report": report}) + "\n")


def collect_report(load):
    return load.collect_report(timeout=3600)


def read_node_peak_memory(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def read_peak_memory(cluster):
    return max(map(read_node_peak_memory, cluster.nodes))


def measure_peak(options):
    """One run at --rate."""
    with create_cluster(options) as cluster:
        load = start_quorate_load(options, cluster)
        process_ids = [each.process.pid for each in [load, *cluster.nodes]]
        groups = list(measure_thread_groups(process_ids, 0.8 * options.duration).items())[:5]
        report = collect_report(load)
        record_result(
            options,
            "peak",
            report,
            memory_mib=read_peak_memory(cluster),
            epoch=cluster.find_sequencer().get_status()["epoch"],
            thread_us={
                name: round(1e6 * group.processor_count / report["writes_per_second"], 1)
                for name, group in groups
            },
            runnable_share={name: round(group.max_runnable_share, 2) for name, group in groups},
        )


def measure_mixed(options):
    """The mixed evening, once at each of --rates or at --rate."""
    with create_cluster(options) as cluster:
        for rate in options.rates or [options.rate]:
            report = collect_report(start_quorate_load(options, cluster, "--mixed", rate=rate))
            types = {
                name: "/".join(str(each[key]) for key in ("p50_ms", "p99_ms", "failure_count"))
                for name, each in report["types"].items()
            }
            record_result(options, "mixed", report, types=types)


def sample_resources(node):
    process_directory = Path(f"/proc/{node.process.pid}")
    status = (process_directory / "status").read_text()
    metrics = node.get_metrics()
    return {
        "resident_mib": int(status.split("VmRSS:")[1].split()[0]) >> 10,
        "descriptors": len(os.listdir(process_directory / "fd")),
        "storage_mib": int(metrics["quorate_storage_disk_bytes"]) >> 20,
        "log_mib": int(metrics["quorate_log_bytes"]) >> 20,
        "view_changes": int(metrics["quorate_view_changes_total"]),
    }


def measure_soak(options):
    """One run at --rate, with each minute's lowest and highest resource use of any node."""
    with create_cluster(options) as cluster:
        load = start_quorate_load(options, cluster)
        for minute in range(1, options.duration // 60 + 1):
            samples = []
            for _ in range(12):
                samples += map(sample_resources, cluster.nodes)
                time.sleep(4.9)
            columns = {name: [sample[name] for sample in samples] for name in samples[0]}
            ranges = {name: [min(values), max(values)] for name, values in columns.items()}
            record_result(options, f"minute {minute}", **ranges)
        record_result(options, "soak", collect_report(load))


def measure_capacity(options):
    """Rising rates until p99 exceeds 100 ms, then saturation."""
    with create_cluster(options) as cluster:
        for rate in options.rates or RATES["quorate"]:
            report = collect_report(start_quorate_load(options, cluster, rate=rate))
            record_result(options, "quorate", report)
            if (report["writes"]["p99_ms"] or float("inf")) > 100:
                break
        report = collect_report(start_quorate_load(options, cluster, "--closed-loop"))
        record_result(options, "quorate saturated", report, memory_mib=read_peak_memory(cluster))


def set_affinity(process, processors):
    command = ["taskset", "-acp", ",".join(map(str, processors)), str(process.pid)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def count_recovery_seconds(seconds, max_p99_ms):
    """Returns the index of the first of three consecutive seconds within max_p99_ms, or None."""
    is_fast = [(each["p99_ms"] or float("inf")) <= max_p99_ms for each in seconds]
    return next((index for index in range(len(seconds)) if sum(is_fast[index:][:3]) == 3), None)


def measure_overload(options):
    """Three bursts of twice the capacity, each between two measurements of the capacity.

    The nodes get only --node-processor-count processors, so that they saturate before the clients.
    Those drop what finds no idle connection, or else recovery would measure their own backlog.
    """
    # Long enough for several flushes and compactions.
    burst_seconds = 60

    def run_load(*flags, **values):
        load = start_quorate_load(options, cluster, *flags, threads=4, **values)
        set_affinity(load.process, PROCESSORS[options.node_processor_count :])
        return collect_report(load)

    def measure_saturation(connection_count, duration):
        values = {"connections": connection_count, "duration": duration}
        report = run_load("--closed-loop", "--skip-check", **values)
        record_result(options, "saturated", report, connections=connection_count)
        return round(report["writes_per_second"])

    with create_cluster(options) as cluster:
        for node in cluster.nodes:
            set_affinity(node.process, PROCESSORS[: options.node_processor_count])
        # Fills the caches, and the events' retention period.
        run_load("--closed-loop", "--skip-check", duration=30)
        # All connections in a closed loop are an overload already, so fewer might achieve more.
        connection_count = max((2500, 5000, 10_200), key=lambda each: measure_saturation(each, 30))
        capacities = [measure_saturation(connection_count, burst_seconds)]
        usual = run_load("--skip-check", rate=capacities[0] // 2, duration=30)
        record_result(options, "half the capacity", usual)
        for _ in range(3):
            report = run_load(
                rate=capacities[-1] // 2,
                burst_factor=4,
                burst_duration=burst_seconds,
                duration=burst_seconds + 30,
                queue_timeout=options.queue_timeout,
            )
            capacities.append(measure_saturation(connection_count, burst_seconds))
            burst, later = report["seconds"][:burst_seconds], report["seconds"][burst_seconds:]
            goodput = statistics.mean(each["count"] for each in burst)
            record_result(
                options,
                "overload",
                report,
                capacities=capacities[-2:],
                goodput_share=round(goodput / statistics.mean(capacities[-2:]), 2),
                recovery_seconds=count_recovery_seconds(later, 2 * usual["writes"]["p99_ms"]),
                later_p99_ms=[each["p99_ms"] and round(each["p99_ms"]) for each in later],
                memory_mib=read_peak_memory(cluster),
                epoch=cluster.find_sequencer().get_status()["epoch"],
            )


def measure_large_transaction(options):
    """Small commits at --rate while one transaction of --large-mib commits in the east."""
    insert = "INSERT INTO blobs SELECT i, repeat('x', %s) FROM generate_series(1, %s::int) i"
    with create_cluster(options) as cluster:
        node = cluster.nodes[0]
        node.execute_sql("CREATE TABLE blobs (id int PRIMARY KEY, body text)")
        load = start_quorate_load(options, cluster)
        start_time = time.monotonic()
        row_count = (options.large_mib << 20) // (options.large_row_size + 24)
        node.execute_sql(insert, (options.large_row_size, row_count))
        seconds = round(time.monotonic() - start_time, 1)
        report = collect_report(load)
        record_result(
            options,
            "large transaction",
            report,
            seconds=seconds,
            worst_second_p99_ms=max(each["p99_ms"] or float("inf") for each in report["seconds"]),
            memory_mib=[read_node_peak_memory(each) for each in cluster.nodes],
        )
        cluster.verify_data()


def measure_peer(options, measures_only_saturation=False):
    """Galera or PostgreSQL on the same work and network."""
    system = options.scenario
    with create_directory() as parent:
        directory = parent / system
        command = [REPOSITORY_DIRECTORY / "tools/peers/peer_cluster.py", "--directory", directory]
        command += ["--emulator", BINARY_DIRECTORY / "quorate-emulator"]
        rates = [] if measures_only_saturation else options.rates or RATES[system]
        runs = [(system, [], {"rate": rate}) for rate in rates]
        runs += [
            (f"{system} saturated", ["--closed-loop"], {"connections": connection_count})
            for connection_count in PEER_CONNECTION_COUNTS
        ]
        try:
            os.environ["PGSSLMODE"] = "disable"
            subprocess.run([*command, system], check=True)
            for index, (label, flags, values) in enumerate(runs):
                # Reading every row of every node takes longer than a run, so only the last does.
                flags += ["--skip-load"] * (index > 0) + ["--skip-check"] * (index < len(runs) - 1)
                values = {"connections": PEER_CONNECTION_COUNTS[0]} | values
                report = collect_report(start_load(options, directory, *flags, **values))
                record_result(options, label, report, connections=values["connections"])
        finally:
            del os.environ["PGSSLMODE"]
            subprocess.run([*command, "remove"], check=True)


def measure_hot_row(options):
    """Updates of one row from all sites, at --rate and at saturation."""
    with create_cluster(options) as cluster:
        for flags in ([], ["--closed-loop"]):
            load = start_quorate_load(
                options, cluster, *flags, workload="hot-row", rate=10_000, parcels=1000
            )
            report = collect_report(load)
            record_result(options, "hot row", report, aborts=report["writes"]["abort_count"])


def select_faults(options, faults):
    return [each for each in faults.items() if re.search(options.faults, each[0])]


def read_max_silence_timeout(cluster):
    """Returns the longest silence timeout that any node has for the sequencer, in ms."""
    sequencer = cluster.find_sequencer()
    return max(
        round(1000 * value)
        for node in cluster.nodes
        for name, value in node.get_metrics().items()
        if name.startswith("quorate_link_silence_timeout_seconds") and sequencer.name in name
    )


def measure_failures(options):
    """One short run per fault, which strikes after 3 s and ends 4 s later."""

    def crash_nodes(nodes):
        for node in nodes:
            node.kill_process()
        time.sleep(4)
        start_time = time.monotonic()
        cluster.start_nodes(nodes)
        return time.monotonic() - start_time

    def pause_node(node):
        node.send_signal(signal.SIGSTOP)
        time.sleep(4)
        node.send_signal(signal.SIGCONT)

    def cut_site(site):
        cluster.run_emulator("set", "--site", site, "--cut")
        time.sleep(4)
        cluster.run_emulator("set", "--heal")

    def restart_node(node):
        node.stop_process()
        cluster.start_nodes([node])

    with create_cluster(options) as cluster:
        # A restart lengthens the silence timeout, so the faults without one come first.
        faults = {
            "follower paused": lambda: pause_node(cluster.find_follower()),
            "east cut": lambda: cut_site("east"),
            "sequencer paused": lambda: pause_node(cluster.find_sequencer()),
            "sequencer's site cut": lambda: cut_site(cluster.find_sequencer().site),
            "sequencer killed": lambda: crash_nodes([cluster.find_sequencer()]),
            "sequencer stopped": lambda: restart_node(cluster.find_sequencer()),
            "west killed": lambda: crash_nodes([cluster.get_node("west-1")]),
            "east killed": lambda: crash_nodes(cluster.nodes[:2]),
            "all killed": lambda: crash_nodes(cluster.nodes),
        }
        for label, inject_fault in select_faults(options, faults):
            if options.restart_nodes:
                for node in cluster.nodes:
                    node.kill_process()
                cluster.start_nodes()
                restart_time = time.monotonic()
            load = start_quorate_load(options, cluster, duration=min(options.duration, 18))
            time.sleep(3)
            fields = {"sequencer": cluster.find_sequencer().name}
            fields["silence_timeout_ms"] = read_max_silence_timeout(cluster)
            if options.restart_nodes:
                fields["uptime_seconds"] = round(time.monotonic() - restart_time)
            seconds = inject_fault()
            fields["synced_seconds"] = seconds and round(seconds, 2)
            record_result(options, label, collect_report(load), **fields)


def measure_upgrade(options):
    """One run per node, which changes from --server-directory to this build after 3 s."""
    with create_cluster(options) as cluster:
        cluster.binary_directory = BINARY_DIRECTORY
        for node in [None, *cluster.nodes]:
            load = start_quorate_load(options, cluster)
            if node:
                time.sleep(3)
                node.stop_process()
                cluster.start_nodes([node])
            report = collect_report(load)
            sequencer = cluster.find_sequencer()
            others = [
                each for name, each in report["nodes"].items() if not node or name != node.name
            ]
            last_seconds = report["seconds"][options.duration // 2 :]
            record_result(
                options,
                f"upgrade {node.name}" if node else "before the upgrade",
                report,
                sequencer=sequencer.name,
                sequencer_release=sequencer.get_status()["version"],
                other_nodes_failure_count=sum(each["writes"]["failure_count"] for each in others),
                counter_p99_ms=report["types"]["depot_counter"]["p99_ms"],
                settled_p99_ms=max(each["p99_ms"] or float("inf") for each in last_seconds),
                load_average=round(os.getloadavg()[0]),
            )
        cluster.verify_data()


def measure_flapping(options):
    """One run per target; the link changes its state every 3 to 10 s."""
    with create_cluster(options) as cluster:
        for target in options.targets:
            load = start_quorate_load(options, cluster)
            end_time = time.monotonic() + options.duration - 10
            sync_seconds, cut_sites = [], set()
            while time.monotonic() < end_time:
                site = cluster.find_sequencer().site if target == "sequencer" else target
                cluster.run_emulator("set", "--between" if "," in site else "--site", site, "--cut")
                cut_sites.add(site)
                time.sleep(random.uniform(3, 10))
                cluster.run_emulator("set", "--heal")
                heal_time = time.monotonic()
                cluster.wait_until_synced()
                sync_seconds.append(time.monotonic() - heal_time)
                time.sleep(max(random.uniform(3, 10) - sync_seconds[-1], 0))
            report = collect_report(load)
            sites = [each for name, each in report["sites"].items() if name not in cut_sites]
            writes = [site["writes"] for site in sites] or [report["writes"]]
            timely_count = sum(each["within_one_second_count"] for each in writes)
            record_result(
                options,
                f"flapping {target}",
                report,
                within_one_second=round(timely_count / sum(each["count"] for each in writes), 5),
                max_sync_seconds=round(max(sync_seconds), 2),
                cut_count=len(sync_seconds),
            )


SCENARIOS = {
    "peak": measure_peak,
    "mixed": measure_mixed,
    "soak": measure_soak,
    "capacity": measure_capacity,
    "overload": measure_overload,
    "large-transaction": measure_large_transaction,
    "galera": measure_peer,
    "postgres": measure_peer,
    "hot-row": measure_hot_row,
    "failures": measure_failures,
    "upgrade": measure_upgrade,
    "flapping": measure_flapping,
}


def make_argument_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--output", type=Path, default=Path("build/measurements.jsonl"))
    parser.add_argument("--rate", type=int, default=60_000)
    parser.add_argument("--rates", type=int, nargs="+")
    parser.add_argument("--duration", type=int, default=300, help="seconds per run")
    parser.add_argument("--parcels", type=int, default=10_000_000)
    parser.add_argument(
        "--full-size",
        action="store_true",
        help="load 12 events per parcel, and cap each node's memory at a tenth of the rows",
    )
    parser.add_argument("--node-count", type=int, default=5)
    parser.add_argument(
        "--server-directory",
        type=lambda text: Path(text).resolve(),
        default=BINARY_DIRECTORY,
        help="measure the quorate program of another build",
    )
    parser.add_argument("--loss-percent", type=float, default=0.1)
    parser.add_argument("--node-processor-count", type=int, default=4, help="for overload")
    parser.add_argument("--queue-timeout", type=int, default=100, help="for overload; milliseconds")
    parser.add_argument("--large-mib", type=int, default=1000)
    parser.add_argument("--large-row-size", type=int, default=1000)
    parser.add_argument("--memory-budget", help="per node; by default a tenth of this machine's")
    # The default for five nodes on one host. The emulator's addresses hide that they share it.
    parser.add_argument("--sql-threads", type=int, default=max(len(PROCESSORS) // 5 // 2, 1))
    parser.add_argument("--filler-mib", type=int, default=2500, help="for snapshots")
    parser.add_argument("--faults", default="", help="a pattern that selects among the labels")
    parser.add_argument(
        "--restart-nodes", action="store_true", help="for failures; restart all before each run"
    )
    parser.add_argument("--backlog", type=int, default=45_000_000)
    parser.add_argument(
        "--targets", nargs="+", default=["east,central", "east", "central", "west", "sequencer"]
    )
    return parser


def main():
    parser = make_argument_parser(__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    # Further flags go to quorate-bench.
    options, flags = parser.parse_known_args()
    options.flags = flags
    # The cluster prints its nodes' logs when it closes.
    with contextlib.redirect_stdout(sys.stderr):
        SCENARIOS[options.scenario](options)


if __name__ == "__main__":
    main()
