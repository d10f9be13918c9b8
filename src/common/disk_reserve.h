#pragma once

#include <cstdint>

namespace quorate {

struct DiskSpace {
  std::uint64_t total_bytes = 0;
  std::uint64_t free_bytes = 0;
  // Equal for two directories that share their space.
  std::uint64_t file_system_id = 0;
};

// The free bytes at which each user of a node's disk gives way, in ascending order. See
// "Disk space" in docs/operations.md.
struct DiskReserve {
  explicit DiskReserve(std::uint64_t total_bytes);

  // The node stops writing its log, and so withdraws.
  std::uint64_t log_write_limit;
  // Snapshot transfers and backups end.
  std::uint64_t transfer_limit;
  // Statements that add data are refused.
  std::uint64_t new_data_limit;
  // The log that joiners and archivers have pinned is evicted.
  std::uint64_t pinned_log_limit;
  // Temporary files cannot grow. This leaves room for the storage's unflushed data too.
  std::uint64_t temporary_data_limit;
  // The log is evicted before it reaches its retention size, and bulk writes slow down.
  std::uint64_t log_retention_limit;
};

// False if `byte_count` further bytes on the disk of `descriptor` would cross temporary_data_limit.
[[nodiscard]] bool has_room_for_temporary_data(int descriptor, std::uint64_t byte_count);

}  // namespace quorate
