import os
import random
import threading
import time

import pytest
from cluster import wait_until
from list_append import SCALE
from volume import ClusterOnVolumes, Volume


@pytest.mark.skipif(os.geteuid() != 0, reason="loop devices need root")
def test_power_loss_discards_unsynced_writes_and_keeps_synced_ones(tmp_path):
    volume = Volume(tmp_path / "disk")
    path = volume.mount_point / "file"
    try:
        with path.open("wb", buffering=0) as file:
            file.write(b"a" * 65536)
            os.fsync(file.fileno())
            file.write(b"b" * 65536)
        volume.lose_power(random.Random(1))
        contents = path.read_bytes()
    finally:
        volume.remove_volume()
    assert contents.count(b"a") == 65536
    assert contents.count(b"b") < 65536


def test_total_power_loss_keeps_every_acknowledged_commit(cluster, faults, clients):
    generator = faults.generator
    for _ in range(4 * SCALE):
        # Some losses strike during a view change, or while a node catches up.
        target_node = generator.choice(
            [None, cluster.find_sequencer(), generator.choice(cluster.nodes)]
        )
        if target_node:
            faults.cut_power([target_node])
            if generator.random() < 0.5:
                time.sleep(1)
                faults.restart_nodes([target_node])
        time.sleep(generator.uniform(0.1, 0.8))
        faults.cut_power(cluster.nodes)
        # Any quorum must do, with whichever nodes held the last commits still absent.
        order = generator.sample(cluster.nodes, 5)
        faults.restart_nodes(order[:3])
        clients.wait_for_commits(order[:3])
        faults.restart_nodes(order[3:])
        clients.wait_for_commits()
    clients.check_history()


def test_stale_nodes_wait_for_a_quorum_and_catch_up_incrementally(cluster, faults, clients):
    stale_nodes = cluster.list_site_nodes("east")
    for node in stale_nodes:
        faults.cut_power([node])
        clients.wait_for_commits(cluster.list_other_nodes(*stale_nodes))
    faults.cut_power(cluster.nodes)
    faults.restart_nodes(stale_nodes)
    with faults.record_quorum_loss("power loss", stale_nodes):
        time.sleep(4)
        assert [node.get_status()["state"] for node in stale_nodes].count("synced") == 0
    faults.restart_nodes(cluster.list_other_nodes(*stale_nodes))
    clients.check_history()
    for node in stale_nodes:
        assert node.get_status()["last_transfer"]["kind"] == "incremental"


@pytest.mark.parametrize("disk_fault", ["wiped", "rolled back", "copied"])
def test_a_node_that_forgot_a_commit_cannot_outvote_it(cluster, faults, clients, disk_fault):
    stale_nodes = cluster.list_site_nodes("east")
    target_node = cluster.get_node("west-1")
    volume = target_node.volume
    # The stale nodes must have recorded the target node's progress past its saved disk.
    faults.kill_nodes([target_node])
    volume.save_disk()
    faults.restart_nodes([target_node])
    clients.wait_for_commits()
    time.sleep(5)
    faults.cut_power(stale_nodes)
    clients.wait_for_commits(cluster.list_other_nodes(*stale_nodes))
    faults.cut_power(cluster.nodes)
    if disk_fault == "wiped":
        volume.wipe_disk()
    else:
        volume.restore_disk()
    if disk_fault == "copied":
        volume.replace_files_with_copies()
    minority = [*stale_nodes, target_node]
    faults.restart_nodes(minority)
    with faults.record_quorum_loss(disk_fault, minority):
        time.sleep(6)
    faults.restart_nodes(cluster.list_site_nodes("central"))
    clients.check_history()


def test_a_cluster_whose_directories_are_all_copies_restarts(cluster, faults, clients):
    faults.kill_nodes(cluster.nodes)
    for node in cluster.nodes:
        node.volume.replace_files_with_copies()
    faults.restart_nodes(cluster.nodes)
    clients.check_history()


def test_each_truncated_file_leads_to_recovery_or_an_error_that_names_it(cluster, faults, clients):
    node = cluster.get_node("west-1")
    volume = node.volume
    node.stop_process()
    volume.save_disk()
    paths = [path for path in sorted(node.data_directory.rglob("*")) if path.is_file()]
    assert any(path.suffix == ".segment" and path.stat().st_size for path in paths), paths
    for path in paths:
        if path.stat().st_size == 0:
            continue
        path.write_bytes(b"")
        log_size = len(node.read_log())
        faults.restart_nodes([node])
        wait_until(
            lambda: not node.is_running() or node.get_status()["state"] == "synced",
            f"the node with an empty {path} exits or is synced",
        )
        if node.is_running():
            clients.wait_for_commits([node])
            node.kill_process()
        else:
            assert node.wait_for_exit() > 0
            assert path.name in node.read_log()[log_size:]
        volume.restore_disk()
    faults.restart_nodes([node])
    clients.check_history()


@pytest.mark.parametrize("role", ["sequencer", "follower"])
def test_a_hung_disk_stops_only_its_own_node(cluster, faults, clients, role):
    for _ in range(SCALE):
        node = cluster.find_sequencer() if role == "sequencer" else cluster.find_follower()
        with faults.freeze_disk(node):
            wait_until(lambda node=node: node.fetch_http("/ready")[0] == 503, "it is not ready")
            clients.wait_for_commits(cluster.list_other_nodes(node))
        clients.wait_for_commits()
    clients.check_history()


@pytest.mark.skipif(os.geteuid() != 0, reason="loop devices need root")
def test_a_single_node_waits_for_its_stalled_disk(tmp_path):
    with ClusterOnVolumes(tmp_path, 1) as cluster:
        node = cluster.initialize_cluster().nodes[0]
        node.execute_sql("CREATE TABLE items (id integer)")
        # A member of a larger cluster refuses work after 2.7 s.
        timer = threading.Timer(3.5, node.volume.set_frozen, [False])
        node.volume.set_frozen(True)
        timer.start()
        try:
            node.execute_sql("INSERT INTO items VALUES (1)")
        finally:
            timer.join()
        assert node.execute_sql("SELECT id FROM items") == [(1,)]


def test_a_disk_that_keeps_stalling_never_stops_the_others(cluster, faults, clients):
    node = cluster.find_follower()
    for _ in range(8 * SCALE):
        with faults.freeze_disk(node):
            clients.wait_for_commits(cluster.list_other_nodes(node))
            time.sleep(faults.generator.uniform(0, 1.5))
        time.sleep(0.1)
    clients.check_history()


@pytest.mark.parametrize("free_byte_count", [1 << 16, 100 << 20])
def test_a_node_with_a_full_disk_withdraws_and_returns(cluster, clients, free_byte_count):
    node = cluster.find_sequencer()
    with node.volume.fill_disk(free_byte_count):
        wait_until(lambda: node.fetch_http("/ready")[0] != 200, "the node is not ready")
        clients.wait_for_commits(cluster.list_other_nodes(node))
    clients.check_history()
