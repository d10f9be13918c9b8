"""A successful backup from a node of an earlier release can be restored."""

import shutil

import pytest
from disk_damage import flip_bit, invert_table_file_byte
from node_operations import get_data_directory, run_command
from release_upgrades import start_release, start_stopped_nodes
from sql_workloads import load_keyed_rows


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged_block", "control"])
def test_backup_from_second_release_can_be_restored(start_cluster, tmp_path, is_damaged):
    cluster = start_release(start_cluster, 2, node_count=1)
    load_keyed_rows(cluster, 5)
    cluster.run_dev("down")
    if is_damaged:
        invert_table_file_byte(cluster, 0)
    start_stopped_nodes(cluster, 2)
    check_backup_fails_or_restores(cluster, tmp_path, is_damaged)


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged_manifest", "control"])
def test_backup_from_first_release_can_be_restored(start_cluster, tmp_path, is_damaged):
    """The running node does not read its MANIFEST again, and copies it to the checkpoint."""
    cluster = start_release(start_cluster, 1, node_count=1)
    load_keyed_rows(cluster, 5)
    [path] = (get_data_directory(cluster, 0) / "storage").rglob("MANIFEST-*")
    if is_damaged:
        flip_bit(path, path.stat().st_size // 2)
    check_backup_fails_or_restores(cluster, tmp_path, is_damaged)


def check_backup_fails_or_restores(cluster, tmp_path, is_damaged):
    arguments = ["--node", cluster.nodes[0]["name"], "--directory", tmp_path / "backup"]

    backup = run_command(cluster, "backup", *arguments, check=not is_damaged)

    if backup.returncode == 0:
        cluster.run_dev("down")
        shutil.rmtree(cluster.directory / "data")
        restore = run_command(cluster, "restore", *arguments, check=False)
        assert restore.returncode == 0, f"{backup.stdout=}, {restore.stderr=}"
