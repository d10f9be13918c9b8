"""A backup or archive that succeeds can be restored."""

import re
import shutil
import signal
import time

import pytest
from disk_damage import flip_bit, invert_table_file_byte
from node_operations import (
    evict_closed_segments,
    get_data_directory,
    read_log_tail,
    restart_node,
    restart_until_synced,
    restore_backup,
    run_archiver,
    run_command,
    signal_until_exit,
    wait_for_state,
)
from outcomes import SUCCESS, fetch_value, poll_until
from release_upgrades import back_up_with_release, start_release, upgrade_with_full_stop
from sql_workloads import create_wide_table, insert_wide_rows, load_keyed_rows


def replace_authority(cluster, administrator_directory):
    """Performs steps 1 to 4 of "Renew certificates", without the restarts of step 4."""
    administrator_directory.mkdir()
    config_path = shutil.copy(cluster.config_path, administrator_directory)
    cluster.run_quorate("certs", "create", "--config", config_path)
    new_directory = administrator_directory / "credentials"
    directory = cluster.directory / "credentials"
    new_authority = (new_directory / "ca.crt").read_text()

    def reload_nodes():
        for node in range(len(cluster.nodes)):
            cluster.send_signal(node, signal.SIGHUP)
        time.sleep(1)

    (directory / "ca.crt").write_text(new_authority + (directory / "ca.crt").read_text())
    reload_nodes()
    shutil.copytree(
        new_directory, directory, ignore=shutil.ignore_patterns("ca.crt"), dirs_exist_ok=True
    )
    reload_nodes()
    (directory / "ca.crt").write_text(new_authority)


@pytest.mark.parametrize("is_corrupted", [True, False], ids=["corrupted_block", "control"])
def test_successful_backup_can_be_restored(start_cluster, tmp_path, is_corrupted):
    cluster = start_cluster()
    cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, label text)",
        "INSERT INTO parcels SELECT id, md5(id::text) FROM generate_series(1, 20000) id",
    )
    restart_until_synced(cluster, 2)  # The shutdown flushes the rows to a table file.
    table_paths = get_data_directory(cluster, 2).rglob("*.table")
    table_path = max(table_paths, key=lambda path: path.stat().st_size)
    if is_corrupted:
        flip_bit(table_path, table_path.stat().st_size // 2)
    arguments = ["--config", cluster.config_path, "--directory", tmp_path / "backup"]
    arguments += ["--node", cluster.nodes[2]["name"]]
    backup = cluster.run_quorate("backup", *arguments, check=not is_corrupted)
    if backup.returncode != 0:
        return
    for node in range(3):
        signal_until_exit(cluster, node)
    shutil.rmtree(cluster.directory / "data")
    restore = cluster.run_quorate("restore", *arguments, check=False)
    assert restore.returncode == 0, f"{backup.stdout=}, {restore.stderr=}"


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged_footer", "control"])
def test_recover_forms_cluster_from_survivor_that_passes_verify(start_cluster, is_damaged):
    """The last byte of one table file of the survivor is inverted. No query reads that byte."""
    cluster = start_cluster(memory_budget_mib=256)
    load_keyed_rows(cluster, 20)
    cluster.run_dev("down")
    if is_damaged:
        invert_table_file_byte(cluster, 0, fraction=1)
    cluster.run_dev("up")
    assert run_command(cluster, "verify", check=False).returncode == is_damaged
    if is_damaged:
        assert poll_until(lambda: any(get_data_directory(cluster, 0).glob("quarantine-*")), 120)
        run_command(cluster, "status", "--wait", 120)
    cluster.run_dev("down")
    for node in (1, 2):
        shutil.rmtree(get_data_directory(cluster, node))
    run_command(cluster, "recover", "--node", cluster.nodes[0]["name"], "--confirm", "dev")
    for node in range(3):
        restart_node(cluster, node)
    assert wait_for_state(cluster, 0, timeout_s=40), (
        f"{cluster.get_states()=}\n{read_log_tail(cluster, 1, 4)}"
    )


@pytest.mark.parametrize("runs_archive", [True, False], ids=["archive", "control_no_archive"])
def test_archive_keeps_segments_after_a_missing_one(start_cluster, tmp_path, runs_archive):
    cluster = start_cluster(node_count=1, log_retention_size="1MiB")
    backup_directory = tmp_path / "backup"
    connection = create_wide_table(cluster)
    run_command(cluster, "backup", "--directory", backup_directory)
    run_command(cluster, "archive", "--once", "--directory", backup_directory)
    insert_wide_rows(connection, range(800))
    run_command(cluster, "archive", "--once", "--directory", backup_directory)
    evict_closed_segments(cluster)

    # As in a copy of the backup that is not complete yet.
    segment_path = sorted(backup_directory.glob("log/*.segment"))[1]
    moved_path = segment_path.rename(tmp_path / segment_path.name)
    if runs_archive:
        run_command(cluster, "archive", "--once", "--directory", backup_directory, check=False)
    moved_path.rename(segment_path)

    restore_backup(cluster, backup_directory)
    assert fetch_value(cluster.open_connection(), "SELECT count(*) FROM wide") == 800


@pytest.mark.parametrize("is_replaced", [True, False], ids=["replaced", "control_same_authority"])
def test_archiver_continues_or_exits_after_authority_replacement(
    start_cluster, tmp_path, is_replaced
):
    """An exit is sufficient, because quorate-archive@.service restarts the archiver."""
    cluster = start_cluster()
    cluster.execute_setup("CREATE TABLE probe (id int PRIMARY KEY)")
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    with run_archiver(cluster, tmp_path / "backup") as archiver:
        if is_replaced:
            replace_authority(cluster, tmp_path / "administrator")
        for node in cluster.nodes:
            cluster.run_dev("restart", "--node", node["name"])
            run_command(cluster, "status", "--wait", 30)
        assert cluster.try_execute(0, "INSERT INTO probe VALUES (1)").sqlstate == SUCCESS
        if poll_until(lambda: archiver.poll() is not None, 15):
            run_command(cluster, "archive", "--once", "--directory", tmp_path / "backup")

    restore_backup(cluster, tmp_path / "backup")
    assert fetch_value(cluster.open_connection(), "SELECT count(*) FROM probe") == 1


def test_archiver_continues_a_backup_of_the_first_release(start_cluster, tmp_path):
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup("CREATE TABLE probe (id int PRIMARY KEY)")
    back_up_with_release(cluster, 1, tmp_path / "backup")
    cluster.execute_setup("INSERT INTO probe VALUES (1)")
    upgrade_with_full_stop(cluster)
    run_command(cluster, "archive", "--once", "--directory", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    assert fetch_value(cluster.open_connection(), "SELECT count(*) FROM probe") == 1


def test_verify_finds_damage_in_a_cached_block(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup(
        "CREATE TABLE t (id int PRIMARY KEY, label text)",
        "INSERT INTO t SELECT id, md5(id::text) FROM generate_series(1, 50000) id",
    )
    restart_node(cluster, 0)  # The shutdown flushes the rows to a table file.
    run_command(cluster, "verify")
    invert_table_file_byte(cluster, 0, fraction=0.1)  # A scan caches its first 128 blocks.
    result = run_command(cluster, "verify", check=False)
    assert result.returncode == 1 and "wrong checksum" in result.stdout


def test_only_the_backup_itself_is_private(start_cluster, tmp_path):
    """The archiver's user must be able to pass through a parent that the command creates."""
    cluster = start_cluster(node_count=1)
    (tmp_path / "expected").mkdir(0o755)
    run_command(cluster, "backup", "--directory", tmp_path / "backups/monday")
    assert (tmp_path / "backups").stat().st_mode == (tmp_path / "expected").stat().st_mode
    assert (tmp_path / "backups/monday").stat().st_mode & 0o777 == 0o700


def test_archiver_passes_over_a_paused_node(cluster, tmp_path):
    """A request to the paused node used to time out only after 30 s."""
    paused_node, *other_nodes = cluster.nodes
    cluster.config_path = cluster.configuration_path
    cluster.run_command("backup", "--directory", tmp_path / "backup")

    def wait_until_archived(commit_time, timeout_s):
        name = "quorate_archive_timestamp_seconds"
        return poll_until(
            lambda: any(node.get_metrics().get(name, 0) > commit_time for node in other_nodes),
            timeout_s,
        )

    with run_archiver(cluster, tmp_path / "backup"):
        assert wait_until_archived(time.time(), 60)
        paused_node.send_signal(signal.SIGSTOP)
        assert wait_until_archived(time.time() + 2, 20)


def test_archive_reports_damage_in_a_closed_segment(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    backup_directory = tmp_path / "backup"
    run_command(cluster, "backup", "--directory", backup_directory)
    load_keyed_rows(cluster, 70)
    arguments = ["archive", "--directory", backup_directory]
    for _ in range(2):
        run_command(cluster, *arguments, "--once")
    first_segment, _ = sorted(backup_directory.glob("log/*.segment"))
    flip_bit(first_segment, first_segment.stat().st_size // 2)

    for options in (["--once"], []):
        result = run_command(cluster, *arguments, *options, check=False)
        assert result.returncode == 1 and first_segment.name in result.stderr, result

    restore_backup(cluster, backup_directory, re.search(r"--sequence-number=\d+", result.stderr)[0])
    assert 0 < fetch_value(cluster.open_connection(), "SELECT count(*) FROM bulk") < 70 * 16
