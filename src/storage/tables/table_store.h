#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include <absl/functional/function_ref.h>

#include "storage/discarded_ranges.h"
#include "storage/tables/cache_allocator.h"
#include "storage/tables/hidden_row_sampler.h"
#include "storage/tables/manifest.h"
#include "storage/tables/merge_scheduler.h"
#include "storage/tables/run_writer.h"
#include "storage/tables/table_snapshot.h"

namespace quorate::tables {

struct TableStoreOptions {
  // Building a file's filters takes 28 bytes per row.
  [[nodiscard]] std::uint64_t get_max_file_row_count() const { return max_file_size / 28; }
  [[nodiscard]] std::uint64_t get_min_partition_size() const { return max_file_size / 4; }

  KeyPrefixRule key_prefix_rule;
  // Also bounds the memory and the disk space of a merge step.
  std::uint64_t max_file_size = std::uint64_t{64} << 20U;
  // Merges leave this much of the disk free, and twice as much while a snapshot retains the files
  // that they replace.
  std::uint64_t reserved_disk_size = 0;
  // With read_only, nothing may be ingested or merged.
  AccessMode access_mode = AccessMode::read_write;
  RetainedEntries retained_entries;
  // The rest is optional.
  // See DiskStorageOptions.
  bool (*allows_format_v2)(const StorageState& state) = nullptr;
  WritePacer* flush_pacer = nullptr;
  WritePacer* merge_pacer = nullptr;
  FileSet::FileDeleter delete_file;
  // Called with the number of table files before they are opened. An error ends the opening.
  absl::Status (*check_file_count)(std::size_t file_count) = nullptr;
  // Called for every read that fails with DataLoss.
  std::function<void(const absl::Status&)> handle_damage;
};

struct TableStoreStatistics {
  std::uint64_t file_count = 0;
  std::uint64_t disk_byte_count = 0;
  std::uint64_t memory_byte_count = 0;
  std::uint64_t pending_merge_byte_count = 0;
  // See compute_merge_debt().
  double merge_debt = 0;
  // Since opening.
  std::uint64_t flushed_byte_count = 0;
  std::uint64_t written_byte_count = 0;
  // The part of those that went to the manifest.
  std::uint64_t manifest_byte_count = 0;
  std::uint64_t read_count = 0;
};

// Sorted rows in one directory of immutable table files and a manifest. It has no thread and reads
// no clock: its owner decides when to merge and to maintain it. Thread-safe.
class TableStore final : public SnapshotSource {
 public:
  // Precondition: the directory is empty.
  static absl::Status create(FileSystem& file_system);
  // Reads only the manifest. `file_system` must outlive the store. DataLoss: nothing was changed.
  static absl::StatusOr<std::unique_ptr<TableStore>> open(FileSystem& file_system,
                                                          TableStoreOptions options);
  ~TableStore() override;

  // See Database::ingest().
  absl::Status ingest(std::span<RowIterator* const> parts, const DiscardedRanges& discarded_ranges,
                      const StorageState& state);
  [[nodiscard]] StorageState get_state() const { return get_flushed_state()->get_state(); }
  [[nodiscard]] std::shared_ptr<const Layout> get_layout() const {
    return get_flushed_state()->get_layout();
  }
  // Lets merges drop the rows that have expired in `expiry`, which must be the state after the last
  // ingest() or an earlier one. The snapshot holds `owner`, which must keep the store alive.
  std::shared_ptr<const Snapshot> take_snapshot(ExpiryState expiry,
                                                const std::shared_ptr<void>& owner = nullptr);
  [[nodiscard]] TableStoreStatistics get_statistics() const;

  // Reads every byte of the present files from the disk, and reports damage as any read does.
  // `should_continue` is called between files, and false gives Cancelled.
  absl::Status verify_files(FileSelector is_selected);

  // Null if there is nothing to merge. Otherwise pass the step to complete_merge_step(). Any number
  // of steps may be in progress.
  MergeStep* begin_merge_step();
  // After a failure other than a full disk or damaged input, ingest() fails too.
  absl::Status complete_merge_step(MergeStep& step);
  // Makes present and future steps fail soon.
  void cancel_merges() { is_cancelled_ = true; }

  std::size_t resize_caches(std::size_t cache_size) { return caches_.resize_caches(cache_size); }
  void set_direct_io(bool is_enabled) { files_.set_direct_io(is_enabled); }
  // One thread at a time calls each of these. The first deletes unused files, and loads and frees
  // filter planes. The others find the files whose rows have expired, or are removed or replaced.
  void run_maintenance();
  void estimate_expired_shares();
  void find_hidden_rows();

 private:
  TableStore(FileSystem& file_system, TableStoreOptions options);
  void recover();
  [[nodiscard]] std::shared_ptr<FlushedState> get_flushed_state() const;
  [[nodiscard]] ExpiryState get_expiry() const;
  [[nodiscard]] FormatVersion choose_format_version(const StorageState& state) const;
  [[nodiscard]] RunWriter make_writer(WritePacer* pacer, RunNumber run, const StorageState& state,
                                      std::uint64_t file_size);
  std::vector<Extent> write_flushed_part(RowIterator& rows, RunNumber run,
                                         const DiscardedRanges& discarded_ranges,
                                         const StorageState& state);
  std::vector<Extent> write_flushed_run(std::span<RowIterator* const> parts,
                                        const DiscardedRanges& discarded_ranges,
                                        const StorageState& state);
  std::vector<Extent> write_merged_run(const MergeStep& step);
  // These two require commit_mutex_.
  std::shared_ptr<const Layout> store_layout(LayoutEdit edit, const StorageState& state);
  [[nodiscard]] std::uint64_t measure_space_for_merges(const Layout& layout);
  void delete_unused_files();

  [[nodiscard]] TableContext& get_context() override { return context_; }
  [[nodiscard]] const KeyPrefixRule& get_prefix_rule() const override {
    return options_.key_prefix_rule;
  }
  absl::Status report_error(absl::Status status) override;
  void report_garbage(const Layout& layout, Region region) override;

  TableContext context_;
  const TableStoreOptions options_;
  FileSet files_{context_, options_.delete_file};
  CacheAllocator caches_{files_};
  // Belongs to ingest().
  RunNumber last_run_ = 0;

  // Lets only one of the merges and the sampling hold a wide row.
  std::mutex wide_rows_mutex_;

  // Held during I/O, and locked before state_mutex_.
  std::mutex commit_mutex_;
  ManifestFiles manifest_files_{context_.file_system};
  MergeScheduler scheduler_{options_.max_file_size};
  // Of failed manifest writes. A restart may find any of them, so their files must stay.
  std::vector<std::shared_ptr<const Layout>> uncertain_layouts_;
  absl::Status failure_;

  mutable std::mutex state_mutex_;
  std::shared_ptr<FlushedState> flushed_;
  ExpiryState expiry_;
  std::vector<Region> garbage_regions_;
  // Freeing a large run takes milliseconds, so no reader may be the last to hold a layout.
  std::vector<std::shared_ptr<const Layout>> replaced_layouts_;

  // Belong to the maintaining thread.
  std::uint64_t maintenance_count_ = 0;
  std::size_t next_sampled_file_index_ = 0;
  HiddenRowSampler hidden_row_sampler_;

  std::atomic<bool> is_cancelled_ = false;
  std::atomic<std::uint64_t> pending_merge_size_ = 0;
  std::atomic<std::uint64_t> flushed_size_ = 0;
};

}  // namespace quorate::tables
