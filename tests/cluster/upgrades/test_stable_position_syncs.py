"""A node syncs the stable position for as long as a peer may lack the restart rule."""

from node_operations import restart_until_synced, stop_node, wait_until_synced
from preload_libraries import compile_library
from release_upgrades import (
    PREVIOUS_RELEASE,
    start_release,
    start_stopped_nodes,
    wait_for_latest_version,
)

# Appends one byte to COUNTER_PATH for each sync of the file `stable`.
COUNTING_LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "/log/stable")) {
    int counter = open(COUNTER_PATH, O_WRONLY | O_APPEND);
    write(counter, "", 1);
    close(counter);
  }
  return syscall(SYS_fdatasync, descriptor);
}
"""


def test_bare_quorum_syncs_the_stable_position_only_below_version_4(start_cluster, tmp_path):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup("CREATE TABLE t (id int)")
    library_path, counter_path = tmp_path / "count.so", tmp_path / "count"
    counter_path.touch()
    compile_library(COUNTING_LIBRARY_SOURCE, library_path, COUNTER_PATH=counter_path)
    restart_until_synced(cluster, 0, environment={"LD_PRELOAD": str(library_path)})

    def count_syncs_per_commit():
        stop_node(cluster, 2)
        assert wait_until_synced(cluster, [0, 1])
        connection = cluster.open_connection(0)
        for _ in range(20):
            old_count = counter_path.stat().st_size
            connection.execute("INSERT INTO t VALUES (1)")
            yield counter_path.stat().st_size - old_count

    assert min(count_syncs_per_commit()) >= 1
    start_stopped_nodes(cluster)
    restart_until_synced(cluster, 1)
    wait_for_latest_version(cluster)
    assert max(count_syncs_per_commit()) == 0
