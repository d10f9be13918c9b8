"""Five nodes on the emulated network and on disks of their own, with the faults to inject."""

import contextlib
import os
import random
import signal
import time

from clients import Clients
from cluster import Cluster, wait_until
from history import Isolation, Outcome
from history_checker import find_violations
from volume import Volume

# Multiplies the number of rounds of every test.
SCALE = int(os.environ.get("QUORATE_FAULT_SCALE", "1"))
SEED = int(os.environ.get("QUORATE_FAULT_SEED", "1"))


class FaultCluster(Cluster):
    def __init__(self, directory, settings=None, volume_size=4 << 30):
        super().__init__(directory, node_count=5, settings=settings, is_emulated=True)
        self.generator = random.Random(SEED)
        self.volumes = {node: Volume(node.data_directory, volume_size) for node in self.nodes}
        self.clients = None

    def start_clients(self):
        self.clients = Clients(self, SEED)
        self.wait_for_commits()

    def close_cluster(self):
        for volume in self.volumes.values():
            volume.set_frozen(False)
        try:
            super().close_cluster()
        finally:
            if self.clients:
                self.clients.stop_clients()
            for volume in self.volumes.values():
                volume.remove_volume()

    def list_others(self, *excluded_nodes):
        return [node for node in self.nodes if node not in excluded_nodes]

    def list_site_nodes(self, site):
        return [node for node in self.nodes if node.site == site]

    def restart_nodes(self, nodes):
        for node in nodes:
            node.boot_time = time.monotonic()
            node.start_process()

    def kill_nodes(self, nodes):
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        for node in nodes:
            node.wait_for_exit()

    def cut_power(self, nodes):
        self.kill_nodes([node for node in nodes if node.is_running()])
        for node in nodes:
            self.volumes[node].lose_power(self.generator)

    def wait_for_commits(self, nodes=None):
        """Waits until a client of each node has committed a write that it sent after this call."""
        start_time = time.monotonic()
        for node in nodes or self.nodes:

            def has_committed(node=node):
                assert node.is_running(), node.read_log()[-4000:]
                assert not self.clients.errors, self.clients.errors
                return self.clients.has_commit_since(node, start_time)

            wait_until(has_committed, f"a write commits through {node.name}")

    def wait_until_not_ready(self, nodes):
        """Waits until `nodes` run, and report that they refuse clients."""
        for node in nodes:
            wait_until(
                lambda node=node: node.fetch_http("/ready")[0] == 503, f"{node.name} is not ready"
            )

    @contextlib.contextmanager
    def record_isolation(self, nodes):
        start_time = time.monotonic()
        yield
        if self.clients:
            self.clients.history.isolations += [
                Isolation(node.name, start_time, time.monotonic()) for node in nodes
            ]

    @contextlib.contextmanager
    def cut_link(self, first_site, second_site, *flags):
        self.run_emulator("set", "--between", f"{first_site},{second_site}", "--cut", *flags)
        yield
        self.run_emulator("set", "--heal")

    @contextlib.contextmanager
    def cut_site(self, site, *flags):
        self.run_emulator("set", "--site", site, "--cut", *flags)
        with self.record_isolation(self.list_site_nodes(site)):
            yield
        self.run_emulator("set", "--heal")

    @contextlib.contextmanager
    def pause_node(self, node):
        node.send_signal(signal.SIGSTOP)
        yield
        node.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def freeze_disk(self, node):
        self.volumes[node].set_frozen(True)
        yield
        self.volumes[node].set_frozen(False)

    def write_bulk_rows(self, node, mebibyte_count):
        """Grows the log and the data with incompressible rows."""
        with node.open_connection() as connection:
            connection.execute("CREATE TABLE IF NOT EXISTS bulk (payload bytea)")
            for _ in range(mebibyte_count):
                rows = [os.urandom(1 << 16) for _ in range(16)]
                connection.execute("INSERT INTO bulk VALUES " + ",".join(["(%b)"] * 16), rows)

    def check_history(self):
        """Requires progress everywhere, then checks all that the clients recorded."""
        self.wait_for_commits()
        assert self.clients.stop_clients(), "a client never got its reply"
        self.clients.read_final_state()
        history = self.clients.history
        violations = self.clients.errors + find_violations(history)[:10]
        assert not violations, "\n".join(violations)
        self.verify_data()
        outcomes = [transaction.outcome for transaction in history.transactions]
        print({outcome.value: outcomes.count(outcome) for outcome in Outcome})
