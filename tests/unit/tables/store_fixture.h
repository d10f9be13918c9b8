#pragma once

#include <cstdlib>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "simulated_file_system.h"
#include "storage/tables/table_store.h"

namespace quorate::tables {

#define ASSERT_OK(expression) ASSERT_EQ((expression), absl::OkStatus())

struct ModelRow {
  std::string value;
  RowVersion version;

  friend bool operator==(const ModelRow&, const ModelRow&) = default;
};
using Rows = std::map<std::string, ModelRow, std::less<>>;
using RowList = std::vector<std::pair<std::string, ModelRow>>;

class MapIterator final : public RowIterator {
 public:
  explicit MapIterator(const Rows& rows) : next_(rows.begin()), end_(rows.end()) {}

  const StoredRow* read_next() override {
    if (next_ == end_) {
      return nullptr;
    }
    row_ = {next_->first, next_->second.value, next_->second.version};
    ++next_;
    return &row_;
  }
  [[nodiscard]] absl::Status get_status() const override { return absl::OkStatus(); }

 private:
  Rows::const_iterator next_;
  Rows::const_iterator end_;
  StoredRow row_;
};

inline absl::StatusOr<RowList> scan_rows(const Snapshot& snapshot, KeyRange range = {},
                                         ScanDirection direction = ScanDirection::forward) {
  RowList rows;
  const auto iterator = snapshot.scan(range, direction);
  while (const StoredRow* row = iterator->read_next()) {
    if (row->version.is_live_at(snapshot.get_expiry_clock())) {
      rows.emplace_back(row->key, ModelRow{std::string(row->value), row->version});
    }
  }
  if (!iterator->get_status().ok()) {
    return iterator->get_status();
  }
  return rows;
}

// What a store should hold: an ordered map.
struct Model {
  [[nodiscard]] RowList list_live_rows(KeyRange range = {}) const {
    RowList list;
    for (auto row = rows.lower_bound(range.begin); row != rows.end() && row->first < range.end;
         ++row) {
      if (row->second.version.is_live_at(state.timestamp)) {
        list.emplace_back(*row);
      }
    }
    return list;
  }

  Rows rows;
  StorageState state;
};

// A store on a simulated disk. A key's first byte is its table, and its first three are its prefix.
class StoreFixture : public testing::Test {
 protected:
  // Runs until the first failure, and returns the number of seeds that were selected.
  static std::uint64_t run_seeds(std::uint64_t default_count,
                                 absl::FunctionRef<void(std::uint64_t)> run_seed) {
    const auto read_variable = [](const char* name, std::uint64_t default_value) -> std::uint64_t {
      const char* text = std::getenv(name);
      return text != nullptr ? std::stoull(text) : default_value;
    };
    const std::uint64_t first_seed = read_variable("QUORATE_FIRST_SEED", 1);
    const std::uint64_t seed_count = read_variable("QUORATE_SEED_COUNT", default_count);
    for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("seed={}", seed));
      run_seed(seed);
    }
    return seed_count;
  }
  void create_store(std::uint64_t seed = 1) {
    store.reset();
    random = simulation::Random(seed);
    disk = std::make_unique<simulation::SimulatedFileSystem>(seed);
    model = {};
    ASSERT_OK(TableStore::create(*disk));
    ASSERT_OK(open_store());
  }
  absl::Status open_store() {
    store.reset();
    auto opened = TableStore::open(*disk, options);
    if (opened.ok()) {
      store = std::exchange(*opened, nullptr);
      store->resize_caches(cache_size);
    }
    return opened.status();
  }
  [[nodiscard]] std::shared_ptr<const Snapshot> take_snapshot() const {
    return store->take_snapshot({.expiry_clock = store->get_state().timestamp});
  }
  [[nodiscard]] RowVersion make_version(WallTime expiry = no_expiry) const {
    return {model.state.position.sequence_number + 2, expiry};
  }
  // Updates the model even if the store fails. `discarded` takes effect before `changes`.
  absl::Status flush_rows(const Rows& changes, std::optional<KeyRange> discarded = std::nullopt) {
    DiscardedRanges ranges;
    if (discarded) {
      ranges.add_ranges({{std::string(discarded->begin), std::string(discarded->end),
                          model.state.position.sequence_number + 1}});
      model.rows.erase(model.rows.lower_bound(discarded->begin),
                       model.rows.lower_bound(discarded->end));
    }
    for (const auto& [key, row] : changes) {
      if (row.version.is_present()) {
        model.rows[key] = row;
      } else {
        model.rows.erase(key);
      }
    }
    model.state = {{Epoch{1}, make_version().sequence_number}, model.state.timestamp + Duration(1)};
    MapIterator rows(changes);
    return store->ingest(std::array<RowIterator*, 1>{&rows}, ranges, model.state);
  }
  void merge_until_idle() const {
    std::ignore = take_snapshot();
    store->estimate_expired_shares();
    while (MergeStep* step = store->begin_merge_step()) {
      ASSERT_OK(store->complete_merge_step(*step));
    }
    store->run_maintenance();
  }
  void expect_model_rows() const {
    EXPECT_TRUE(scan_rows(*take_snapshot()).value() == model.list_live_rows());
  }

  TableStoreOptions options{
      .key_prefix_rule = {
          "test", [](std::string_view key) -> std::size_t { return key.size() < 3 ? 0 : 3; },
          [](std::string_view) -> std::size_t { return 1; }},
      .max_file_size = 64 << 10U};
  std::size_t cache_size = 1 << 20U;
  simulation::Random random{1};
  std::unique_ptr<simulation::SimulatedFileSystem> disk;
  std::unique_ptr<TableStore> store;
  Model model;
};

}  // namespace quorate::tables
