#include "storage/layered_snapshot.h"

#include <algorithm>
#include <utility>

#include "storage/empty_ranges.h"
#include "storage/nonblocking_scope.h"
#include "storage/overlay_iterator.h"
#include "storage/row_cache.h"

namespace quorate {

class LayeredSnapshot::VisibleRowIterator final : public RowIterator {
 public:
  VisibleRowIterator(const LayeredSnapshot& snapshot, KeyRange range, ScanDirection direction)
      : snapshot_(snapshot),
        empty_ranges_(snapshot.layers_->empty_ranges.get()),
        direction_(direction),
        overlaps_discards_(snapshot.layers_->discarded_ranges.overlaps_range(range)),
        limit_(direction == ScanDirection::forward ? range.end : range.begin),
        rows_(snapshot.merge_layers(range, direction)) {}

  const StoredRow* read_next() override { return get_first_row(read_batch(1)); }
  std::span<const StoredRow> read_batch(std::size_t max_row_count) override {
    is_paused_ = false;
    while (!merged_rows_.empty() || !(merged_rows_ = rows_->read_batch(max_row_count)).empty()) {
      const StoredRow& row = merged_rows_[0];
      if (const RowVersion version = snapshot_.resolve_version(row, overlaps_discards_);
          version.is_present()) {
        finish_skipping();
        if (version.expiry == row.version.expiry) {
          return take_rows(merged_rows_, count_unchanged_rows(max_row_count));
        }
        row_ = {row.key, row.value, version};
        take_rows(merged_rows_, 1);
        return {&row_, 1};
      }
      take_rows(merged_rows_, 1);
      skip_row(row.key);
      if (skipped_count_ % NonblockingScope::max_skipped_row_count == 0 &&
          NonblockingScope::is_active()) {
        is_paused_ = true;
        return {};
      }
    }
    if (skipped_count_ > 0 && rows_->get_status().ok()) {
      finish_skipping();
    }
    return {};
  }
  void expect_bulk_read(FieldSet fields) override { rows_->expect_bulk_read(fields); }
  [[nodiscard]] absl::Status get_status() const override {
    return is_paused_ ? NonblockingScope::make_error() : rows_->get_status();
  }

 private:
  // Skipping this many rows costs about as much as a seek.
  static constexpr std::uint64_t rows_per_seek = 32;

  // The leading rows of merged_rows_ that are visible as they are stored, given that the first is.
  [[nodiscard]] std::size_t count_unchanged_rows(std::size_t max_row_count) const {
    std::size_t row_count = 1;
    for (const std::size_t limit = std::min(max_row_count, merged_rows_.size()); row_count < limit;
         ++row_count) {
      const StoredRow& row = merged_rows_[row_count];
      const RowVersion version = snapshot_.resolve_version(row, overlaps_discards_);
      if (!version.is_present() || version.expiry != row.version.expiry) {
        break;
      }
    }
    return row_count;
  }
  void skip_row(std::string_view key) {
    if (skipped_count_++ == 0) {
      first_skipped_key_ = key;
    }
    if (skipped_count_ % rows_per_seek != 0 || empty_ranges_ == nullptr) {
      return;
    }
    last_skipped_key_ = key;
    if (const std::optional<std::string> boundary =
            empty_ranges_->find_boundary(key, direction_, snapshot_.get_sequence_number())) {
      merged_rows_ = {};
      rows_ =
          snapshot_.merge_layers(direction_ == ScanDirection::forward ? KeyRange{*boundary, limit_}
                                                                      : KeyRange{limit_, *boundary},
                                 direction_);
    }
  }
  void finish_skipping() {
    if (std::exchange(skipped_count_, 0) >= 4 * rows_per_seek && empty_ranges_ != nullptr) {
      const auto [least_key, greatest_key] = std::minmax(first_skipped_key_, last_skipped_key_);
      empty_ranges_->report_empty_range({least_key, greatest_key + '\0'},
                                        snapshot_.get_sequence_number());
    }
  }

  const LayeredSnapshot& snapshot_;
  EmptyRanges* empty_ranges_;
  ScanDirection direction_;
  bool overlaps_discards_;
  std::string limit_;
  std::unique_ptr<RowIterator> rows_;
  // The rest of its last batch.
  std::span<const StoredRow> merged_rows_;
  StoredRow row_;
  // Since the last visible row. The snapshot has no row from the first key through the last.
  std::uint64_t skipped_count_ = 0;
  std::string first_skipped_key_;
  std::string last_skipped_key_;
  bool is_paused_ = false;
};

LayeredSnapshot::LayeredSnapshot(std::shared_ptr<const Layers> layers,
                                 SequenceNumber sequence_number, WallTime expiry_clock,
                                 std::optional<SequenceNumber> catalog_version)
    : layers_(std::move(layers)),
      interval_{layers_->base->get_sequence_number(), sequence_number},
      expiry_clock_(expiry_clock),
      pause_time_(layers_->expiry_history != nullptr ? layers_->expiry_history->get_pause_time()
                                                     : layers_->base->get_expiry_pause_time()),
      catalog_version_(catalog_version) {}

[[gnu::always_inline]] inline RowVersion LayeredSnapshot::resolve_version(
    const StoredRow& row, bool may_be_discarded) const {
  const ExpiryHistory* history = layers_->expiry_history.get();
  const RowVersion version =
      history != nullptr ? history->resolve_version(row.key, row.version) : row.version;
  return version.is_live_at(std::min(expiry_clock_, pause_time_)) &&
                 !(may_be_discarded && layers_->discarded_ranges.hides_row(row))
             ? version
             : RowVersion{};
}

absl::StatusOr<RowVersion> LayeredSnapshot::get(std::string_view key, std::string* value) const {
  const KeyHash hash(key);
  RowCache* cache = layers_->cache.get();
  if (cache != nullptr) {
    cache->prefetch_bucket(hash);
  }
  for (auto table = layers_->tables.rbegin(); table != layers_->tables.rend(); ++table) {
    if (table->staged_rows != nullptr) [[unlikely]] {
      const absl::StatusOr<std::optional<RowVersion>> staged = table->staged_rows->find(key, value);
      if (!staged.ok()) {
        return staged.status();
      }
      if (const std::optional<RowVersion>& version = *staged) {
        return resolve_version({.key = key, .version = *version});
      }
    }
    if (const std::optional<StoredRow> row = table->rows->find(key, hash, interval_)) {
      if (value != nullptr) {
        value->assign(row->value);
      }
      return resolve_version(*row);
    }
  }
  const std::optional<RowVersion> cached =
      cache != nullptr ? cache->find(key, hash, interval_.through, value) : std::nullopt;
  const absl::StatusOr<RowVersion> stored = cached ? *cached : layers_->base->get(key, value);
  if (!stored.ok()) {
    return stored.status();
  }
  const RowVersion version = resolve_version({.key = key, .version = *stored});
  if (version.is_present() && cache != nullptr && !cached && value != nullptr) {
    cache->fill({key, *value, *stored}, interval_.through);
  }
  return version;
}

std::unique_ptr<RowIterator> LayeredSnapshot::scan(KeyRange range, ScanDirection direction) const {
  return std::make_unique<VisibleRowIterator>(*this, range, direction);
}

std::unique_ptr<RowIterator> LayeredSnapshot::merge_layers(KeyRange range,
                                                           ScanDirection direction) const {
  std::unique_ptr<RowIterator> rows = layers_->base->scan(range, direction);
  for (const auto& table : layers_->tables) {
    rows = make_overlay_iterator(table.rows->scan(range, direction, interval_), std::move(rows),
                                 direction, std::nullopt);
    if (table.staged_rows != nullptr) {
      rows = make_overlay_iterator(table.staged_rows->scan(range, direction), std::move(rows),
                                   direction, std::nullopt);
    }
  }
  return rows;
}

std::uint64_t LayeredSnapshot::estimate_size(KeyRange range) const {
  std::uint64_t size = layers_->base->estimate_size(range);
  for (const auto& table : layers_->tables) {
    size += table.rows->estimate_size(range) +
            (table.staged_rows != nullptr ? table.staged_rows->estimate_size(range) : 0);
  }
  return size;
}

}  // namespace quorate
