#include "common/disk_reserve.h"

#include <algorithm>
#include <optional>

#include <sys/statvfs.h>

#include "common/removal_spill_scope.h"

namespace quorate {
namespace {

constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;

// From this size of the disk on, the limits up to pinned_log_limit are 256, 384, 768 and 1024 MiB.
constexpr std::uint64_t large_disk_size = 3072 * mebibyte;

// Set within a RemovalSpillScope.
thread_local std::optional<std::uint64_t> removal_pending_byte_count;

}  // namespace

DiskReserve::DiskReserve(std::uint64_t total_bytes)
    : log_write_limit(std::min(total_bytes, large_disk_size) / 12),
      transfer_limit(log_write_limit / 2 * 3),
      new_data_limit(3 * log_write_limit),
      pinned_log_limit(4 * log_write_limit),
      temporary_data_limit(pinned_log_limit + std::min(total_bytes / 40, 1536 * mebibyte)),
      log_retention_limit(temporary_data_limit + 2 * log_write_limit) {}

RemovalSpillScope::RemovalSpillScope(std::uint64_t pending_byte_count) {
  removal_pending_byte_count = pending_byte_count;
}

RemovalSpillScope::~RemovalSpillScope() {
  removal_pending_byte_count.reset();
}

bool has_room_for_temporary_data(int descriptor, std::uint64_t byte_count) {
  struct statvfs usage{};
  if (fstatvfs(descriptor, &usage) != 0) {
    // The write that follows reports an error of the disk.
    return true;
  }
  const DiskReserve reserve(usage.f_blocks * usage.f_frsize);
  std::uint64_t min_free_size = reserve.temporary_data_limit;
  if (removal_pending_byte_count) {
    min_free_size = std::min(min_free_size, reserve.transfer_limit + *removal_pending_byte_count);
  }
  return usage.f_bavail * usage.f_frsize >= min_free_size + byte_count;
}

}  // namespace quorate
