"""A repeated `quorate init` completes one that was killed."""

import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BINARY_DIRECTORY
from node_operations import restart_node, run_command, signal_until_exit, wait_until_synced
from outcomes import SUCCESS, poll_until
from preload_libraries import SLOW_SYNC_LIBRARY_SOURCE, compile_library


def test_repeated_init_creates_missing_catalog(start_cluster, tmp_path):
    """The first `init` is killed after the first entry. The second begins without a quorum."""
    cluster = start_cluster(memory_budget_mib=256)
    cluster.run_dev("down")
    shutil.rmtree(cluster.directory / "data")
    trigger_path, library_path = tmp_path / "trigger", tmp_path / "slow_sync.so"
    compile_library(
        SLOW_SYNC_LIBRARY_SOURCE, library_path, TRIGGER_PATH=trigger_path, DURATION_MS=100
    )
    for node in range(3):
        restart_node(cluster, node, {"LD_PRELOAD": str(library_path)})
    trigger_path.touch()
    variables = {"QUORATE_ADMIN_PASSWORD": cluster.password}
    command = [BINARY_DIRECTORY / "quorate", "init", "--config", cluster.config_path]
    with subprocess.Popen(command, env=os.environ | variables) as process:
        has_entry = poll_until(lambda: cluster.get_status(0).get("durable_sequence_number"), 20)
        process.kill()
    assert has_entry and wait_until_synced(cluster, range(3), 10)
    trigger_path.unlink()
    for node in (1, 2):
        signal_until_exit(cluster, node, signal.SIGKILL)
    assert poll_until(lambda: cluster.get_status(0)["state"] != "synced", 10)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_command, cluster, "init", environment=variables, check=False)
        time.sleep(1)
        for node in (1, 2):
            restart_node(cluster, node)

    assert wait_until_synced(cluster, range(3), 10)
    outcome = cluster.try_execute(0, "SELECT 1")
    assert outcome.sqlstate == SUCCESS, (future.result().stderr, outcome.message)
