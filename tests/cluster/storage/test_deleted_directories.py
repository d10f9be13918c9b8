"""Nothing reports data as saved in a file that a later start would not find."""

import os
import shutil

import pytest
from node_operations import (
    get_data_directory,
    get_log_path,
    restore_backup,
    run_archiver,
    run_command,
    stop_node,
    wait_for_state,
    wait_until_synced,
)
from outcomes import SUCCESS
from sql_workloads import select_ids

ERROR_TEXT = "was deleted, moved or replaced"


def remove_path(path):
    if path.is_dir():
        # A running node may add a file meanwhile.
        while path.exists():
            shutil.rmtree(path, ignore_errors=True)
    else:
        path.unlink()


def move_path(path):
    path.rename(path.with_name("moved"))


def truncate_log(data_directory):
    for path in (data_directory / "log").iterdir():
        os.truncate(path, 0)


@pytest.mark.parametrize("destroy_files", [remove_path, truncate_log])
def test_node_without_its_files_acknowledges_no_commit(start_cluster, destroy_files):
    cluster = start_cluster()
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    stop_node(cluster, 2)
    assert wait_until_synced(cluster, [0, 1])
    destroy_files(get_data_directory(cluster, 1))
    assert cluster.try_execute(0, "INSERT INTO t VALUES (1)").sqlstate != SUCCESS
    assert wait_for_state(cluster, 1, "exited")


@pytest.mark.parametrize("name", ["", "log", "storage"])
def test_node_stops_when_its_directory_is_moved(start_cluster, name):
    cluster = start_cluster(node_count=1)
    move_path(get_data_directory(cluster, 0) / name)
    assert wait_for_state(cluster, 0, "exited")
    assert ERROR_TEXT in get_log_path(cluster, 0).read_text()


def test_node_stops_when_a_closed_segment_with_unflushed_entries_is_deleted(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=8192)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE t (body text)")
    log_directory = get_data_directory(cluster, 0) / "log"
    active_segment = max(log_directory.glob("*.segment"))
    row_count = 0
    while sum(path > active_segment for path in log_directory.glob("*.segment")) < 2:
        row_count += connection.execute("INSERT INTO t VALUES (repeat('x', 500000))").rowcount
    active_segment.unlink()
    assert wait_for_state(cluster, 0, "exited")
    assert active_segment.name in get_log_path(cluster, 0).read_text()

    run_command(cluster, "recover", "--node", "east-1", "--confirm", "dev")
    cluster.run_dev("up")
    assert cluster.try_execute(0, "SELECT count(*) FROM t").rows == [(row_count,)]


@pytest.mark.parametrize("name", ["", "log", "storage"])
def test_verify_fails_after_a_directory_is_deleted(start_cluster, name):
    cluster = start_cluster(node_count=1)
    run_command(cluster, "verify")
    remove_path(get_data_directory(cluster, 0) / name)
    assert run_command(cluster, "verify", check=False).returncode == 1


@pytest.mark.parametrize(
    ("change_path", "name"), [(remove_path, ""), (move_path, ""), (remove_path, "checkpoint")]
)
def test_archiver_exits_when_its_backup_is_gone(start_cluster, tmp_path, change_path, name):
    cluster = start_cluster(node_count=1)
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    with run_archiver(cluster, tmp_path / "backup") as process:
        change_path(tmp_path / "backup" / name)
        assert process.wait(30) == 1


def test_url_is_refused_as_a_directory(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=1)
    monkeypatch.chdir(tmp_path)
    for command in (["backup"], ["archive"], ["restore", "--node", cluster.nodes[0]["name"]]):
        result = run_command(cluster, *command, "--directory", "s3://bucket/x", check=False)
        assert result.returncode != 0 and "not the URL" in result.stderr
    assert not (tmp_path / "s3:").exists()

    text = cluster.config_path.read_text().replace('data_directory = "', 'data_directory = "s3://')
    (tmp_path / "url.toml").write_text(text)
    result = cluster.run_quorate("config", "check", "--config", "url.toml", check=False)
    assert result.returncode == 1 and "not a URL" in result.stderr


def test_backup_accepts_the_root_of_a_new_file_system(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup("CREATE TABLE t AS SELECT 1 AS id")
    (tmp_path / "backup/lost+found").mkdir(parents=True)
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    result = run_command(cluster, "backup", "--directory", tmp_path / "backup", check=False)
    assert "is not empty" in result.stderr
    restore_backup(cluster, tmp_path / "backup")
    assert select_ids(cluster, 0) == [1]
