#include "storage/retired_tables.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace quorate {

std::shared_ptr<RecentTable> RetiredTables::take_spare() {
  const std::scoped_lock lock(spare_mutex_);
  return std::exchange(spare_, nullptr);
}

void RetiredTables::prepare_spare(std::size_t reserved_size) {
  std::unique_lock lock(spare_mutex_);
  if (spare_ == nullptr) {
    lock.unlock();
    auto table = std::make_shared<RecentTable>(reserved_size, memory_limit_);
    table->populate(fill_size_);
    lock.lock();
    spare_ = std::move(table);
  }
}

void RetiredTables::release_memory() {
  std::erase_if(snapshots_, [](const auto& snapshot) { return snapshot.use_count() == 1; });
  for (RetiredTable& table : tables_) {
    // Copying synchronizes with the last reader's release of its reference; use_count() does not.
    if (table.rows.use_count() > 1 || std::shared_ptr(table.rows) == nullptr) {
      continue;
    }
    std::shared_ptr<RecentTable> rows = std::exchange(table.rows, nullptr);
    if (!table.is_spilled &&
        std::max(rows->get_used_size(), rows->get_populated_size()) <= fill_size_ / 4 * 5) {
      rows->clear();
      const std::scoped_lock lock(spare_mutex_);
      spare_.swap(rows);
    }
  }
  std::erase_if(tables_, [](const RetiredTable& table) { return table.rows == nullptr; });
  std::size_t memory_usage = 0;
  for (auto table = tables_.rbegin(); table != tables_.rend(); ++table) {
    // The newest table's readers are nearly always about to finish.
    const bool is_newest = table == tables_.rbegin();
    // A table that was sealed early may be populated to its full size.
    if (!is_newest && std::exchange(table->has_unused_pages, false)) {
      table->rows->release_unused_pages();
    }
    const std::size_t size =
        std::max(table->rows->get_used_size(), table->rows->get_populated_size());
    const bool fits = is_newest || memory_usage + size <= memory_limit_;
    if (!fits && !std::exchange(table->is_spill_attempted, true)) {
      const absl::Status status = table->rows->spill_to_file(spill_directory_, spill_pacer_);
      table->is_spilled = status.ok();
      if (!status.ok()) {
        spdlog::warn("old snapshot stays in memory error={}", status.ToString());
      }
    }
    memory_usage += table->is_spilled ? 0 : size;
  }
  memory_usage_ = memory_usage;
}

}  // namespace quorate
