"""A forced recovery keeps every commit that is readable, and can be repeated."""

import signal

import pytest
from disk_damage import damage_largest_table_file, flip_bit
from node_operations import get_data_directory, run_command, signal_until_exit
from sql_workloads import load_keyed_rows, select_ids


def recover_node(cluster, *options, confirmation="dev", **run_options):
    arguments = ["--node", cluster.nodes[0]["name"], "--confirm", confirmation, *options]
    return run_command(cluster, "recover", *arguments, **run_options)


@pytest.mark.parametrize("is_closed", [False, True], ids=["open_segment", "closed_segment"])
@pytest.mark.parametrize(
    ("marker", "expected_count"),
    [(b"", 20), (b"flushed", 20), (b"logged-10", 10)],
    ids=["header", "flushed_entry", "unflushed_entry"],
)
def test_log_continues_after_flushed_damage(start_cluster, is_closed, marker, expected_count):
    cluster = start_cluster(node_count=1, memory_budget_mib=8192)
    cluster.execute_setup(
        "CREATE TABLE t (id int PRIMARY KEY, body text)",
        "CREATE TABLE early AS SELECT repeat('flushed', 2) AS body",
    )
    cluster.run_dev("down")
    cluster.run_dev("up")
    connection = cluster.open_connection()
    for row_id in range(20):
        connection.execute(f"INSERT INTO t VALUES ({row_id}, repeat('logged-{row_id}', 2))")
    if is_closed:
        load_keyed_rows(cluster, 70)
    signal_until_exit(cluster, 0, signal.SIGKILL)
    path = min(get_data_directory(cluster, 0).glob("log/*.segment"))
    flip_bit(path, path.read_bytes().index(marker))

    recover_node(cluster)

    cluster.run_dev("up")
    ids = select_ids(cluster, 0)
    # A periodic flush may have saved later rows.
    assert ids == list(range(len(ids))) and len(ids) >= expected_count


def test_declined_salvage_is_repeated_with_the_same_directory(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    load_keyed_rows(cluster, 4)
    cluster.run_dev("down")
    damage_largest_table_file(cluster, 0)
    options = ["--salvage", tmp_path / "report"]
    result = recover_node(cluster, *options, confirmation="no", check=False)
    assert "nothing was changed" in result.stderr

    recover_node(cluster, *options)

    summary = (tmp_path / "report/summary.txt").read_text()
    assert "one of their large values is lost" in summary
    # The report of a completed salvage is the only record of its losses.
    assert "is not empty" in recover_node(cluster, *options, check=False).stderr
    assert (tmp_path / "report/summary.txt").read_text() == summary
