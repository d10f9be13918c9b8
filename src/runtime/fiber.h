#pragma once

// Stackful fibers. A fiber stays on the thread that started it. Never suspend with a mutex held.
// Suspending inside a catch block or a destructor is safe: each fiber has its own exception state.

#include <cstddef>
#include <cstdint>

#include "common/executor.h"

namespace quorate {

// Address space per fiber, followed by a guard region. Only touched pages use memory.
inline constexpr std::size_t fiber_stack_size = std::size_t{14} << 20U;
// The part of it that is_stack_exhausted() keeps for the recursions that only count their levels,
// such as those of libraries and destructors.
inline constexpr std::size_t reserved_stack_size = std::size_t{8} << 20U;

class Fiber;

// Runs `body` on a pooled stack until it finishes or first suspends; it resumes as a task of
// `executor`. `body` must not throw. A fiber that is suspended when `executor` stops is leaked.
// Precondition: called on the thread of `executor`.
void run_in_fiber(Executor& executor, Task body);
// As run_in_fiber(), from any thread.
void spawn_fiber(Executor& executor, Task body);

// Returns nullptr outside a fiber.
[[nodiscard]] Fiber* get_current_fiber();
[[nodiscard]] Executor& get_fiber_executor(Fiber& fiber);
// Suspends the current fiber until exactly one call of resume_fiber(). Prefer OneShotEvent.
void suspend_fiber();
// Runs `fiber` until it finishes or suspends again. Precondition: called on its thread.
void resume_fiber(Fiber& fiber);

// Suspends the current fiber, or blocks the thread outside a fiber.
void sleep_for(Duration duration);
// Lets the thread's other ready work run. Does nothing outside a fiber.
void yield_fiber();

// Prefetches `size` bytes now, and whenever the current fiber resumes until its body ends. Others
// have run meanwhile, so its state has left the processor's caches. A fiber remembers its first ten
// ranges, which need not stay allocated. See journal/storage-cpu.md.
void add_fiber_working_set(const void* address, std::size_t size);

// The bytes that the current fiber's body has allocated, less those that it has freed. Zero outside
// a fiber, and in programs that do not link jemalloc.
[[nodiscard]] std::int64_t get_fiber_allocated_size();

// Each fiber has its own value, which its body must leave null.
extern constinit thread_local void* fiber_local_pointer;

namespace fiber_internal {
extern constinit thread_local int steps_until_clock_check;
}  // namespace fiber_internal

// Reads the clock. False outside a fiber.
[[nodiscard]] bool has_time_slice_expired();
// As has_time_slice_expired(), but cheap enough to call once per row: it reads the clock only after
// as many steps as recently took about 10 us.
[[nodiscard]] inline bool has_time_slice_expired_after(int step_count) {
  fiber_internal::steps_until_clock_check -= step_count;
  return fiber_internal::steps_until_clock_check <= 0 && has_time_slice_expired();
}
// If the time slice has expired, lets the thread's other work and the fibers that have run for a
// shorter time go first, and returns true.
bool check_time_slice();
// As check_time_slice(), for one step.
inline void yield_if_time_slice_expired() {
  if (has_time_slice_expired_after(1)) [[unlikely]] {
    check_time_slice();
  }
}

// Returns the unused bytes of the current fiber's or thread's stack, for recursion limits.
[[nodiscard]] std::size_t get_remaining_stack_size();
// Whether only the reserve is left. A thread whose stack is smaller than a fiber's reserves less.
[[nodiscard]] bool is_stack_exhausted();
// Gives every later thread as much stack as a fiber, whatever `ulimit -s` is.
void set_default_thread_stack_size();

}  // namespace quorate
