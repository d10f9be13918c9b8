"""Scenarios of --power-loss that fill or stall the nodes' volumes."""

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence

from client import Client
from cluster import Node, wait_until
from scenarios import Scenarios, insert_probe

# Below the first, a quorum refuses insertions. Below the second, a node leaves the cluster.
REFUSING_FREE_BYTE_COUNT = 700 << 20
WITHDRAWING_FREE_BYTE_COUNT = 100 << 20
# This much brings a node above the threshold for refusals.
SIGNIFICANT_BYTE_COUNT = (768 << 20) - REFUSING_FREE_BYTE_COUNT


class DiskScenarios(Scenarios):
    def _wait_for_insertion(self, node: Node) -> None:
        client = Client(self.record, node)
        wait_until(lambda: insert_probe(client, "disk").outcome == "ok", f"{node.name} inserts")
        client.close_connection()

    def _wait_on_full_disks(
        self,
        nodes: Sequence[Node],
        free_byte_count: int,
        condition: Callable[[], bool],
        description: str,
    ) -> None:
        """Takes the space that `nodes` free meanwhile, by evicting the log or merging files."""

        def refill_and_check() -> bool:
            for node in nodes:
                if node.volume.extend_filler(free_byte_count) > SIGNIFICANT_BYTE_COUNT:
                    self.record.observations.append("a full node freed space")
            return condition()

        wait_until(refill_and_check, description)

    @contextlib.contextmanager
    def _fill_disks(self, nodes: Sequence[Node], free_byte_count: int) -> Iterator[None]:
        start_time = time.monotonic()
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(node.volume.fill_disk(free_byte_count))
            yield
        for node in self.cluster.nodes:
            self._wait_for_insertion(node)
        self.record.full_disks.append((start_time, time.monotonic()))

    def _commit_statement(self, node: Node, kind: str, sql: str) -> None:
        client = Client(self.record, node)

        def try_statement() -> bool:
            with client.record_operation("padding", kind) as operation:
                client.execute_sql(sql)
            return operation.outcome == "ok"

        wait_until(try_statement, f"{node.name} commits {sql}")
        client.close_connection()

    def fill_minority_disks(self) -> None:
        """The full nodes leave the cluster, and the others keep accepting insertions."""
        nodes = self._choose_nodes(self.generator.randint(1, 2))
        with self._fill_disks(nodes, WITHDRAWING_FREE_BYTE_COUNT):
            self._wait_on_full_disks(
                nodes,
                WITHDRAWING_FREE_BYTE_COUNT,
                lambda: all(node.fetch_http("/ready")[0] != 200 for node in nodes),
                "/ready fails on the full nodes",
            )
            for node in self.cluster.list_other_nodes(*nodes):
                self._wait_for_insertion(node)
            self._sleep_randomly(2)

    def fill_majority_disks(self) -> None:
        """Every node refuses insertions, but a deletion commits. A full node then loses power."""
        # Release 0.1.0 neither reports its free space nor refuses with 53100.
        if self.record.is_upgrade:
            return
        nodes = self._choose_nodes(self.generator.randint(3, 5))
        insert = "INSERT INTO padding VALUES (1) ON CONFLICT DO NOTHING"
        self._commit_statement(nodes[0], "insert", insert)
        with self._fill_disks(nodes, REFUSING_FREE_BYTE_COUNT):
            for node in self.cluster.nodes:
                client = Client(self.record, node)
                self._wait_on_full_disks(
                    nodes,
                    REFUSING_FREE_BYTE_COUNT,
                    lambda client=client: insert_probe(client, "disk").sqlstate == "53100",
                    f"{node.name} refuses an insertion with 53100",
                )
                client.close_connection()
            self._commit_statement(nodes[0], "delete", "DELETE FROM padding WHERE id = 1")
            self.kill_nodes(nodes[:1])
            self.restart_nodes(nodes[:1])
            self._sleep_randomly(2)

    def stall_disks(self) -> None:
        with contextlib.ExitStack() as stack:
            for node in self._choose_nodes(self.generator.randint(1, 3)):
                stack.enter_context(self.freeze_disk(node))
            time.sleep(self.generator.choice([0.3, 1, 4]))


DISK_FAULT_NAMES = [name for name in vars(DiskScenarios) if not name.startswith("_")]
