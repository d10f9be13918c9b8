"""Each archiver pins the log that it needs, and no other."""

import contextlib

import pytest
from node_operations import (
    evict_closed_segments,
    get_data_directory,
    run_archiver,
    run_command,
    signal_until_exit,
)
from outcomes import poll_until
from sql_workloads import MEBIBYTE, create_wide_table, insert_wide_rows


@pytest.mark.parametrize("is_second_running", [True, False], ids=["two", "control_one"])
def test_log_is_kept_for_each_archiver(start_cluster, tmp_path, is_second_running):
    """An archiver that stopped seconds ago continues, although another one has kept running."""
    cluster = start_cluster(node_count=1, log_retention_size="1MiB")
    connection = create_wide_table(cluster)
    for name in ("first", "second"):
        run_command(cluster, "backup", "--directory", tmp_path / name)
    run_command(cluster, "archive", "--once", "--directory", tmp_path / "first")
    with contextlib.ExitStack() as stack:
        if is_second_running:
            stack.enter_context(run_archiver(cluster, tmp_path / "second"))
        insert_wide_rows(connection, range(600))
        poll_until(lambda: cluster.get_status(0)["first_retained_sequence_number"] > 1, 8)

    result = run_command(
        cluster, "archive", "--once", "--directory", tmp_path / "first", check=False
    )

    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("runs_archive", [True, False], ids=["failed", "control_no_archiver"])
def test_failed_archiver_does_not_prevent_log_eviction(start_cluster, tmp_path, runs_archive):
    cluster = start_cluster(node_count=1, log_retention_size="1MiB")
    connection = create_wide_table(cluster)
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    insert_wide_rows(connection, range(300))
    # As if the backup's pin had expired.
    signal_until_exit(cluster, 0)
    (get_data_directory(cluster, 0) / "log-pins").unlink()
    evict_closed_segments(cluster)
    if runs_archive:
        arguments = ("archive", "--directory", tmp_path / "backup")
        assert "take a new backup" in run_command(cluster, *arguments, check=False).stderr

    insert_wide_rows(cluster.open_connection(), range(300, 1900))

    def get_log_size_mib():
        return cluster.get_status(0)["log_byte_count"] // MEBIBYTE

    assert poll_until(lambda: get_log_size_mib() < 200, 15), f"{get_log_size_mib()=}"


def test_log_is_kept_for_the_first_archiver_of_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, memory_budget_mib=256, log_retention_size="1MiB")
    connection = create_wide_table(cluster)
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    insert_wide_rows(connection, range(600))

    run_command(cluster, "archive", "--once", "--directory", tmp_path / "backup")

    assert poll_until(lambda: cluster.get_status(0)["first_retained_sequence_number"] > 1, 60)
