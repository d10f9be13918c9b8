#pragma once

#include <string>
#include <vector>

#include <sys/types.h>

namespace quorate {

[[nodiscard]] std::vector<pid_t> list_thread_ids();
[[nodiscard]] std::string get_thread_name(pid_t thread_id);

// Returns `key=value` fields with the scheduler state, the kernel function, the processor time and
// the stack of a thread of this process. Interrupts the thread with SIGURG, and omits the stack if
// the handler does not run within a second, as in an uninterruptible disk wait. Thread-safe.
[[nodiscard]] std::string describe_thread(pid_t thread_id);

}  // namespace quorate
