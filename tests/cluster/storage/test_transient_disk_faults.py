"""A node outlasts a bad sector in a redundant file, a disk that was full, and slow reads."""

import pytest
from cluster import wait_until
from preload_libraries import compile_library
from sql_workloads import MEBIBYTE

# Affects the files whose path contains PATH_PART, while the file TRIGGER_PATH exists. A failure
# creates the file FAILURE_PATH.
FAULT_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int has_fault(int descriptor, const char* fault) {
  char link[64], path[4096] = "";
  if (strcmp(fault, FAULT) != 0 || access(TRIGGER_PATH, F_OK) != 0) return 0;
  sprintf(link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, PATH_PART);
}
static int fail_call(int error) {
  close(creat(FAILURE_PATH, 0600));
  errno = error;
  return -1;
}
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (has_fault(descriptor, "bad_sector")) return fail_call(EIO);
  if (has_fault(descriptor, "slow_read") && unlink(TRIGGER_PATH) == 0) {
    for (int count = 0; count < 700; ++count) usleep(100000);
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
ssize_t pwritev(int descriptor, const struct iovec* parts, int count, off_t offset) {
  if (has_fault(descriptor, "bad_sector")) return fail_call(EIO);
  if (has_fault(descriptor, "full_disk")) return fail_call(ENOSPC);
  return syscall(SYS_pwritev, descriptor, parts, count, offset, 0);
}
int ftruncate(int descriptor, off_t size) {
  if (size == 0 && has_fault(descriptor, "bad_sector")) unlink(TRIGGER_PATH);
  return syscall(SYS_ftruncate, descriptor, size);
}
"""


def preload_fault(node, directory, fault, path_part):
    """Returns TRIGGER_PATH and FAILURE_PATH."""
    trigger_path, failure_path = directory / "trigger", directory / "failure"
    library_path = directory / "fault.so"
    compile_library(
        FAULT_LIBRARY_SOURCE,
        library_path,
        FAULT=fault,
        PATH_PART=path_part,
        TRIGGER_PATH=trigger_path,
        FAILURE_PATH=failure_path,
    )
    node.environment = {"LD_PRELOAD": str(library_path), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    return trigger_path, failure_path


def write_log(node, size_mib):
    with node.open_connection() as connection:
        connection.execute("CREATE TABLE drafts AS SELECT NULL::bytea AS body")
        with open("/dev/urandom", "rb") as source:
            for _ in range(4 * size_mib):
                connection.execute("UPDATE drafts SET body = %b", [source.read(MEBIBYTE // 4)])


@pytest.mark.parametrize("path_part", ["/manifest-a", "/MANIFEST-a", "/log/stable"])
def test_node_rewrites_file_with_bad_sector(create_cluster, tmp_path, path_part):
    """As on a real disk, a write of a part of that sector fails too."""
    cluster = create_cluster(node_count=1).initialize_cluster()
    (node,) = cluster.nodes
    node.execute_sql("CREATE TABLE t AS SELECT 1 AS id")
    node.stop_process()
    trigger_path, _ = preload_fault(node, tmp_path, "bad_sector", path_part)
    trigger_path.touch()
    cluster.start_nodes()
    node.execute_sql("INSERT INTO t VALUES (2)")
    node.stop_process()
    cluster.start_nodes()
    assert node.execute_sql("SELECT sum(id) FROM t") == [(3,)]
    wait_until(lambda: not trigger_path.exists(), "the file is rewritten")


def test_node_continues_after_manifest_write_lacked_space(create_cluster, tmp_path):
    """On a file system with copy-on-write, overwriting a manifest needs space."""
    cluster = create_cluster(node_count=3)
    node = cluster.nodes[2]
    trigger_path, failure_path = preload_fault(node, tmp_path, "full_disk", "/manifest-")
    cluster.initialize_cluster()
    trigger_path.touch()
    wait_until(failure_path.exists, "a manifest write has failed")
    trigger_path.unlink()
    write_log(cluster.nodes[0], 70)
    cluster.verify_data()
    assert node.is_running()


def test_snapshot_with_long_verification_is_installed(create_cluster, tmp_path):
    """The verification outlasts the limit of 60 s for a stall of the apply thread."""
    cluster = create_cluster(node_count=3)
    cluster.settings["log_retention_size"] = "1MiB"
    cluster.write_configuration()
    *donors, node = cluster.initialize_cluster().nodes
    node.stop_process()
    write_log(donors[0], 70)
    # A restart flushes the storage, which allows the log's eviction.
    for donor in donors:
        donor.stop_process()
        cluster.start_nodes([donor])
    for donor in donors:
        wait_until(
            lambda donor=donor: donor.get_status()["first_retained_sequence_number"] > 1,
            "the log is evicted",
        )
    trigger_path, _ = preload_fault(node, tmp_path, "slow_read", "/staging/0")
    trigger_path.touch()
    node.start_process()
    node.wait_for_state("synced", timeout=150)
    assert not trigger_path.exists()
