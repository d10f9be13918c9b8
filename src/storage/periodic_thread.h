#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>
#include <thread>
#include <utility>

#include <pthread.h>

#include "common/time.h"

namespace quorate {

// Returns false, at once, if a stop is requested.
inline bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop_token, duration,
                                                 [&] { return stop_token.stop_requested(); });
}

// Calls `task` after each pause of `interval`, until the result is destroyed.
[[nodiscard]] inline std::jthread start_periodic_thread(const char* name, Duration interval,
                                                        std::function<void()> task) {
  return std::jthread([name, interval, task = std::move(task)](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), name);
    while (sleep_unless_stopped(stop_token, interval)) {
      task();
    }
  });
}

}  // namespace quorate
