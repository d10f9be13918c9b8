"""A commit waits for a quorum's disks, not for that of its own node."""

import signal

from node_operations import (
    get_sequencer_and_followers,
    restart_node,
    signal_until_exit,
    start_node,
    wait_until_synced,
)
from outcomes import SUCCESS, poll_until, try_execute
from preload_libraries import compile_library
from sql_workloads import select_ids

BLOCKED_SYNC_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  while (access(TRIGGER_PATH, F_OK) == 0) usleep(1000);
  return syscall(SYS_fdatasync, descriptor);
}
"""


def test_commit_beside_a_blocked_sync_is_visible_and_survives_a_crash(start_cluster, tmp_path):
    cluster = start_cluster(memory_budget_mib=256)
    cluster.execute_setup("CREATE TABLE t (id serial PRIMARY KEY)")
    library_path, trigger_path = tmp_path / "blocked-sync.so", tmp_path / "is-blocked"
    compile_library(BLOCKED_SYNC_LIBRARY_SOURCE, library_path, TRIGGER_PATH=trigger_path)
    node = get_sequencer_and_followers(cluster)[-1]
    restart_node(cluster, node, {"LD_PRELOAD": str(library_path)})
    outcomes = []

    def commit_twice_without_a_sync():
        """Fails if it takes so long that the disk counts as stalled."""
        trigger_path.unlink(missing_ok=True)
        assert wait_until_synced(cluster, range(3)), cluster.get_states()
        connection = cluster.open_connection(node)
        trigger_path.touch()
        # The second entry is queued behind the blocked write, so no file of the node has it.
        statements = ["INSERT INTO t DEFAULT VALUES RETURNING id"] * 2 + ["SELECT id FROM t"]
        outcomes[:] = [try_execute(connection, statement) for statement in statements]
        return all(outcome.sqlstate == SUCCESS for outcome in outcomes)

    try:
        has_committed = poll_until(commit_twice_without_a_sync, 40)
        signal_until_exit(cluster, node, signal.SIGKILL)
    finally:
        trigger_path.unlink(missing_ok=True)
    assert has_committed, "no commit was acknowledged before its node's sync"
    first, second, visible = (outcome.rows for outcome in outcomes)
    assert set(first + second) <= set(visible)

    start_node(cluster, node)
    assert wait_until_synced(cluster, range(3)), cluster.get_states()
    assert cluster.try_execute(node, "SELECT id FROM t").rows == visible
    assert all(select_ids(cluster, each) == sorted(row[0] for row in visible) for each in range(3))
