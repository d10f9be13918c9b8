"""Table files are read through io_uring, also on a kernel before 5.19."""

from preload_libraries import compile_library

OLD_KERNEL_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>

int io_uring_queue_init(unsigned entry_count, void* ring, unsigned flags) {
  if (flags != 0) {
    return -EINVAL;
  }
  fputs("ring without flags\n", stderr);
  int (*initialize)(unsigned, void*, unsigned) = dlsym(RTLD_NEXT, "io_uring_queue_init");
  return initialize(entry_count, ring, flags);
}
"""


def test_ring_is_created_without_a_flag_that_the_kernel_refuses(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1).initialize_cluster()
    (node,) = cluster.nodes
    node.execute_sql("CREATE TABLE t (id int PRIMARY KEY, body text)")
    # No cache keeps so wide a row, and its read uses the ring even if the page cache has it.
    node.execute_sql("INSERT INTO t VALUES (1, repeat('x', 8000000))")
    node.stop_process()
    compile_library(OLD_KERNEL_SOURCE, tmp_path / "old_kernel.so")
    node.environment["LD_PRELOAD"] = str(tmp_path / "old_kernel.so")
    cluster.start_nodes()
    assert node.execute_sql("SELECT length(body) FROM t WHERE id = 1") == [(8_000_000,)]
    assert "ring without flags" in node.read_log()
