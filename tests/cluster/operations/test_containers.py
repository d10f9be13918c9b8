"""Nodes in the mount and network namespaces that a container engine would give them."""

import subprocess
import tempfile
from pathlib import Path

import pytest
from cluster import wait_until

pytestmark = pytest.mark.usefixtures("private_network")

# Each start gets an empty tmpfs for the default runtime directory, and new mounts of its volumes.
START_SCRIPT = """
    mount -t tmpfs -o mode=700 none "$QUORATE_RUNTIME_PARENT" &&
    mount --bind "$HOST_RUNTIME_DIRECTORY" "$RUNTIME_VOLUME" &&
    mount --bind "$DATA_VOLUME" "$DATA_VOLUME" && exec "$@"
"""


@pytest.mark.parametrize("has_runtime_volume", [True, False])
def test_restarted_container_counts_only_with_a_runtime_volume(create_cluster, has_runtime_volume):
    cluster = create_cluster(node_count=3)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as host_directory:
        for node in cluster.nodes:
            paths = {
                "QUORATE_RUNTIME_PARENT": cluster.directory / f"{node.name}-shm",
                "RUNTIME_VOLUME": cluster.directory / f"{node.name}-run",
                "HOST_RUNTIME_DIRECTORY": Path(host_directory, node.name),
                "DATA_VOLUME": node.data_directory,
            }
            for name, path in paths.items():
                path.mkdir(mode=0o700, parents=True)
                node.environment[name] = str(path)
            node.command_prefix = ["unshare", "--mount", "sh", "-c", START_SCRIPT, "sh"]
            if has_runtime_volume:
                node.settings["runtime_directory"] = node.environment["RUNTIME_VOLUME"]
        cluster.write_configuration()
        stopped, restarted, running = cluster.initialize_cluster().nodes
        stopped.stop_process()
        running.execute_sql("CREATE TABLE items AS SELECT 1")
        restarted.kill_process()
        restarted.start_process()
        if not has_runtime_volume:
            wait_until(
                lambda: restarted.has_started() and restarted.get_status()["quorum_wait"],
                "the quorum waits",
            )
            cluster.confirm_nodes([restarted])
        cluster.wait_until_synced()
        assert restarted.execute_sql("INSERT INTO items TABLE items RETURNING *") == [(1,)]
        for node in (restarted, running):
            node.kill_process()


@pytest.mark.parametrize("listens_on_all_interfaces", [False, True])
def test_nodes_replicate_through_translated_addresses(create_cluster, listens_on_all_interfaces):
    cluster = create_cluster(node_count=3)
    rules = ["add table ip nat", "add chain ip nat output { type nat hook output priority -100; }"]
    for index, node in enumerate(cluster.nodes, start=1):
        # No node can bind it, and it exists only in this test's network namespace.
        published_host = f"192.0.2.{index}"
        listen_host = "0.0.0.0" if listens_on_all_interfaces else node.host
        node.settings["peer_address"] = f"{published_host}:7400"
        node.settings["peer_listen_address"] = f"{listen_host}:{node.peer_port}"
        rules += [
            f"add rule ip nat output ip daddr {published_host} {protocol} dport 7400 "
            f"dnat to {node.host}:{node.peer_port}"
            for protocol in ("tcp", "udp")
        ]
    subprocess.run(
        ["ip", "route", "add", "192.0.2.0/24", "dev", "lo", "src", "127.0.0.1"], check=True
    )
    subprocess.run(["nft", "--file", "-"], input="\n".join(rules), text=True, check=True)
    cluster.write_configuration()
    first, second, _ = cluster.initialize_cluster().nodes
    second.kill_process()
    cluster.find_sequencer()
    first.execute_sql("CREATE TABLE items AS SELECT generate_series(1, 100000)")
    cluster.start_nodes()
    assert second.execute_sql("SELECT count(*) FROM items") == [(100000,)]
    assert [node["peer_address"] for node in second.get_status()["nodes"]] == [
        node.settings["peer_address"] for node in cluster.nodes
    ]
    cluster.verify_data()
