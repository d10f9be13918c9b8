"""The window of bulk writes follows the commit latency of the current view."""

from cluster import Cluster, wait_until
from dev_cluster import require_root

INSERT = "INSERT INTO blobs SELECT repeat('x', 1000) FROM generate_series(1, %s::int)"
MINIMUM_WINDOW_SIZE = 96 << 10


def test_window_grows_after_a_failure_lengthens_the_round_trip(tmp_path):
    require_root()
    with Cluster(tmp_path, 3, is_emulated=True) as cluster:
        east, central, _ = cluster.nodes
        cluster.run_emulator("set", "--site", "west", "--round-trip-ms", 150)
        cluster.initialize_cluster()
        east.execute_sql("CREATE TABLE blobs (body text)")
        east.execute_sql(INSERT, [3000])
        view_id = east.get_status()["view_id"]
        central.stop_process()
        wait_until(lambda: east.get_status()["view_id"] > view_id, "the view excludes central")
        east.wait_for_state("synced")
        east.execute_sql(INSERT, [6000])
        assert east.get_status()["admission"]["window_byte_count"] > 2 * MINIMUM_WINDOW_SIZE
