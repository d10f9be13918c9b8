#pragma once

#include <absl/status/status.h>

namespace quorate {

// While one exists on a thread, a snapshot read that would wait for the disk, or skip a long run of
// removed or expired rows, fails with Unavailable instead. Repeat that same get() or read_next() on
// a thread that may block. Scopes do not nest.
class NonblockingScope {
 public:
  // Rows that one read_next() may skip within a scope.
  static constexpr int max_skipped_row_count = 1000;

  NonblockingScope() { is_active_on_thread = true; }
  ~NonblockingScope() { is_active_on_thread = false; }
  NonblockingScope(const NonblockingScope&) = delete;
  NonblockingScope& operator=(const NonblockingScope&) = delete;

  [[nodiscard]] static bool is_active() { return is_active_on_thread; }
  [[nodiscard]] static absl::Status make_error() { return absl::UnavailableError(""); }

 private:
  static constinit inline thread_local bool is_active_on_thread = false;
};

}  // namespace quorate
