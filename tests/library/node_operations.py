"""An operator's procedures on a DevCluster."""

import contextlib
import os
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path

from cluster import BINARY_DIRECTORY
from outcomes import poll_until


def get_data_directory(cluster, node):
    return cluster.directory / "data" / cluster.nodes[node]["name"]


def get_log_path(cluster, node):
    return cluster.directory / "logs" / f"{cluster.nodes[node]['name']}.log"


def get_sequencer_and_followers(cluster):
    nodes = range(len(cluster.nodes))
    return sorted(nodes, key=lambda node: not cluster.get_status(node)["is_sequencer"])


def signal_until_exit(cluster, node, signal_number=signal.SIGTERM):
    with open(os.pidfd_open(cluster.get_pid(node))) as process:
        cluster.send_signal(node, signal_number)
        poller = select.poll()
        poller.register(process)
        assert poller.poll(60_000), f"{node=} did not exit within 60 s of {signal_number=}"


def start_node(cluster, node, binary_directory=BINARY_DIRECTORY, environment=None):
    """Starts node without waiting for the state `synced`."""
    arguments = ["start", "--config", cluster.config_path, "--node", cluster.nodes[node]["name"]]
    with get_log_path(cluster, node).open("a") as log_file:
        process = subprocess.Popen(
            [binary_directory / "quorate", *arguments],
            env={**os.environ, **(environment or {})},
            stderr=log_file,
        )
    cluster.cleanup_stack.callback(process.wait)
    cluster.cleanup_stack.callback(process.kill)
    Path(cluster.nodes[node]["pid_file"]).write_text(str(process.pid))


def wait_until_synced(cluster, nodes, timeout_s=30):
    return poll_until(
        lambda: all(cluster.get_status(node)["state"] == "synced" for node in nodes), timeout_s
    )


def restart_until_synced(cluster, node, **options):
    signal_until_exit(cluster, node)
    start_node(cluster, node, **options)
    assert wait_until_synced(cluster, range(len(cluster.nodes))), (
        cluster.get_states(),
        get_log_path(cluster, node).read_text()[-600:],
    )


def run_command(cluster, *arguments, **options):
    return cluster.run_quorate(*arguments, "--config", cluster.config_path, **options)


def confirm_node(cluster, node):
    """Runs `quorate node confirm` until the started node accepts it."""
    arguments = ["node", "confirm", "--node", cluster.nodes[node]["name"]]
    assert poll_until(lambda: run_command(cluster, *arguments, check=False).returncode == 0, 60)


def evict_closed_segments(cluster, node=0):
    """Restarts the cluster, which flushes its storage, and waits for the eviction on node."""
    cluster.run_dev("down")
    cluster.run_dev("up")
    assert poll_until(lambda: cluster.get_status(node)["first_retained_sequence_number"] > 1, 20)


@contextlib.contextmanager
def run_archiver(cluster, backup_directory):
    command = [BINARY_DIRECTORY / "quorate", "archive", "--config", cluster.config_path]
    with subprocess.Popen(
        [*command, "--directory", backup_directory], stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            assert process.stdout.readline().startswith("Archiving from")
            yield process
        finally:
            process.kill()


def remove_node(cluster, node):
    """Stops and removes node, and deletes its table from the configuration file."""
    name = cluster.nodes[node]["name"]
    cluster.run_dev("kill", "--node", name, "--signal", "TERM")
    run_command(cluster, "node", "remove", "--node", name)
    tables = cluster.config_path.read_text().split("[[nodes]]")
    remaining_tables = [table for table in tables if f'\nname = "{name}"' not in table]
    cluster.config_path.write_text("[[nodes]]".join(remaining_tables))


@contextlib.contextmanager
def run_node(config_path, name):
    command = [BINARY_DIRECTORY / "quorate", "start", "--config", config_path, "--node", name]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


def restart_node(cluster, node, environment=None):
    cluster.run_dev("restart", "--node", cluster.nodes[node]["name"], environment=environment)


def stop_node(cluster, node, signal_name="TERM"):
    cluster.run_dev("kill", "--node", cluster.nodes[node]["name"], "--signal", signal_name)


def wait_for_state(cluster, node, state="synced", timeout_s=20):
    return poll_until(lambda: cluster.get_status(node)["state"] == state, timeout_s)


def read_log_tail(cluster, node, line_count=8):
    path = cluster.directory / "logs" / f"{cluster.nodes[node]['name']}.log"
    return "\n".join(path.read_text().splitlines()[-line_count:])


def append_node(cluster, name, weight=1):
    """Follows "Add a node" in docs/membership.md. Returns the index of the new node."""
    index = len(cluster.nodes)
    node = dict(cluster.nodes[0], name=name, pid_file=cluster.directory / f"{name}.pid")
    host, port = node["host"], node["port"] + index
    with cluster.config_path.open("a") as file:
        file.write(
            f'\n[[nodes]]\nname = "{name}"\nsite = "{node["site"]}"\nweight = {weight}\n'
            f'sql_address = "{host}:{port}"\npeer_address = "{host}:{port + 10}"\n'
            f'http_address = "{host}:{port + 20}"\ndata_directory = "data/{name}"\n'
        )
    run_command(cluster, "certs", "create")
    cluster.nodes.append(dict(node, port=port, http_port=port + 20))
    restart_node(cluster, index)
    run_command(cluster, "node", "add", "--node", name)
    return index


def restore_backup(cluster, backup_directory, *options):
    """Replaces the cluster by a restore of backup_directory. Returns the output of restore."""
    cluster.run_dev("down")
    shutil.rmtree(cluster.directory / "data")
    arguments = ["--node", cluster.nodes[0]["name"], "--directory", backup_directory, *options]
    output = run_command(cluster, "restore", *arguments).stdout
    cluster.run_dev("up")
    return output


def change_node(cluster, command, name):
    cluster.run_quorate("node", command, "--config", cluster.config_path, "--node", name)


def add_node(cluster, name, port_offset, site_node=0, weight=1):
    """Follows "Add a node" in docs/membership.md, in the site of site_node. Returns the index."""
    node = dict(cluster.nodes[site_node], name=name, pid_file=cluster.directory / f"{name}.pid")
    host, port = node["host"], cluster.nodes[0]["port"] + port_offset
    with cluster.config_path.open("a") as file:
        file.write(
            f'\n[[nodes]]\nname = "{name}"\nsite = "{node["site"]}"\nweight = {weight}\n'
            f'sql_address = "{host}:{port}"\npeer_address = "{host}:{port + 10}"\n'
            f'http_address = "{host}:{port + 20}"\ndata_directory = "data/{name}"\n'
        )
    cluster.run_quorate("certs", "create", "--config", cluster.config_path)
    cluster.nodes[port_offset:] = [dict(node, port=port, http_port=port + 20)]
    restart_node(cluster, -1)
    change_node(cluster, "add", name)
    return port_offset


def remove_last_node(cluster):
    """Follows "Remove a node" in docs/membership.md. The node keeps its entry in cluster.nodes."""
    stop_node(cluster, -1)
    name = cluster.nodes[-1]["name"]
    change_node(cluster, "remove", name)
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text[: text.rindex("\n[[nodes]]")])
    shutil.rmtree(cluster.directory / "data" / name)


def set_weight(cluster, node, weight):
    name = cluster.nodes[node]["name"]
    text = cluster.config_path.read_text()
    line = f'name = "{name}"\n'
    cluster.config_path.write_text(text.replace(line, f"{line}weight = {weight}\n"))
    change_node(cluster, "update", name)


def get_transfer(cluster, node):
    return cluster.get_status(node).get("last_transfer") or {}


def delay_lagging_node(cluster):
    """Raises the round trip of LAGGING_NODE to 300 ms, in steps that keep it synced."""
    for round_trip_ms in (100, 200, 300):
        cluster.set_network("--site", "west", "--round-trip-ms", str(round_trip_ms))
        time.sleep(1)
    time.sleep(3)
    cluster.assert_synced()


def pause_node(cluster, node):
    """Returns once every thread has stopped. They can still run when kill() returns."""
    cluster.send_signal(node, signal.SIGSTOP)

    def has_stopped():
        paths = Path(f"/proc/{cluster.get_pid(node)}/task").glob("*/status")
        try:
            return all("State:\tT" in path.read_text() for path in paths)
        except OSError:  # A thread has exited.
            return False

    assert poll_until(has_stopped, 30), f"node {node} has not stopped"
