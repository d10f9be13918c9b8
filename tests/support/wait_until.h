#pragma once

#include <chrono>
#include <thread>

namespace quorate {

// Returns false if `condition` stays false for a time that only a hang would take.
bool wait_until(auto condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

}  // namespace quorate
