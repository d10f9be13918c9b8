#pragma once

#include <absl/status/status.h>

#include "common/file_read.h"

namespace quorate {

// While one exists on a thread, a scan that skips a long run of removed or expired rows fails with
// Unavailable instead. Repeat that same read_next() on a thread that may block. Scopes do not nest.
class NonblockingScope {
 public:
  // Rows that one read_next() may skip within a scope.
  static constexpr int max_skipped_row_count = 1000;
  // A larger read is that of a wide row, and always goes through the FileReader.
  static constexpr std::size_t max_narrow_read_size = std::size_t{1} << 20U;

  // With `file_reader`, a read waits for the disk through that function. With `is_prefetch`, the
  // read will be repeated, so it caches its blocks.
  explicit NonblockingScope(FileReader file_reader = nullptr, bool is_prefetch = false) {
    is_prefetch_on_thread = is_prefetch;
    file_reader_on_thread = file_reader;
    is_active_on_thread = true;
  }
  ~NonblockingScope() { is_active_on_thread = false; }
  NonblockingScope(const NonblockingScope&) = delete;
  NonblockingScope& operator=(const NonblockingScope&) = delete;

  [[nodiscard]] static bool is_active() { return is_active_on_thread; }
  [[nodiscard]] static bool is_prefetch() { return is_active() && is_prefetch_on_thread; }
  [[nodiscard]] static absl::Status make_error() { return absl::UnavailableError(""); }
  [[nodiscard]] static bool can_read_files() {
    return is_active() && file_reader_on_thread != nullptr;
  }
  // Leaves the scope while the thread runs other fibers. Precondition: can_read_files().
  static void read_files(std::span<FileRead> reads) {
    const FileReader file_reader = file_reader_on_thread;
    const bool was_prefetch = is_prefetch_on_thread;
    is_active_on_thread = false;
    file_reader(reads);
    is_prefetch_on_thread = was_prefetch;
    is_active_on_thread = true;
    file_reader_on_thread = file_reader;
  }

 private:
  static constinit inline thread_local bool is_prefetch_on_thread = false;
  static constinit inline thread_local FileReader file_reader_on_thread = nullptr;
  static constinit inline thread_local bool is_active_on_thread = false;
};

}  // namespace quorate
