"""The faults that tests and benchmarks inject into a running Cluster."""

import contextlib
import multiprocessing
import os
import shutil
import signal
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from random import Random

from cluster import Cluster, Node
from history import QuorumLoss, Record
from volume import Volume


class FaultInjector:
    """Adds process starts and quorum losses to `record`. A context manager's exit ends its fault.

    Faults of links need an emulated cluster. Power loss and frozen disks need a ClusterOnVolumes.
    """

    def __init__(
        self, cluster: Cluster, record: Record | None = None, generator: Random | None = None
    ) -> None:
        self.cluster = cluster
        self.record = record or Record()
        self.generator = generator or Random()

    def restart_nodes(self, nodes: Sequence[Node]) -> None:
        """Starts the processes of stopped nodes, and returns at once."""
        for node in nodes:
            self.record.process_starts.append((node.name, time.monotonic()))
            node.start_process()

    def kill_nodes(self, nodes: Sequence[Node]) -> None:
        """Sends every SIGKILL before it waits for the first exit."""
        for node in nodes:
            node.require_running()
            node.send_signal(signal.SIGKILL)
        for node in nodes:
            node.wait_for_exit()

    @contextlib.contextmanager
    def pause_nodes(self, nodes: Sequence[Node]) -> Iterator[None]:
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
        try:
            yield
        finally:
            for node in nodes:
                node.send_signal(signal.SIGCONT)

    def cut_power(self, nodes: Sequence[Node]) -> None:
        """Kills those of `nodes` that are not stopped, and discards the unsynced writes of all."""
        self.kill_nodes([node for node in nodes if node.process is not None])
        for node in nodes:
            node.volume.lose_power(self.generator)

    def discard_unsynced_writes_in_parallel(self, nodes: Sequence[Node]) -> None:
        """The second half of cut_power(), for a process with many busy client threads.

        There, each of thousands of system calls would wait for the interpreter lock.
        """
        volumes = [node.volume for node in nodes]
        generators = [Random(self.generator.random()) for _ in nodes]
        with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as executor:
            list(executor.map(Volume.lose_power, volumes, generators))

    def wipe_data_directory(self, node: Node) -> None:
        """Kills `node` and removes its data directory, which must not be a mount point."""
        self.kill_nodes([node])
        shutil.rmtree(node.data_directory)

    @contextlib.contextmanager
    def freeze_disk(self, node: Node) -> Iterator[None]:
        node.volume.set_frozen(True)
        yield
        node.volume.set_frozen(False)

    def set_links(self, *arguments: object) -> None:
        """`arguments` are those of `quorate-emulator set`."""
        self.cluster.run_emulator("set", *arguments)

    @contextlib.contextmanager
    def cut_links(self, *selections: Sequence[str]) -> Iterator[None]:
        """Each selection has the arguments that select links, or none for all. Heals all links."""
        for selection in selections:
            self.set_links(*selection, "--cut")
        yield
        self.set_links("--heal")

    def cut_link(
        self, first_site: str, second_site: str, *flags: str
    ) -> contextlib.AbstractContextManager[None]:
        return self.cut_links(["--between", f"{first_site},{second_site}", *flags])

    @contextlib.contextmanager
    def cut_site(self, site: str, *flags: str) -> Iterator[None]:
        """Requires that the nodes of `site` are no quorum."""
        nodes = self.cluster.list_site_nodes(site)
        with self.cut_links(["--site", site, *flags]), self.record_quorum_loss("cut_site", nodes):
            yield

    @contextlib.contextmanager
    def record_quorum_loss(self, fault: str, nodes: Sequence[Node]) -> Iterator[float]:
        """Records that `nodes` cannot reach a quorum during the body, and yields its start time."""
        start_time = time.monotonic()
        yield start_time
        names = [node.name for node in nodes]
        self.record.quorum_losses.append(QuorumLoss(fault, names, start_time, time.monotonic()))
