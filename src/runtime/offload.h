#pragma once

#include <exception>

#include "runtime/one_shot_event.h"

namespace quorate {

// Runs `work` on the thread to which `post` hands a task, and suspends the current fiber until it
// ends. Rethrows its exception.
void run_offloaded(const auto& post, const auto& work) {
  std::exception_ptr exception;
  OneShotEvent completion;
  post([&] {
    try {
      work();
    } catch (...) {
      exception = std::current_exception();
    }
    completion.signal();
  });
  completion.wait();
  if (exception) {
    std::rethrow_exception(exception);
  }
}

}  // namespace quorate
