#include "storage/storage_options.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20U;
// Bounds the log that a restart replays to two tables, about two seconds each.
constexpr std::size_t max_recent_table_size = 512 * mebibyte;

// The unflushed tables must fit a small disk's reserve.
std::size_t choose_recent_table_size(const DiskStorageOptions& options) {
  std::error_code error;  // Makes the capacity the greatest integer.
  const std::size_t disk_limit = std::filesystem::space(options.directory, error).capacity / 128;
  return std::min(options.memory_budget / 6,
                  std::clamp(disk_limit, 16 * mebibyte, max_recent_table_size));
}

}  // namespace

MemoryPlan::MemoryPlan(const DiskStorageOptions& options)
    : recent_table_size(choose_recent_table_size(options)),
      // An eighth remains for compaction buffers and the filters being built.
      cache_size(options.memory_budget - options.memory_budget / 8 - 2 * recent_table_size) {}

}  // namespace quorate
