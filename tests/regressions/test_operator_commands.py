"""Administrative commands succeed beside schema changes, and after interrupted attempts."""

import subprocess
import urllib.request

from cluster import BINARY_DIRECTORY
from disk_damage import invert_table_file_byte
from node_operations import get_log_path, run_command, stop_node, wait_until_synced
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


def read_metric(cluster, node, name):
    url = "http://{host}:{http_port}/metrics".format(**cluster.nodes[node])
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=10) as response:
        lines = response.read().decode().splitlines()
    return sum(float(line.split()[1]) for line in lines if line.startswith(f"{name} "))


def test_read_error_of_verify_is_no_checksum_mismatch(start_cluster):
    """Node 2 is down, so the damaged node 1 does not restart before it has sent its result."""
    cluster = start_cluster(memory_budget_mib=256)
    load_keyed_rows(cluster, 8)
    cluster.run_dev("down")
    invert_table_file_byte(cluster, 1)
    cluster.run_dev("up")
    stop_node(cluster, 2)
    assert wait_until_synced(cluster, [0, 1]), cluster.get_states()

    assert run_command(cluster, "verify", check=False).returncode == 1

    names = ["quorate_checksum_failures_total", "quorate_checksum_mismatches_total"]
    assert poll_until(lambda: any(read_metric(cluster, 0, name) for name in names), 30)
    assert [read_metric(cluster, 0, name) for name in names] == [1, 0]
    assert "checksums differ" not in get_log_path(cluster, 0).read_text()
