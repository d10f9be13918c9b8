#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <vector>

#include "storage/layered_snapshot.h"
#include "storage/retired_tables.h"
#include "storage/storage.h"
#include "storage/storage_options.h"

namespace quorate {

struct UnflushedTable {
  std::shared_ptr<RecentTable> rows;
  // A staged commit, which is the table's last.
  std::shared_ptr<const StagedRows> staged_rows;
  DiscardedRanges discarded_ranges;
  // Both are those after the table's last commit.
  StorageState state;
  std::shared_ptr<const ExpiryHistory> expiry_history;
  std::size_t used_size = 0;
};

// The unflushed tables over a snapshot of the database. Commits go to the active table, which is
// sealed when it is full, and each change publishes a snapshot. Thread-safe, except as Storage
// says.
class LayerStack {
 public:
  // `retired` and `flush_pacer` must outlive the stack. Call reset() before anything else.
  LayerStack(const DiskStorageOptions& options, RetiredTables& retired, WritePacer& flush_pacer);

  // Drops every table. `base` holds `state` and `expiry_history`.
  void reset(std::shared_ptr<const Snapshot> base, std::shared_ptr<RowCache> cache,
             const StorageState& state, std::shared_ptr<const ExpiryHistory> expiry_history);

  // See Storage.
  absl::Status apply(std::span<const CommittedMutations> commits, const StorageState& state) {
    return apply_commits(commits, nullptr, state);
  }
  absl::Status apply_staged_mutations(StagedMutations staged, const StorageState& state);
  [[nodiscard]] std::shared_ptr<const Snapshot> get_snapshot() const {
    const std::scoped_lock lock(snapshot_mutex_);
    return snapshot_;
  }
  [[nodiscard]] StorageState get_applied_state() const;
  [[nodiscard]] LogPosition get_flushed_position() const;
  void request_flush();
  absl::Status wait_for_flush();
  void set_flush_limit(SequenceNumber sequence_number);
  void stop_waiting_for_flush_limit();
  // Adds the tables and the row cache to those of the database.
  [[nodiscard]] std::size_t get_table_size() const { return table_size_; }
  void add_statistics(StorageStatistics& statistics) const;

  // For the flushing thread. Returns early if a table can be flushed, and after stop_flushing().
  void wait_for_sealed_table(Duration timeout);
  // Returns the oldest sealed table, if any. With includes_discards, also the later tables through
  // the last one that discards rows, which is sealed for that purpose. Omits those that exceed the
  // flush limit.
  [[nodiscard]] std::vector<UnflushedTable> get_tables_to_flush(bool includes_discards);
  // The size of the tables after the oldest sealed one, in units of a full table.
  [[nodiscard]] double measure_flush_backlog() const;
  // Replaces those tables and the base with `base`. Precondition: no reset() in between.
  void finish_flush(std::shared_ptr<const Snapshot> base, std::size_t table_count = 1);
  // Every later apply() and wait_for_flush() returns `status`.
  void report_flush_failure(absl::Status status);
  void prepare_spare_table_if_due();
  // Lifts the limit on the flush's rate for good.
  void stop_flushing();

  // Spares the applier the page faults of a table that is not a recycled one.
  void populate_active_table() const;
  [[nodiscard]] std::shared_ptr<RowCache> get_cache() const;
  // Removes the rows of flushed discarded ranges from a share of the cache, and forgets
  // the empty ranges that no scan uses once per sweep. Returns true if the sweep has ended. One
  // thread at a time.
  [[nodiscard]] bool continue_cache_sweep();

 private:
  struct CacheSweep {
    std::weak_ptr<RowCache> cache;
    DiscardedRanges ranges;
    std::size_t bucket_index = 0;
  };

  absl::Status apply_commits(std::span<const CommittedMutations> commits,
                             std::shared_ptr<const StagedRows> staged_rows,
                             const StorageState& state);
  [[nodiscard]] std::shared_ptr<const Snapshot> take_snapshot_without_staged_rows() const;
  [[nodiscard]] std::size_t get_reserved_size(std::size_t apply_size) const;

  // These require mutex_.
  void begin_active_table(std::size_t apply_size);
  [[nodiscard]] std::size_t sum_used_sizes() const;
  [[nodiscard]] bool can_seal_table() const;
  [[nodiscard]] bool exceeds_flush_limit(const UnflushedTable& table) const;
  [[nodiscard]] bool is_backlog_full(bool needs_sealed_table) const;
  void seal_if_due();
  void adjust_flush_rate();
  void seal_active_table();
  void rebuild_layers();
  void publish_snapshot();

  const std::size_t table_size_;
  const Duration max_flush_interval_;
  RetiredTables& retired_;
  WritePacer& flush_pacer_;

  std::atomic<SequenceNumber> flush_limit_{{std::numeric_limits<std::uint64_t>::max()}};
  // Set before the flushing thread compares a sealed table with flush_limit_.
  std::atomic<bool> is_flush_limit_awaited_ = false;

  // Never held during I/O or insertion.
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  // Varies from table to table, so that the replicas do not all flush and compact at once.
  std::size_t flush_threshold_ = 0;
  std::minstd_rand random_{std::random_device()()};
  std::shared_ptr<RowCache> cache_;
  std::shared_ptr<EmptyRanges> empty_ranges_;
  // Flushed ranges whose rows may still be in cache_.
  DiscardedRanges cached_discarded_ranges_;
  // Empty between sweeps, and during a step.
  std::optional<CacheSweep> sweep_;
  LogPosition flushed_position_;
  std::shared_ptr<const Snapshot> flushed_snapshot_;
  std::deque<UnflushedTable> sealed_;
  UnflushedTable active_;
  std::shared_ptr<const Layers> layers_;
  SequenceNumber catalog_version_;
  // Tables sealed so far, including those that reset() dropped.
  std::uint64_t sealed_count_ = 0;
  std::chrono::steady_clock::time_point flush_deadline_;
  int flush_waiter_count_ = 0;
  bool has_active_changes_ = false;
  bool is_applying_ = false;
  bool is_flush_requested_ = false;
  bool is_stopping_ = false;
  bool waits_for_flush_limit_ = true;
  absl::Status failure_;
  Duration stall_duration_{0};

  mutable std::mutex snapshot_mutex_;
  std::shared_ptr<const Snapshot> snapshot_;
};

}  // namespace quorate
