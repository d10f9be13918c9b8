#pragma once

#include <sys/resource.h>
#include <unistd.h>

namespace quorate {

// Sets the calling thread's niceness to the main thread's plus `increment`. An absolute value would
// starve the thread, and those that wait for its locks, in a process started at a higher priority.
inline void lower_thread_priority(int increment) {
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + increment);
}

}  // namespace quorate
