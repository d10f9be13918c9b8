#include "storage/tables/table_snapshot.h"

#include <algorithm>

#include "storage/tables/merging_cursor.h"

namespace quorate::tables {
namespace {

// Depends on nothing but its arguments, because the counts decide merges, which a simulation must
// be able to replay.
bool should_count_probes(KeyHash hash, SequenceNumber snapshot) {
  return (hash.get_tag() + snapshot.value) % reads_per_counted_read == 0;
}

// A counted read has searched `run`, which it would not have if that were one with the next.
void count_extra_seek(const StoredRun& run, bool is_disk_read) {
  // The bytes that a merge copies for the same cost. See journal/merge-policy.md.
  constexpr std::uint64_t disk_seek_cost = 20'480;
  constexpr std::uint64_t memory_seek_cost = 256;
  run.extra_seek_cost +=
      reads_per_counted_read * (is_disk_read ? disk_seek_cost : memory_seek_cost);
}

class TableIterator final : public RowIterator {
 public:
  TableIterator(SnapshotSource& source, std::uint32_t prefix_rule_id,
                std::shared_ptr<const Layout> layout, const ExpiryState& expiry, KeyRange range,
                ScanDirection direction, bool is_counted)
      : source_(source),
        prefix_rule_id_(prefix_rule_id),
        layout_(std::move(layout)),
        expiry_(expiry),
        begin_(range.begin),
        end_(range.end),
        direction_(direction),
        is_counted_(is_counted),
        remaining_partitions_(layout_->find_partitions(range)) {}

  const StoredRow* read_next() override { return get_first_row(read_batch(1)); }
  std::span<const StoredRow> read_batch(std::size_t max_row_count) override {
    std::span<const StoredRow> rows;
    if (status_.ok()) {
      if (absl::Status status = catch_error([&] {
            rows = read_stored_rows(max_row_count);
            track_garbage(rows);
          });
          !status.ok()) {
        status_ = source_.report_error(std::move(status));
      }
    }
    return rows;
  }
  void expect_bulk_read(FieldSet fields) override {
    policy_.is_bulk_read = true;
    policy_.fields = fields;
  }
  [[nodiscard]] absl::Status get_status() const override { return status_; }

 private:
  // Shorter gaps do not cost a copy of their first key.
  static constexpr std::size_t min_gap_row_count = 4;
  static constexpr std::size_t min_garbage_row_count = 1000;

  void track_garbage(std::span<const StoredRow> rows) {
    // A batch is shorter than any gap that is reported.
    if (gap_row_count_ == 0 && (rows.empty() || expiry_.is_live(rows.back()))) {
      return;
    }
    if (rows.empty()) {
      track_garbage(nullptr);
    }
    for (const StoredRow& row : rows) {
      track_garbage(&row);
    }
  }

  // `row` is null at the end.
  void track_garbage(const StoredRow* row) {
    if (row != nullptr && !expiry_.is_live(*row)) {
      if (++gap_row_count_ == min_gap_row_count) {
        gap_start_ = row->key;
      }
    } else if (std::exchange(gap_row_count_, 0) >= min_garbage_row_count) [[unlikely]] {
      source_.report_garbage(*layout_,
                             direction_ == ScanDirection::forward
                                 ? Region{gap_start_, row != nullptr ? std::string(row->key) : end_}
                                 : Region{row != nullptr ? make_successor(row->key) : begin_,
                                          make_successor(gap_start_)});
    }
  }

  std::span<const StoredRow> read_stored_rows(std::size_t max_row_count) {
    auto rows = cursor_ ? cursor_->read_batch(max_row_count) : std::span<const StoredRow>();
    while (rows.empty() && !remaining_partitions_.empty()) {
      const bool is_forward = direction_ == ScanDirection::forward;
      open_partition(is_forward ? remaining_partitions_.front() : remaining_partitions_.back());
      remaining_partitions_ =
          remaining_partitions_.subspan(is_forward ? 1 : 0, remaining_partitions_.size() - 1);
      rows = cursor_->read_batch(max_row_count);
    }
    return rows;
  }

  void open_partition(const Partition& partition) {
    absl::InlinedVector<Run, 32> runs;
    const std::optional<KeyHash> prefix_hash = hash_common_prefix();
    for (const Run run : partition.runs) {
      if (const Run extents = find_overlapping_extents(run, {begin_, end_}); !extents.empty()) {
        runs.push_back(extents);
      }
    }
    if (prefix_hash) {
      const std::shared_lock lock(source_.get_context().filter_mutex);
      for (const Run extents : runs) {
        extents.front().file->prefix_filter.planes.prefetch_planes(*prefix_hash);
      }
      const auto lacks_prefix = [&](Run extents) {
        const TableFile& file = *extents.front().file;
        if (extents.size() > 1 || file.get_descriptor().prefix_rule_id != prefix_rule_id_ ||
            file.may_contain_prefix(*prefix_hash)) {
          return false;
        }
        file.count_futile_scan(is_counted_);
        return true;
      };
      runs.erase(std::remove_if(runs.begin(), runs.end(), lacks_prefix), runs.end());
    }
    cursor_.emplace(runs, KeyRange{begin_, end_}, direction_, policy_);
    for (std::size_t index = 0; is_counted_ && index < runs.size(); ++index) {
      if (cursor_->has_rows(index)) {
        count_extra_cost(partition, runs, index);
      } else if (prefix_hash) {
        runs[index].front().file->count_futile_scan(is_counted_);
      }
    }
  }

  // Records what the scan would have saved if runs[index] and the partition's next run were one.
  void count_extra_cost(const Partition& partition, std::span<const Run> runs,
                        std::size_t index) const {
    const Extent& extent = runs[index].front();
    const auto run = std::ranges::find(partition.stored_runs, extent.run, &StoredRun::get_number);
    if (index + 1 < runs.size() && cursor_->has_rows(index + 1) &&
        run[1]->get_number() == runs[index + 1].front().run) {
      count_extra_seek(**run,
                       source_.get_context().uses_direct_io && !cursor_->is_block_cached(index));
    }
  }

  [[nodiscard]] std::optional<KeyHash> hash_common_prefix() const {
    const KeyPrefixRule& rule = source_.get_prefix_rule();
    const std::string_view prefix(
        begin_.data(), rule.get_prefix_size != nullptr ? rule.get_prefix_size(begin_) : 0);
    return !prefix.empty() &&
                   (end_.starts_with(prefix) || end_ == make_prefix_end(std::string(prefix)))
               ? std::optional(KeyHash(prefix))
               : std::nullopt;
  }

  SnapshotSource& source_;
  const std::uint32_t prefix_rule_id_;
  const std::shared_ptr<const Layout> layout_;
  const ExpiryState& expiry_;
  const std::string begin_;
  const std::string end_;
  const ScanDirection direction_;
  const bool is_counted_;
  std::span<const Partition> remaining_partitions_;
  ReadPolicy policy_;
  std::optional<MergingCursor> cursor_;
  // The removed and expired rows since the last live one.
  std::size_t gap_row_count_ = 0;
  std::string gap_start_;
  absl::Status status_;
};

class TableSnapshot final : public Snapshot {
 public:
  TableSnapshot(std::shared_ptr<SnapshotSource> source, std::shared_ptr<const FlushedState> flushed,
                ExpiryState expiry)
      : source_(std::move(source)), flushed_(std::move(flushed)), expiry_(std::move(expiry)) {}

  [[nodiscard]] SequenceNumber get_sequence_number() const override {
    return flushed_->get_state().position.sequence_number;
  }
  [[nodiscard]] WallTime get_expiry_clock() const override {
    return flushed_->get_state().get_expiry_clock();
  }
  [[nodiscard]] std::optional<SequenceNumber> get_catalog_version() const override {
    return get_sequence_number();
  }
  [[nodiscard]] absl::StatusOr<RowVersion> get(std::string_view key,
                                               std::string* value) const override {
    RowVersion version;
    if (absl::Status status = catch_error([&] { version = find_row(key, value); }); !status.ok()) {
      return source_->report_error(std::move(status));
    }
    return version;
  }
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange range,
                                                  ScanDirection direction) const override {
    return std::make_unique<TableIterator>(
        *source_, prefix_rule_id_, flushed_->get_layout(), expiry_, range, direction,
        should_count_probes(KeyHash(range.begin), get_sequence_number()));
  }
  [[nodiscard]] std::uint64_t estimate_size(KeyRange range) const override {
    std::uint64_t size = 0;
    catch_error([&] {
      size = flushed_->get_layout()->measure_region(
          {std::string(range.begin), std::string(range.end)});
    }).IgnoreError();
    return size;
  }

 private:
  RowVersion find_row(std::string_view key, std::string* value) const {
    const std::shared_ptr<const Layout> layout = flushed_->get_layout();
    Layout::FileList files = layout->find_files(key);
    const KeyHash hash(key);
    const bool is_counted = should_count_probes(hash, get_sequence_number());
    {
      const std::shared_lock lock(source_->get_context().filter_mutex);
      for (const TableFile* file : files) {
        file->key_filter.planes.prefetch_planes(hash);
      }
      const auto lacks_key = [&](const TableFile* file) {
        if (file->key_filter.planes.may_contain(hash)) {
          return false;
        }
        file->key_filter.count_futile_probe(is_counted);
        return true;
      };
      files.erase(std::remove_if(files.begin(), files.end(), lacks_key), files.end());
    }
    const bool caches_blocks = is_counted || source_->get_context().is_block_cache_effective;
    for (const TableFile* file : files) {
      if (const std::optional<RowVersion> version = file->find_row(key, value, caches_blocks)) {
        if (is_counted) {
          source_->get_context().found_row_count.fetch_add(1, std::memory_order_relaxed);
        }
        return *version;
      }
      file->key_filter.count_futile_probe(is_counted);
      if (is_counted && file != files.back()) {
        count_false_positive(layout->find_partition(key), *file, key);
      }
    }
    return {};
  }

  // Where the filters lack memory, this makes merges keep the runs few.
  void count_false_positive(const Partition& partition, const TableFile& file,
                            std::string_view key) const {
    for (const std::shared_ptr<const StoredRun>& run : partition.stored_runs) {
      if (run->find_file(key, abbreviate_key(key)) == &file) {
        count_extra_seek(*run, source_->get_context().uses_direct_io);
      }
    }
  }

  // Declared first, because the files of flushed_ refer to its context.
  const std::shared_ptr<SnapshotSource> source_;
  const std::shared_ptr<const FlushedState> flushed_;
  const ExpiryState expiry_;
  const std::uint32_t prefix_rule_id_ = compute_prefix_rule_id(source_->get_prefix_rule());
};

}  // namespace

std::shared_ptr<const Snapshot> make_table_snapshot(std::shared_ptr<SnapshotSource> source,
                                                    std::shared_ptr<const FlushedState> flushed,
                                                    ExpiryState expiry) {
  return std::make_shared<TableSnapshot>(std::move(source), std::move(flushed), std::move(expiry));
}

}  // namespace quorate::tables
