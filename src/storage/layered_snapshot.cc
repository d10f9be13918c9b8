#include "storage/layered_snapshot.h"

#include <algorithm>
#include <utility>

#include "storage/overlay_iterator.h"
#include "storage/row_cache.h"

namespace quorate {
namespace {

class DiscardFilter final : public RowIterator {
 public:
  DiscardFilter(std::unique_ptr<RowIterator> rows, const DiscardedRanges& ranges)
      : rows_(std::move(rows)), ranges_(ranges) {}

  const StoredRow* read_next() override {
    const StoredRow* row = rows_->read_next();
    while (row != nullptr && ranges_.hides_row(*row)) {
      row = rows_->read_next();
    }
    return row;
  }
  [[nodiscard]] absl::Status get_status() const override { return rows_->get_status(); }

 private:
  std::unique_ptr<RowIterator> rows_;
  const DiscardedRanges& ranges_;
};

}  // namespace

LayeredSnapshot::LayeredSnapshot(std::shared_ptr<const Layers> layers,
                                 SequenceNumber sequence_number, WallTime timestamp,
                                 std::optional<SequenceNumber> catalog_version)
    : layers_(std::move(layers)),
      interval_{layers_->base->get_sequence_number(), sequence_number},
      timestamp_(timestamp),
      catalog_version_(catalog_version) {}

bool LayeredSnapshot::is_visible(const StoredRow& row) const {
  return row.version.is_live_at(timestamp_) && !layers_->discarded_ranges.hides_row(row);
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
        return is_visible({.key = key, .version = *version}) ? *version : RowVersion{};
      }
    }
    if (const std::optional<StoredRow> row = table->rows->find(key, hash, interval_)) {
      if (!is_visible(*row)) {
        return RowVersion{};
      }
      if (value != nullptr) {
        value->assign(row->value);
      }
      return row->version;
    }
  }
  const std::optional<RowVersion> cached =
      cache != nullptr ? cache->find(key, hash, interval_.through, value) : std::nullopt;
  absl::StatusOr<RowVersion> version = cached ? *cached : layers_->base->get(key, value);
  if (version.ok() && !is_visible({.key = key, .version = *version})) {
    return RowVersion{};
  }
  if (version.ok() && cache != nullptr && !cached && value != nullptr) {
    cache->fill({key, *value, *version}, interval_.through);
  }
  return version;
}

std::unique_ptr<RowIterator> LayeredSnapshot::scan(KeyRange range, ScanDirection direction) const {
  std::unique_ptr<RowIterator> rows = layers_->base->scan(range, direction);
  for (const auto& table : layers_->tables) {
    rows = make_overlay_iterator(table.rows->scan(range, direction, interval_), std::move(rows),
                                 direction, timestamp_);
    if (table.staged_rows != nullptr) {
      rows = make_overlay_iterator(table.staged_rows->scan(range, direction), std::move(rows),
                                   direction, timestamp_);
    }
  }
  if (layers_->discarded_ranges.overlaps_range(range)) {
    rows = std::make_unique<DiscardFilter>(std::move(rows), layers_->discarded_ranges);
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
