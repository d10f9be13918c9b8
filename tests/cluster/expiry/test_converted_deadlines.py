"""A row expires at most 10 seconds after its deadline, also after a change of its ttl."""

import struct
import time
from datetime import UTC, datetime, timedelta

import pytest
from node_operations import restart_node, run_command, wait_for_state
from outcomes import fetch_value, poll_until
from preload_libraries import compile_library

MICROSECONDS_PER_SECOND = 1_000_000
TTL_S = 1000

# The file TIME_PATH holds two values of CLOCK_REALTIME in microseconds: that of the SQL threads,
# and that of all other threads. 0 selects the real clock.
FIXED_CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long zeros[2], *fixed_times_us = zeros;

__attribute__((constructor)) static void map_time(void) {
  fixed_times_us = mmap(0, sizeof(zeros), PROT_READ, MAP_SHARED, open(TIME_PATH, O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  char thread_name[16] = "";
  if (clock == CLOCK_REALTIME) prctl(PR_GET_NAME, thread_name);
  long time_us = fixed_times_us[strncmp(thread_name, "sql-", 4) != 0];
  if (clock != CLOCK_REALTIME || !time_us) return syscall(SYS_clock_gettime, clock, time);
  *time = (struct timespec){time_us / 1000000, time_us % 1000000 * 1000};
  return 0;
}
"""


@pytest.mark.parametrize("initial_ttl_s", [2 * TTL_S, TTL_S], ids=["changed_ttl", "control"])
def test_row_expires_within_10_seconds_of_its_deadline(start_cluster, tmp_path, initial_ttl_s):
    cluster = start_cluster(node_count=1)
    library_path, time_path = tmp_path / "fixed-clock.so", tmp_path / "fixed-time"
    time_path.write_bytes(struct.pack("ll", 0, 0))
    compile_library(FIXED_CLOCK_LIBRARY_SOURCE, library_path, TIME_PATH=time_path)
    restart_node(cluster, 0, {"LD_PRELOAD": str(library_path)})
    assert wait_for_state(cluster, 0)
    connection = cluster.execute_setup(
        f"CREATE TABLE leases (id int PRIMARY KEY) WITH (ttl = '{initial_ttl_s} s')",
    )

    def write_times(sql_time_us, other_time_us):
        with time_path.open("r+b") as file:
            file.write(struct.pack("ll", sql_time_us, other_time_us))

    def set_clock(time_us):
        write_times(time_us, time_us)
        target_time = datetime.fromtimestamp(0, UTC) + timedelta(microseconds=time_us)
        arguments = ["expiry", "resume", "--time", target_time.isoformat()]
        # The node refuses the time until it has read the new clock.
        assert poll_until(lambda: run_command(cluster, *arguments, check=False).returncode == 0, 60)

    # The rounding is largest just after a multiple of 10 s.
    start_time_us = (int(time.time()) // 10 + 30) * 10 * MICROSECONDS_PER_SECOND + 1000
    # The ttl counts from the later of the statement's time and the replica's. The replica's is
    # extrapolated with the monotonic clock, so it would pass a fixed start_time_us.
    write_times(start_time_us, 0)
    connection.execute("INSERT INTO leases VALUES (1)")
    set_clock(start_time_us)
    if initial_ttl_s != TTL_S:
        connection.execute(f"ALTER TABLE leases SET (ttl = '{TTL_S} s')")
    deadline_us = start_time_us + TTL_S * MICROSECONDS_PER_SECOND

    set_clock(deadline_us - 1000)
    assert fetch_value(connection, "SELECT count(*) FROM leases") == 1
    set_clock(deadline_us + 10 * MICROSECONDS_PER_SECOND + 1000)
    assert fetch_value(connection, "SELECT count(*) FROM leases") == 0
