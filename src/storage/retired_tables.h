#pragma once

#include <atomic>
#include <cstddef>
#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "storage/recent_table.h"

namespace quorate {

// Flushed tables that old snapshots may still read. Holding the last reference here keeps the cost
// of freeing one away from readers. Only take_spare() and the accessors are thread-safe.
class RetiredTables {
 public:
  RetiredTables(std::filesystem::path spill_directory, std::size_t memory_limit,
                WritePacer& spill_pacer)
      : spill_directory_(std::move(spill_directory)),
        memory_limit_(memory_limit),
        spill_pacer_(spill_pacer) {}

  void add(std::shared_ptr<RecentTable> table) { tables_.push_back({std::move(table)}); }
  // The same for a replaced snapshot of the database, whose release may close that database.
  void add(std::shared_ptr<const Snapshot> snapshot) { snapshots_.push_back(std::move(snapshot)); }
  // Frees the tables without readers. Beyond the memory limit, spills the oldest others to files.
  void release_memory();
  // Returns an empty table whose memory is already mapped, or null. Page faults would otherwise be
  // a large part of the cost of applying.
  [[nodiscard]] std::shared_ptr<RecentTable> take_spare();
  // Unless there is a spare, makes one with `reserved_size` and takes its page faults.
  void prepare_spare(std::size_t reserved_size);
  [[nodiscard]] std::size_t get_memory_usage() const { return memory_usage_; }
  // The size that new tables are filled to, at most memory_limit. Larger ones are not reused.
  [[nodiscard]] std::size_t get_fill_size() const { return fill_size_; }
  void set_fill_size(std::size_t size) { fill_size_ = size; }

 private:
  struct RetiredTable {
    std::shared_ptr<RecentTable> rows;
    bool has_unused_pages = true;
    bool is_spill_attempted = false;
    bool is_spilled = false;
  };

  std::filesystem::path spill_directory_;
  std::size_t memory_limit_;
  std::atomic<std::size_t> fill_size_ = memory_limit_;
  WritePacer& spill_pacer_;
  std::vector<RetiredTable> tables_;
  std::vector<std::shared_ptr<const Snapshot>> snapshots_;
  std::atomic<std::size_t> memory_usage_ = 0;
  std::mutex spare_mutex_;
  std::shared_ptr<RecentTable> spare_;
};

}  // namespace quorate
