"""Clients on nodes of kind "replica", which fail by themselves beside the voters' faults."""

import contextlib
import shutil
import signal
import threading
import time
import traceback
from collections.abc import Iterator
from random import Random

from cluster import Cluster, Node
from promise_checks import REFUSAL_SECONDS, get_lower_bound, select_increments
from promise_record import Client, Record, Timeline
from promise_workloads import COUNTER_COUNT, read_counters

# The only voter in the site west feeds two replicas at most, so the tree has two levels.
# Each has its site and read_only.
REPLICA_DEFINITIONS = (("east", False), ("west", True), ("west", True), ("west", False))


def list_writable_nodes(cluster: Cluster) -> list[Node]:
    return cluster.nodes + [node for node in cluster.replicas if not node.settings["read_only"]]


@contextlib.contextmanager
def read_from_replicas(cluster: Cluster, record: Record, seed: int) -> Iterator[None]:
    """Adds their reads to the workload "snapshot", so that the usual checks cover them."""
    is_stopping = threading.Event()

    def read_repeatedly(node: Node) -> None:
        generator, client = Random(f"{seed} {node.name}"), Client(record, node)
        while not is_stopping.wait(generator.expovariate(25)):
            read_counters(client, generator)
        client.close_connection()

    def run_client(node: Node) -> None:
        try:
            read_repeatedly(node)
        except Exception:
            record.violations.append(f"the client of {node.name} failed: {traceback.format_exc()}")

    threads = [
        threading.Thread(target=run_client, args=[node], daemon=True) for node in cluster.replicas
    ]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_stopping.set()
    for thread in threads:
        thread.join()


def disturb_replica(cluster: Cluster, record: Record, generator: Random) -> None:
    """Kills, wipes or pauses one that has children or writes. Call it before a fault."""
    node = generator.choice(
        [
            node
            for node in cluster.replicas
            if node.get_status()["tree"]["children"] or not node.settings["read_only"]
        ]
    )
    kind = generator.choice(["kill", "wipe", "pause"])
    record.observations.append(f"{kind} replica")
    if kind == "pause":
        node.send_signal(signal.SIGSTOP)
        time.sleep(generator.uniform(0, 3))
        node.send_signal(signal.SIGCONT)
        return
    node.kill_process()
    if kind == "wipe":
        shutil.rmtree(node.data_directory)
    record.process_starts.append((node.name, time.monotonic()))
    node.start_process()


def check_staleness(record: Record) -> Iterator[str]:
    """A node that has long lacked a commit refuses default reads, wherever it is in the tree."""
    reads = record.select_operations("snapshot", outcome="ok")
    for key in range(COUNTER_COUNT):
        increments = select_increments(record, key)
        written = Timeline((other.end_time, other.values.get("n", 0)) for other in increments)
        for read in reads:
            bound = get_lower_bound(written, read.start_time - REFUSAL_SECONDS)
            is_stale_allowed = read.settings.get("allow_stale_reads") == "on"
            if not is_stale_allowed and read.values["counters"][key] < bound:
                yield f"value {bound} of counter {key} is long acknowledged, but missing in {read}"
