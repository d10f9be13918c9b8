"""Faults for five emulated nodes. Each method ends its fault, and may leave nodes catching up."""

import contextlib
import multiprocessing
import os
import shutil
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from random import Random
from typing import Any

import psycopg
from cluster import BINARY_DIRECTORY, SITES, Cluster, Node, wait_until
from disk_damage import roll_back_in_place
from promise_checks import REFUSAL_SECONDS
from promise_record import Client, QuorumLoss, Record
from promise_workloads import read_counters
from release_upgrades import LATEST_CLUSTER_VERSION
from runtime_records import drop_runtime_record
from volume import Volume

# The emulator's defaults.
ROUND_TRIPS_MS = {"east,central": 12, "central,west": 20, "east,west": 30}


def execute_with_retry(node: Node, sql: str) -> list[Any]:
    """Retries while the node refuses, as it may when the machine is overloaded."""

    def try_statement() -> list[list[Any]]:
        try:
            return [node.execute_sql(sql)]
        except psycopg.Error as error:
            if error.sqlstate not in (None, "57P03", "25006", "08007"):
                raise
            return []

    return wait_until(try_statement, f"{node.name} answers {sql}")[0]


def insert_probe(client: Client, kind: str, **settings: str) -> None:
    with client.record_operation("probe", kind, True, **settings) as operation:
        client.execute_sql("INSERT INTO probes (operation) VALUES (%s)", [operation.identifier])


class Faults:
    def __init__(
        self, cluster: Cluster, record: Record, generator: Random, volumes: dict[Node, Volume]
    ) -> None:
        """A node in `volumes` loses power whenever it is killed."""
        self._volumes = volumes
        self.cluster = cluster
        self.record = record
        self.generator = generator
        # These nodes keep their programs until upgrade_node() selects them.
        self._binary_directories = dict.fromkeys(cluster.nodes, cluster.binary_directory)

    def _start_nodes(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            self.record.process_starts.append((node.name, time.monotonic()))
            self.cluster.binary_directory = self._binary_directories.get(node, BINARY_DIRECTORY)
            node.start_process()

    def _kill_nodes(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            assert node.is_running(), f"node {node.name} exited:\n{node.read_log()[-4000:]}"
            node.send_signal(signal.SIGKILL)
        for node in nodes:
            node.wait_for_exit()
        if self._volumes:
            self._cut_power(nodes)

    def _cut_power(self, nodes: Sequence[Node]) -> None:
        # In this process, each of thousands of system calls would wait for the interpreter lock.
        with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as executor:
            volumes = [self._volumes[node] for node in nodes]
            generators = [Random(self.generator.random()) for _ in nodes]
            for _ in executor.map(Volume.lose_power, volumes, generators):
                self.record.observations.append("power loss")

    @contextlib.contextmanager
    def _pause_nodes(self, nodes: Sequence[Node]) -> Iterator[None]:
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
            assert node.process is not None
            os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
        yield
        for node in nodes:
            node.send_signal(signal.SIGCONT)

    def _choose_nodes(self, count: int) -> list[Node]:
        """Returns random nodes, of which the first is usually the sequencer."""
        nodes = self.generator.sample(self.cluster.nodes, len(self.cluster.nodes))
        if self.generator.random() < 0.7:
            sequencer = self.cluster.find_sequencer()
            nodes.sort(key=lambda node: node is not sequencer)
        return nodes[:count]

    def _sleep_randomly(self, maximum: float) -> None:
        time.sleep(self.generator.uniform(0, maximum))

    def _set_links(self, *arguments: object) -> None:
        self.cluster.run_emulator("set", *arguments)

    def _open_probes(self, nodes: Sequence[Node]) -> list[Client]:
        clients = [Client(self.record, node) for node in nodes]
        for client in clients:
            insert_probe(client, "before")
        return clients

    def _probe_quorum_loss(self, clients: Sequence[Client]) -> None:
        """Sends requests to nodes that have just lost their quorum, for over REFUSAL_SECONDS."""
        start_time = time.monotonic()

        def probe_node(client: Client) -> None:
            insert_probe(client, "first")
            time.sleep(max(0, start_time + REFUSAL_SECONDS - time.monotonic()))
            insert_probe(client, "late")
            with client.record_operation("probe", "late", False):
                client.execute_sql("SELECT n FROM counters")
            if client.node.fetch_http("/ready")[0] == 200:
                self.record.violations.append(f"{client.node.name} is ready without a quorum")
            client.close_connection()
            read_counters(client, Random(), allow_stale_reads="on")
            read_counters(client, Random(), allow_stale_reads="on", read_consistency="linearizable")
            insert_probe(client, "late", allow_stale_reads="on")
            client.close_connection()

        threads = [threading.Thread(target=probe_node, args=[c], daemon=True) for c in clients]
        for thread in threads:
            thread.start()
        wait_until(lambda: not any(t.is_alive() for t in threads), "the probes are answered")
        names = [client.node.name for client in clients]
        fault = self.record.faults[-1][0]
        self.record.quorum_losses.append(QuorumLoss(fault, names, start_time, time.monotonic()))

    def kill_minority(self) -> None:
        nodes = self._choose_nodes(2)
        for node in nodes:
            self._kill_nodes([node])
            self._sleep_randomly(1)
        self._start_nodes(nodes)

    def kill_all(self) -> None:
        self._kill_nodes(self.cluster.nodes)
        self._start_nodes(self._choose_order())

    def _choose_order(self) -> list[Node]:
        return self.generator.sample(self.cluster.nodes, len(self.cluster.nodes))

    def restart_bare_quorum(self) -> None:
        """Kills all nodes. Any three must then hold every acknowledged commit."""
        self._kill_nodes(self.cluster.nodes)
        nodes = self._choose_order()
        self._start_nodes(nodes[:3])
        if self._volumes:
            self.cluster.confirm_nodes(nodes[:3])
        self.cluster.wait_until_synced()
        self._sleep_randomly(2)
        self._start_nodes(nodes[3:])

    def kill_repeatedly(self) -> None:
        """Kills nodes again while they recover or hold an election."""
        for _ in range(8):
            nodes = self._choose_order()[: self.generator.randint(1, 3)]
            self._kill_nodes(nodes)
            self._start_nodes(nodes)
            self._sleep_randomly(1)

    def pause_minority(self) -> None:
        with self._pause_nodes(self._choose_nodes(self.generator.randint(1, 2))):
            time.sleep(self.generator.choice([0.3, 1, 3]))

    def pause_majority(self) -> None:
        nodes = self._choose_nodes(5)
        clients = self._open_probes(nodes[:2])
        with self._pause_nodes(nodes[2:]):
            self._probe_quorum_loss(clients)

    def _cut_site(self, directions: Sequence[str]) -> None:
        site = self._choose_nodes(1)[0].site
        clients = self._open_probes([node for node in self.cluster.nodes if node.site == site])
        for other in set(SITES) - {site}:
            for direction in directions:
                link = f"{site},{other}" if direction == "outbound" else f"{other},{site}"
                self._set_links("--between", link, "--one-way", "--cut")
        self._probe_quorum_loss(clients)
        self._set_links("--heal")

    def cut_site(self) -> None:
        self._cut_site(["outbound", "inbound"])

    def cut_site_outbound(self) -> None:
        self._cut_site(["outbound"])

    def cut_site_inbound(self) -> None:
        self._cut_site(["inbound"])

    def cut_all_sites(self) -> None:
        clients = self._open_probes(self.cluster.nodes)
        self._set_links("--cut")
        self._probe_quorum_loss(clients)
        self._set_links("--heal")

    def flap_links(self) -> None:
        self._set_links("--loss-percent", self.generator.choice([0.1, 5, 20]))
        for _ in range(10):
            link = ",".join(self.generator.sample(SITES, 2))
            action = self.generator.choice([["--cut"], ["--cut", "--one-way"], ["--heal"]])
            self._set_links("--between", link, *action)
            self._sleep_randomly(1.2)
        self._set_links("--heal", "--loss-percent", 0.1)

    def slow_link(self) -> None:
        """Delays or limits a link, and changes the sequencer meanwhile."""
        link, round_trip_ms = self.generator.choice(list(ROUND_TRIPS_MS.items()))
        condition = self.generator.choice([["--round-trip-ms", 800], ["--rate-mbit", 2]])
        self._set_links("--between", link, *condition)
        self._sleep_randomly(4)
        self.kill_minority()
        self._sleep_randomly(4)
        self._set_links("--between", link, "--round-trip-ms", round_trip_ms, "--rate-mbit", 0)

    def move_sequencer(self) -> None:
        """The command may be refused, as during an upgrade."""
        for node in self._choose_order():
            result = self.cluster.run_command("sequencer", "move", "--node", node.name, check=False)
            self.record.observations.append(f"sequencer move exited with {result.returncode}")
            self._sleep_randomly(0.5)

    def wipe_node(self) -> None:
        (node,) = self._choose_nodes(1)
        self._kill_nodes([node])
        shutil.rmtree(node.data_directory)
        self._start_nodes([node])

    def roll_back_node(self) -> None:
        """Overwrites the files with an old copy, keeping their inodes, as a disk snapshot does."""
        (node,) = self._choose_nodes(1)
        copy_directory = self.cluster.directory / "data" / "copy"
        with self._pause_nodes([node]):
            shutil.copytree(node.data_directory, copy_directory)
        self.cluster.wait_until_synced()
        time.sleep(3)
        self._kill_nodes([node])
        roll_back_in_place(node.data_directory, copy_directory)
        # With its record, the node would detect the rollback without its peers.
        drop_runtime_record(node.data_directory)
        shutil.rmtree(copy_directory)
        self._start_nodes([node])

    def roll_back_in_power_loss(self) -> None:
        """Only three nodes hold the latest commits. All reboot, and one of those has an old disk.

        That node and the two that missed the commits must not form a quorum. A fourth completes it.
        """
        target_node, *others = self._choose_nodes(5)
        copy_directory = self.cluster.directory / "data" / "copy"
        with self._pause_nodes([target_node]):
            shutil.copytree(target_node.data_directory, copy_directory)
            self._kill_nodes(others[:2])
        self._commit_probe(target_node)
        self._kill_nodes([target_node, *others[2:]])
        roll_back_in_place(target_node.data_directory, copy_directory)
        shutil.rmtree(copy_directory)
        for node in self.cluster.nodes:
            drop_runtime_record(node.data_directory)
        self._start_nodes([target_node, *others[:2]])
        self._probe_quorum_loss([Client(self.record, node) for node in [target_node, *others[:2]]])
        self._start_nodes(others[2:3])
        self.cluster.wait_until_synced()
        self._start_nodes(others[3:])

    def overlap_faults(self) -> None:
        """Kills and pauses nodes while links flap, with no time to recover in between."""
        thread = threading.Thread(target=self.flap_links, daemon=True)
        thread.start()
        while thread.is_alive():
            nodes = self._choose_order()
            with self._pause_nodes(nodes[: self.generator.randint(0, 2)]):
                killed = nodes[2 : self.generator.randint(2, 3)]
                self._kill_nodes(killed)
                self._start_nodes(killed)
                self._sleep_randomly(1)
            self._sleep_randomly(1)

    def pause_sequencers(self) -> None:
        """Changes the sequencer repeatedly while its clients stay connected."""
        for _ in range(6):
            with self._pause_nodes([self.cluster.find_sequencer()]):
                time.sleep(self.generator.uniform(0.2, 1.2))
            self._sleep_randomly(0.5)

    def _commit_probe(self, node: Node) -> None:
        client = Client(self.record, node)

        def commit_probe() -> bool:
            first_index = len(self.record.operations)
            insert_probe(client, "before")
            operations = self.record.operations[first_index:]
            return any(each.workload == "probe" and each.outcome == "ok" for each in operations)

        wait_until(commit_probe, "three nodes commit")
        client.close_connection()

    def _lose_votes(self, restores_copy: bool) -> None:
        """Only three nodes hold the latest commits. One loses them, and the other two stop.

        The three that then run lack acknowledged commits, and must not form a quorum.
        """
        target_node, *others = self._choose_nodes(5)
        copy_directory = self.cluster.directory / "data" / "copy"
        copy_directory.mkdir()
        if restores_copy:
            with self._pause_nodes([target_node]):
                shutil.copytree(target_node.data_directory, copy_directory, dirs_exist_ok=True)
            self.cluster.wait_until_synced()
        self._kill_nodes(others[:2])
        self._commit_probe(target_node)
        self._kill_nodes([target_node, *others[2:]])
        shutil.rmtree(target_node.data_directory)
        copy_directory.rename(target_node.data_directory)
        self._start_nodes([target_node, *others[:2]])
        self._probe_quorum_loss([Client(self.record, node) for node in [target_node, *others[:2]]])
        self._start_nodes(others[2:])

    def wipe_quorum_member(self) -> None:
        self._lose_votes(restores_copy=False)

    def restore_quorum_member(self) -> None:
        self._lose_votes(restores_copy=True)

    def evict_log(self) -> None:
        """Writes more than log_retention_size while a node is down, so it needs a snapshot."""
        node, writer = self._choose_nodes(2)
        self._kill_nodes([node])
        client = Client(self.record, writer)
        for _ in range(40):
            with client.record_operation("padding", "upsert"):
                client.execute_sql(
                    "INSERT INTO padding VALUES (0, %b) "
                    "ON CONFLICT (id) DO UPDATE SET payload = excluded.payload",
                    [self.generator.randbytes(4 << 20)],
                )
        client.close_connection()
        self._start_nodes([node])

    def drain_node(self) -> None:
        self._restart_node(self._choose_nodes(1)[0])

    def drain_and_resume_node(self) -> None:
        """The commands may be refused, as during an upgrade."""
        (node,) = self._choose_nodes(1)
        start_time = time.monotonic()
        result = self.cluster.run_command("node", "drain", "--node", node.name, check=False)
        self.record.observations.append(f"node drain exited with {result.returncode}")
        self.record.drains.append((node.name, start_time, time.monotonic()))
        if result.returncode == 0 and node.fetch_http("/ready")[0] == 200:
            self.record.violations.append(f"{node.name} is ready after node drain")
        self.cluster.run_command("node", "resume", "--node", node.name, check=not result.returncode)

    def upgrade_node(self) -> None:
        """Restarts a node that has the initial programs with those of BINARY_DIRECTORY."""
        if nodes := self._list_old_nodes():
            node = self.generator.choice(nodes)
            del self._binary_directories[node]
            self._restart_node(node)
        if len(nodes) <= 1:
            wait_until(self._has_latest_version, "every node has the latest cluster_version")

    def _list_old_nodes(self) -> list[Node]:
        return [node for node in self.cluster.nodes if node in self._binary_directories]

    def _has_latest_version(self) -> bool:
        versions = [node.get_status().get("cluster_version", 0) for node in self.cluster.nodes]
        return min(versions) >= LATEST_CLUSTER_VERSION

    def _restart_node(self, node: Node) -> None:
        """SIGTERM lets an open block finish, and the process exits with status 0."""
        client = Client(self.record, node)
        is_draining = False
        start_time = time.monotonic()
        with client.record_operation("probe", "drain") as operation:
            client.begin_block()
            client.execute_sql("INSERT INTO probes (operation) VALUES (%s)", [operation.identifier])
            node.send_signal(signal.SIGTERM)
            is_draining = True
            wait_until(lambda: node.fetch_http("/ready")[0] != 200, "/ready fails")
            client.commit_block()
        client.close_connection()
        if not is_draining:
            node.send_signal(signal.SIGTERM)
        elif operation.outcome != "ok" and operation.sqlstate in (None, "57P01"):
            self.record.violations.append(f"SIGTERM ended the open block {operation}")
        if exit_status := node.wait_for_exit():
            self.record.violations.append(f"{node.name} exited with {exit_status} after SIGTERM")
        self.record.drains.append((node.name, start_time, time.monotonic()))
        self._start_nodes([node])

    def replace_node(self) -> None:
        """Adds a node and removes another of the same site."""
        (removed,) = self._choose_nodes(1)
        added = self.cluster.define_node(removed.site)
        self.cluster.write_configuration()
        self._start_nodes([added])
        added.wait_for_state("uninitialized")
        self.cluster.run_command("node", "add", "--node", added.name)
        self._binary_directories.pop(removed, None)
        self.cluster.run_command("node", "remove", "--node", removed.name)
        self.cluster.nodes.remove(removed)
        self.cluster.write_configuration()
        self._probe_quorum_loss([Client(self.record, removed)])
        removed.kill_process()
        shutil.rmtree(removed.data_directory)


FAULT_NAMES = [name for name in vars(Faults) if name[0] != "_" and name != "upgrade_node"]
# These kill nodes, and remove no data directory, which would be a mount point.
POWER_LOSS_FAULT_NAMES = [
    "kill_minority",
    "kill_all",
    "restart_bare_quorum",
    "kill_repeatedly",
    "roll_back_in_power_loss",
    "slow_link",
    "overlap_faults",
    "evict_log",
]
