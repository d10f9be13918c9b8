"""The timer of the periodic comparison survives restarts."""

from cluster import wait_until

MICROSECONDS_PER_SECOND = 1_000_000


def test_overdue_comparison_runs_after_restart(create_cluster):
    cluster = create_cluster(node_count=1, settings={"verify_interval": "1h"}).initialize_cluster()
    node = cluster.nodes[0]
    timer_path = node.data_directory / "last-verification"
    wait_until(timer_path.exists, "the timer starts")
    start_time = int(timer_path.read_text())
    node.stop_process()
    cluster.start_nodes()
    node.stop_process()
    assert int(timer_path.read_text()) == start_time

    # A timer that began anew would not expire within the timeout.
    cluster.settings["verify_interval"] = "40s"
    cluster.write_configuration()
    timer_path.write_text(f"{start_time - 40 * MICROSECONDS_PER_SECOND}\n")
    cluster.start_nodes()
    wait_until(lambda: int(timer_path.read_text()) > start_time, "a comparison ends", timeout=35)
    assert node.get_metrics()["quorate_checksum_agreements_total"] == 1
