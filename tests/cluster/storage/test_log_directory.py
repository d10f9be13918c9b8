"""A log on its own disk: either disk can be lost, rolled back, exchanged or full."""

import shutil
import signal
import subprocess

import pytest
from dev_cluster import require_root
from disk_damage import roll_back_in_place
from node_operations import (
    get_data_directory,
    read_log_tail,
    run_command,
    signal_until_exit,
    start_node,
    wait_for_state,
    wait_until_synced,
)
from outcomes import SUCCESS, poll_until
from sql_workloads import select_ids


def get_log_directory(cluster, node):
    return cluster.directory / f"log-disk-{node}"


def add_log_directory(cluster, node):
    line = f'data_directory = "data/{cluster.nodes[node]["name"]}"\n'
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace(line, f'{line}log_directory = "log-disk-{node}"\n'))


def read_start_error(cluster, node):
    result = run_command(cluster, "start", "--node", cluster.nodes[node]["name"], check=False)
    assert result.returncode == 1
    return result.stderr


def run_suggested_move(cluster, node):
    command = read_start_error(cluster, node).split("move the log: ")[1]
    subprocess.run(command, shell=True, check=True)


def start_with_log_directory(start_cluster, node_count):
    """Gives node 0 a log_directory. Row 1 is only in the logs."""
    cluster = start_cluster(node_count=node_count)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    signal_until_exit(cluster, 0, signal.SIGKILL)
    add_log_directory(cluster, 0)
    run_suggested_move(cluster, 0)
    cluster.run_dev("up")
    return cluster


def test_key_can_be_added_and_removed(start_cluster):
    cluster = start_with_log_directory(start_cluster, 1)
    assert not (get_data_directory(cluster, 0) / "log").exists()
    cluster.execute_setup("INSERT INTO t VALUES (2)")
    signal_until_exit(cluster, 0, signal.SIGKILL)
    cluster.config_path.write_text(cluster.config_path.read_text().replace("log_directory", "#"))
    assert "move the log" in read_start_error(cluster, 0)
    # Like a move between disks, this changes the files' identities.
    shutil.copytree(get_log_directory(cluster, 0) / "log", get_data_directory(cluster, 0) / "log")
    assert "move the log" in read_start_error(cluster, 0)
    shutil.rmtree(get_log_directory(cluster, 0))
    cluster.run_dev("up")
    assert select_ids(cluster, 0) == [1, 2]


@pytest.mark.parametrize("is_rolled_back", [False, True], ids=["replaced", "rolled_back"])
@pytest.mark.parametrize("get_directory", [get_log_directory, get_data_directory])
def test_vote_depends_only_on_the_log_disk(start_cluster, tmp_path, get_directory, is_rolled_back):
    cluster = start_with_log_directory(start_cluster, 3)
    directory = get_directory(cluster, 0)
    signal_until_exit(cluster, 0)
    shutil.copytree(directory, tmp_path / "snapshot")
    cluster.run_dev("up")
    cluster.execute_setup("INSERT INTO t VALUES (2)")
    incarnation = cluster.get_status(0)["incarnation"]
    # A clean stop would flush row 2 to the storage.
    signal_until_exit(cluster, 0, signal.SIGKILL)
    if is_rolled_back:
        roll_back_in_place(directory, tmp_path / "snapshot")
    else:
        shutil.rmtree(directory)

    cluster.run_dev("up")

    assert select_ids(cluster, 0) == [1, 2]
    keeps_vote = cluster.get_status(0)["incarnation"] == incarnation
    assert keeps_vote == (get_directory is get_data_directory)


@pytest.mark.parametrize(
    ("get_directory", "name"), [(get_log_directory, "log"), (get_data_directory, "data directory")]
)
def test_disk_that_returns_after_its_replacement_is_refused(start_cluster, get_directory, name):
    cluster = start_with_log_directory(start_cluster, 3)
    directory = get_directory(cluster, 0)
    signal_until_exit(cluster, 0)
    unmounted_directory = directory.rename(cluster.directory / "unmounted")
    shutil.rmtree(get_log_directory(cluster, 0), ignore_errors=True)
    cluster.run_dev("up")
    signal_until_exit(cluster, 0)
    shutil.rmtree(directory)
    unmounted_directory.rename(directory)
    assert f"the {name} is outdated" in read_start_error(cluster, 0)


def test_damaged_identity_of_log_directory_is_rewritten(start_cluster):
    cluster = start_with_log_directory(start_cluster, 1)
    signal_until_exit(cluster, 0)
    (get_log_directory(cluster, 0) / "identity").write_bytes(bytes(512))
    cluster.run_dev("up")
    assert select_ids(cluster, 0) == [1]


def test_node_with_damaged_log_id_rejoins(start_cluster):
    cluster = start_with_log_directory(start_cluster, 3)
    signal_until_exit(cluster, 0)
    path = get_log_directory(cluster, 0) / "log" / "id"
    path.write_bytes(bytes(path.stat().st_size))
    cluster.run_dev("up")
    assert select_ids(cluster, 0) == [1]


def test_only_node_refuses_to_start_without_its_log_disk(start_cluster):
    cluster = start_with_log_directory(start_cluster, 1)
    directory = get_log_directory(cluster, 0)
    signal_until_exit(cluster, 0)
    shutil.rmtree(directory)
    assert "is missing or empty" in read_start_error(cluster, 0)
    run_command(cluster, "recover", "--node", cluster.nodes[0]["name"], "--confirm", "dev")
    cluster.run_dev("up")
    assert select_ids(cluster, 0) == [1]


def test_only_node_refuses_to_start_without_manifests_and_segments(start_cluster):
    cluster = start_with_log_directory(start_cluster, 1)
    log_path = get_log_directory(cluster, 0) / "log"
    signal_until_exit(cluster, 0)
    for path in [*log_path.glob("manifest-*"), *log_path.glob("*.segment")]:
        path.unlink()
    assert "is missing or empty" in read_start_error(cluster, 0)
    run_command(cluster, "recover", "--node", cluster.nodes[0]["name"], "--confirm", "dev")
    cluster.run_dev("up")
    assert select_ids(cluster, 0) == [1]


def test_restore_requires_an_empty_log_directory(start_cluster, tmp_path):
    cluster = start_with_log_directory(start_cluster, 1)
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    cluster.execute_setup("INSERT INTO t VALUES (2)")
    signal_until_exit(cluster, 0)
    shutil.rmtree(get_data_directory(cluster, 0))
    arguments = ["restore", "--node", cluster.nodes[0]["name"], "--directory", tmp_path / "backup"]
    assert "or log_directory=" in run_command(cluster, *arguments, check=False).stderr
    shutil.rmtree(get_log_directory(cluster, 0))
    run_command(cluster, *arguments)
    cluster.run_dev("up")
    assert select_ids(cluster, 0) == [1]


def test_log_directory_must_not_overlap_a_data_directory(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    config_path = tmp_path / "overlap.toml"
    data_path = f"data/{cluster.nodes[0]['name']}"
    for path in ("data", data_path, f"{data_path}/temporary"):
        config_path.write_text(f'{cluster.config_path.read_text()}log_directory = "{path}"\n')
        result = cluster.run_quorate("config", "check", "--config", config_path, check=False)
        assert "overlaps a directory" in result.stderr


@pytest.mark.parametrize("get_directory", [get_log_directory, get_data_directory])
def test_inserts_are_refused_while_either_disk_is_nearly_full(start_cluster, get_directory):
    require_root()
    cluster = start_cluster(node_count=1)
    cluster.run_dev("down")
    shutil.rmtree(get_data_directory(cluster, 0))
    add_log_directory(cluster, 0)
    directory = get_directory(cluster, 0)
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", directory], check=True)
    cluster.cleanup_stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
    cluster.run_dev("up")
    cluster.execute_setup("CREATE TABLE t (id int)")

    def insert_row():
        return cluster.try_execute(0, "INSERT INTO t VALUES (1)").sqlstate

    (directory / "filler").write_bytes(bytes(50 << 20))
    assert poll_until(lambda: insert_row() == "53100", 30)
    (directory / "filler").unlink()
    assert poll_until(lambda: insert_row() == SUCCESS, 30)


def test_log_is_accepted_after_starts_without_its_disk(start_cluster):
    """Without a quorum, the empty log that replaces it receives no entry."""
    cluster = start_with_log_directory(start_cluster, 3)
    cluster.run_dev("down")
    directory = get_log_directory(cluster, 0)
    unmounted_directory = directory.rename(cluster.directory / "unmounted")
    for _ in range(2):
        shutil.rmtree(directory, ignore_errors=True)
        start_node(cluster, 0)
        assert wait_for_state(cluster, 0, "non_primary")
        signal_until_exit(cluster, 0)
    shutil.rmtree(directory)
    unmounted_directory.rename(directory)
    for node in range(3):
        start_node(cluster, node)
    assert wait_until_synced(cluster, range(3)), read_log_tail(cluster, 0)
    assert cluster.try_execute(0, "TABLE t").rows == [(1,)]
