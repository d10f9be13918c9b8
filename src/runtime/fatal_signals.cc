#include "runtime/fatal_signals.h"

#include <algorithm>
#include <csignal>
#include <cstddef>

#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/stacktrace.h>
#include <execinfo.h>
#include <sys/mman.h>

namespace quorate {
namespace {

class SignalStack {
 public:
  SignalStack() {
    // A sanitizer installs its own.
    if (stack_t current{}; sigaltstack(nullptr, &current) != 0 || current.ss_flags != SS_DISABLE) {
      return;
    }
    memory_ = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
    if (memory_ != MAP_FAILED) {
      const stack_t stack{.ss_sp = memory_, .ss_size = size};
      sigaltstack(&stack, nullptr);
    }
  }
  SignalStack(const SignalStack&) = delete;
  SignalStack& operator=(const SignalStack&) = delete;
  ~SignalStack() {
    if (memory_ != MAP_FAILED) {
      const stack_t stack{.ss_flags = SS_DISABLE};
      sigaltstack(&stack, nullptr);
      munmap(memory_, size);
    }
  }

 private:
  static constexpr std::size_t size = std::size_t{256} << 10U;

  void* memory_ = MAP_FAILED;
};

// Abseil follows frame pointers, which the system's libraries lack.
int unwind_stack(void** addresses, int* frame_sizes, int max_depth, int /*skip_count*/,
                 const void* /*signal_context*/, int* dropped_count) {
  const int depth = backtrace(addresses, max_depth);
  if (frame_sizes != nullptr) {
    std::fill_n(frame_sizes, depth, 0);
  }
  if (dropped_count != nullptr) {
    *dropped_count = 0;
  }
  return depth;
}

}  // namespace

void install_fatal_signal_handler() {
  // The first call loads a library, which a signal handler must not do.
  void* address = nullptr;
  backtrace(&address, 1);
  absl::SetStackUnwinder(unwind_stack);
  absl::FailureSignalHandlerOptions options;
  options.call_previous_handler = true;
  absl::InstallFailureSignalHandler(options);
  // Abseil counts it as a failure.
  std::signal(SIGTERM, SIG_DFL);
}

void install_signal_stack() {
  static thread_local const SignalStack stack;
}

}  // namespace quorate
