"""A slow look-up of one peer's name affects no other link."""

import contextlib
import socket
import struct
import threading
import time

import pytest
from node_operations import read_log_tail, restart_node, stop_node
from outcomes import SUCCESS, poll_until


@pytest.fixture
def unanswered_labels(private_network):
    """Runs a DNS server that maps every name to 127.0.0.1. Yields the first labels it ignores."""
    labels = set()
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))

    def answer_queries():
        with contextlib.suppress(OSError):
            while True:
                query, client = server.recvfrom(512)
                question = query[12 : query.index(b"\0", 12) + 5]
                if question[1 : 1 + question[0]].decode() in labels:
                    continue
                is_ipv4 = question[-4:-2] == b"\0\1"
                header = query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4, 0, 0)
                record = struct.pack("!3HIH4B", 0xC00C, 1, 1, 60, 4, 127, 0, 0, 1)
                server.sendto(header + question + record * is_ipv4, client)

    threading.Thread(target=answer_queries, daemon=True).start()
    with server:
        yield labels


def start_cluster_with_host_names(start_cluster, tmp_path, node_count):
    """Each peer_address is NAME.example.test, which the DNS server on 127.0.0.1 resolves."""
    resolver_path = tmp_path / "resolv.conf"
    resolver_path.write_text("nameserver 127.0.0.1\n")
    script = f'mount --bind {resolver_path} /etc/resolv.conf && exec "$@"'
    command_prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
    cluster = start_cluster(
        node_count, memory_budget_mib=256, command_prefix=command_prefix, host="127.0.0.1"
    )
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    cluster.run_dev("down")
    text = cluster.config_path.read_text()
    for node in cluster.nodes:
        port = node["port"] + 10
        text = text.replace(f"127.0.0.1:{port}", f"{node['name']}.example.test:{port}")
    cluster.config_path.write_text(text)
    cluster.run_dev("up")
    return cluster


@pytest.mark.parametrize("is_lookup_lost", [True, False], ids=["lookup_timeout", "control"])
def test_dns_timeout_of_lost_node_does_not_block_other_links(
    unanswered_labels, start_cluster, tmp_path, is_lookup_lost
):
    """west-1 is down and look-ups of its name time out. central-1 restarts, and must rejoin."""
    cluster = start_cluster_with_host_names(start_cluster, tmp_path, node_count=3)
    stop_node(cluster, 2, "KILL")
    if is_lookup_lost:
        unanswered_labels.add("west-1")
    time.sleep(5)
    assert cluster.try_execute(0, "INSERT INTO t VALUES (1)").sqlstate == SUCCESS
    restart_node(cluster, 1)
    assert poll_until(
        lambda: cluster.try_execute(0, "INSERT INTO t VALUES (2)").sqlstate == SUCCESS, 60
    ), f"{cluster.get_states()=}\n{read_log_tail(cluster, 1)}"


@pytest.mark.parametrize("is_lookup_lost", [True, False], ids=["lookup_timeout", "control"])
def test_dns_timeout_of_lost_site_does_not_leak_memory(
    unanswered_labels, start_cluster, tmp_path, is_lookup_lost
):
    """Both nodes of site east are down. The idle central-1 must grow by under 10 MiB in 60 s."""
    cluster = start_cluster_with_host_names(start_cluster, tmp_path, node_count=5)
    for node in (0, 1):
        stop_node(cluster, node, "KILL")
        if is_lookup_lost:
            unanswered_labels.add(cluster.nodes[node]["name"])
    time.sleep(10)
    rss_samples_mib = []
    for _ in range(7):
        rss_samples_mib.append(round(cluster.get_rss_mib(2)))
        time.sleep(10)
    assert rss_samples_mib[-1] - rss_samples_mib[0] < 10, f"{rss_samples_mib=}"


def test_peer_is_dialed_at_its_last_address_while_its_name_does_not_resolve(
    unanswered_labels, start_cluster, tmp_path
):
    """central-1 restarts from a file that has its numeric address. east-1 must dial it."""
    cluster = start_cluster_with_host_names(start_cluster, tmp_path, node_count=3)
    stop_node(cluster, 2, "KILL")
    unanswered_labels.add("central-1")
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace("central-1.example.test", "127.0.0.1"))
    restart_node(cluster, 1)
    assert poll_until(
        lambda: cluster.try_execute(0, "INSERT INTO t VALUES (1)").sqlstate == SUCCESS, 60
    ), f"{cluster.get_states()=}\n{read_log_tail(cluster, 0)}"
