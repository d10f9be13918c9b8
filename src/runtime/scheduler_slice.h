#pragma once

#include <cstdint>

#include <linux/sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace quorate {

// Lets the calling thread preempt others when it wakes, without a larger share of the processor.
// Needs no privilege, and has no effect before Linux 6.12. See journal/commit-pipeline.md.
inline void shorten_scheduler_slice() {
  // The first version of the kernel's struct sched_attr, which the C library does not declare.
  const struct {
    std::uint32_t size = 48;
    std::uint32_t policy = 0;
    std::uint64_t flags = SCHED_FLAG_KEEP_POLICY;
    std::int32_t niceness = getpriority(PRIO_PROCESS, 0);
    std::uint32_t priority = 0;
    std::uint64_t slice_nanoseconds = 100'000;
    std::uint64_t deadline = 0;
    std::uint64_t period = 0;
  } attributes;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace quorate
