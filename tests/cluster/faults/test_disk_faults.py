import os
import random
import subprocess
import threading
import time

import pytest
from cluster import Cluster, wait_until
from fault_cluster import SCALE
from volume import Volume

pytestmark = pytest.mark.resource_intensive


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


@pytest.mark.skipif(os.geteuid() != 0, reason="loop devices need root")
def test_power_loss_completes_while_another_namespace_holds_the_mount(tmp_path):
    volume = Volume(tmp_path / "disk")
    command = ["unshare", "--mount", "sh", "-c", "echo; read line"]
    try:
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
            assert holder.stdout.readline() == b"\n"
            volume.lose_power(random.Random(1))
        (volume.mount_point / "file").write_bytes(b"writable")
    finally:
        volume.remove_volume()


@pytest.mark.parametrize("node_count", [3, 4], ids=["three_confirmed", "four_unattended"])
def test_total_power_loss_keeps_every_acknowledged_commit(cluster, node_count):
    generator = cluster.generator
    for _ in range(4 * SCALE):
        # Some losses strike during a view change, or while a node catches up.
        target_node = generator.choice(
            [None, cluster.find_sequencer(), generator.choice(cluster.nodes)]
        )
        if target_node:
            cluster.cut_power([target_node])
            if generator.random() < 0.5:
                time.sleep(1)
                cluster.restart_nodes([target_node])
        time.sleep(generator.uniform(0.1, 0.8))
        cluster.cut_power(cluster.nodes)
        # Any quorum must do, with whichever nodes held the last commits still absent.
        order = generator.sample(cluster.nodes, 5)
        cluster.restart_nodes(order[:node_count])
        if node_count == 3:
            wait_until(
                lambda node=order[0]: node.get_status().get("quorum_wait"), "the bare quorum waits"
            )
            cluster.confirm_nodes(order[:3])
        cluster.wait_for_commits(order[:node_count])
        cluster.restart_nodes(order[node_count:])
        cluster.wait_for_commits()
    cluster.check_history()


@pytest.mark.sanitizer
def test_stale_nodes_wait_for_a_quorum_and_catch_up_incrementally(cluster):
    stale_nodes = cluster.list_site_nodes("east")
    for node in stale_nodes:
        cluster.cut_power([node])
        cluster.wait_for_commits(cluster.list_others(*stale_nodes))
    cluster.cut_power(cluster.nodes)
    cluster.restart_nodes(stale_nodes)
    with cluster.record_isolation(stale_nodes):
        time.sleep(4)
        assert [node.get_status()["state"] for node in stale_nodes].count("synced") == 0
        cluster.wait_until_not_ready(stale_nodes)
    cluster.restart_nodes(cluster.list_others(*stale_nodes))
    cluster.check_history()
    for node in stale_nodes:
        assert node.get_status()["last_transfer"]["kind"] == "incremental"


@pytest.mark.parametrize("loss", ["wiped", "rolled back", "copied"])
def test_a_node_that_forgot_a_commit_cannot_outvote_it(cluster, loss):
    stale_nodes = cluster.list_site_nodes("east")
    forgetful_node = cluster.get_node("west-1")
    volume = cluster.volumes[forgetful_node]
    # The stale nodes must have recorded the forgetful node's progress past its saved disk.
    cluster.kill_nodes([forgetful_node])
    volume.save_disk()
    cluster.restart_nodes([forgetful_node])
    cluster.wait_for_commits()
    time.sleep(5)
    cluster.cut_power(stale_nodes)
    cluster.wait_for_commits(cluster.list_others(*stale_nodes))
    cluster.cut_power(cluster.nodes)
    if loss == "wiped":
        volume.wipe_disk()
    else:
        volume.restore_disk()
    if loss == "copied":
        volume.replace_files_with_copies()
    minority = [*stale_nodes, forgetful_node]
    cluster.restart_nodes(minority)
    with cluster.record_isolation(minority):
        time.sleep(6)
        cluster.wait_until_not_ready(minority)
    cluster.restart_nodes(cluster.list_site_nodes("central"))
    cluster.check_history()


def test_a_cluster_whose_directories_are_all_copies_restarts(cluster):
    cluster.kill_nodes(cluster.nodes)
    for volume in cluster.volumes.values():
        volume.replace_files_with_copies()
    cluster.restart_nodes(cluster.nodes)
    cluster.check_history()


def test_each_truncated_file_leads_to_recovery_or_an_error_that_names_it(cluster):
    node = cluster.get_node("west-1")
    volume = cluster.volumes[node]
    node.stop_process()
    volume.save_disk()
    paths = [path for path in sorted(node.data_directory.rglob("*")) if path.is_file()]
    for path in paths:
        if path.stat().st_size == 0:
            continue
        path.write_bytes(b"")
        log_size = len(node.read_log())
        cluster.restart_nodes([node])
        wait_until(
            lambda: not node.is_running() or node.get_status()["state"] == "synced",
            f"the node with an empty {path} exits or is synced",
        )
        if node.is_running():
            cluster.wait_for_commits([node])
            node.kill_process()
        else:
            assert node.wait_for_exit() > 0
            assert path.name in node.read_log()[log_size:]
        volume.restore_disk()
    cluster.restart_nodes([node])
    cluster.check_history()


@pytest.mark.parametrize("role", ["sequencer", "follower"])
def test_a_hung_disk_stops_only_its_own_node(cluster, role):
    for _ in range(SCALE):
        node = cluster.find_sequencer() if role == "sequencer" else cluster.find_follower()
        with cluster.freeze_disk(node):
            wait_until(lambda node=node: node.fetch_http("/ready")[0] == 503, "it is not ready")
            cluster.wait_for_commits(cluster.list_others(node))
        cluster.wait_for_commits()
    cluster.check_history()


@pytest.mark.skipif(os.geteuid() != 0, reason="loop devices need root")
def test_a_single_node_waits_for_its_stalled_disk(tmp_path):
    cluster = Cluster(tmp_path, 1)
    node = cluster.nodes[0]
    volume = Volume(node.data_directory)
    try:
        with cluster:
            cluster.initialize_cluster()
            node.execute_sql("CREATE TABLE items (id integer)")
            # A member of a larger cluster refuses work after 2.7 s.
            timer = threading.Timer(3.5, volume.set_frozen, [False])
            volume.set_frozen(True)
            timer.start()
            try:
                node.execute_sql("INSERT INTO items VALUES (1)")
            finally:
                timer.join()
            assert node.execute_sql("SELECT id FROM items") == [(1,)]
    finally:
        volume.remove_volume()


def test_a_disk_that_keeps_stalling_never_stops_the_others(cluster):
    node = cluster.find_follower()
    for _ in range(8 * SCALE):
        with cluster.freeze_disk(node):
            cluster.wait_for_commits(cluster.list_others(node))
            time.sleep(cluster.generator.uniform(0, 1.5))
        time.sleep(0.1)
    cluster.check_history()


@pytest.mark.parametrize("free_byte_count", [1 << 16, 100 << 20])
def test_a_node_with_a_full_disk_withdraws_and_returns(cluster, free_byte_count):
    node = cluster.find_sequencer()
    with cluster.volumes[node].fill_disk(free_byte_count):
        wait_until(lambda: node.fetch_http("/ready")[0] != 200, "the node is not ready")
        cluster.wait_for_commits(cluster.list_others(node))
    cluster.check_history()
