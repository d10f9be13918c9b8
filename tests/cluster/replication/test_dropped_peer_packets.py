"""Nodes serve, or refuse with an error, on a network that drops some packets without ICMP."""

import subprocess
import time

from node_operations import (
    get_sequencer_and_followers,
    read_log_tail,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS, try_execute


def get_peer_port(cluster, node):
    return cluster.nodes[node]["port"] + 10


def drop_packets(matches):
    """Drops what one of the nftables `matches` selects. Requires the fixture private_network."""
    script = "add table ip faults\n"
    script += "add chain ip faults input { type filter hook input priority 0; }\n"
    script += "".join(f"add rule ip faults input {match} drop\n" for match in matches)
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def test_node_rejoins_over_small_path_mtu(private_network, start_cluster):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    cluster = start_cluster(memory_budget_mib=256)
    drop_packets(
        f"th {field} {get_peer_port(cluster, node)} ip length > 1400"
        for field in ("sport", "dport")
        for node in range(3)
    )

    signal_until_exit(cluster, 2)
    start_node(cluster, 2)

    assert wait_until_synced(cluster, [2], 10), read_log_tail(cluster, 2)


def test_ready_node_answers_linearizable_read(private_network, start_cluster):
    """The reader has one link, to a relay whose only other link is to the sequencer."""
    cluster = start_cluster(node_count=6, memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (id int)")
    sequencer, reader, relay, *others = get_sequencer_and_followers(cluster)
    connection = cluster.open_connection(reader)
    connection.execute("SET statement_timeout = '8s'; SET quorate.read_consistency = linearizable")
    links = [(reader, sequencer), *((first, node) for first in (reader, relay) for node in others)]
    drop_packets(
        f"udp sport {get_peer_port(cluster, sender)} udp dport {get_peer_port(cluster, receiver)}"
        for link in links
        for sender, receiver in (link, link[::-1])
    )
    # The reader must remain synced through the relay for longer than a default read may lag.
    time.sleep(4)

    outcome = try_execute(connection, "TABLE t")

    assert outcome.sqlstate in (SUCCESS, "57P03"), (outcome, cluster.get_states())
