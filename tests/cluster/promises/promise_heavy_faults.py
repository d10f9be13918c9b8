"""Faults of --heavy. Each counts in Record.observations the state that it found and interrupted."""

import shutil
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from cluster import Node, wait_until
from promise_faults import Faults
from promise_heavy_workloads import write_spilled_partition
from promise_record import Client

# Heartbeats and acknowledgements stay far below this.
MINIMUM_RELAYED_BYTE_COUNT = 1 << 20
SAMPLE_SECONDS = 0.4
# A joiner stages no snapshot with less free space.
RESERVED_DISK_SIZE = 384 << 20


def mount_tmpfs(directory: Path, options: str) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)


class HeavyFaults(Faults):
    def _find_relays(self) -> list[Node]:
        """Returns the followers that send the log to another follower, by their metrics."""
        self.cluster.wait_until_synced()
        sequencer = self.cluster.find_sequencer()
        followers = [node for node in self.cluster.nodes if node is not sequencer]
        earlier = {node: node.get_metrics() for node in followers}
        time.sleep(SAMPLE_SECONDS)
        later = {node: node.get_metrics() for node in followers}

        def get_increase(node: Node, prefix: str) -> float:
            names = [name for name in later[node] if name.startswith(prefix)]
            return sum(later[node][name] - earlier[node].get(name, 0) for name in names)

        if any(get_increase(node, "quorate_donated_bytes_total") for node in followers):
            return []
        if all(
            get_increase(node, "quorate_link_received_bytes_total")
            < get_increase(node, "quorate_log_appended_bytes_total")
            for node in followers
        ):
            self.record.observations.append("compressed log")
        return [
            node
            for node in followers
            if any(
                get_increase(node, f'quorate_link_sent_bytes_total{{peer="{other.name}"')
                > MINIMUM_RELAYED_BYTE_COUNT
                for other in followers
            )
        ]

    def _interrupt_node(self, node: Node, description: str) -> None:
        action = self.generator.choice(["kill", "pause"])
        self.record.observations.append(f"{action} {description}")
        if action == "kill":
            self._kill_nodes([node])
            self._sleep_randomly(1)
            self._start_nodes([node])
        else:
            with self._pause_nodes([node]):
                time.sleep(self.generator.choice([0.06, 0.2, 1, 3]))

    def interrupt_relays(self) -> None:
        """Kills or pauses a relay, sometimes with the sequencer whose batches it holds."""
        for _ in range(6):
            if not (relays := self._find_relays()):
                continue
            relay = self.generator.choice(relays)
            if self.generator.random() < 0.7:
                self._interrupt_node(relay, "relay")
                continue
            sequencer = self.cluster.find_sequencer()
            if sequencer is not relay:
                with self._pause_nodes([relay]):
                    self._interrupt_node(sequencer, "sequencer and pause relay")

    def _interrupt_transfer(self, joiner: Node) -> None:
        def get_progress() -> dict[str, Any] | None:
            assert joiner.is_running(), f"node {joiner.name} exited:\n{joiner.read_log()[-4000:]}"
            status = joiner.get_status()
            transfer = status.get("last_transfer")
            is_running = transfer and transfer["byte_count"] and not transfer["is_complete"]
            return status if is_running or status["state"] == "synced" else None

        for _ in range(4):
            self._sleep_randomly(2)
            status = wait_until(get_progress, f"{joiner.name} receives a transfer")
            if status is None or status["state"] == "synced":
                break
            transfer = status["last_transfer"]
            if self.generator.random() < 0.5:
                self._interrupt_node(joiner, f"{transfer['kind']} joiner")
            else:
                donor = self.cluster.get_node(transfer["donor"])
                self._interrupt_node(donor, f"{transfer['kind']} donor")
        # The full snapshot that follows a wrong incremental one would hide the error.
        assert "the combined files have" not in joiner.read_log(), f"{joiner.name}: wrong checksum"
        # A later fault may replace this node's data before the final comparison.
        self.cluster.verify_data()

    def interrupt_catch_up(self) -> None:
        (joiner,) = self._choose_nodes(1)
        self._kill_nodes([joiner])
        time.sleep(5)
        self._start_nodes([joiner])
        self._interrupt_transfer(joiner)

    def _stop_until_evicted(self, joiner: Node) -> None:
        self._kill_nodes([joiner])
        others = [node for node in self.cluster.nodes if node is not joiner]
        last_number = max(node.get_status()["durable_sequence_number"] for node in others)
        wait_until(
            lambda: all(
                node.get_status()["first_retained_sequence_number"] > last_number for node in others
            ),
            f"all logs evict sequence_number={last_number}",
        )

    def interrupt_snapshot(self) -> None:
        """The joiner has outdated data, which the snapshot must replace."""
        (joiner,) = self._choose_nodes(1)
        self._stop_until_evicted(joiner)
        self._start_nodes([joiner])
        self._interrupt_transfer(joiner)

    def interrupt_first_snapshot(self) -> None:
        (joiner,) = self._choose_nodes(1)
        self._kill_nodes([joiner])
        shutil.rmtree(joiner.data_directory)
        self._start_nodes([joiner])
        self._interrupt_transfer(joiner)

    def _discard_data(self, joiner: Node) -> None:
        self._start_nodes([joiner])
        self.cluster.wait_until_synced()
        self._stop_until_evicted(joiner)
        log_offset = len(joiner.read_log())
        self._start_nodes([joiner])

        def is_in_second_half() -> bool:
            transfer = joiner.get_status().get("last_transfer") or {}
            return bool(transfer.get("completed_fraction", 0) > 0.5)

        def has_logged(message: str) -> bool:
            return message in joiner.read_log()[log_offset:]

        def shrink_disk() -> bool:
            """Keeps the free space below the reserve in the second half of the snapshot."""
            if is_in_second_half():
                size = shutil.disk_usage(joiner.data_directory).used + RESERVED_DISK_SIZE
                mount_tmpfs(joiner.data_directory, f"remount,size={size - (1 << 20)}")
            return has_logged("no disk space") or has_logged("snapshot installed")

        wait_until(shrink_disk, f"{joiner.name} lacks disk space or installs the snapshot")
        if has_logged("the snapshot is incremental") and not has_logged("snapshot installed"):
            mount_tmpfs(joiner.data_directory, "remount,size=8G")
            log_offset = len(joiner.read_log())
            wait_until(
                lambda: not is_in_second_half() or has_logged("snapshot installed"),
                "a full snapshot begins",
            )
            wait_until(shrink_disk, f"{joiner.name} lacks disk space for the full snapshot")
        self._sleep_randomly(0.3)
        if has_logged("discarding the outdated data"):
            self._interrupt_node(joiner, "joiner that discards its data")
        mount_tmpfs(joiner.data_directory, "remount,size=8G")
        self._interrupt_transfer(joiner)

    def interrupt_data_discard(self) -> None:
        """The joiner's disk has no room for a snapshot beside its outdated data."""
        (joiner,) = self._choose_nodes(1)
        self._kill_nodes([joiner])
        shutil.rmtree(joiner.data_directory)
        joiner.data_directory.mkdir()
        mount_tmpfs(joiner.data_directory, "size=8G,mode=700")
        try:
            self._discard_data(joiner)
            self._kill_nodes([joiner])
        finally:
            subprocess.run(["umount", "--lazy", joiner.data_directory], check=True)
        self._start_nodes([joiner])

    def _interrupt_spilled_commit(self) -> None:
        origin = self.generator.choice(self.cluster.nodes)
        target = self.generator.choice([origin, self.cluster.find_sequencer()])
        assert origin.process is not None
        maps_path = Path(f"/proc/{origin.process.pid}/maps")
        is_committing = threading.Event()
        mapped_files = []

        def handle_commit() -> None:
            # The kernel names a file without a link DIRECTORY/#INODE.
            lines = maps_path.read_text().splitlines()
            mapped_files.extend(line for line in lines if "/#" in line)
            is_committing.set()

        client = Client(self.record, origin)
        arguments = [client, self.generator, handle_commit]
        thread = threading.Thread(target=write_spilled_partition, args=arguments, daemon=True)
        thread.start()
        wait_until(lambda: is_committing.is_set() or not thread.is_alive(), "the commit starts")
        self._sleep_randomly(0.7)
        if thread.is_alive():
            role = "origin" if target is origin else "sequencer"
            kind = "spilled" if mapped_files else "large"
            self._interrupt_node(target, f"{role} of {kind} commit")
        wait_until(lambda: not thread.is_alive(), "the commit ends")
        client.close_connection()

    def interrupt_spilled_commits(self) -> None:
        for _ in range(3):
            self._interrupt_spilled_commit()
            self.cluster.wait_until_synced()


HEAVY_FAULT_NAMES = [name for name in vars(HeavyFaults) if not name.startswith("_")]
