"""The cluster of one test never signals a node of another test."""

import shutil
import signal
from pathlib import Path

from node_operations import signal_until_exit
from outcomes import SUCCESS


def test_process_with_id_of_stopped_node_gets_no_signal(start_cluster):
    cluster, other_cluster = start_cluster(node_count=1), start_cluster(node_count=1)
    signal_until_exit(cluster, 0)
    shutil.copy(other_cluster.nodes[0]["pid_file"], cluster.nodes[0]["pid_file"])

    cluster.send_signal(0, signal.SIGKILL)
    Path(cluster.nodes[0]["pid_file"]).unlink()

    assert other_cluster.try_execute(0, "SELECT 1").sqlstate == SUCCESS
