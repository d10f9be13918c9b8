"""Builds libraries for LD_PRELOAD."""

import subprocess

# While the file TRIGGER_PATH exists, every sync lasts DURATION_MS.
SLOW_SYNC_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int run_sync(long number, int descriptor) {
  if (access(TRIGGER_PATH, F_OK) != 0) return syscall(number, descriptor);
  usleep(1000 * atoi(DURATION_MS));
  return 0;
}
int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
"""


def compile_library(source, library_path, **macros):
    """Compiles the C code in source, with each of macros defined as a string."""
    definitions = [f'-D{name}="{value}"' for name, value in macros.items()]
    command = ["cc", "-shared", "-fPIC", *definitions, "-o", library_path, "-xc", "-"]
    subprocess.run(command, input=source, text=True, check=True)
