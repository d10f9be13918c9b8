"""Snapshots and backups continue after an interruption, and share their donor's budget."""

import os
import re
import shutil
import signal
import subprocess
import time

import pytest
from cluster import BINARY_DIRECTORY, Cluster, wait_until
from disk_damage import flip_bit

MEBIBYTE = 1 << 20
DIGEST_QUERY = "SELECT id, md5(body) FROM bulk ORDER BY id"


@pytest.fixture
def create_loaded_cluster(tmp_path):
    """The table files have at most 8 MiB."""
    clusters = []

    def create_cluster(node_count, size_mib, rate_mib):
        settings = {"memory_budget": "256MiB", "log_retention_size": "1MiB"}
        cluster = Cluster(tmp_path, node_count, settings)
        clusters.append(cluster)
        with cluster.initialize_cluster().nodes[0].open_connection() as connection:
            connection.execute("CREATE TABLE bulk (id serial PRIMARY KEY, body bytea)")
            for _ in range(size_mib):
                rows = [os.urandom(MEBIBYTE // 16) for _ in range(16)]
                connection.execute("INSERT INTO bulk (body) SELECT unnest(%b::bytea[])", [rows])
        cluster.verify_data()
        for node in cluster.nodes:
            node.stop_process()
        cluster.settings["transfer_rate_limit"] = f"{rate_mib}MiB"
        cluster.write_configuration()
        return cluster

    yield create_cluster
    for cluster in clusters:
        cluster.close_cluster()


def measure_staged_size(node):
    return sum(path.stat().st_size for path in node.data_directory.glob("storage/staging/*.table"))


def list_checkpoints(cluster):
    return list(cluster.directory.glob("data/*/storage/*checkpoint*"))


def remove_data_directory(node):
    shutil.rmtree(node.data_directory)


def remove_storage(node):
    shutil.rmtree(node.data_directory / "storage")


def damage_storage(node):
    paths = node.data_directory.glob("storage/database-*/*.table")
    path = max(paths, key=lambda each: each.stat().st_size)
    flip_bit(path, 1000)
    (path.parent / "DAMAGED").write_text(f"{path}\n")


@pytest.mark.parametrize(
    ("lose_data", "restarted", "signal_number"),
    [
        (remove_data_directory, "joiner", signal.SIGKILL),
        (remove_data_directory, "donor", signal.SIGKILL),
        (remove_storage, "all", signal.SIGTERM),
        (damage_storage, "joiner", signal.SIGKILL),
    ],
)
def test_snapshot_resumes(create_loaded_cluster, lose_data, restarted, signal_number):
    cluster = create_loaded_cluster(node_count=3, size_mib=80, rate_mib=8)
    cluster.start_nodes()
    wait_until(
        lambda: all(
            node.get_status()["first_retained_sequence_number"] > 1 for node in cluster.nodes
        ),
        "every log has evicted its start",
    )
    joiner = cluster.nodes[2]
    joiner.stop_process()
    lose_data(joiner)
    joiner.start_process()
    wait_until(lambda: measure_staged_size(joiner) > 30 * MEBIBYTE, "a third is staged")
    donor = cluster.get_node(joiner.get_status()["last_transfer"]["donor"])
    nodes = {"joiner": [joiner], "donor": [donor], "all": cluster.nodes}[restarted]
    for node in nodes:
        node.send_signal(signal_number)
    for node in nodes:
        node.wait_for_exit()
    cluster.start_nodes(nodes)
    cluster.verify_data()

    transfer = joiner.get_status()["last_transfer"]
    assert (transfer["kind"], transfer["donor"]) == ("snapshot", donor.name)
    assert transfer["byte_count"] < (62 if joiner in nodes else 85) * MEBIBYTE
    wait_until(lambda: not list_checkpoints(cluster), "the donor releases its checkpoint")


def start_backup(cluster, directory):
    command = [BINARY_DIRECTORY / "quorate", "backup", "--config", cluster.configuration_path]
    return subprocess.Popen([*command, "--directory", directory], stderr=subprocess.PIPE, text=True)


def wait_for_progress(directory):
    """Waits until the progress file has changed three times, so that it covers some bytes."""
    path, versions = directory / "progress", set()
    wait_until(path.exists, "the backup begins")
    wait_until(lambda: versions.add(path.read_bytes()) or len(versions) > 3, "bytes are stored")


@pytest.mark.parametrize(
    ("fault", "is_resumed"),
    [("client", True), ("node", True), ("lost_checkpoint", False), ("damaged_prefix", False)],
)
def test_backup_resumes(create_loaded_cluster, tmp_path, fault, is_resumed):
    cluster = create_loaded_cluster(node_count=1, size_mib=32, rate_mib=6)
    cluster.start_nodes()
    node, directory = cluster.nodes[0], tmp_path / "backup"
    with start_backup(cluster, directory) as process:
        wait_for_progress(directory)
        if fault in ("client", "damaged_prefix"):
            process.kill()
        else:
            node.kill_process()
            assert "Run the command again to resume" in process.stderr.read()
    if fault == "lost_checkpoint":
        shutil.rmtree(*list_checkpoints(cluster))
    elif fault == "damaged_prefix":
        flip_bit(directory / "checkpoint", 100)
    restore = ("restore", "--node", node.name, "--directory", directory)
    assert "no complete backup" in cluster.run_command(*restore, check=False).stderr
    cluster.start_nodes()
    node.execute_sql("INSERT INTO bulk (body) VALUES ('between the two commands')")
    expected_rows = node.execute_sql(DIGEST_QUERY)

    result = cluster.run_command("backup", "--directory", directory)

    assert int(re.search(r"Resuming the backup .* at byte (\d+)", result.stdout)[1]) > 0
    assert ("Discarding the interrupted backup" in result.stdout) != is_resumed
    assert is_resumed or re.search(r"Copied \d+ of 3\d MB \(\d+%\)", result.stderr)
    wait_until(lambda: not list_checkpoints(cluster) or fault == "damaged_prefix", "the release")
    node.stop_process()
    remove_data_directory(node)
    cluster.run_command(*restore)
    cluster.start_nodes()
    assert node.execute_sql(DIGEST_QUERY) == expected_rows


def test_concurrent_backups_share_the_rate_limit(create_loaded_cluster, tmp_path):
    cluster = create_loaded_cluster(node_count=1, size_mib=16, rate_mib=8)
    cluster.start_nodes()
    start_time = time.monotonic()
    processes = [start_backup(cluster, tmp_path / f"backup-{index}") for index in range(3)]
    for process in processes:
        with process:
            assert process.wait(120) == 0, process.stderr.read()
    # The last chunk need not wait.
    assert time.monotonic() - start_time > (3 * 16 - 2) / 8
