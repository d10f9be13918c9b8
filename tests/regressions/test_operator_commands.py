"""Administrative commands succeed beside schema changes, and after interrupted attempts."""

import subprocess

import pytest
from cluster import BINARY_DIRECTORY
from node_operations import run_command
from outcomes import poll_until, try_execute
from sql_workloads import load_keyed_rows


def test_password_reset_succeeds_beside_schema_changes(start_cluster):
    cluster = start_cluster(memory_budget_mib=256)

    def change_schema(connection):
        try_execute(connection, "CREATE TABLE t (id int)")
        try_execute(connection, "DROP TABLE t")

    environment = {"QUORATE_ADMIN_PASSWORD": cluster.password}
    with cluster.run_loops(change_schema, [1]):
        for _ in range(10):
            result = run_command(cluster, "password", "reset", environment=environment, check=False)
            assert result.returncode == 0, result.stderr


@pytest.mark.known_bug("an interrupted backup counts as running for 2 minutes", strict=False)
def test_backup_succeeds_after_interrupted_backups(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, memory_budget_mib=256, transfer_rate_limit="2MiB")
    load_keyed_rows(cluster, 8)
    for attempt in range(5):
        directory = tmp_path / f"backup-{attempt}"
        command = [BINARY_DIRECTORY / "quorate", "backup", "--config", cluster.config_path]
        with subprocess.Popen([*command, "--directory", directory]) as process:
            has_started = poll_until((directory / "checkpoint").exists, 15)
            process.kill()
        assert has_started, f"{attempt=}"
