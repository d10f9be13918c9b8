"""Salvage passes a damaged block of a large commit that a crash left in fragments."""

import csv
import re
import signal

from disk_damage import flip_bit, list_table_files
from node_operations import get_data_directory, run_command, signal_until_exit
from sql_workloads import read_linearizable

ROW_COUNT = 120_000
FRAGMENT_KEY_PATTERN = re.compile(rb"\xfe[0-9a-f]{16}0{8}")


def find_fragment_file(cluster):
    for path in list_table_files(cluster, 0):
        if path.stat().st_size > 500_000 and FRAGMENT_KEY_PATTERN.search(path.read_bytes()):
            return path
    return None


def damage_unflushed_commit(cluster, statement):
    """Kills the node after statement, whose first fragments are then in a damaged file."""
    cluster.open_connection().execute(statement)
    signal_until_exit(cluster, 0, signal.SIGKILL)
    path = find_fragment_file(cluster)
    assert path is not None, "the commit was flushed before the kill"
    flip_bit(path, path.stat().st_size // 2)


def salvage_node(cluster, report_directory):
    arguments = ["--node", cluster.nodes[0]["name"], "--confirm", "dev"]
    run_command(cluster, "recover", *arguments, "--salvage", report_directory)
    cluster.run_dev("up")
    run_command(cluster, "verify")


def start_with_table(start_cluster, row_count=ROW_COUNT):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    cluster.execute_setup(
        "CREATE TABLE t (id int PRIMARY KEY, body text)",
        "CREATE INDEX ON t (left(body, 8))",
        f"INSERT INTO t SELECT g, 'old' FROM generate_series(1, {row_count}) g",
    )
    return cluster


def list_updated_ids(cluster):
    rows = read_linearizable(cluster, 0, "SELECT id, body = repeat(md5(id::text), 30) FROM t")
    assert all(is_updated for _, is_updated in rows)
    return [row_id for row_id, _ in rows]


def test_fragments_are_restored_from_the_log(start_cluster, tmp_path):
    cluster = start_with_table(start_cluster)
    damage_unflushed_commit(cluster, "UPDATE t SET body = repeat(md5(id::text), 30)")

    salvage_node(cluster, tmp_path / "report")

    assert len(list_updated_ids(cluster)) == ROW_COUNT


def test_fragments_of_an_insert_are_restored_from_the_log(start_cluster, tmp_path):
    cluster = start_with_table(start_cluster, row_count=0)
    damage_unflushed_commit(
        cluster,
        f"INSERT INTO t SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, {ROW_COUNT}) g",
    )

    salvage_node(cluster, tmp_path / "report")

    assert len(list_updated_ids(cluster)) == ROW_COUNT


def test_rows_of_evicted_fragments_are_reported(start_cluster, tmp_path):
    cluster = start_with_table(start_cluster)
    damage_unflushed_commit(cluster, "UPDATE t SET body = repeat(md5(id::text), 30)")
    min(get_data_directory(cluster, 0).glob("log/*.segment")).unlink()

    salvage_node(cluster, tmp_path / "report")

    (path,) = (tmp_path / "report").glob("*-lost-keys.csv")
    lost_ids = [int(row["id"]) for row in csv.DictReader(path.read_text().splitlines())]
    assert 0 < len(lost_ids) < 1000
    assert sorted(list_updated_ids(cluster) + lost_ids) == list(range(1, ROW_COUNT + 1))
