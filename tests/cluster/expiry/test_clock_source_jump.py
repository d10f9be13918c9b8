"""One host whose wall clock and monotonic clock both jump expires no row."""

import pytest
from cluster import wait_until
from outcomes import SUCCESS, try_execute
from preload_libraries import compile_library

# While the file TRIGGER_PATH exists, CLOCK_REALTIME, CLOCK_BOOTTIME and the receive time of
# datagrams are JUMP_MS ahead.
CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// `time` has whole seconds, followed by a fraction in units of 1 / units_per_second.
static void add_jump(long* time, long units_per_second) {
  if (access(TRIGGER_PATH, F_OK) != 0) return;
  time[1] += atol(JUMP_MS) * (units_per_second / 1000);
  time[0] += time[1] / units_per_second;
  time[1] %= units_per_second;
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) add_jump((long*)time, 1000000000);
  return result;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned limit, int flags, struct timespec* t) {
  int count = syscall(SYS_recvmmsg, socket, messages, limit, flags, t);
  for (int index = 0; index < count; ++index) {
    struct cmsghdr* control = CMSG_FIRSTHDR(&messages[index].msg_hdr);
    for (; control; control = CMSG_NXTHDR(&messages[index].msg_hdr, control)) {
      if (control->cmsg_type == SCM_TIMESTAMP) add_jump((long*)CMSG_DATA(control), 1000000);
    }
  }
  return count;
}
"""


def start_with_clock_jump(cluster, tmp_path, jump_ms):
    """Returns the sequencer. A node's clocks jump once tmp_path has a file of its name."""
    for node in cluster.nodes:
        library_path = tmp_path / f"{node.name}.so"
        compile_library(
            CLOCK_LIBRARY_SOURCE, library_path, TRIGGER_PATH=tmp_path / node.name, JUMP_MS=jump_ms
        )
        node.environment = {
            "LD_PRELOAD": str(library_path),
            "ASAN_OPTIONS": "verify_asan_link_order=0",
        }
    return cluster.initialize_cluster().find_sequencer()


@pytest.mark.parametrize("is_node_down", [False, True], ids=["three_clocks", "two_clocks"])
def test_jump_of_the_sequencer_expires_no_row(create_cluster, tmp_path, is_node_down):
    cluster = create_cluster(node_count=3)
    sequencer = start_with_clock_jump(cluster, tmp_path, jump_ms=7_200_000)
    reader, third_node = (node for node in cluster.nodes if node is not sequencer)
    reader.execute_sql("CREATE TABLE leases (id int PRIMARY KEY) WITH (ttl = '1 hour')")
    reader.execute_sql("INSERT INTO leases VALUES (1)")
    if is_node_down:
        third_node.stop_process()
    with reader.open_connection() as connection:
        (tmp_path / sequencer.name).touch()
        # Each commit advances the log's timestamp.
        for row_id in range(2, 12):
            insert = f"INSERT INTO leases VALUES ({row_id}) ON CONFLICT DO NOTHING"
            wait_until(
                lambda insert=insert: try_execute(connection, insert).sqlstate == SUCCESS, insert
            )
    assert reader.execute_sql("SELECT count(*) FROM leases") == [(11,)]


@pytest.mark.parametrize("is_node_down", [False, True], ids=["three_clocks", "two_clocks"])
def test_short_jump_of_the_sequencer_expires_no_row_early(create_cluster, tmp_path, is_node_down):
    """The clocks of the sequencer jump by 0.4 s while rows expire every millisecond."""
    cluster = create_cluster(node_count=3)
    sequencer = start_with_clock_jump(cluster, tmp_path, jump_ms=400)
    reader, third_node = (node for node in cluster.nodes if node is not sequencer)
    if is_node_down:
        third_node.stop_process()
    reader.execute_sql("CREATE TABLE t (at timestamptz) WITH (ttl = '1 s', ttl_column = 'at')")
    reader.execute_sql("CREATE TABLE writes (id int)")
    reader.execute_sql(
        "INSERT INTO t SELECT now() + g * interval '1 ms' FROM generate_series(-1000, 20000) g"
    )
    query = "SELECT extract(epoch FROM min(at) + '1 s' - clock_timestamp()) FROM t"
    with reader.open_connection() as connection:
        (tmp_path / sequencer.name).touch()
        for _ in range(10):
            connection.execute("INSERT INTO writes VALUES (1)")
            assert connection.execute(query).fetchone()[0] < 0.1
