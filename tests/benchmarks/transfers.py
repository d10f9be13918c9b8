#!/usr/bin/python3
"""Adds scenarios to measure.py for state transfers, and for their cost to the other nodes.

`catch-up` and `snapshot` repeat a transfer under --rate for --duration seconds. `copy-speed` times
a snapshot within a site, a backup and a restore, without load or rate limit.
"""

import contextlib
import json
import math
import os
import shutil
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import measure
from cluster import wait_until

QUIET_SECONDS = 10


@contextlib.contextmanager
def edit_endpoints(cluster, edit_nodes):
    """The loads that start meanwhile use edit_nodes(nodes)."""
    path = cluster.directory / "endpoints.json"
    endpoints = json.loads(path.read_text())
    path.write_text(json.dumps(endpoints | {"nodes": edit_nodes(endpoints["nodes"])}))
    yield
    path.write_text(json.dumps(endpoints))


def exclude_clients(cluster, nodes):
    names = [node.name for node in nodes]
    return edit_endpoints(
        cluster, lambda entries: [each for each in entries if each["name"] not in names]
    )


def summarize_seconds(report, start_time, end_time):
    """Returns the median and the highest p99 of the seconds that overlap the period, in ms."""
    first, end = (moment - report["start_unix_seconds"] for moment in (start_time, end_time))
    seconds = report["seconds"][max(int(first), 0) : math.ceil(end)]
    values = [each["p99_ms"] or math.inf for each in seconds] or [math.nan]
    return [round(statistics.median(values), 1), round(max(values), 1)]


def load_filler(cluster, size_mib):
    """Adds incompressible rows that the load never reads."""
    node = cluster.find_sequencer()
    node.execute_sql("CREATE TABLE filler (id int PRIMARY KEY, body bytea)")

    def insert_rows(identifiers):
        with node.open_connection() as connection:
            for identifier in identifiers:
                row = [identifier, os.urandom(1 << 18)]
                connection.execute("INSERT INTO filler VALUES (%s, %b)", row)

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(insert_rows, [range(index, 4 * size_mib, 16) for index in range(16)]))
    wait_until(
        lambda: all(
            each.get_status()["first_retained_sequence_number"] > 1 for each in cluster.nodes
        ),
        "every log has evicted its start",
    )


def reset_node(node, directory_copy=None):
    if node.is_running():
        node.kill_process()
    shutil.rmtree(node.data_directory)
    if directory_copy:
        shutil.copytree(directory_copy, node.data_directory)


def time_transfer(joiner):
    start_time = time.time()
    joiner.start_process()
    budgets = []

    def is_synced():
        status = joiner.get_status()
        if transfer := status.get("last_transfer"):
            metrics = joiner.cluster.get_node(transfer["donor"]).get_metrics()
            budgets.append(metrics.get("quorate_transfer_budget_bytes_per_second", 0))
        return status["state"] == "synced"

    wait_until(is_synced, f"node {joiner.name} is synced", timeout=3000)
    transfer = joiner.get_status()["last_transfer"] | {"mean_budget": statistics.mean(budgets)}
    return start_time, time.time(), transfer


def describe_transfer(start_time, end_time, transfer):
    return {
        "donor": transfer["donor"],
        "seconds": round(end_time - start_time, 1),
        "entries": transfer["write_set_count"],
        "mb_per_s": round(transfer["byte_count"] / transfer["duration_seconds"] / 1e6),
        "budget_mb_per_s": round(transfer["mean_budget"] / 1e6),
    }


def repeat_transfer(options, cluster, joiner, directory_copy=None):
    reset_node(joiner, directory_copy)
    load = measure.start_quorate_load(options, cluster)
    deadline, rounds, round_seconds = time.time() + options.duration, [], 0
    while time.time() + round_seconds + QUIET_SECONDS < deadline:
        if rounds:
            reset_node(joiner, directory_copy)
        time.sleep(QUIET_SECONDS)
        rounds.append(time_transfer(joiner))
        round_seconds = rounds[-1][1] - rounds[-1][0]
    report = measure.collect_report(load)
    cluster.verify_data()
    for start_time, end_time, transfer in rounds:
        measure.record_result(
            options,
            transfer["kind"],
            **describe_transfer(start_time, end_time, transfer),
            p99_before=summarize_seconds(report, start_time - QUIET_SECONDS + 2, start_time - 1),
            p99_during=summarize_seconds(report, start_time, end_time),
        )
    measure.record_result(options, f"transfers to {joiner.name}", report)


def measure_catch_up(options):
    """A node misses --backlog entries. One log retains them at first, and then none does."""
    with measure.create_cluster(options, ["east-2"]) as cluster:
        joiner, donor = cluster.nodes[:2]
        measure.collect_report(
            measure.start_quorate_load(options, cluster, "--skip-check", duration=1)
        )
        end = joiner.get_status()["durable_sequence_number"] + options.backlog
        joiner.stop_process()
        directory_copy = shutil.copytree(joiner.data_directory, cluster.directory / "copy")
        with exclude_clients(cluster, [joiner]):
            flags = ("--closed-loop", "--skip-check")
            load = measure.start_quorate_load(options, cluster, *flags, duration=3000)
            wait_until(
                lambda: donor.get_status()["applied_sequence_number"] >= end,
                "the backlog is complete",
                timeout=3000,
            )
            load.process.kill()
            repeat_transfer(options, cluster, joiner, directory_copy)
        donor.stop_process()
        del donor.settings["log_retention_size"]
        cluster.write_configuration()
        cluster.start_nodes([donor])
        wait_until(
            lambda: donor.get_status()["first_retained_sequence_number"] > options.backlog // 2,
            "the donor has evicted the start of the backlog",
        )
        with exclude_clients(cluster, [joiner]):
            repeat_transfer(options, cluster, joiner, directory_copy)


def measure_snapshot(options):
    """A node loses its disk, with a donor in its site and without one."""
    with measure.create_cluster(options) as cluster:
        load_filler(cluster, options.filler_mib)
        for joiner in map(cluster.get_node, ("east-1", "west-1")):
            with exclude_clients(cluster, [joiner]):
                repeat_transfer(options, cluster, joiner)


def measure_copy_speed(options):
    """The speed of whole copies of the data, with a rate limit that is never reached."""
    with measure.create_cluster(options) as cluster:
        load_filler(cluster, options.filler_mib)
        for node in cluster.nodes:
            node.stop_process()
        cluster.settings["transfer_rate_limit"] = "4GiB"
        cluster.write_configuration()
        cluster.start_nodes()
        joiner, donor = cluster.nodes[:2]
        cluster.run_emulator("exec", "--site", "east", "--", "ip", "link", "set", "lo", "mtu", 1500)
        backup = cluster.directory / "backup"

        def time_command(name, source, *arguments):
            os.sync()
            for path in filter(os.path.isfile, source.rglob("*")):
                with contextlib.suppress(FileNotFoundError), path.open() as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            start_time = time.time()
            cluster.run_command(name, "--directory", backup, *arguments)
            rate = (backup / "checkpoint").stat().st_size / (time.time() - start_time)
            measure.record_result(options, name, mb_per_s=round(rate / 1e6))

        for _ in range(3):
            reset_node(joiner)
            measure.record_result(options, "snapshot", **describe_transfer(*time_transfer(joiner)))
            cluster.verify_data()
            reset_node(joiner)
            time_command("backup", donor.data_directory, "--node", donor.name)
            time_command("restore", backup, "--node", joiner.name)
            shutil.rmtree(backup)


if __name__ == "__main__":
    measure.SCENARIOS |= {
        "catch-up": measure_catch_up,
        "snapshot": measure_snapshot,
        "copy-speed": measure_copy_speed,
    }
    measure.main()
