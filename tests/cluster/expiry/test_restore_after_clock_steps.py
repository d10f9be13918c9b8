"""`restore --time` omits no earlier commit silently if the log shows that the clocks stepped."""

import re
import shutil
from datetime import UTC, datetime, timedelta

import pytest
from cluster import wait_until
from node_operations import (
    get_sequencer_and_followers,
    restart_node,
    run_command,
    signal_until_exit,
    wait_until_synced,
)
from outcomes import SUCCESS, poll_until
from preload_libraries import CLOCK_LIBRARY_SOURCE, compile_library
from test_wrong_clocks import set_clock_offset

STEP_S = 1


class SteppedCluster:
    """A cluster with a backup, whose wall clocks step together."""

    def __init__(self, create_cluster, tmp_path, node_count, initial_offset_s=0):
        self.cluster = create_cluster(node_count=node_count)
        self.node = self.cluster.nodes[0]
        self.backup_directory = tmp_path / "backup"
        self.offset_path = tmp_path / "offset"
        self.offset_path.touch()
        set_clock_offset(self.offset_path, initial_offset_s)
        compile_library(CLOCK_LIBRARY_SOURCE, tmp_path / "clock.so", OFFSET_PATH=self.offset_path)
        for node in self.cluster.nodes:
            node.environment = {
                "LD_PRELOAD": str(tmp_path / "clock.so"),
                "ASAN_OPTIONS": "verify_asan_link_order=0",
            }
        self.cluster.initialize_cluster()
        self.node.execute_sql("CREATE TABLE t (id int); CREATE TABLE other (id int)")
        self.cluster.run_command("backup", "--directory", self.backup_directory)
        self.insert_row(1)

    def insert_row(self, row_id):
        """Returns a true time after the commit."""
        self.node.execute_sql(f"INSERT INTO t VALUES ({row_id})")
        return datetime.now(UTC)

    def step_clocks(self, offset_s):
        """Returns once the sequencer has had a heartbeat from every stepped clock."""
        set_clock_offset(self.offset_path, offset_s)
        end_time = datetime.now(UTC) + timedelta(milliseconds=100)
        while datetime.now(UTC) < end_time:
            for node in self.cluster.nodes:
                node.execute_sql("INSERT INTO other VALUES (1)")

    def archive_through(self, time):
        """Archives a commit that every clock dates after `time`, and removes the cluster."""
        wait_until(lambda: datetime.now(UTC) > time + timedelta(seconds=0.5), "the time has passed")
        self.node.execute_sql("INSERT INTO other VALUES (1)")
        self.cluster.run_command("archive", "--once", "--directory", self.backup_directory)

    def run_restore(self, *target):
        for node in self.cluster.nodes:
            if node.is_running():
                node.kill_process()
            shutil.rmtree(node.data_directory, ignore_errors=True)
        arguments = ["--node", self.node.name, "--directory", self.backup_directory, *target]
        return self.cluster.run_command("restore", *arguments, check=False)

    def read_restored_ids(self, *target):
        result = self.run_restore(*target)
        assert result.returncode == 0, result.stderr
        self.cluster.start_nodes()
        return [row_id for (row_id,) in self.node.execute_sql("SELECT id FROM t ORDER BY id")]


def test_target_within_a_step_names_a_sequence_number(create_cluster, tmp_path):
    """The clock is still ahead when the archive ends."""
    stepped = SteppedCluster(create_cluster, tmp_path, node_count=1)
    stepped.step_clocks(3600)
    target_time = stepped.insert_row(2)
    stepped.archive_through(target_time)

    error = stepped.run_restore("--time", target_time.isoformat()).stderr

    assert "the clocks stepped over it" in error
    assert stepped.read_restored_ids(re.search(r"--sequence-number=\d+", error)[0]) == [1]


@pytest.mark.parametrize("node_count", [1, 3])
def test_only_targets_between_a_step_and_its_correction_are_refused(
    create_cluster, tmp_path, node_count
):
    stepped = SteppedCluster(create_cluster, tmp_path, node_count)
    earlier_time = stepped.insert_row(2)
    stepped.archive_through(earlier_time)
    stepped.step_clocks(STEP_S)
    stepped.archive_through(datetime.now(UTC) + timedelta(seconds=STEP_S))
    ambiguous_time = stepped.insert_row(3)
    stepped.step_clocks(0)
    stepped.archive_through(datetime.now(UTC) + timedelta(seconds=STEP_S))
    later_time = stepped.insert_row(4)
    stepped.archive_through(later_time)

    error = stepped.run_restore("--time", ambiguous_time.isoformat()).stderr

    assert "--sequence-number=" in error
    assert stepped.read_restored_ids("--time", earlier_time.isoformat()) == [1, 2]
    assert stepped.read_restored_ids("--time", later_time.isoformat()) == [1, 2, 3, 4]


def test_target_after_the_correction_of_an_unrecorded_lead_is_refused(create_cluster, tmp_path):
    """The clock is ahead from the start, as after a drift. The log shows only the step back."""
    lead_s = 10
    stepped = SteppedCluster(create_cluster, tmp_path, node_count=1, initial_offset_s=lead_s)
    # The backup covers only the targets after its own timestamp.
    stepped.archive_through(datetime.now(UTC) + timedelta(seconds=lead_s))
    stepped.step_clocks(0)
    target_time = stepped.insert_row(2)
    stepped.insert_row(3)
    # A further step, which leaves the clock behind the timestamp, must not hide the first.
    stepped.step_clocks(STEP_S)
    stepped.archive_through(target_time)

    error = stepped.run_restore("--time", target_time.isoformat()).stderr

    assert "was ahead" in error
    assert stepped.read_restored_ids(re.search(r"--sequence-number=\d+", error)[0]) == [1, 2]


def test_target_during_a_lead_that_began_at_a_restart_is_refused(create_cluster, tmp_path):
    """No step ahead is recorded, and the clock steps back to a time after the target."""
    lead_s = 3
    stepped = SteppedCluster(create_cluster, tmp_path, node_count=1)
    stepped.node.stop_process()
    set_clock_offset(stepped.offset_path, lead_s)
    stepped.cluster.start_nodes()
    stepped.archive_through(stepped.insert_row(2) + timedelta(seconds=lead_s))
    target_time = stepped.insert_row(3)
    stepped.step_clocks(0)
    stepped.archive_through(target_time)

    error = stepped.run_restore("--time", target_time.isoformat()).stderr

    assert "--sequence-number=" in error


def test_target_while_the_clocks_were_behind_is_refused(create_cluster, tmp_path):
    stepped = SteppedCluster(create_cluster, tmp_path, node_count=1)
    stepped.step_clocks(-STEP_S)
    target_time = stepped.insert_row(2)
    stepped.archive_through(target_time + timedelta(seconds=STEP_S))
    stepped.step_clocks(0)
    stepped.archive_through(target_time)

    error = stepped.run_restore("--time", target_time.isoformat()).stderr

    assert "stepped back before it" in error


def test_target_before_a_correction_at_a_restart_is_refused(create_cluster, tmp_path):
    """The clock was behind. Its step ahead shows only as a gap in the log."""
    lag_s = 3
    stepped = SteppedCluster(create_cluster, tmp_path, node_count=1)
    stepped.step_clocks(-lag_s)
    target_time = stepped.insert_row(2)
    stepped.archive_through(target_time + timedelta(seconds=lag_s))
    stepped.node.stop_process()
    set_clock_offset(stepped.offset_path, 0)
    stepped.cluster.start_nodes()
    stepped.archive_through(target_time)

    error = stepped.run_restore("--time", target_time.isoformat()).stderr

    assert "stepped back before it" in error


def test_restarts_behind_slow_links_are_no_clock_steps(start_cluster, tmp_path):
    """All nodes share one clock, whose estimate depends on which links are in use."""
    cluster = start_cluster(memory_budget_mib=256, emulate_network=True)
    backup_directory = tmp_path / "backup"
    cluster.execute_setup("CREATE TABLE t (id int)")
    run_command(cluster, "backup", "--directory", backup_directory)
    cluster.set_network("--round-trip-ms", "230")

    def insert_row(node, row_id):
        statement = f"INSERT INTO t VALUES ({row_id})"
        assert poll_until(lambda: cluster.try_execute(node, statement).sqlstate == SUCCESS, 60)

    # A new process has seen no shorter transit.
    for node in range(3):
        signal_until_exit(cluster, node)
    cluster.run_dev("up")
    sequencer, follower, _ = get_sequencer_and_followers(cluster)
    insert_row(sequencer, 1)
    signal_until_exit(cluster, follower)
    insert_row(sequencer, 2)
    target_time = datetime.now(UTC)
    restart_node(cluster, follower)
    assert wait_until_synced(cluster, range(3), 60)
    insert_row(sequencer, 3)
    run_command(cluster, "archive", "--once", "--directory", backup_directory)
    arguments = ["restore", "--node", cluster.nodes[0]["name"], "--directory", backup_directory]

    # The command checks its target before it finds that the node is running.
    result = run_command(cluster, *arguments, "--time", target_time.isoformat(), check=False)

    assert "is locked by another process" in result.stderr or "disagreed" in result.stderr


@pytest.mark.known_bug("that step may as well correct clocks that were behind", strict=False)
def test_target_after_an_uncorrected_step_omits_no_earlier_commit(create_cluster, tmp_path):
    stepped = SteppedCluster(create_cluster, tmp_path, node_count=1)
    stepped.step_clocks(STEP_S)
    stepped.archive_through(datetime.now(UTC) + timedelta(seconds=STEP_S))
    target_time = stepped.insert_row(2)
    stepped.archive_through(target_time - timedelta(seconds=STEP_S))

    if stepped.run_restore("--time", target_time.isoformat()).returncode == 0:
        assert stepped.read_restored_ids("--time", target_time.isoformat()) == [1, 2]


@pytest.mark.known_bug("the archive shows only a step back, after the target", strict=False)
def test_target_during_a_lead_from_before_the_backup_is_refused(create_cluster, tmp_path):
    stepped = SteppedCluster(create_cluster, tmp_path, node_count=1, initial_offset_s=STEP_S)
    stepped.archive_through(datetime.now(UTC) + timedelta(seconds=STEP_S))
    target_time = stepped.insert_row(2)
    stepped.archive_through(target_time)
    stepped.step_clocks(0)
    stepped.archive_through(target_time)

    assert "--sequence-number=" in stepped.run_restore("--time", target_time.isoformat()).stderr
