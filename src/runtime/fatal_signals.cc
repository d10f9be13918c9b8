#include "runtime/fatal_signals.h"

#include <csignal>
#include <cstddef>

#include <absl/debugging/failure_signal_handler.h>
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

}  // namespace

void install_fatal_signal_handler() {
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
