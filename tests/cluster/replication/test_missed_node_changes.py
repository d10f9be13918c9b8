"""A node that missed a node change still forms a quorum."""

import contextlib
import signal
import subprocess
import time

import pytest
from cluster import BINARY_DIRECTORY, reserve_loopback_address
from dev_cluster import require_root
from node_operations import (
    add_node,
    change_node,
    get_data_directory,
    get_log_path,
    read_log_tail,
    restart_node,
    run_command,
    run_node,
    set_weight,
    stop_node,
    wait_for_state,
)
from outcomes import SUCCESS, poll_until


def change_peer_port(cluster, node):
    """Follows "Change a peer_address" in docs/membership.md."""
    host, port = cluster.nodes[node]["host"], cluster.nodes[node]["port"]
    stop_node(cluster, node)
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace(f'"{host}:{port + 10}"', f'"{host}:{port + 15}"'))
    run_command(cluster, "node", "update", "--node", cluster.nodes[node]["name"], timeout_s=100)
    restart_node(cluster, node)
    assert wait_for_state(cluster, node)


def move_sequencer(cluster, target, candidates):
    """Restarts the sequencer, which hands its role over, until target has the role."""
    for _ in range(30):
        sequencers = [node for node in candidates if cluster.get_status(node).get("is_sequencer")]
        if sequencers == [target]:
            return
        for node in sequencers:
            restart_node(cluster, node)
            assert wait_for_state(cluster, node)
    pytest.fail(f"{target=} did not become the sequencer")


@pytest.mark.parametrize("is_cut_during_add", [True, False], ids=["cut_during_add", "control"])
def test_replica_that_missed_node_add_follows_new_sequencer(start_cluster, is_cut_during_add):
    """Node 4 (site west, weight 0) is cut off while an added node becomes the sequencer."""
    cluster = start_cluster(node_count=5, memory_budget_mib=256, emulate_network=True)
    set_weight(cluster, 4, 0)
    if is_cut_during_add:
        cluster.set_network("--site", "west", "--cut")
        assert wait_for_state(cluster, 4, "non_primary")
    new_node = add_node(cluster, "central-9", site_node=2, port_offset=5)
    cluster.set_network("--site", "west", "--cut")
    assert wait_for_state(cluster, 4, "non_primary")
    move_sequencer(cluster, new_node, [0, 1, 2, 3, new_node])
    cluster.set_network("--heal")
    assert wait_for_state(cluster, 4, timeout_s=70), (
        f"{cluster.get_states()=}\n{read_log_tail(cluster, 4)}"
    )


@pytest.mark.parametrize("is_cut_during_add", [True, False], ids=["cut_during_add", "control"])
def test_node_that_missed_node_add_forms_quorum_with_new_node(start_cluster, is_cut_during_add):
    """east-2 replaces east-1. After central-1 crashes, east-2 and west-1 are 2 of 3 nodes."""
    cluster = start_cluster(memory_budget_mib=256, emulate_network=True)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    if is_cut_during_add:
        cluster.set_network("--site", "west", "--cut")
        assert wait_for_state(cluster, 2, "non_primary")
    new_node = add_node(cluster, "east-2", port_offset=3)
    change_node(cluster, "remove", "east-1")
    stop_node(cluster, 0)
    stop_node(cluster, 1, "KILL")
    cluster.set_network("--heal")
    assert poll_until(
        lambda: cluster.try_execute(new_node, "INSERT INTO t VALUES (1)").sqlstate == SUCCESS, 60
    ), f"{cluster.get_states()=}\n{read_log_tail(cluster, new_node)}"


@pytest.mark.parametrize("is_paused", [True, False], ids=["paused_during_change", "control"])
def test_node_that_missed_address_change_forms_quorum(start_cluster, is_paused):
    """Nodes 0 and 1 get new addresses. After nodes 2 and 3 crash, nodes 0, 1 and 4 are 3 of 5."""
    cluster = start_cluster(node_count=5, memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    if is_paused:
        cluster.send_signal(4, signal.SIGSTOP)
    change_peer_port(cluster, 0)
    change_peer_port(cluster, 1)
    stop_node(cluster, 2, "KILL")
    stop_node(cluster, 3, "KILL")
    cluster.send_signal(4, signal.SIGCONT)
    assert poll_until(
        lambda: cluster.try_execute(0, "INSERT INTO t VALUES (1)").sqlstate == SUCCESS, 40
    ), f"{cluster.get_states()=}\n{read_log_tail(cluster, 4, 4)}"


@pytest.mark.parametrize("is_old_running", [True, False], ids=["old_host", "control_no_old_host"])
def test_replaced_host_does_not_displace_its_replacement(start_cluster, is_old_running):
    cluster = start_cluster()
    name, port = cluster.nodes[2]["name"], cluster.nodes[2]["port"]
    cluster.run_dev("kill", "--node", name)
    get_data_directory(cluster, 2).rename(cluster.directory / "data" / "old-host")
    text = cluster.config_path.read_text()
    old_config_path = cluster.directory / "old-host.toml"
    old_config_path.write_text(
        text.replace(f"data/{name}", "data/old-host")
        .replace(f':{port}"', f':{port + 1}"')
        .replace(f':{port + 20}"', f':{port + 21}"')
    )
    cluster.config_path.write_text(text.replace(f':{port + 10}"', f':{port + 11}"'))
    run_command(cluster, "node", "update", "--node", name)
    cluster.run_dev("up")
    time.sleep(65)  # The replacement's datagram keys are now older than key_overlap.

    with run_node(old_config_path, name) if is_old_running else contextlib.nullcontext():
        time.sleep(15)
        cluster.assert_synced()


def test_replaced_host_with_host_name_is_refused(start_cluster, tmp_path):
    """The host name in peer_address moves to the replacement, in a private /etc/hosts."""
    require_root()
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n")
    script = f'mount --bind {hosts_path} /etc/hosts && exec "$@"'
    prefix = ["unshare", "-m", "sh", "-c", script, "-"]
    cluster = start_cluster(command_prefix=prefix)
    name, host, port = (cluster.nodes[2][key] for key in ("name", "host", "port"))
    new_host, reservation = reserve_loopback_address()
    cluster.cleanup_stack.enter_context(reservation)
    hosts_path.write_text(f"127.0.0.1 localhost\n{host} db3\n")
    stop_node(cluster, 2)
    text = cluster.config_path.read_text().replace(f'"{host}:{port + 10}"', f'"db3:{port + 10}"')
    cluster.config_path.write_text(text)
    run_command(cluster, "node", "update", "--node", name)
    restart_node(cluster, 2)
    assert wait_for_state(cluster, 2)

    cluster.send_signal(2, signal.SIGSTOP)
    hosts_path.write_text(f"127.0.0.1 localhost\n{new_host} db3\n")
    new_config_path = cluster.directory / "new-host.toml"
    new_config_path.write_text(
        text.replace(f"data/{name}", "data/new-host")
        .replace(f':{port}"', f':{port + 1}"')
        .replace(f':{port + 20}"', f':{port + 21}"')
    )
    arguments = ["--config", new_config_path, "--node", name]
    cluster.nodes.append(dict(cluster.nodes[2], port=port + 1, http_port=port + 21))
    with (tmp_path / "new-host.log").open("w") as log_file:
        process = subprocess.Popen(
            [*prefix, BINARY_DIRECTORY / "quorate", "start", *arguments], stderr=log_file
        )
    try:
        assert wait_for_state(cluster, 3, timeout_s=40)
        time.sleep(65)  # Longer than key_overlap.
        assert wait_for_state(cluster, 3)
        cluster.send_signal(2, signal.SIGCONT)
        time.sleep(15)
        assert "another process runs as node" in get_log_path(cluster, 0).read_text()
        assert wait_for_state(cluster, 3), cluster.get_states()
    finally:
        process.kill()
        process.wait()
        cluster.nodes.pop()
