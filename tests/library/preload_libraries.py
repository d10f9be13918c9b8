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

# Adds the seconds in the file OFFSET_PATH to CLOCK_REALTIME and to the receive time of datagrams.
CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long zero, *offset_s = &zero;

__attribute__((constructor)) static void map_offset(void) {
  offset_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(OFFSET_PATH, O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += *offset_s;
  return result;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned limit, int flags, struct timespec* t) {
  int count = syscall(SYS_recvmmsg, socket, messages, limit, flags, t);
  for (int index = 0; index < count; ++index) {
    struct msghdr* header = &messages[index].msg_hdr;
    for (struct cmsghdr* c = CMSG_FIRSTHDR(header); c; c = CMSG_NXTHDR(header, c))
      if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_TIMESTAMP)
        *(long*)CMSG_DATA(c) += *offset_s;
  }
  return count;
}
"""


def compile_library(source, library_path, **macros):
    """Compiles the C code in source, with each of macros defined as a string."""
    definitions = [f'-D{name}="{value}"' for name, value in macros.items()]
    command = ["cc", "-shared", "-fPIC", *definitions, "-o", library_path, "-xc", "-"]
    subprocess.run(command, input=source, text=True, check=True)
