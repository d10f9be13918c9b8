#!/usr/bin/python3
"""Measures evening-sort without and with --replica-count replicas, their lag and their failures.

It takes the options of measure.py, and requires root. The replicas are spread over the three sites.
"""

import concurrent.futures
import contextlib
import random
import selectors
import signal
import statistics
import sys
import time

import measure

# isort: split
from cluster import SITES, wait_until
from thread_times import measure_thread_groups

FIRST_REPLICA_PORT = 19_000
FAILURE_SECONDS = 3


def add_replicas(options, cluster):
    """Returns the seconds until all are synced. They start empty."""
    for index in range(options.replica_count):
        node = cluster.define_replica(SITES[index % len(SITES)], is_read_only=False)
        port = FIRST_REPLICA_PORT + 3 * index
        node.sql_port, node.peer_port, node.http_port = range(port, port + 3)
        node.settings |= {
            "memory_budget": options.replica_memory_budget,
            "sql_thread_count": 1,
            "log_retention_size": "128MiB",
        }
    cluster.write_configuration()
    start_time = time.monotonic()
    for node in cluster.replicas:
        node.start_process()

    def add_replica(node):
        wait_until(node.has_started, f"node {node.name} answers")
        cluster.run_command("node", "add", "--node", node.name)

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(add_replica, cluster.replicas))
    return time.monotonic() - start_time


def wait_for_replies(readers, query):
    """Sends `query` on all connections, and yields the time of each reply."""
    with selectors.DefaultSelector() as selector:
        for reader in readers:
            reader.pgconn.send_query(query.encode())
            selector.register(reader.pgconn.socket, selectors.EVENT_READ, reader.pgconn)
        while selector.get_map():
            for key, _ in selector.select():
                key.data.consume_input()
                while not key.data.is_busy():
                    if (result := key.data.get_result()) is None:
                        selector.unregister(key.fd)
                        yield time.monotonic()
                        break
                    assert not result.error_message, result.error_message


def sample_lags(cluster, replicas, duration, inject_fault=lambda: None):
    """The times from a commit's acknowledgement at the sequencer until each replica serves it."""
    lags = []
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(cluster.find_sequencer().open_connection())
        readers = [stack.enter_context(node.open_connection()) for node in replicas]
        inject_fault()
        end_time = time.monotonic() + duration
        while time.monotonic() < end_time:
            writer.execute("UPDATE probe SET value = value + 1")
            commit_time = time.monotonic()
            position = writer.execute("SHOW quorate.last_sequence_number").fetchone()[0]
            query = f"SET quorate.min_sequence_number = {position}; SELECT value FROM probe"
            lags += [each - commit_time for each in wait_for_replies(readers, query)]
            time.sleep(random.uniform(0, 0.1))
    return lags


def measure_lag(options, cluster):
    load = measure.start_quorate_load(options, cluster)
    duration = 0.7 * options.duration
    with concurrent.futures.ThreadPoolExecutor() as executor:
        process_ids = [node.process.pid for node in cluster.replicas]
        groups = executor.submit(measure_thread_groups, process_ids, duration)
        lags = sample_lags(cluster, cluster.replicas, duration)
    report = measure.collect_report(load)
    quantiles = statistics.quantiles(lags, n=100, method="inclusive")
    values = {"p50": quantiles[49], "p99": quantiles[98], "max": max(lags)}
    scale = 1e6 / len(process_ids) / report["writes_per_second"]
    thread_us = {name: scale * group.processor_count for name, group in groups.result().items()}
    measure.record_result(
        options,
        "with replicas",
        report,
        **{f"lag_{name}_ms": round(1000 * value) for name, value in values.items()},
        replica_us=round(sum(thread_us.values()), 1),
        thread_us={name: round(value, 1) for name, value in list(thread_us.items())[:5]},
        max_depth=max(node.get_status()["tree"]["depth"] for node in cluster.replicas),
    )


def measure_parent_failures(options, cluster):
    """The longest lag of any other replica, after the one with the most children has failed."""
    fields = {}
    view_id = cluster.nodes[0].get_status()["view_id"]
    load = measure.start_quorate_load(options, cluster, duration=3 * FAILURE_SECONDS + 4)
    for fault in (signal.SIGSTOP, signal.SIGKILL):
        parent = max(cluster.replicas, key=lambda node: len(node.get_status()["tree"]["children"]))
        others = [node for node in cluster.replicas if node is not parent]
        lags = sample_lags(
            cluster, others, FAILURE_SECONDS, lambda n=parent, f=fault: n.send_signal(f)
        )
        fields[f"{fault.name}_max_lag_ms"] = round(1000 * max(lags))
        if fault == signal.SIGSTOP:
            parent.send_signal(signal.SIGCONT)
        else:
            parent.wait_for_exit()
        cluster.start_nodes()
        cluster.wait_until_synced()
    report = measure.collect_report(load)
    assert cluster.nodes[0].get_status()["view_id"] == view_id
    measure.record_result(
        options, "parent failures", gap_ms=report["longest_commit_gap_ms"], **fields
    )


def measure_commands(options, cluster, **fields):
    """`verify` is the data check of the replicas: it compares them with the checked voters."""
    voter, node_count = cluster.nodes[0], len(cluster.nodes + cluster.replicas)
    sessions = "SELECT count(*) FROM quorate.sessions"
    commands = {
        "status": lambda: cluster.run_command("status").stdout.count("synced") == node_count,
        "page": lambda: len(voter.get_status()["replicas"]) == options.replica_count,
        "metrics": lambda: voter.get_metrics()["quorate_registered_replicas"],
        "sessions": lambda: voter.execute_sql(sessions),
        "verify": lambda: f"All {node_count} nodes agree" in cluster.run_command("verify").stdout,
    }
    for name, run_command in commands.items():
        start_time = time.monotonic()
        assert run_command(), name
        fields[f"{name}_seconds"] = round(time.monotonic() - start_time, 2)
    measure.record_result(options, "commands", **fields)


def main():
    parser = measure.make_argument_parser(__doc__)
    parser.add_argument("--replica-count", type=int, default=10)
    parser.add_argument("--replica-memory-budget", default="512MiB")
    options, flags = parser.parse_known_args()
    options.flags = flags
    with contextlib.redirect_stdout(sys.stderr), measure.create_cluster(options) as cluster:
        cluster.nodes[0].execute_sql("CREATE TABLE probe AS SELECT 0 AS value")
        report = measure.collect_report(measure.start_quorate_load(options, cluster))
        measure.record_result(options, "without replicas", report)
        add_seconds = add_replicas(options, cluster)
        measure_lag(options, cluster)
        measure_parent_failures(options, cluster)
        measure_commands(options, cluster, add_seconds=round(add_seconds))


if __name__ == "__main__":
    main()
