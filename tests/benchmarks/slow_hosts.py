#!/usr/bin/python3
"""Runs `evening-sort` on five local nodes, while some lose processor time. Requires root.

A slow node is paused for random periods of 5 to 80 ms, for --withheld-share of the time. The
control kills the same nodes instead. Each run ends with the data check.
"""

import argparse
import json
import os
import random
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

import measure

HEALTHY_SECONDS = 10
SETTLING_SECONDS = 10


def pause_repeatedly(process_id: int, withheld_share: float, end_time: float) -> None:
    while time.monotonic() < end_time:
        pause_seconds = random.uniform(0.005, 0.08)
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(pause_seconds)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(random.expovariate(withheld_share / (1 - withheld_share) / pause_seconds))


def measure_fault(options: argparse.Namespace, is_control: bool) -> float:
    """Returns the p99 of the writes after SETTLING_SECONDS, or infinity if one fails."""
    with measure.create_cluster(options) as cluster:
        if options.no_shedding:
            cluster.settings["shed_clients"] = False
            cluster.write_configuration()
            cluster.run_command("config", "reload")
        # The fault begins during the warm-up, so that the report covers only its settled part.
        load = measure.start_quorate_load(
            options,
            cluster,
            lead_seconds=SETTLING_SECONDS,
            connections=options.connections,
            warmup=HEALTHY_SECONDS + SETTLING_SECONDS,
            duration=options.fault_duration - SETTLING_SECONDS,
        )
        sequencer = cluster.find_sequencer()
        slow_nodes = [
            sequencer if name == "sequencer" else cluster.get_node(name) for name in options.nodes
        ]
        observer = next(node for node in cluster.nodes if node not in slow_nodes)
        epochs = {observer.get_metrics()["quorate_epoch"]}
        end_time = time.monotonic() + options.fault_duration
        threads = [
            threading.Thread(target=node.kill_process)
            if is_control
            else threading.Thread(
                target=pause_repeatedly, args=(node.process.pid, options.withheld_share, end_time)
            )
            for node in slow_nodes
        ]
        for thread in threads:
            thread.start()
        degradation_seconds: dict[str, float] = {}
        while time.monotonic() < end_time:
            epochs.add(observer.get_metrics()["quorate_epoch"])
            for node in cluster.nodes:
                if node.get_status().get("is_degraded"):
                    seconds = time.monotonic() - end_time + options.fault_duration
                    degradation_seconds.setdefault(node.name, round(seconds, 1))
            time.sleep(0.2)
        for thread in threads:
            thread.join()
        if is_control:
            cluster.start_nodes(slow_nodes)
        report = measure.collect_report(load)
    p99_ms = float("inf") if report["writes"]["failure_count"] else report["writes"]["p99_ms"]
    print(
        json.dumps(
            {
                "fault": "kill" if is_control else "slow",
                "p50_ms": report["writes"]["p50_ms"],
                "p99_ms": report["writes"]["p99_ms"],
                "node_p99_ms": {
                    name: node["writes"]["p99_ms"] for name, node in report["nodes"].items()
                },
                "epoch_changes": len(epochs) - 1,
                "slow_nodes": [node.name for node in slow_nodes],
                "degradation_seconds": degradation_seconds,
                "second_p99_ms": [round(each["p99_ms"] or -1) for each in report["seconds"]],
                "failure_count": report["writes"]["failure_count"],
                "steal_ms": round(report["steal_ms_per_second"]),
            }
        ),
        flush=True,
    )
    return p99_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", nargs="+", default=["sequencer", "east-2"])
    parser.add_argument("--withheld-share", type=float, default=0.6)
    parser.add_argument("--fault-duration", type=int, default=40)
    parser.add_argument("--rate", type=int, default=60_000)
    parser.add_argument("--parcels", type=int, default=1_000_000)
    parser.add_argument("--connections", type=int, default=10_200)
    parser.add_argument("--no-shedding", action="store_true", help="Set shed_clients = false")
    parser.add_argument("--no-control", action="store_true")
    with tempfile.TemporaryDirectory() as directory:
        defaults = argparse.Namespace(
            full_size=False,
            memory_budget="4GiB",
            sql_threads=3,
            node_count=5,
            loss_percent=0.1,
            duration=0,
            flags=[],
            server_directory=measure.BINARY_DIRECTORY,
            output=Path(directory, "output"),
        )
        options = parser.parse_args(namespace=defaults)
        slow_p99_ms = measure_fault(options, is_control=False)
        if options.no_control:
            return
        control_p99_ms = measure_fault(options, is_control=True)
    print(
        f"p99 of {slow_p99_ms:.0f} ms with slow nodes, and {control_p99_ms:.0f} ms with dead ones"
    )
    sys.exit(not slow_p99_ms <= 1.5 * control_p99_ms < float("inf"))


if __name__ == "__main__":
    main()
