#pragma once

// The progress of this process's long operations, for the views that report it.

#include <atomic>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/time.h"

namespace quorate {

// The texts must be literals. Zero stands for none.
struct OperationDescription {
  std::string_view command;
  std::string_view phase;
  std::int32_t process_id = 0;
  std::uint32_t role_oid = 0;
  std::uint32_t table_oid = 0;
  std::uint32_t index_oid = 0;
  // May be an estimate.
  std::uint64_t total_size = 0;
};

struct ProgressReport {
  OperationDescription operation;
  WallTime start_time;
  // At most operation.total_size, unless that is zero.
  std::uint64_t done_size = 0;
  std::uint64_t row_count = 0;
};

// Lists one phase of an operation while it exists. Thread-safe.
class Progress {
 public:
  explicit Progress(const OperationDescription& operation);
  ~Progress();
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;

  void add_bytes(std::uint64_t byte_count) { done_size_ += byte_count; }
  void add_rows(std::uint64_t row_count) { row_count_ += row_count; }

  // Oldest first.
  [[nodiscard]] static std::vector<ProgressReport> list_reports();

 private:
  const OperationDescription operation_;
  const WallTime start_time_ = SystemClock().get_wall_time();
  std::atomic<std::uint64_t> done_size_ = 0;
  std::atomic<std::uint64_t> row_count_ = 0;
};

}  // namespace quorate
