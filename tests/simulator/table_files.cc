#include "table_files.h"

#include "storage/overlay_iterator.h"
#include "storage/tables/table_store.h"
#include "violation.h"

namespace quorate::simulation {
namespace {

using tables::TableStore;

// The changes that turn the stored rows of `base` into the rows of `target`.
class ChangeIterator final : public RowIterator {
 public:
  ChangeIterator(const Snapshot& base, const Snapshot& target)
      : base_(base),
        target_(target),
        keys_(make_overlay_iterator(target.scan({}, ScanDirection::forward),
                                    base.scan({}, ScanDirection::forward), ScanDirection::forward,
                                    std::nullopt)) {}

  const StoredRow* read_next() override {
    for (std::string base_value; const StoredRow* row = keys_->read_next();) {
      const RowVersion version = target_.get(row->key, &value_).value();
      if (base_.get(row->key, &base_value).value() != version ||
          (version.is_present() && base_value != value_)) {
        row_ = {row->key, value_, version};
        return &row_;
      }
    }
    return nullptr;
  }
  [[nodiscard]] absl::Status get_status() const override { return keys_->get_status(); }

 private:
  const Snapshot& base_;
  const Snapshot& target_;
  std::unique_ptr<RowIterator> keys_;
  std::string value_;
  StoredRow row_;
};

std::unique_ptr<TableStore> open_store(FileSystem& directory) {
  auto store = TableStore::open(directory, {.max_file_size = 8192});
  QUORATE_EXPECT(store.ok(), "P1", "the table files do not open: {}", store.status().ToString());
  return *std::move(store);
}

absl::Status flush_changes(TableStore& store, const Storage& source) {
  const auto base = store.take_snapshot({});
  const auto target = source.get_snapshot();
  ChangeIterator changes(*base, *target);
  return store.ingest(std::array<RowIterator*, 1>{&changes}, {}, source.get_applied_state());
}

}  // namespace

TableFiles::TableFiles(std::uint64_t seed) : random_(seed), directory_(random_.draw_bits()) {
  tables::throw_if_error(TableStore::create(directory_));
}

void TableFiles::crash(MemoryStorage& storage, bool loses_power) {
  std::unique_ptr<TableStore> store = open_store(directory_);
  tables::throw_if_error(flush_changes(*store, *storage.copy_flushed_state()));
  // A flush takes eight operations. Most crashes must lose it, so that the log is replayed.
  directory_.fail_after(random_.draw_below(random_.draw_percent(80) ? 7 : 24));
  const bool is_flushed = !storage.exceeds_flush_limit() && flush_changes(*store, storage).ok();
  while (tables::MergeStep* step = store->begin_merge_step()) {
    store->complete_merge_step(*step).IgnoreError();
  }
  store.reset();
  directory_.clear_failure();
  if (loses_power) {
    directory_.lose_power();
  }

  store = open_store(directory_);
  if (is_flushed || store->get_state() == storage.get_applied_state()) {
    tables::throw_if_error(storage.flush());
  }
  storage.drop_unflushed_state();
  const auto recovered = store->take_snapshot({});
  const auto expected = storage.get_snapshot();
  ChangeIterator differences(*recovered, *expected);
  QUORATE_EXPECT(store->get_state() == storage.get_applied_state() &&
                     differences.read_next() == nullptr && differences.get_status().ok(),
                 "P1", "the table files at position {} differ from the rows flushed at {}",
                 store->get_state().position, storage.get_applied_state().position);
}

}  // namespace quorate::simulation
