"""A `node remove` whose view is never committed has no effect, and is not reported as done."""

import contextlib
import signal
import subprocess
import time

from cluster import BINARY_DIRECTORY
from node_operations import restart_node, signal_until_exit, wait_until_synced
from outcomes import poll_until, try_execute

PEER_PORT_OFFSET = 10


@contextlib.contextmanager
def partition_nodes(cluster, first_nodes, second_nodes):
    """Drops the datagrams between two groups. Requires the fixture private_network."""
    first_ports, second_ports = (
        ", ".join(str(cluster.nodes[node]["port"] + PEER_PORT_OFFSET) for node in nodes)
        for nodes in (first_nodes, second_nodes)
    )
    script = "add table ip faults\n"
    script += "add chain ip faults input { type filter hook input priority 0; }\n"
    for source, target in ((first_ports, second_ports), (second_ports, first_ports)):
        script += f"add rule ip faults input udp sport {{{source}}} udp dport {{{target}}} drop\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "faults"], check=True)


def find_sequencer(cluster, nodes):
    def list_sequencers():
        return [node for node in nodes if cluster.get_status(node).get("is_sequencer")]

    while not (sequencers := list_sequencers()):
        assert poll_until(list_sequencers, 30)
    return sequencers[0]


def make_removal(cluster, node):
    return [
        "node",
        "remove",
        "--node",
        cluster.nodes[node]["name"],
        "--config",
        cluster.config_path,
    ]


def is_listed(cluster, node, observer):
    names = [entry["name"] for entry in cluster.get_status(observer)["nodes"]]
    return cluster.nodes[node]["name"] in names


def interrupt_removal(cluster, node, observer):
    """Kills the command once `observer` has the view, or the sequencer has lost its quorum."""
    with subprocess.Popen([BINARY_DIRECTORY / "quorate", *make_removal(cluster, node)]) as process:
        poll_until(lambda: not is_listed(cluster, node, observer), 2)
        process.kill()


def test_removed_node_keeps_temporary_table_of_other_node(private_network, start_cluster):
    """Without the table of node 0, a node's position in the file is another node's index."""
    cluster = start_cluster(node_count=6, memory_budget_mib=256)
    nodes = range(1, 6)
    signal_until_exit(cluster, 0)
    cluster.run_quorate(*make_removal(cluster, 0))
    tables = cluster.config_path.read_text().split("[[nodes]]")
    cluster.config_path.write_text("[[nodes]]".join(tables[:1] + tables[2:]))
    owner, removed_node = (4, 5) if find_sequencer(cluster, nodes) < 4 else (1, 2)
    restart_node(cluster, removed_node)
    assert wait_until_synced(cluster, nodes)
    connection = cluster.open_connection(owner)
    connection.execute("CREATE TEMPORARY TABLE t AS SELECT 1 AS id")
    assert poll_until(
        lambda: (
            cluster.try_execute(removed_node, "SELECT 1 FROM pg_class WHERE relname = 't'").rows
        ),
        30,
    )
    minority = {find_sequencer(cluster, nodes), removed_node}
    crashed_nodes = minority - {owner, removed_node}

    with partition_nodes(cluster, minority, set(nodes) - minority):
        interrupt_removal(cluster, removed_node, observer=removed_node)
        # Long enough to often include a search for abandoned schemas, but not an election.
        time.sleep(0.25)
        for node in crashed_nodes:
            cluster.send_signal(node, signal.SIGKILL)

    assert poll_until(
        lambda: (
            cluster.try_execute(owner, "CREATE TABLE IF NOT EXISTS later ()").message
            == "CREATE TABLE"
        ),
        60,
    )
    time.sleep(2)
    assert try_execute(connection, "TABLE t").rows == [(1,)]


def test_repeated_removal_reports_only_committed_change(private_network, start_cluster):
    cluster = start_cluster(node_count=5, memory_budget_mib=256)
    signal_until_exit(cluster, 4)
    assert wait_until_synced(cluster, range(4))
    sequencer = find_sequencer(cluster, range(4))
    followers = [node for node in range(4) if node != sequencer]

    with partition_nodes(cluster, [sequencer], followers):
        interrupt_removal(cluster, 4, observer=sequencer)
        result = cluster.run_quorate(*make_removal(cluster, 4), check=False, timeout_s=120)
        signal_until_exit(cluster, sequencer, signal.SIGKILL)

    assert poll_until(
        lambda: (
            cluster.try_execute(followers[0], "CREATE TABLE IF NOT EXISTS later ()").message
            == "CREATE TABLE"
        ),
        60,
    )
    is_reported_as_removed = result.returncode == 0 or "is not part of the cluster" in result.stderr
    assert not (is_reported_as_removed and is_listed(cluster, 4, followers[0])), result.stderr
