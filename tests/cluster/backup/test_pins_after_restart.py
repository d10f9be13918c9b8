"""The log that continues a backup is kept for an hour, also if the node restarts."""

import pytest
from node_operations import run_command
from outcomes import poll_until
from sql_workloads import create_wide_table, insert_wide_rows


@pytest.mark.known_bug("the log pins of backups are kept only in memory", strict=False)
def test_archive_continues_backup_after_restart(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, log_retention_size="1MiB")
    connection = create_wide_table(cluster)
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    insert_wide_rows(connection, range(600))
    # The stop flushes the storage, after which only a pin prevents the eviction.
    cluster.run_dev("down")
    cluster.run_dev("up")
    poll_until(lambda: cluster.get_status(0)["first_retained_sequence_number"] > 1, 10)

    arguments = ["archive", "--once", "--directory", tmp_path / "backup"]
    result = run_command(cluster, *arguments, check=False)

    assert result.returncode == 0, result.stderr
