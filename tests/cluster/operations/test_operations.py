"""The procedures of docs/operations.md that change a running cluster, under load."""

import shutil
import signal
import socket
import ssl
import struct

import pytest
from cluster import run_program, wait_until


def get_weights(node):
    return {member["name"]: member["weight"] for member in node.get_status()["nodes"]}


def fetch_sql_certificate(node):
    context = ssl.create_default_context(cafile=node.cluster.directory / "credentials/ca.crt")
    with socket.create_connection((node.host, node.sql_port)) as connection:
        connection.sendall(struct.pack("!ii", 8, 80877103))
        assert connection.recv(1) == b"S"
        with context.wrap_socket(connection, server_hostname=node.host) as secured:
            return secured.getpeercert(binary_form=True)


@pytest.mark.sanitizer
def test_rolling_restart_abandons_no_commit(cluster):
    benchmark = cluster.start_benchmark(duration=8, transaction_timeout=100)
    for node in cluster.nodes:
        node.stop_process()
        cluster.start_nodes([node])
        benchmark.wait_for_progress()
    # An increment can cross the closing of its idle connection; no commit may end in 08007.
    for reason in benchmark.collect_report()["failure_reasons"]:
        assert reason == "connection lost" or reason.startswith("57P01")
    cluster.verify_data()


@pytest.mark.sanitizer
def test_add_and_remove_nodes(cluster):
    benchmark = cluster.start_benchmark(duration=8)
    original_nodes = list(cluster.nodes)
    added = cluster.define_node("west")
    cluster.write_configuration()
    result = cluster.run_command("node", "add", "--node", added.name, check=False)
    assert result.returncode == 1 and "start the new node first" in result.stderr
    cluster.start_nodes([added], state="uninitialized")
    cluster.run_command("node", "add", "--node", added.name)
    assert get_weights(cluster.find_sequencer()) == {node.name: 1 for node in cluster.nodes}
    benchmark.collect_report()
    cluster.verify_data()

    removed = cluster.find_sequencer()
    cluster.nodes.remove(removed)
    cluster.write_configuration()
    benchmark = cluster.start_benchmark("--skip-load")
    cluster.nodes.append(removed)
    cluster.write_configuration()
    cluster.run_command("node", "remove", "--node", removed.name)
    removed.stop_process()
    cluster.nodes.remove(removed)
    cluster.write_configuration()
    benchmark.collect_report()

    # Two of the three remaining nodes are a quorum, which two of four were not.
    next(node for node in original_nodes if node is not removed).kill_process()
    cluster.find_sequencer().execute_sql("INSERT INTO markers VALUES (1)")


@pytest.mark.sanitizer
def test_removed_node_is_refused_until_it_is_added_again(cluster):
    removed = cluster.find_follower()
    others = [node for node in cluster.nodes if node is not removed]
    others[0].execute_sql("CREATE TABLE t (k int)")
    cluster.run_command("node", "remove", "--node", removed.name)
    others[0].execute_sql("INSERT INTO t VALUES (7)")

    def is_refused():
        links = removed.get_status()["links"]
        return all("is not in the configuration" in link["last_error"] for link in links)

    wait_until(is_refused, "the other nodes refuse the removed node's certificate")
    removed.wait_for_state("non_primary")
    # A link that stayed in the metrics would raise an alert for ever.
    wait_until(
        lambda: all(removed.name not in node.fetch_http("/metrics")[1] for node in others),
        "the other nodes have no link to the removed node",
    )
    removed.stop_process()
    cluster.start_nodes(state="non_primary")
    wait_until(is_refused, "the other nodes refuse the restarted node")
    cluster.run_command("node", "add", "--node", removed.name)
    removed.wait_for_state("synced")
    assert removed.execute_sql("SELECT k FROM t") == [(7,)]
    cluster.verify_data()


def test_weight_changes_only_by_command(cluster):
    benchmark = cluster.start_benchmark(duration=6)
    heavy = cluster.nodes[2]
    heavy.settings["weight"] = 3
    cluster.write_configuration()
    heavy.stop_process()
    result = cluster.run_command("node", "update", "--node", heavy.name, check=False)
    assert result.returncode == 1 and "would not be a quorum" in result.stderr
    cluster.start_nodes([heavy])
    assert get_weights(heavy)[heavy.name] == 1
    assert f"node {heavy.name} has weight 1" in cluster.run_command("status").stderr
    cluster.run_command("node", "update", "--node", heavy.name)
    benchmark.collect_report()
    assert get_weights(heavy)[heavy.name] == 3
    heavy.kill_process()
    cluster.nodes[0].wait_for_state("non_primary")


def test_change_peer_address(cluster):
    benchmark = cluster.start_benchmark(duration=6)
    moved = cluster.find_follower()
    moved.stop_process()
    moved.peer_port += 100
    cluster.write_configuration()
    cluster.run_command("node", "update", "--node", moved.name)
    cluster.start_nodes([moved])
    benchmark.collect_report()
    cluster.verify_data()


def test_replace_disk(cluster):
    benchmark = cluster.start_benchmark(duration=6)
    node = cluster.find_sequencer()
    old_incarnation = node.get_status()["incarnation"]
    node.kill_process()
    shutil.rmtree(node.data_directory)
    cluster.start_nodes([node])
    assert node.get_status()["incarnation"] != old_incarnation
    benchmark.collect_report()
    cluster.verify_data()


def test_damaged_storage_is_quarantined_and_rebuilt(cluster):
    cluster.nodes[0].execute_sql("CREATE TABLE t (k int); INSERT INTO t VALUES (7)")
    node = cluster.find_follower()
    node.execute_sql("SELECT k FROM t")
    node.stop_process()
    for path in node.data_directory.glob("storage/**/*.table"):
        path.write_bytes(b"damaged")
    cluster.start_nodes([node])
    assert len(list(node.data_directory.glob("quarantine-*-storage"))) == 1
    assert node.execute_sql("SELECT k FROM t") == [(7,)]
    cluster.verify_data()


@pytest.mark.parametrize("method", ["command", "signal"])
def test_certificates_reload_without_restart(cluster, method):
    benchmark = cluster.start_benchmark(duration=3)
    node = cluster.nodes[0]
    old_certificate = fetch_sql_certificate(node)
    certificate_path = cluster.directory / f"credentials/node-{node.name}.crt"
    certificate_path.write_text("not a certificate")
    result = cluster.run_command("certs", "reload", check=False)
    assert result.returncode == 1 and certificate_path.name in result.stdout
    assert fetch_sql_certificate(node) == old_certificate

    certificate_path.unlink()
    certificate_path.with_suffix(".key").unlink()
    cluster.run_command("certs", "create")
    if method == "command":
        cluster.run_command("certs", "reload")
    else:
        node.send_signal(signal.SIGHUP)
    wait_until(lambda: fetch_sql_certificate(node) != old_certificate, "the certificate changes")
    assert benchmark.collect_report()["lost_connection_count"] == 0


def test_commands_need_this_clusters_administrator_certificate(cluster, create_cluster):
    other = create_cluster()
    for name in ("admin.crt", "admin.key", "ca.crt"):
        shutil.copy(other.directory / "credentials" / name, cluster.directory / "credentials")
    result = cluster.run_command("status", check=False)
    assert result.returncode == 1 and result.stdout.count("unreachable") == 3


@pytest.mark.sanitizer
@pytest.mark.parametrize("verify_interval", ["0s", "1s"])
def test_diverged_node_is_found_and_repaired(create_cluster, verify_interval):
    cluster = create_cluster(settings={"verify_interval": verify_interval}).initialize_cluster()
    cluster.nodes[0].execute_sql("CREATE TABLE t (k int); INSERT INTO t VALUES (7)")
    node = cluster.find_follower()
    node.execute_sql("SELECT k FROM t")
    node.stop_process()
    run_program("insert_stray_row", node.data_directory / "storage")
    node.start_process()
    if verify_interval == "0s":
        node.wait_for_state("synced")
        result = cluster.run_command("verify", check=False)
        assert result.returncode == 1, result.stdout
    wait_until(lambda: list(node.data_directory.glob("quarantine-*-storage")), "the node restarts")
    assert "diverged from the majority" in node.read_log()
    cluster.verify_data()
    assert node.execute_sql("SELECT k FROM t") == [(7,)]
    assert cluster.find_sequencer().get_metrics()["quorate_checksum_mismatches_total"] >= 1
