#include "storage/layered_snapshot.h"

#include <algorithm>
#include <utility>

#include "storage/nonblocking_scope.h"
#include "storage/overlay_iterator.h"
#include "storage/row_cache.h"

namespace quorate {

class LayeredSnapshot::VisibleRowIterator final : public RowIterator {
 public:
  VisibleRowIterator(std::unique_ptr<RowIterator> rows, const LayeredSnapshot& snapshot)
      : rows_(std::move(rows)), snapshot_(snapshot) {}

  const StoredRow* read_next() override {
    is_paused_ = false;
    for (int skipped_count = 0; const StoredRow* row = rows_->read_next(); ++skipped_count) {
      row_ = {row->key, row->value, snapshot_.resolve_version(*row)};
      if (row_.version.is_present()) {
        return &row_;
      }
      if (skipped_count == NonblockingScope::max_skipped_row_count &&
          NonblockingScope::is_active()) {
        is_paused_ = true;
        break;
      }
    }
    return nullptr;
  }
  [[nodiscard]] absl::Status get_status() const override {
    return is_paused_ ? NonblockingScope::make_error() : rows_->get_status();
  }

 private:
  std::unique_ptr<RowIterator> rows_;
  const LayeredSnapshot& snapshot_;
  StoredRow row_;
  bool is_paused_ = false;
};

LayeredSnapshot::LayeredSnapshot(std::shared_ptr<const Layers> layers,
                                 SequenceNumber sequence_number, WallTime timestamp,
                                 std::optional<SequenceNumber> catalog_version)
    : layers_(std::move(layers)),
      interval_{layers_->base->get_sequence_number(), sequence_number},
      timestamp_(timestamp),
      pause_time_(layers_->expiry_history != nullptr ? layers_->expiry_history->get_pause_time()
                                                     : layers_->base->get_expiry_pause_time()),
      catalog_version_(catalog_version) {}

RowVersion LayeredSnapshot::resolve_version(const StoredRow& row) const {
  const ExpiryHistory* history = layers_->expiry_history.get();
  const RowVersion version =
      history != nullptr ? history->resolve_version(row.key, row.version) : row.version;
  return version.is_live_at(std::min(timestamp_, pause_time_)) &&
                 !layers_->discarded_ranges.hides_row(row)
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
  std::unique_ptr<RowIterator> rows = layers_->base->scan(range, direction);
  for (const auto& table : layers_->tables) {
    rows = make_overlay_iterator(table.rows->scan(range, direction, interval_), std::move(rows),
                                 direction, std::nullopt);
    if (table.staged_rows != nullptr) {
      rows = make_overlay_iterator(table.staged_rows->scan(range, direction), std::move(rows),
                                   direction, std::nullopt);
    }
  }
  return std::make_unique<VisibleRowIterator>(std::move(rows), *this);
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
