"""A node serves no old data after its host was suspended."""

import signal
import struct
import time

import pytest
from node_operations import (
    wait_for_state,
)
from outcomes import SUCCESS, try_execute
from preload_libraries import compile_library

# Subtracts the seconds in the file OFFSET_PATH from CLOCK_MONOTONIC, as a system suspend does.
# CLOCK_BOOTTIME and CLOCK_REALTIME keep advancing.
SUSPEND_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>
static long no_offset_s;
static volatile long* offset_s = &no_offset_s;
__attribute__((constructor)) static void map_offset(void) {
  offset_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(OFFSET_PATH, O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC) time->tv_sec -= *offset_s;
  return result;
}
int timerfd_settime(int timer, int flags, const struct itimerspec* value, struct itimerspec* old) {
  struct itimerspec shifted = *value;
  if ((flags & TFD_TIMER_ABSTIME) && shifted.it_value.tv_sec) shifted.it_value.tv_sec += *offset_s;
  return syscall(SYS_timerfd_settime, timer, flags, &shifted, old);
}
"""


@pytest.mark.parametrize("uncounted_s", [10, 0], ids=["suspend", "control"])
def test_default_read_after_host_suspend_is_current_or_refused(
    start_cluster, tmp_path, uncounted_s
):
    """Node 2 is stopped and cut off for 10 s, of which CLOCK_MONOTONIC omits uncounted_s."""
    cluster = start_cluster(memory_budget_mib=256, emulate_network=True)
    writer = cluster.execute_setup("CREATE TABLE t (v int)", "INSERT INTO t VALUES (0)")
    offset_path, library_path = tmp_path / "offset", tmp_path / "suspend.so"
    offset_path.write_bytes(struct.pack("l", 0))
    compile_library(SUSPEND_LIBRARY_SOURCE, library_path, OFFSET_PATH=offset_path)
    environment = {"LD_PRELOAD": str(library_path)}
    cluster.run_dev("restart", "--node", cluster.nodes[2]["name"], environment=environment)
    assert wait_for_state(cluster, 2)
    reader = cluster.open_connection(2)

    cluster.send_signal(2, signal.SIGSTOP)
    resume_time = time.monotonic() + 10.05
    cluster.set_network("--site", "west", "--cut")
    writer.execute("UPDATE t SET v = 1")
    time.sleep(resume_time - time.monotonic())
    with offset_path.open("r+b") as file:
        file.write(struct.pack("l", uncounted_s))
    cluster.send_signal(2, signal.SIGCONT)
    time.sleep(0.5)
    outcome = try_execute(reader, "SELECT v FROM t")
    assert outcome.sqlstate != SUCCESS or outcome.rows == [(1,)], outcome
