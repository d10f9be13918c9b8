#include "storage/rocks/database_iterator.h"

#include <algorithm>
#include <utility>

#include "storage/nonblocking_scope.h"
#include "storage/rocks/block_load_monitor.h"
#include "storage/rocks/prefix_filter.h"
#include "storage/rocks/rocksdb_status.h"
#include "storage/rocks/stored_value.h"
#include "storage/rocks/table_file_system.h"

namespace quorate {
namespace {

// RocksDB's read-ahead needs adjacent blocks, which alignment separates. Ours grows with the scan.
constexpr std::uint64_t read_ahead_bytes_per_step = 256;
constexpr std::uint64_t max_read_ahead_size = std::uint64_t{512} << 10U;

// A RocksDB iterator that has failed is reopened on the part of the range not yet passed.
class DatabaseIterator final : public RowIterator {
 public:
  DatabaseIterator(rocksdb::DB& database, const rocksdb::Snapshot& snapshot,
                   rocksdb::ColumnFamilyHandle* family, DamageMarker& damage_marker,
                   const KeyPrefixRule& prefix_rule, KeyRange range, ScanDirection direction)
      : database_(database),
        snapshot_(snapshot),
        family_(family),
        damage_marker_(damage_marker),
        prefix_rule_(prefix_rule),
        begin_(range.begin),
        end_(std::min(range.end, key_space_end)),
        is_forward_(direction == ScanDirection::forward) {}

  const StoredRow* read_next() override {
    status_ = absl::OkStatus();
    if (is_at_end_ || !step(NonblockingScope::is_active())) {
      return nullptr;
    }
    row_ = decode_stored_value(last_key_, iterator_->value().ToStringView());
    return &row_;
  }
  [[nodiscard]] absl::Status get_status() const override { return status_; }

 private:
  // Moves to the next stored row, or else sets is_at_end_ or status_.
  bool step(bool is_nonblocking) {
    if (is_nonblocking != has_skip_limit_) {
      iterator_.reset();
    }
    const auto read_ahead_size = static_cast<std::int64_t>(
        std::min(step_count_ * read_ahead_bytes_per_step, max_read_ahead_size));
    CachedReadAttempt attempt(is_nonblocking, is_forward_ ? read_ahead_size : -read_ahead_size);
    const BlockLoadMonitor monitor;
    if (iterator_ != nullptr) {
      is_forward_ ? iterator_->Next() : iterator_->Prev();
    } else if (!open_iterator(is_nonblocking)) {
      is_at_end_ = true;
      return false;
    }
    if (iterator_->Valid() && !attempt.has_missed() && !monitor.has_failed_load()) {
      last_key_.assign(iterator_->key().ToStringView());
      ++step_count_;
      return true;
    }
    status_ = attempt.has_missed() || iterator_->status().IsIncomplete()
                  ? NonblockingScope::make_error()
                  : convert_status(iterator_->status());
    if (status_.ok() && monitor.has_failed_load()) {
      status_ = absl::DataLossError(
          fmt::format("a table file in {} has an unreadable block", database_.GetName()));
    }
    is_at_end_ = damage_marker_.record_if_damaged(status_).ok();
    iterator_.reset();
    return false;
  }

  bool open_iterator(bool has_skip_limit) {
    if (step_count_ > 0) {
      is_forward_ ? begin_.assign(last_key_).append(1, '\0') : end_.assign(last_key_);
    }
    if (begin_ >= end_) {
      return false;
    }
    lower_bound_ = begin_;
    upper_bound_ = end_;
    rocksdb::ReadOptions options;
    options.snapshot = &snapshot_;
    options.iterate_lower_bound = &lower_bound_;
    options.iterate_upper_bound = &upper_bound_;
    options.max_skippable_internal_keys =
        has_skip_limit ? NonblockingScope::max_skipped_row_count : 0;
    use_prefix_filter(options, prefix_rule_, {begin_, end_});
    has_skip_limit_ = has_skip_limit;
    iterator_.reset(database_.NewIterator(options, family_));
    is_forward_ ? iterator_->Seek(lower_bound_) : iterator_->SeekToLast();
    return true;
  }

  rocksdb::DB& database_;
  const rocksdb::Snapshot& snapshot_;
  rocksdb::ColumnFamilyHandle* family_;
  DamageMarker& damage_marker_;
  const KeyPrefixRule& prefix_rule_;
  std::string begin_;
  std::string end_;
  rocksdb::Slice lower_bound_;
  rocksdb::Slice upper_bound_;
  bool is_forward_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  bool has_skip_limit_ = false;
  bool is_at_end_ = false;
  std::uint64_t step_count_ = 0;
  std::string last_key_;
  absl::Status status_;
  StoredRow row_;
};

class ConcatenatingIterator final : public RowIterator {
 public:
  // The last part is read first.
  explicit ConcatenatingIterator(std::vector<std::unique_ptr<RowIterator>> parts)
      : parts_(std::move(parts)) {}

  const StoredRow* read_next() override {
    for (;; parts_.pop_back()) {
      if (const StoredRow* row = parts_.back()->read_next();
          row != nullptr || parts_.size() == 1 || !get_status().ok()) {
        return row;
      }
    }
  }
  [[nodiscard]] absl::Status get_status() const override { return parts_.back()->get_status(); }

 private:
  std::vector<std::unique_ptr<RowIterator>> parts_;
};

}  // namespace

std::unique_ptr<RowIterator> make_database_iterator(rocksdb::DB& database,
                                                    const rocksdb::Snapshot& snapshot,
                                                    const ColumnFamilies& families,
                                                    DamageMarker& damage_marker,
                                                    const KeyPrefixRule& prefix_rule,
                                                    KeyRange range, ScanDirection direction) {
  const auto make_part = [&](const ColumnFamilies::Segment& segment) {
    return std::make_unique<DatabaseIterator>(database, snapshot, segment.handle, damage_marker,
                                              prefix_rule, segment.range, direction);
  };
  const auto segments = families.split_range(range);
  if (segments.size() == 1) {
    return make_part(segments[0]);
  }
  std::vector<std::unique_ptr<RowIterator>> parts(segments.size());
  std::ranges::transform(segments, parts.begin(), make_part);
  if (direction == ScanDirection::forward) {
    std::ranges::reverse(parts);
  }
  return std::make_unique<ConcatenatingIterator>(std::move(parts));
}

}  // namespace quorate
