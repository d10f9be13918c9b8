"""Nodes with as many table files as 400 GB need. The bytes are holes, and the keys are few."""

import contextlib
import resource
import subprocess

import psycopg
import pytest
from cluster import wait_until
from dev_cluster import require_root
from filler_rows import add_linked_nodes, create_filler_table, get_database_directory

pytestmark = pytest.mark.resource_intensive

FILE_COUNT = 8000
ROWS_PER_FILE = 10
VALUE_SIZE = 5_000_000


@pytest.fixture
def memory_file_system(tmp_path):
    require_root()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=6g", "tmpfs", tmp_path], check=True)
    yield
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_five_nodes_serve_400_gb_in_8000_files(memory_file_system, create_cluster):
    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 2 * FILE_COUNT:
        pytest.skip(f"root must raise the hard open-file limit to {2 * FILE_COUNT}")
    cluster = create_cluster(node_count=1, settings={"memory_budget": "3GiB"}).initialize_cluster()
    create_filler_table(cluster.nodes[0], VALUE_SIZE, FILE_COUNT, ROWS_PER_FILE)
    add_linked_nodes(cluster, ["east", "central", "central", "west"])
    cluster.start_nodes()

    cluster.start_benchmark().collect_report()
    victim = cluster.find_sequencer()
    victim.kill_process()
    cluster.start_nodes()
    cluster.wait_until_synced()
    last_id = FILE_COUNT * ROWS_PER_FILE
    victim.execute_sql(f"INSERT INTO filler VALUES ({last_id + 1}, 'x')")
    expected_sizes = {0: VALUE_SIZE, last_id // 2: VALUE_SIZE, last_id: VALUE_SIZE, last_id + 1: 1}
    for node in cluster.nodes:
        for key, size in expected_sizes.items():
            assert node.execute_sql(f"SELECT length(body) FROM filler WHERE id = {key}") == [
                (size,)
            ]
        wait_until(
            lambda node=node: node.get_metrics()["quorate_storage_pending_compaction_bytes"] == 0,
            "the files have joined the oldest run",
        )
        metrics = node.get_metrics()
        assert metrics["quorate_storage_disk_bytes"] > 400e9
        assert metrics["quorate_storage_open_files"] > FILE_COUNT
        manifest_size = (get_database_directory(node) / "MANIFEST-a").stat().st_size
        assert manifest_size < metrics["quorate_storage_written_bytes_total"] < 200e6


def test_table_files_count_against_the_open_file_limit(create_cluster):
    cluster = create_cluster(node_count=1).initialize_cluster()
    (node,) = cluster.nodes
    # A merge would join smaller files. These take 8 kB each on the disk.
    create_filler_table(node, 1_000_000, file_count=1000, rows_per_file=1)

    node.start_process(["prlimit", "--nofile=1400"])
    assert node.wait_for_exit() != 0
    assert "open_file_limit=1400 leaves 0 descriptors" in node.read_log()

    node.start_process(["prlimit", "--nofile=1550"])
    node.wait_for_state("synced")
    connections = []
    with contextlib.ExitStack() as stack, pytest.raises(psycopg.Error, match="too many"):
        while len(connections) < 50:
            connections.append(stack.enter_context(node.open_connection()))
    assert len(connections) >= 20
    assert "max_connections is lowered to" in node.read_log()

    resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (1400, 1400))
    status_code, body = node.fetch_http("/ready")
    assert status_code == 503 and "leaves 0 descriptors" in body
