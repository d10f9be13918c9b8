#!/usr/bin/env python3
"""Starts five nodes of MariaDB Galera or PostgreSQL on the emulated three-site network.

Writes DIRECTORY/endpoints.json for `quorate-bench --directory DIRECTORY`. Requires root and the
packages of packaging/peer-packages.txt.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

POSTGRES_BINARIES = Path("/usr/lib/postgresql/15/bin")
NODE_NAMES = ["central-1", "central-2", "east-1", "east-2", "west-1"]
PASSWORD = "peer-benchmark"


@dataclass
class Node:
    index: int
    name: str
    site: str
    host: str
    namespace: str
    directory: Path

    @property
    def sql_port(self) -> int:
        return 5500 + self.index

    @property
    def pid_file(self) -> Path:
        return self.directory.with_suffix(".pid")

    def wrap_command(self, *command: object) -> list[str]:
        return ["nsenter", f"--net={self.namespace}", *map(str, command)]

    def run_command(self, *command: object) -> str:
        return subprocess.check_output(self.wrap_command(*command), text=True, cwd="/")

    def start_server(self, *command: object) -> None:
        with self.directory.with_suffix(".log").open("w") as log:
            process = subprocess.Popen(
                self.wrap_command(*command), stdout=log, stderr=log, cwd="/", start_new_session=True
            )
        self.pid_file.write_text(f"{process.pid}\n")

    def describe_endpoint(self) -> dict[str, object]:
        return {
            "name": self.name,
            "site": self.site,
            "host": self.host,
            "port": self.sql_port,
            "network_namespace": self.namespace,
            "pid_file": str(self.pid_file),
        }


def wait_until(description: str, command: list[str], accept: Callable[[str], bool]) -> None:
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        result = subprocess.run(command, capture_output=True, text=True, cwd="/", check=False)
        if result.returncode == 0 and accept(result.stdout):
            return
        time.sleep(0.2)
    raise SystemExit(f"timeout while waiting until {description}")


def start_galera(nodes: list[Node]) -> dict[str, object]:
    cpus = sorted(os.sched_getaffinity(0))
    cpus_per_node = max(len(cpus) // 6, 1)
    members = ",".join(f"{node.host}:{4600 + 10 * node.index}" for node in nodes)
    for node in nodes:
        group_port = 4600 + 10 * node.index
        segment = ["central", "east", "west"].index(node.site)
        configuration = node.directory.with_suffix(".cnf")
        socket = node.directory.with_suffix(".sock")
        configuration.write_text(f"""[mysqld]
user=nobody
datadir={node.directory}
tmpdir={node.directory.parent}
socket={socket}
port={node.sql_port}
skip_name_resolve
max_connections=4000
open_files_limit=16000
back_log=4000
table_open_cache=8000
performance_schema=0
transaction_isolation=READ-COMMITTED
binlog_format=ROW
binlog_row_image=MINIMAL
innodb_autoinc_lock_mode=2
innodb_buffer_pool_size=6G
innodb_log_file_size=2G
innodb_doublewrite=0
innodb_flush_method=O_DIRECT
innodb_flush_log_at_trx_commit=1
innodb_io_capacity=10000
innodb_io_capacity_max=20000
wsrep_on=ON
wsrep_provider=/usr/lib/galera/libgalera_smm.so
wsrep_cluster_address=gcomm://{members}
wsrep_node_name={node.name}
wsrep_node_address={node.host}:{group_port}
wsrep_sst_method=rsync
wsrep_sst_receive_address={node.host}:{group_port + 2}
wsrep_slave_threads=12
wsrep_provider_options="gmcast.listen_addr=tcp://{node.host}:{group_port};\
gmcast.segment={segment};evs.user_send_window=64;evs.send_window=128;\
gcs.fc_limit=2000;gcs.fc_factor=0.9"
""")
        defaults = f"--defaults-file={configuration}"
        client = node.wrap_command("mariadb", f"--socket={socket}", "--skip-column-names", "-e")
        bootstrap = []
        if node.index == 0:
            node.run_command("mariadb-install-db", defaults, "--wsrep-on=OFF", "--skip-test-db")
            bootstrap = ["--wsrep-new-cluster"]
        # Pinning makes thread wake-ups cheaper.
        node_cpus = [
            str(cpus[(node.index * cpus_per_node + offset) % len(cpus)])
            for offset in range(cpus_per_node)
        ]
        node.start_server("taskset", "-c", ",".join(node_cpus), "mariadbd", defaults, *bootstrap)
        # Nodes that join at the same time can fail their state transfers.
        wait_until(
            f"{node.name} is synced",
            [*client, "SHOW STATUS LIKE 'wsrep_local_state_comment'"],
            lambda output: "Synced" in output,
        )
        if node.index == 0:
            statements = (
                f"CREATE DATABASE bench; CREATE USER bench IDENTIFIED BY '{PASSWORD}'; "
                "GRANT ALL ON bench.* TO bench"
            )
            subprocess.run([*client, statements], check=True)
    return {
        "protocol": "mariadb",
        "user": "bench",
        "password": PASSWORD,
        "database": "bench",
        "nodes": [node.describe_endpoint() for node in nodes],
    }


def start_postgres(nodes: list[Node]) -> dict[str, object]:
    as_nobody = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
    primary = nodes[0]
    primary.run_command(
        *as_nobody, POSTGRES_BINARIES / "initdb", "-U", "bench", "-A", "trust", "--locale=C",
        primary.directory,
    )  # fmt: skip
    # Clients choose whether to use TLS.
    primary.run_command(
        *as_nobody, "openssl", "req", "-x509", "-noenc", "-subj", "/CN=peer", "-newkey", "ec",
        "-pkeyopt", "ec_paramgen_curve:P-256", "-keyout", primary.directory / "server.key",
        "-out", primary.directory / "server.crt",
    )  # fmt: skip
    with (primary.directory / "pg_hba.conf").open("a") as rules:
        rules.write("host all,replication all 198.18.0.0/15 trust\n")
    with (primary.directory / "postgresql.conf").open("a") as configuration:
        configuration.write("""listen_addresses='*'
unix_socket_directories=''
ssl=on
max_connections=4000
shared_buffers=6GB
max_wal_size=3GB
wal_buffers=64MB
wal_compression=lz4
checkpoint_timeout=15min
random_page_cost=1.1
jit=off
max_pred_locks_per_transaction=256
max_standby_streaming_delay=-1
synchronous_standby_names='ANY 2 (*)'
""")
    connection = ["-h", primary.host, "-p", primary.sql_port, "-U", "bench"]
    for node in nodes:
        if node is not primary:
            node.run_command(
                *as_nobody, POSTGRES_BINARIES / "pg_basebackup", *connection, "-D", node.directory,
                "--write-recovery-conf", "--checkpoint=fast", "--create-slot",
                f"--slot=standby_{node.index}",
            )  # fmt: skip
        node.start_server(
            *as_nobody, POSTGRES_BINARIES / "postgres", "-D", node.directory, "-p", node.sql_port
        )
        wait_until(
            f"{node.name} accepts connections",
            node.wrap_command("pg_isready", "-h", node.host, "-p", node.sql_port, "-U", "bench"),
            lambda _: True,
        )
    # Only the primary writes, so the clients of every site connect to it.
    clients = [
        primary.describe_endpoint()
        | {"name": f"{node.name} clients", "site": node.site, "network_namespace": node.namespace}
        | ({} if node is primary else {"pid_file": ""})
        for node in nodes
    ]
    standbys = [node.describe_endpoint() | {"is_standby": True} for node in nodes[1:]]
    return {"user": "bench", "database": "postgres", "nodes": clients + standbys}


def start_cluster(system: str, directory: Path, emulator: Path) -> None:
    (directory / "network").mkdir(parents=True)
    shutil.chown(directory, "nobody")
    output = subprocess.check_output([emulator, "start", "--directory", directory / "network"])
    sites = json.loads(output)["sites"]
    nodes = []
    for index, name in enumerate(NODE_NAMES):
        site = name.split("-")[0]
        address, namespace = sites[site]["address"], sites[site]["namespace_path"]
        node = Node(index, name, site, address, namespace, directory / name)
        node.directory.mkdir(mode=0o700)
        shutil.chown(node.directory, "nobody")
        # Loss-based congestion control carries only a few Mbit/s at 0.1% loss.
        node.run_command("sysctl", "net.ipv4.tcp_congestion_control=bbr")
        nodes.append(node)
    endpoints = start_galera(nodes) if system == "galera" else start_postgres(nodes)
    (directory / "endpoints.json").write_text(json.dumps(endpoints, indent=2))


def remove_cluster(directory: Path, emulator: Path) -> None:
    for name in NODE_NAMES:
        pid_file = (directory / name).with_suffix(".pid")
        if not pid_file.exists():
            continue
        process_id = int(pid_file.read_text())
        command_line = Path(f"/proc/{process_id}/cmdline")
        if command_line.exists() and str(directory) in command_line.read_text():
            # SIGQUIT is PostgreSQL's immediate shutdown, which also ends its child processes.
            is_postgres = (directory / name / "PG_VERSION").exists()
            os.kill(process_id, signal.SIGQUIT if is_postgres else signal.SIGKILL)
    subprocess.run([emulator, "stop", "--directory", directory / "network"], check=True)
    time.sleep(1)
    shutil.rmtree(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["galera", "postgres", "remove"])
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--emulator", type=Path, default=Path("build/release/quorate-emulator"))
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    if arguments.action == "remove":
        if not (directory / "network").is_dir():
            parser.error(f"--directory {directory} does not hold a peer cluster")
        remove_cluster(directory, arguments.emulator)
    else:
        start_cluster(arguments.action, directory, arguments.emulator)


if __name__ == "__main__":
    main()
