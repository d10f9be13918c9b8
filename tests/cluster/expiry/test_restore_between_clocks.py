"""`restore --time` includes no later commit if one of only two clocks is slightly slow."""

import re
import shutil
from datetime import UTC, datetime

from cluster import wait_until
from preload_libraries import compile_library
from test_clock_source_jump import CLOCK_LIBRARY_SOURCE


def test_target_between_two_clocks_names_a_sequence_number(create_cluster, tmp_path):
    """One clock is 0.9 s ahead of the other, and is the one by which the target is chosen."""
    cluster = create_cluster(node_count=2)
    node, backup_directory = cluster.nodes[0], tmp_path / "backup"
    compile_library(CLOCK_LIBRARY_SOURCE, tmp_path / "clock.so", TRIGGER_PATH=tmp_path, JUMP_MS=900)
    node.environment = {
        "LD_PRELOAD": str(tmp_path / "clock.so"),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }
    cluster.initialize_cluster()
    node.execute_sql("CREATE TABLE t AS SELECT 1 AS id")
    cluster.run_command("backup", "--directory", backup_directory)
    with node.open_connection() as connection:
        (target_time,) = connection.execute("SELECT clock_timestamp()").fetchone()
        connection.execute("DELETE FROM t")
    wait_until(lambda: datetime.now(UTC) > target_time, "the slower clock passes the target")
    node.execute_sql("CREATE TABLE later (id int)")
    cluster.run_command("archive", "--once", "--directory", backup_directory)
    for each in cluster.nodes:
        each.kill_process()
        shutil.rmtree(each.data_directory)
    arguments = ["restore", "--node", node.name, "--directory", backup_directory]

    result = cluster.run_command(*arguments, "--time", target_time.isoformat(), check=False)

    assert "clocks disagreed" in result.stderr
    cluster.run_command(*arguments, re.search(r"--sequence-number=\d+", result.stderr)[0])
    cluster.start_nodes()
    assert node.execute_sql("TABLE t") == [(1,)]
