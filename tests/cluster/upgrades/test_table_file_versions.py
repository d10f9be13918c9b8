"""Table files of both versions are read after an upgrade."""

from disk_damage import list_table_files
from node_operations import run_command, signal_until_exit
from release_upgrades import (
    LAST_TEXT_RELEASE,
    start_release,
    start_stopped_nodes,
    upgrade_with_full_stop,
)


def test_compression_starts_with_cluster_version_4(start_cluster):
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE, memory_budget_mib=256)

    def flush_ten_megabytes(table):
        """Stops node 0, and returns the size of all its table files."""
        rows = "SELECT i, repeat('x', 1000) FROM generate_series(1, 10000) i"
        cluster.execute_setup(f"CREATE TABLE {table} AS {rows}").close()
        signal_until_exit(cluster, 0)
        return sum(path.stat().st_size for path in list_table_files(cluster, 0))

    uncompressed_size = flush_ten_megabytes("first_table")
    assert uncompressed_size > 10e6

    upgrade_with_full_stop(cluster)
    assert flush_ten_megabytes("second_table") < uncompressed_size + 1e6
    start_stopped_nodes(cluster)
    query = "SELECT count(*) FROM first_table NATURAL JOIN second_table"
    assert cluster.open_connection().execute(query).fetchone() == (10_000,)
    run_command(cluster, "verify")
