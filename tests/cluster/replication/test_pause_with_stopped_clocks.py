"""A node serves no old data after a pause during which all of its clocks stood still."""

import signal
import struct
import time

import pytest
from node_operations import restart_node, wait_for_state
from outcomes import SUCCESS, try_execute
from preload_libraries import compile_library
from test_host_suspend import SUSPEND_LIBRARY_SOURCE

PAUSE_DURATION_S = 5
STOPPED_CLOCKS_LIBRARY_SOURCE = SUSPEND_LIBRARY_SOURCE.replace(
    "clock == CLOCK_MONOTONIC",
    "clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME",
)


@pytest.mark.known_bug("a default read is judged by the node's own clocks", strict=False)
def test_default_read_after_pause_is_current_or_refused(start_cluster, tmp_path):
    """Node 2 is stopped and cut off, as by a hypervisor that also freezes the guest's clocks."""
    cluster = start_cluster(memory_budget_mib=256, emulate_network=True)
    writer = cluster.execute_setup("CREATE TABLE t AS SELECT 0 AS v")
    offset_path, library_path = tmp_path / "offset", tmp_path / "stopped_clocks.so"
    offset_path.write_bytes(struct.pack("l", 0))
    compile_library(STOPPED_CLOCKS_LIBRARY_SOURCE, library_path, OFFSET_PATH=offset_path)
    restart_node(cluster, 2, {"LD_PRELOAD": str(library_path)})
    assert wait_for_state(cluster, 2)
    reader = cluster.open_connection(2)

    cluster.send_signal(2, signal.SIGSTOP)
    resume_time = time.monotonic() + PAUSE_DURATION_S + 0.05
    cluster.set_network("--site", "west", "--cut")
    writer.execute("UPDATE t SET v = 1")
    time.sleep(resume_time - time.monotonic())
    with offset_path.open("r+b") as file:
        file.write(struct.pack("l", PAUSE_DURATION_S))
    cluster.send_signal(2, signal.SIGCONT)

    outcome = try_execute(reader, "SELECT v FROM t")
    assert outcome.sqlstate != SUCCESS or outcome.rows == [(1,)], outcome
