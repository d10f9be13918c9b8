"""Removed rows and abandoned snapshots free their disk space."""

import os
import signal
import time

import pytest
from disk_damage import list_table_files
from node_operations import (
    get_data_directory,
    get_transfer,
    restart_node,
    stop_node,
    wait_for_state,
)
from outcomes import execute_with_retry, poll_until
from sql_workloads import MEBIBYTE, SETTINGS, make_random_bytes_sql


def measure_table_files_mib(cluster, node):
    try:
        return sum(path.stat().st_size for path in list_table_files(cluster, node)) // MEBIBYTE
    except FileNotFoundError:  # A merge deleted a listed file.
        return measure_table_files_mib(cluster, node)


@pytest.mark.parametrize(
    ("narrow_row_count", "statement"),
    [
        pytest.param(50_000, "DELETE FROM documents WHERE id < 0", id="delete_wide_rows"),
        pytest.param(0, "ALTER TABLE documents DROP COLUMN body", id="drop_column"),
        pytest.param(0, "DELETE FROM documents WHERE id < 0", id="control_only_wide_rows"),
    ],
)
def test_removed_data_is_reclaimed(start_cluster, narrow_row_count, statement):
    """statement removes 300 MB, over 99% of the table's bytes. A flush follows within 60 s."""
    cluster = start_cluster(node_count=1, **SETTINGS)
    connection = cluster.execute_setup(
        "CREATE TABLE documents (id int PRIMARY KEY, body bytea)",
        f"INSERT INTO documents SELECT generate_series(1, {narrow_row_count}), 'x'",
    )
    body = make_random_bytes_sql(100_000)
    for offset in range(0, 3000, 10):
        keys = f"generate_series({offset + 1}, {offset + 10})"
        connection.execute(f"INSERT INTO documents SELECT -i, {body} FROM {keys} i")
    connection.execute(statement)
    connection.execute("VACUUM FULL documents")
    poll_until(lambda: measure_table_files_mib(cluster, 0) < 150, 150)
    remaining_mib = measure_table_files_mib(cluster, 0)
    assert remaining_mib < 150, f"{remaining_mib=}"


@pytest.mark.parametrize("is_interrupted", [True, pytest.param(False, id="control")])
def test_abandoned_snapshot_is_removed(start_cluster, is_interrupted):
    """Node 2 starts a snapshot from node 0, and then catches up from the longer log of node 1."""
    cluster = start_cluster(node_count=3, transfer_rate_limit="30MiB", **SETTINGS)
    names = [node["name"] for node in cluster.nodes]
    name_line = f'name = "{names[1]}"'
    configuration = cluster.config_path.read_text()
    cluster.config_path.write_text(
        configuration.replace(name_line, f'{name_line}\nlog_retention_size = "2GiB"')
    )
    cluster.run_dev("restart", "--node", names[1])
    cluster.run_dev("up")
    connection = cluster.execute_setup("CREATE TABLE parcels (id int PRIMARY KEY, label bytea)")
    label = make_random_bytes_sql(1000)

    def stop_node(node):
        cluster.run_dev("kill", "--node", names[node], "--signal", "TERM")
        assert poll_until(lambda: cluster.get_status(node)["state"] == "exited", 60)
        time.sleep(3)

    def measure_staging_mib():
        paths = get_data_directory(cluster, 2).glob("storage/staging/*")
        return sum(path.stat().st_size for path in paths) // MEBIBYTE

    stop_node(2)
    time.sleep(30)  # Node 0 keeps its log for a recent joiner this long.
    for offset in range(0, 250_000, 1000):
        keys = f"generate_series({offset}, {offset + 999})"
        execute_with_retry(connection, f"INSERT INTO parcels SELECT i, {label} FROM {keys} i")
    stop_node(1)
    cluster.run_dev("restart", "--node", names[2], check=False)
    assert poll_until(lambda: measure_staging_mib() > 50, 30), "node 2 received no snapshot"
    if is_interrupted:
        stop_node(2)
    cluster.run_dev("restart", "--node", names[1], check=False)
    cluster.run_dev("up")
    cluster.run_dev("restart", "--node", names[2])
    cluster.run_dev("up")
    time.sleep(10)
    staging_mib = measure_staging_mib()
    assert staging_mib == 0, f"{staging_mib=}, states={cluster.get_states()}"


@pytest.mark.parametrize("is_donor_killed", [True, False], ids=["donor_killed", "control"])
def test_abandoned_snapshot_is_deleted(start_cluster, is_donor_killed):
    """Node 2 starts a snapshot from node 0, and can finish from the longer log of node 1."""
    cluster = start_cluster(memory_budget_mib=256, log_retention_size="1MiB")
    line = f'name = "{cluster.nodes[1]["name"]}"\n'
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace(line, f'{line}log_retention_size = "1GiB"\n'))
    restart_node(cluster, 1)
    assert wait_for_state(cluster, 1)
    connection = cluster.execute_setup("CREATE TABLE bulk (body bytea)")
    stop_node(cluster, 2)
    for _ in range(200):
        connection.execute("INSERT INTO bulk VALUES (%b)", [os.urandom(1 << 20)])
    restart_node(cluster, 0)  # Flushes the storage, which allows the log's eviction.
    assert wait_for_state(cluster, 0)
    stop_node(cluster, 1)
    restart_node(cluster, 2)
    assert poll_until(lambda: get_transfer(cluster, 2).get("byte_count", 0) > 2e7, 30)
    if is_donor_killed:
        cluster.send_signal(0, signal.SIGKILL)
    restart_node(cluster, 1)
    assert wait_for_state(cluster, 2, timeout_s=40)
    restart_node(cluster, 2)
    assert wait_for_state(cluster, 2)
    staging_directory = cluster.directory / "data" / cluster.nodes[2]["name"] / "storage/staging"
    assert poll_until(lambda: not any(staging_directory.glob("*")), 15), (
        f"staged_byte_count={sum(path.stat().st_size for path in staging_directory.iterdir())}"
    )
