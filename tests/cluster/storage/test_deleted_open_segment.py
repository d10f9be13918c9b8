"""The only node saves its acknowledged commits before it stops for a deleted log file."""

import itertools
import shutil

import pytest
from node_operations import get_data_directory, run_command, wait_for_state
from outcomes import SUCCESS, poll_until, try_execute
from sql_workloads import select_ids


def remove_segments(log_path):
    for path in log_path.glob("*.segment"):
        path.unlink()


def remove_log(log_path):
    shutil.rmtree(log_path, ignore_errors=True)


@pytest.mark.parametrize("remove_files", [remove_segments, remove_log])
def test_recovery_keeps_unflushed_commits(start_cluster, remove_files):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup("CREATE TABLE t (id int PRIMARY KEY)")
    row_ids = itertools.count()
    acknowledged_ids = []

    def insert_row(connection):
        row_id = next(row_ids)
        outcome = try_execute(connection, f"INSERT INTO t VALUES ({row_id})")
        if outcome.sqlstate == SUCCESS:
            acknowledged_ids.append(row_id)
        return outcome

    with cluster.run_loops(insert_row, [0, 0]):
        assert poll_until(lambda: len(acknowledged_ids) > 20, 20)
        remove_files(get_data_directory(cluster, 0) / "log")
        assert wait_for_state(cluster, 0, "exited")

    run_command(cluster, "recover", "--node", cluster.nodes[0]["name"], "--confirm", "dev")
    cluster.run_dev("up")
    assert set(select_ids(cluster, 0)) >= set(acknowledged_ids)
