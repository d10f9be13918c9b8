#include "storage/retired_tables.h"

#include <spdlog/spdlog.h>

namespace quorate {

void RetiredTables::release_memory() {
  std::erase_if(tables_, [](const RetiredTable& table) { return table.rows.use_count() == 1; });
  std::size_t memory_usage = 0;
  for (auto table = tables_.rbegin(); table != tables_.rend(); ++table) {
    // The newest table's readers are nearly always about to finish.
    const bool fits =
        memory_usage == 0 || memory_usage + table->rows->get_used_size() <= memory_limit_;
    if (!fits && !std::exchange(table->is_spill_attempted, true)) {
      const absl::Status status = table->rows->spill_to_file(spill_directory_);
      table->is_spilled = status.ok();
      if (!status.ok()) {
        spdlog::warn("old snapshot stays in memory error={}", status.ToString());
      }
    }
    memory_usage += table->is_spilled ? 0 : table->rows->get_used_size();
  }
  memory_usage_ = memory_usage;
}

}  // namespace quorate
