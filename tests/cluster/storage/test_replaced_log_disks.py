"""A node keeps its storage if it loses its log after a crash during a flush."""

import itertools
import os
import shutil
import signal

from node_operations import get_data_directory, get_log_path, run_command, signal_until_exit
from outcomes import poll_until, try_execute
from sql_workloads import select_ids
from test_log_directory import get_log_directory, start_with_log_directory


def lose_log_during_flush(start_cluster, node_count):
    cluster = start_with_log_directory(start_cluster, node_count)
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
    return cluster


def test_only_node_is_recovered_after_losing_its_log_during_a_flush(start_cluster):
    cluster = lose_log_during_flush(start_cluster, 1)

    run_command(cluster, "recover", "--node", cluster.nodes[0]["name"], "--confirm", "dev")

    cluster.run_dev("up")
    assert select_ids(cluster, 0) == [1]


def test_node_keeps_storage_after_losing_its_log_during_a_flush(start_cluster):
    cluster = lose_log_during_flush(start_cluster, 3)

    cluster.run_dev("up")

    assert select_ids(cluster, 0) == [1]
    assert "storage is damaged" not in get_log_path(cluster, 0).read_text()
    run_command(cluster, "verify")
