"""A node returns to service after its log has moved to another disk, or was lost."""

import itertools
import os
import shutil
import signal

import pytest
from node_operations import (
    get_data_directory,
    run_command,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import poll_until, try_execute
from sql_workloads import select_ids
from test_log_directory import add_log_directory, get_log_directory, start_with_log_directory


@pytest.mark.known_bug(
    "a copied log takes a new incarnation, which only a quorum can admit", strict=False
)
def test_two_nodes_resume_after_log_moves_to_another_disk(start_cluster):
    """Between file systems, mv copies the files and deletes the originals."""
    cluster = start_cluster(node_count=2)
    signal_until_exit(cluster, 0)
    add_log_directory(cluster, 0)
    log_path = get_data_directory(cluster, 0) / "log"
    shutil.copytree(log_path, get_log_directory(cluster, 0) / "log")
    shutil.rmtree(log_path)

    start_node(cluster, 0)

    assert wait_until_synced(cluster, [0, 1], 8), cluster.get_states()


@pytest.mark.known_bug("the files of an unfinished flush count as damage", strict=False)
def test_only_node_is_recovered_after_losing_its_log_during_a_flush(start_cluster):
    cluster = start_with_log_directory(start_cluster, 1)
    cluster.execute_setup("CREATE TABLE drafts (id int PRIMARY KEY, body bytea)")
    # The stop flushes row 1.
    cluster.run_dev("down")
    cluster.run_dev("up")
    (database_directory,) = get_data_directory(cluster, 0).glob("storage/database-*")
    flushed_paths = set(database_directory.glob("*.table"))
    row_ids = itertools.count()

    def insert_row(connection):
        parameters = (next(row_ids), os.urandom(50_000))
        return try_execute(connection, "INSERT INTO drafts VALUES (%s, %b)", parameters)

    with cluster.run_loops(insert_row, [0]):
        assert poll_until(
            lambda: len(set(database_directory.glob("*.table")) - flushed_paths) > 1, 20
        )
        signal_until_exit(cluster, 0, signal.SIGKILL)
    shutil.rmtree(get_log_directory(cluster, 0))

    run_command(cluster, "recover", "--node", cluster.nodes[0]["name"], "--confirm", "dev")

    cluster.run_dev("up")
    assert select_ids(cluster, 0) == [1]
