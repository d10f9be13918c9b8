"""Discarded rows leave the disk of an otherwise idle node within seconds."""

import pytest
from outcomes import poll_until

MEBIBYTE = 1 << 20


def measure_table_files(node):
    sizes = []
    for path in node.data_directory.rglob("*.table"):
        try:
            sizes.append(path.stat().st_size)
        except FileNotFoundError:
            continue
    return sum(sizes)


@pytest.mark.parametrize("statement", ["DROP TABLE loaded", "TRUNCATE loaded"])
def test_discarded_table_frees_its_files(create_cluster, statement):
    """Without the discard, the next flush would be due a minute after the restart."""
    (node,) = create_cluster(node_count=1).initialize_cluster().nodes
    node.execute_sql(
        """CREATE TABLE loaded AS SELECT md5(i::text) || md5(i || 'x') AS label
           FROM generate_series(1, 200000) i"""
    )
    node.stop_process()
    node.start_process()
    node.wait_for_state("synced")
    assert measure_table_files(node) > 4 * MEBIBYTE

    node.execute_sql(statement)

    assert poll_until(lambda: measure_table_files(node) < MEBIBYTE, 40)
