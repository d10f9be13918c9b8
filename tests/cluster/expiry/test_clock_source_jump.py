"""One host whose wall clock and monotonic clock both jump expires no row."""

import pytest
from cluster import wait_until
from outcomes import SUCCESS, try_execute
from preload_libraries import compile_library

# While the file TRIGGER_PATH exists, CLOCK_REALTIME, CLOCK_BOOTTIME and the receive time of
# datagrams are two hours ahead.
CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long get_offset_s(void) { return access(TRIGGER_PATH, F_OK) == 0 ? 7200 : 0; }

int clock_gettime(clockid_t clock, struct timespec* time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) time->tv_sec += get_offset_s();
  return result;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned limit, int flags, struct timespec* t) {
  int count = syscall(SYS_recvmmsg, socket, messages, limit, flags, t);
  for (int index = 0; index < count; ++index) {
    struct cmsghdr* control = CMSG_FIRSTHDR(&messages[index].msg_hdr);
    for (; control; control = CMSG_NXTHDR(&messages[index].msg_hdr, control)) {
      if (control->cmsg_type == SCM_TIMESTAMP) *(long*)CMSG_DATA(control) += get_offset_s();
    }
  }
  return count;
}
"""


@pytest.mark.parametrize("is_node_down", [False, True], ids=["three_clocks", "two_clocks"])
def test_jump_of_the_sequencer_expires_no_row(create_cluster, tmp_path, is_node_down):
    cluster = create_cluster(node_count=3)
    for node in cluster.nodes:
        library_path = tmp_path / f"{node.name}.so"
        compile_library(CLOCK_LIBRARY_SOURCE, library_path, TRIGGER_PATH=tmp_path / node.name)
        node.environment = {
            "LD_PRELOAD": str(library_path),
            "ASAN_OPTIONS": "verify_asan_link_order=0",
        }
    sequencer = cluster.initialize_cluster().find_sequencer()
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
