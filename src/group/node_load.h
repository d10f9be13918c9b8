#pragma once

#include <cstdint>
#include <limits>

namespace quorate {

// What a node reports so that origins can admit work. The defaults restrict nothing.
struct NodeLoad {
  // Each is 0 for an idle resource, and 100 for one that stops the node from applying commits.
  std::uint8_t compaction_debt_percent = 0;
  std::uint8_t flush_debt_percent = 0;
  std::uint8_t disk_pressure_percent = 0;
  // The bytes that its disk can still take before DiskReserve::new_data_limit, and before
  // DiskReserve::log_write_limit.
  std::uint64_t new_data_capacity = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t log_capacity = std::numeric_limits<std::uint64_t>::max();

  void serialize(auto& archive) {
    archive(compaction_debt_percent, flush_debt_percent, disk_pressure_percent, new_data_capacity,
            log_capacity);
  }
};

}  // namespace quorate
