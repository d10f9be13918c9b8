"""Salvage passes a damaged block of a large commit that a crash left in fragments."""

import signal

import pytest
from disk_damage import flip_bit, list_table_files
from node_operations import run_command, signal_until_exit
from sql_workloads import read_linearizable


@pytest.mark.known_bug("the replay of a large commit needs all of its fragments", strict=False)
def test_salvage_passes_damage_to_large_commit(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    cluster.execute_setup(
        "CREATE TABLE t (id int PRIMARY KEY, body text)",
        "CREATE INDEX ON t (left(body, 8))",
        "INSERT INTO t SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 120000) g",
    )
    signal_until_exit(cluster, 0, signal.SIGKILL)
    path = next(path for path in list_table_files(cluster, 0) if path.stat().st_size > 500_000)
    flip_bit(path, path.stat().st_size // 2)

    arguments = ["--node", cluster.nodes[0]["name"], "--confirm", "dev"]
    run_command(cluster, "recover", *arguments, "--salvage", tmp_path / "report")

    cluster.run_dev("up")
    assert read_linearizable(cluster, 0, "SELECT count(*) > 100000 FROM t") == [(True,)]
