#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <limits>
#include <memory>
#include <string>
#include <string_view>

#include <absl/status/status.h>

#include "common/identifiers.h"
#include "common/time.h"

namespace quorate {

struct CacheLoan;
struct StagedMutations;
struct StorageState;

// Tells storage which keys are usually scanned together. Affects only speed.
struct KeyPrefixRule {
  // Stored with the filters that the function produced, so it must change whenever that does.
  std::string name;
  // Zero if `key`, which may be any bytes, has no complete prefix. Every key that starts with that
  // prefix must give the same size. Null: no key has one.
  std::size_t (*get_prefix_size)(std::string_view key) = nullptr;
  // The same for the shorter prefix that all keys of one table or index share. The last keys
  // under it may have longer ones.
  std::size_t (*get_table_prefix_size)(std::string_view key) = nullptr;
};

// The entries that the node's log holds.
struct RetainedEntries {
  SequenceNumber after;
  SequenceNumber through{std::numeric_limits<std::uint64_t>::max()};

  // Whether replaying them brings a storage from the entry `applied` to the entry `target`.
  [[nodiscard]] bool can_replay(SequenceNumber applied, SequenceNumber target) const {
    return target <= applied || (after <= applied && target <= through);
  }
};

struct DiskStorageOptions {
  // Created if missing. Storage owns everything in it.
  std::filesystem::path directory;
  // Covers unflushed data, caches, indexes and filters.
  std::size_t memory_budget = std::size_t{1} << 30U;
  // The memory that the kernel has for caching this storage's files. Affects only speed.
  std::uint64_t page_cache_size = std::numeric_limits<std::uint64_t>::max();
  // Threads for flushes and compactions.
  int background_thread_count = 4;
  // Changes are flushed after this long at the latest, so that the log can be evicted.
  Duration max_flush_interval = std::chrono::seconds(60);
  // How often to look for files of expired rows.
  Duration reclamation_interval = std::chrono::seconds(10);
  // With less free space, checkpoints that retain replaced files are released and staging stops,
  // before the log runs out of space.
  std::uint64_t reserved_disk_size = std::uint64_t{384} << 20U;
  KeyPrefixRule key_prefix_rule;
  // Whether every process that may open the files at `state` or later, or receive them in a
  // checkpoint, reads their version 2. Null: no such files are written.
  bool (*allows_format_v2)(const StorageState& state) = nullptr;
  // Optional. Receives each state that is opened or installed, or about to be flushed. The calls do
  // not overlap.
  std::function<void(const StorageState& state)> handle_stored_state;
  // Optional, and called from a thread of the storage: the bytes by which the process may still
  // grow, or if negative must shrink. The caches yield up to three quarters of their share to it.
  std::function<std::int64_t()> measure_free_memory;
  // With this and measure_free_memory, the caches also borrow free memory beyond memory_budget.
  std::shared_ptr<CacheLoan> cache_loan;
  // Opening deletes no file whose rows these entries cannot restore.
  RetainedEntries retained_entries;
  // Optional, and called on the thread of every read that meets a damaged or unreadable block. The
  // next opening fails with DataLoss, unless the block has become readable.
  std::function<void()> handle_damage;
  // Optional. With it, that opening succeeds and sets StorageStatistics::is_damaged. It receives
  // the directory of a damaged database before a checkpoint replaces that, to preserve the files.
  std::function<void(const std::filesystem::path&)> preserve_damaged_database;
  // Optional, and called before the staged commit at a sequence number is applied.
  std::function<absl::Status(StagedMutations&, SequenceNumber)> repair_staged_commit;
};

// The shares of DiskStorageOptions::memory_budget.
struct MemoryPlan {
  explicit MemoryPlan(const DiskStorageOptions& options);

  // Two recent tables fit: one being filled, and one being flushed or spare. A backlog and an old
  // snapshot can each add one, for which the caches shrink. See journal/row-cache.md.
  std::size_t recent_table_size;
  // The database's caches and the row cache together.
  std::size_t cache_size;
};

}  // namespace quorate
