"""A cluster outlives any number of node replacements."""

import signal
import time

import pytest
from node_operations import (
    add_node,
    read_log_tail,
    remove_last_node,
    run_command,
    run_node,
)
from outcomes import poll_until


@pytest.mark.known_bug("nodes abort after 33 node names", strict=False)
@pytest.mark.parametrize("replacement_count", [31, 3], ids=["31_names", "control"])
def test_nodes_survive_many_added_and_removed_nodes(start_cluster, replacement_count):
    """After replacement_count replicas were added and removed, a 3 s pause must not end a node."""
    cluster = start_cluster(memory_budget_mib=256)
    for index in range(replacement_count):
        add_node(cluster, f"replica-{index}", port_offset=3, weight=0)
        remove_last_node(cluster)
    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        cluster.send_signal(1, signal_number)
        cluster.send_signal(2, signal_number)
        time.sleep(3)
    assert poll_until(lambda: set(cluster.get_states()[:3]) == {"synced"}, 10), (
        f"{cluster.get_states()=}\n{read_log_tail(cluster, 0)}"
    )


@pytest.mark.known_bug("nodes abort after 33 node names", strict=False)
@pytest.mark.parametrize("replacement_count", [31, 5], ids=["31_names", "control_5_names"])
def test_node_stops_cleanly_after_many_node_replacements(start_cluster, replacement_count):
    cluster = start_cluster()
    text = cluster.config_path.read_text()
    port = cluster.nodes[2]["port"] + 1
    for name in (f"spare-{index}" for index in range(replacement_count)):
        cluster.config_path.write_text(
            f'{text}[[nodes]]\nname = "{name}"\nsite = "west"\ndata_directory = "data/{name}"\n'
            f'sql_address = "{cluster.host}:{port}"\npeer_address = "{cluster.host}:{port + 10}"\n'
            f'http_address = "{cluster.host}:{port + 20}"\n'
        )
        run_command(cluster, "certs", "create")
        with run_node(cluster.config_path, name):
            arguments = ("node", "add", "--node", name)
            assert poll_until(
                lambda: run_command(cluster, *arguments, check=False).returncode == 0,  # noqa: B023
                10,
            )
        run_command(cluster, "node", "remove", "--node", name)
    cluster.config_path.write_text(text)

    name = cluster.nodes[0]["name"]
    cluster.run_dev("kill", "--node", name, "--signal", "TERM")

    last_line = (cluster.directory / "logs" / f"{name}.log").read_text().splitlines()[-1]
    assert last_line.endswith("info stopped"), last_line
