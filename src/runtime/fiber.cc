#include "runtime/fiber.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include <cxxabi.h>
#include <pthread.h>
#include <sys/mman.h>

// The public boost::context::fiber announces switches to sanitizers only when Boost itself is
// built with ucontext, so this file uses the underlying switch and announces them itself.
#include <boost/context/detail/fcontext.hpp>

#include "common/assert.h"
#include "common/prefetch.h"
#include "runtime/epoll_loop.h"
#include "runtime/fiber_run_time.h"
#include "runtime/submission_time.h"
#include "runtime/thread_allocations.h"
#include "runtime/wait_event.h"

#if defined(__has_feature)
#define QUORATE_HAS_FEATURE(feature) __has_feature(feature)
#else
#define QUORATE_HAS_FEATURE(feature) 0
#endif
#if QUORATE_HAS_FEATURE(address_sanitizer) || defined(__SANITIZE_ADDRESS__)
#define QUORATE_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#endif
#if QUORATE_HAS_FEATURE(thread_sanitizer) || defined(__SANITIZE_THREAD__)
#define QUORATE_THREAD_SANITIZER
#include <sanitizer/tsan_interface.h>
#endif

namespace quorate {
namespace {

namespace context = boost::context::detail;

constexpr std::size_t guard_size = std::size_t{64} << 10U;
constexpr std::size_t max_pooled_fiber_count = 2048;
// After this many bodies, the pool frees one fiber if none of them needed it.
constexpr std::size_t pool_shrink_interval = 256;
// The number of waiting commits varies by less. Unmapping a stack interrupts all running threads.
constexpr std::size_t min_pooled_fiber_count = 64;
// A pooled stack keeps at most this many bytes of memory, as far as its probe can tell.
constexpr std::size_t retained_stack_size = std::size_t{256} << 10U;
// The frames of a connection that waits for its commit.
constexpr std::size_t prefetched_stack_size = 1536;
// A fiber's state is still cached after this many switches to others, as between a turn's stages.
constexpr std::uint32_t max_cached_switch_count = 32;
// An ordinary request finishes within its first slice. Each later one delays such requests.
constexpr Duration first_time_slice{250};
constexpr Duration later_time_slice{100};
constexpr Duration clock_check_interval{10};
constexpr int max_steps_per_clock_check = 128;

struct TimeSlice {
  // Zero until the first clock check after a wait, so that short runs never read the clock.
  MonotonicTime start_time;
  MonotonicTime check_time;
  int steps_per_clock_check = 32;
  // The sum of the body's expired slices.
  Duration run_time{};
};

// The Itanium C++ ABI's per-thread __cxa_eh_globals.
struct ExceptionState {
  void* caught_exceptions = nullptr;
  unsigned int uncaught_exception_count = 0;
};

void swap_exception_state(ExceptionState& state) {
  void* thread_state = abi::__cxa_get_globals();
  const ExceptionState previous_state = state;
  std::memcpy(&state, thread_state, sizeof(state));
  std::memcpy(thread_state, &previous_state, sizeof(state));
}

constinit thread_local Fiber* current_fiber = nullptr;
constinit thread_local std::uint32_t switch_count = 0;

}  // namespace

// A stack and a context that runs one body after another.
class Fiber {
 public:
  explicit Fiber(std::size_t creation_index) {
    void* mapping = mmap(nullptr, guard_size + fiber_stack_size, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
    if (mapping == MAP_FAILED || mprotect(mapping, guard_size, PROT_NONE) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot allocate a fiber stack");
    }
    stack_bottom_ = static_cast<char*>(mapping) + guard_size;
    madvise(stack_bottom_, fiber_stack_size, MADV_NOHUGEPAGE);
    // Different offsets keep the stacks' hottest lines out of the same cache sets.
    const std::size_t usable_size = fiber_stack_size - (creation_index % 16) * 192;
    context_ = context::make_fcontext(stack_bottom_ + usable_size, usable_size, run_bodies);
#ifdef QUORATE_THREAD_SANITIZER
    sanitizer_fiber_ = __tsan_create_fiber(0);
#endif
  }
  ~Fiber() {
#ifdef QUORATE_THREAD_SANITIZER
    __tsan_destroy_fiber(sanitizer_fiber_);
#endif
#ifdef QUORATE_ADDRESS_SANITIZER
    __asan_unpoison_memory_region(stack_bottom_, fiber_stack_size);
#endif
    munmap(stack_bottom_ - guard_size, guard_size + fiber_stack_size);
  }
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  void assign_body(Executor& executor, Task body) {
    executor_ = &executor;
    body_ = std::move(body);
    is_finished_ = false;
    working_set_count_ = 0;
    time_slice_ = {};
    allocated_size_ = 0;
    wait_event_destination = nullptr;
    submission_time_destination = nullptr;
  }

  void add_working_set(const void* address, std::size_t size) {
    if (working_set_count_ < working_sets_.size()) {
      working_sets_[working_set_count_++] = {address, size};
    }
  }

  void switch_in() {
    const std::uint32_t previous_switch = std::exchange(last_switch_, ++switch_count);
    if (working_set_count_ > 0 && last_switch_ - previous_switch > max_cached_switch_count) {
      prefetch_bytes(context_, prefetched_stack_size);
      // For trim_stack(), whose page is no longer in the TLB.
      __builtin_prefetch(stack_bottom_ + fiber_stack_size - retained_stack_size - 1);
      for (const auto& [address, size] : std::span(working_sets_).first(working_set_count_)) {
        prefetch_bytes(address, size);
      }
    }
    Fiber* const previous_fiber = std::exchange(current_fiber, this);
    time_slice_.start_time = {};
    fiber_internal::steps_until_clock_check = time_slice_.steps_per_clock_check;
    allocated_size_ -= get_thread_allocated_size();
    std::swap(local_pointer_, fiber_local_pointer);
    swap_exception_state(exception_state_);
#ifdef QUORATE_ADDRESS_SANITIZER
    void* fake_stack = nullptr;
    __sanitizer_start_switch_fiber(&fake_stack, stack_bottom_, fiber_stack_size);
#endif
#ifdef QUORATE_THREAD_SANITIZER
    sanitizer_caller_ = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(sanitizer_fiber_, 0);
#endif
    context_ = context::jump_fcontext(context_, this).fctx;
#ifdef QUORATE_ADDRESS_SANITIZER
    __sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr);
#endif
    swap_exception_state(exception_state_);
    std::swap(local_pointer_, fiber_local_pointer);
    allocated_size_ += get_thread_allocated_size();
    current_fiber = previous_fiber;
  }

  void switch_out() {
    void* fake_stack = nullptr;
#ifdef QUORATE_ADDRESS_SANITIZER
    __sanitizer_start_switch_fiber(&fake_stack, caller_stack_bottom_, caller_stack_size_);
#endif
#ifdef QUORATE_THREAD_SANITIZER
    __tsan_switch_to_fiber(sanitizer_caller_, 0);
#endif
    finish_switch_in(context::jump_fcontext(caller_context_, nullptr), fake_stack);
  }

  // Returns the pages that a deep recursion touched. Reading an untouched page allocates nothing.
  __attribute__((no_sanitize("address", "thread"))) void trim_stack() {
    const std::size_t trimmed_size = fiber_stack_size - retained_stack_size;
    const auto* probe =
        reinterpret_cast<const volatile std::uint64_t*>(stack_bottom_ + trimmed_size);
    std::uint64_t written_bits = 0;
    for (int index = 1; index <= 32; ++index) {
      written_bits |= probe[-index];
    }
    if (written_bits != 0) [[unlikely]] {
      madvise(stack_bottom_, trimmed_size, MADV_DONTNEED);
    }
  }

  // Precondition: the fiber is running.
  [[nodiscard]] std::int64_t get_allocated_size() const {
    return allocated_size_ + get_thread_allocated_size();
  }
  [[nodiscard]] TimeSlice& get_time_slice() { return time_slice_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] Executor& get_executor() const { return *executor_; }
  [[nodiscard]] const char* get_stack_bottom() const { return stack_bottom_; }

  WaitState* wait_event_destination = nullptr;
  std::optional<MonotonicTime>* submission_time_destination = nullptr;

 private:
  [[noreturn]] static void run_bodies(context::transfer_t transfer) noexcept {
    Fiber& fiber = *static_cast<Fiber*>(transfer.data);
    fiber.finish_switch_in(transfer, nullptr);
    while (true) {
      fiber.body_();
      fiber.body_ = nullptr;
      fiber.is_finished_ = true;
      fiber.switch_out();
    }
  }

  void finish_switch_in(context::transfer_t transfer, [[maybe_unused]] void* fake_stack) {
#ifdef QUORATE_ADDRESS_SANITIZER
    __sanitizer_finish_switch_fiber(fake_stack, &caller_stack_bottom_, &caller_stack_size_);
#endif
    caller_context_ = transfer.fctx;
  }

  char* stack_bottom_ = nullptr;
  context::fcontext_t context_ = nullptr;
  context::fcontext_t caller_context_ = nullptr;
  Executor* executor_ = nullptr;
  Task body_;
  ExceptionState exception_state_;
  TimeSlice time_slice_;
  // While the fiber runs, the thread's count at its resumption is subtracted.
  std::int64_t allocated_size_ = 0;
  void* local_pointer_ = nullptr;
  bool is_finished_ = true;
  std::uint8_t working_set_count_ = 0;
  // The thread's switch_count when this fiber last resumed.
  std::uint32_t last_switch_ = 0;
  std::array<std::pair<const void*, std::size_t>, 10> working_sets_;
#ifdef QUORATE_ADDRESS_SANITIZER
  const void* caller_stack_bottom_ = nullptr;
  std::size_t caller_stack_size_ = 0;
#endif
#ifdef QUORATE_THREAD_SANITIZER
  void* sanitizer_fiber_ = nullptr;
  void* sanitizer_caller_ = nullptr;
#endif
};

namespace {

// Last in, first out: the most recently used stack is the most likely to be cached. A pause of the
// commits gives every connection a fiber of about 20 KiB, so the pool gradually shrinks again.
class FiberPool {
 public:
  Fiber& acquire_fiber() {
    if (idle_fibers_.size() <= min_pooled_fiber_count) {
      release_count_ = 0;
    }
    if (idle_fibers_.empty()) {
      return *new Fiber(created_count_++);
    }
    Fiber* fiber = idle_fibers_.back().release();
    idle_fibers_.pop_back();
    return *fiber;
  }
  void release_fiber(Fiber& fiber) {
    std::unique_ptr<Fiber> owner(&fiber);
    if (++release_count_ % pool_shrink_interval != 0 &&
        idle_fibers_.size() < max_pooled_fiber_count) {
      fiber.trim_stack();
      idle_fibers_.push_back(std::move(owner));
    }
  }

 private:
  std::vector<std::unique_ptr<Fiber>> idle_fibers_;
  std::size_t created_count_ = 0;
  // Since the pool last had at most min_pooled_fiber_count.
  std::size_t release_count_ = 0;
};

thread_local FiberPool fiber_pool;

std::span<const char> find_thread_stack() {
  pthread_attr_t attributes;
  void* bottom = nullptr;
  std::size_t size = 0;
  if (pthread_getattr_np(pthread_self(), &attributes) == 0) {
    pthread_attr_getstack(&attributes, &bottom, &size);
    pthread_attr_destroy(&attributes);
  }
  return {static_cast<const char*>(bottom), size};
}

std::span<const char> get_thread_stack() {
  static thread_local const std::span<const char> stack = find_thread_stack();
  return stack;
}

}  // namespace

void run_in_fiber(Executor& executor, Task body) {
  Fiber& fiber = fiber_pool.acquire_fiber();
  fiber.assign_body(executor, std::move(body));
  resume_fiber(fiber);
}

void spawn_fiber(Executor& executor, Task body) {
  executor.post(
      [&executor, body = std::move(body)]() mutable { run_in_fiber(executor, std::move(body)); });
}

Fiber* get_current_fiber() {
  return current_fiber;
}

Executor& get_fiber_executor(Fiber& fiber) {
  return fiber.get_executor();
}

void suspend_fiber() {
  QUORATE_ASSERT(current_fiber != nullptr, "suspend_fiber() called outside a fiber");
  current_fiber->switch_out();
}

void resume_fiber(Fiber& fiber) {
  fiber.switch_in();
  if (fiber.is_finished()) {
    fiber_pool.release_fiber(fiber);
  }
}

void add_fiber_working_set(const void* address, std::size_t size) {
  prefetch_bytes(address, size);
  if (current_fiber != nullptr) {
    current_fiber->add_working_set(address, size);
  }
}

void sleep_for(Duration duration) {
  Fiber* fiber = current_fiber;
  if (fiber == nullptr) {
    std::this_thread::sleep_for(duration);
    return;
  }
  fiber->get_executor().post_after(duration, [fiber] { resume_fiber(*fiber); });
  fiber->switch_out();
}

void yield_fiber() {
  if (Fiber* fiber = current_fiber) {
    fiber->get_executor().post([fiber] { resume_fiber(*fiber); });
    fiber->switch_out();
  }
}

WaitState* get_wait_event_destination() {
  return current_fiber != nullptr ? current_fiber->wait_event_destination : nullptr;
}

void set_wait_event_destination(WaitState* destination) {
  if (current_fiber != nullptr) {
    current_fiber->wait_event_destination = destination;
  }
}

void set_submission_time_destination(std::optional<MonotonicTime>* destination) {
  if (current_fiber != nullptr) {
    current_fiber->submission_time_destination = destination;
  }
}

void record_submission_time() {
  if (current_fiber != nullptr && current_fiber->submission_time_destination != nullptr) {
    *std::exchange(current_fiber->submission_time_destination, nullptr) =
        SystemClock().get_monotonic_time();
  }
}

std::int64_t get_fiber_allocated_size() {
  return current_fiber != nullptr ? current_fiber->get_allocated_size() : 0;
}

constinit thread_local void* fiber_local_pointer = nullptr;
constinit thread_local int fiber_internal::steps_until_clock_check = max_steps_per_clock_check;

bool has_time_slice_expired() {
  if (current_fiber == nullptr) {
    fiber_internal::steps_until_clock_check = max_steps_per_clock_check;
    return false;
  }
  TimeSlice& slice = current_fiber->get_time_slice();
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  const Duration interval = current_time - std::exchange(slice.check_time, current_time);
  if (slice.start_time == MonotonicTime{}) {
    slice.start_time = current_time;
  } else if (interval > 2 * clock_check_interval) {
    slice.steps_per_clock_check =
        1 + static_cast<int>(slice.steps_per_clock_check * clock_check_interval / interval);
  } else if (interval < clock_check_interval && fiber_internal::steps_until_clock_check <= 0) {
    slice.steps_per_clock_check =
        std::min(2 * slice.steps_per_clock_check, max_steps_per_clock_check);
  }
  fiber_internal::steps_until_clock_check = slice.steps_per_clock_check;
  return current_time - slice.start_time >=
         (slice.run_time == Duration::zero() ? first_time_slice : later_time_slice);
}

bool check_time_slice() {
  if (!has_time_slice_expired()) {
    return false;
  }
  Fiber* fiber = current_fiber;
  TimeSlice& slice = fiber->get_time_slice();
  slice.run_time += slice.check_time - slice.start_time;
  const WaitScope wait(WaitEvent::time_slice);
  if (EpollLoop* loop = EpollLoop::get_current()) {
    loop->post_long_task(slice.run_time, [fiber] { resume_fiber(*fiber); });
    fiber->switch_out();
  } else {
    yield_fiber();
  }
  slice.start_time = slice.check_time = SystemClock().get_monotonic_time();
  return true;
}

void reset_fiber_run_time() {
  if (current_fiber != nullptr) {
    current_fiber->get_time_slice().run_time = {};
  }
}

std::size_t get_remaining_stack_size() {
  const auto* frame = static_cast<const char*>(__builtin_frame_address(0));
  if (current_fiber != nullptr) {
    return static_cast<std::size_t>(frame - current_fiber->get_stack_bottom());
  }
  return static_cast<std::size_t>(frame - get_thread_stack().data());
}

bool is_stack_exhausted() {
  const std::size_t remaining_size = get_remaining_stack_size();
  if (remaining_size >= reserved_stack_size) [[likely]] {
    return false;
  }
  const std::size_t size = current_fiber != nullptr ? fiber_stack_size : get_thread_stack().size();
  return size - remaining_size >= std::min(fiber_stack_size - reserved_stack_size, size / 4 * 3);
}

void set_default_thread_stack_size() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, fiber_stack_size);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace quorate
