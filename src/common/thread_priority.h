#pragma once

#include <cstdint>

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace quorate {

// Sets the calling thread's niceness to the main thread's plus `increment`. An absolute value would
// starve the thread, and those that wait for its locks, in a process started at a higher priority.
inline void lower_thread_priority(int increment) {
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + increment);
}

// Lets the calling thread preempt threads with longer time slices when it wakes up, instead of
// waiting for up to a timer tick. Its share of the processor stays the same. Linux ignores the
// request before 6.12. See journal/commit-pipeline.md.
inline void shorten_time_slice() {
  // The kernel's struct sched_attr, whose header conflicts with <sched.h>.
  struct {
    std::uint32_t size = sizeof(*this);
    std::uint32_t policy = sched_getscheduler(0);
    std::uint64_t flags = 0;
    std::int32_t niceness = getpriority(PRIO_PROCESS, gettid());
    std::uint32_t priority = 0;
    std::uint64_t runtime_nanoseconds = 100'000;
    std::uint64_t deadline_nanoseconds = 0;
    std::uint64_t period_nanoseconds = 0;
  } attributes;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace quorate
