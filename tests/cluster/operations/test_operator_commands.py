"""Administrative commands succeed beside schema changes, and after interrupted attempts."""

import shutil
import subprocess
import urllib.request

import pytest
from cluster import BINARY_DIRECTORY, get_release_directory
from disk_damage import invert_table_file_byte
from node_operations import (
    get_data_directory,
    get_log_path,
    run_command,
    signal_until_exit,
    start_node,
    stop_node,
    wait_for_state,
    wait_until_synced,
)
from outcomes import poll_until, try_execute
from sql_workloads import load_keyed_rows


# With many tables, reading the catalog takes longer than a competing schema change.
@pytest.mark.parametrize("table_count", [0, 2000])
def test_password_reset_succeeds_beside_schema_changes(start_cluster, table_count):
    cluster = start_cluster(memory_budget_mib=256)
    with cluster.open_connection(0) as connection:
        for index in range(0, table_count, 100):
            connection.execute(
                ";".join(f"CREATE TABLE t_{index + offset} (id int)" for offset in range(100))
            )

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


@pytest.mark.parametrize("trusts_nodes", [False, True], ids=["untrusted_nodes", "untrusted_admin"])
def test_recover_fails_while_running_nodes_cannot_be_asked(start_cluster, trusts_nodes):
    """Nodes 1 and 2 keep their quorum. The command has the credentials of a new authority."""
    cluster = start_cluster(memory_budget_mib=256)
    signal_until_exit(cluster, 0)
    directory = cluster.directory / "credentials"
    old_authority = (directory / "ca.crt").read_text()
    shutil.rmtree(directory)
    run_command(cluster, "certs", "create")
    if trusts_nodes:
        with (directory / "ca.crt").open("a") as file:
            file.write(old_authority)
    arguments = ["recover", "--node", cluster.nodes[0]["name"], "--confirm", "dev"]

    result = run_command(cluster, *arguments, check=False)

    assert result.returncode == 1 and "cannot be asked" in result.stderr, result
    for node in (1, 2):
        signal_until_exit(cluster, node)
    run_command(cluster, *arguments)


def test_recover_fails_with_a_node_certificate(start_cluster):
    """Nodes 1 and 2 keep their quorum, and the command cannot ask them."""
    cluster = start_cluster(memory_budget_mib=256)
    signal_until_exit(cluster, 0)
    name = cluster.nodes[0]["name"]
    directory = cluster.directory / "credentials"
    for suffix in ("crt", "key"):
        shutil.copy(directory / f"node-{name}.{suffix}", directory / f"admin.{suffix}")

    result = run_command(cluster, "recover", "--node", name, "--confirm", "dev", check=False)

    assert result.returncode == 1 and "administrator's certificate" in result.stderr, result


def test_certs_create_reports_an_incomplete_certificate(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    path = cluster.directory / "credentials/admin.crt"
    path.write_text("")
    result = run_command(cluster, "certs", "create", check=False)
    assert result.returncode == 1 and path.name in result.stderr, result
    for suffix in (".crt", ".key"):
        path.with_suffix(suffix).unlink()
    run_command(cluster, "certs", "create")
    run_command(cluster, "status")


@pytest.mark.parametrize("release", [1, 2, 3, 4, 5])
def test_node_add_refuses_an_outdated_release(start_cluster, release):
    binary_directory = get_release_directory(release)
    cluster = start_cluster(memory_budget_mib=256)
    arguments = ["--node", cluster.nodes[2]["name"]]
    signal_until_exit(cluster, 2)
    run_command(cluster, "node", "remove", *arguments)
    shutil.rmtree(get_data_directory(cluster, 2))
    start_node(cluster, 2, binary_directory)
    assert wait_for_state(cluster, 2, "uninitialized")

    result = run_command(cluster, "node", "add", *arguments, check=False)

    assert result.returncode == 1 and "upgrade it" in result.stderr, result
