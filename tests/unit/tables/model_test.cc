// Seeded histories of flushes, discards, interleaved merge steps, disk failures and power losses,
// compared with an ordered map. QUORATE_FIRST_SEED and QUORATE_SEED_COUNT select other histories.

#include <algorithm>
#include <array>

#include "store_fixture.h"

namespace quorate::tables {
namespace {

class ModelTest : public StoreFixture {
 protected:
  void run_histories(bool has_faults) {
    const std::uint64_t seed_count = run_seeds(12, [&](std::uint64_t seed) {
      options.max_file_size = std::uint64_t{8} << (10 + seed % 4 * 2);
      options.allows_format_v2 = [](const StorageState& state) {
        return state.position.sequence_number.value > 30;
      };
      options.key_prefix_rule.get_table_prefix_size = [](std::string_view key) -> std::size_t {
        return key.starts_with("w\xFF") ? 2 : 1;
      };
      create_store(seed);
      for (int count = 0; count < 300 && !HasFailure(); ++count) {
        has_faults&& random.draw_percent(8) ? run_fault() : run_operation();
      }
      ASSERT_FALSE(HasFailure());
      while (!steps_.empty()) {
        ASSERT_OK(complete_random_step());
      }
      merge_until_idle();
      compare_snapshot(*take_snapshot(), model);
      old_snapshots_.clear();
      store->run_maintenance();
      EXPECT_EQ(disk->list_files()->size(),
                store->get_layout()->list_files().size() + manifest_file_names.size());
    });
    EXPECT_GT(completed_step_count_, 20 * seed_count);
  }

 private:
  // Keys are prefixes of one another, end in the least and the greatest byte, and share long
  // starts.
  std::string make_key() {
    constexpr std::array tables{'\0', 'a', 'a', 'a', 'b', 'b', 'c', '\xFE'};
    constexpr std::array bytes{'\0', '\1', 'a', 'b', 'c', 'd', 'e', '\xFF'};
    std::string key(1, random.draw_element(tables));
    for (auto count = random.draw_below(6); count > 0; --count) {
      key.append(count == 3 && key[0] == 'b' ? 70 : 1, random.draw_element(bytes));
    }
    return key;
  }
  static std::string make_value_key(std::string_view row_key) {
    return std::string("w\xFF").append(row_key.substr(1));
  }
  // Each has an external value, which an update rewrites only with a new deadline.
  void change_wide_rows(Rows& changes) {
    for (auto count = random.draw_below(20); count > 0; --count) {
      const std::string key = fmt::format("w{:03}", random.draw_below(200));
      const auto old_row = model.rows.find(key);
      if (changes.contains(key)) {
        continue;
      }
      if (old_row != model.rows.end() && random.draw_percent(60)) {
        changes[key] = {.value = "updated",
                        .version = make_version(old_row->second.version.expiry)};
      } else if (random.draw_percent(20)) {
        changes[key] = changes[make_value_key(key)] = {};
      } else {
        const RowVersion version = make_version(
            random.draw_percent(70) ? model.state.timestamp + Duration(random.draw_below(30))
                                    : no_expiry);
        changes[key] = {.value = "new", .version = version};
        changes[make_value_key(key)] = {.value = std::string(random.draw_below(3000), 'v'),
                                        .version = version};
      }
    }
  }
  absl::Status flush_random_rows() {
    Rows changes;
    const std::uint64_t removal_percent = random.draw_percent(10) ? 95 : 15;
    const bool is_append = random.draw_percent(20);
    for (auto count = random.draw_below(random.draw_percent(50) ? 10 : 500); count > 0; --count) {
      ModelRow& row =
          changes[is_append ? fmt::format("d{:08}", ++last_appended_) : make_key()] = {};
      if (!random.draw_percent(removal_percent)) {
        row.value.assign(random.draw_below(random.draw_percent(1) ? 10'000 : 60),
                         static_cast<char>(random.draw_bits()));
        row.version = make_version(random.draw_percent(30)
                                       ? model.state.timestamp + Duration(random.draw_below(30))
                                       : no_expiry);
      }
    }
    const auto [begin, end] =
        std::pair<std::string, std::string>(std::minmax({make_key(), make_key()}));
    const std::string prefix_end = begin + "\xFF\xFF";
    if (random.draw_percent(15) && begin != end) {
      return flush_rows(changes, KeyRange{begin, random.draw_percent(80) ? prefix_end : end});
    }
    change_wide_rows(changes);
    return flush_rows(changes);
  }
  absl::Status complete_random_step() {
    MergeStep* step = random.draw_element(steps_);
    std::erase(steps_, step);
    ++completed_step_count_;
    return store->complete_merge_step(*step);
  }
  absl::Status run_merge_operation() {
    if (MergeStep* step = steps_.size() < 4 ? store->begin_merge_step() : nullptr) {
      steps_.push_back(step);
    }
    return !steps_.empty() && random.draw_percent(70) ? complete_random_step() : absl::OkStatus();
  }

  void run_operation() {
    const std::uint64_t choice = random.draw_below(100);
    if (choice < 30 && store->get_statistics().merge_debt < 0.5) {
      ASSERT_OK(flush_random_rows());
    } else if (choice < 80) {
      ASSERT_OK(run_merge_operation());
    } else if (choice < 84) {
      store->resize_caches(random.draw_below(std::uint64_t{1} << random.draw_between(10, 20)));
      store->run_maintenance();
      store->estimate_expired_shares();
    } else if (choice < 87) {
      const std::string begin = make_key();
      static_cast<SnapshotSource&>(*store).report_garbage(*store->get_layout(),
                                                          {begin, begin + "\xFF"});
    } else if (choice < 90) {
      old_snapshots_.emplace_back(take_snapshot(), model);
      const auto& [snapshot, expected] = random.draw_element(old_snapshots_);
      compare_snapshot(*snapshot, expected);
    } else {
      compare_snapshot(*take_snapshot(), model);
    }
  }

  // Runs until the disk fails or fills, and restarts, possibly with further failures.
  void run_fault() {
    if (random.draw_percent(75)) {
      disk->fail_after(random.draw_below(30));
    } else {
      disk->set_capacity(disk->get_used_bytes() + random.draw_below(20) * page_size);
    }
    std::vector<Model> allowed_models{model};
    for (int count = 0; count < 8 && allowed_models.size() == 1; ++count) {
      if (random.draw_percent(60)) {
        run_merge_operation().IgnoreError();
      } else {
        allowed_models.resize(flush_random_rows().ok() ? 0 : 1);
        allowed_models.push_back(model);
      }
    }
    steps_.clear();
    old_snapshots_.clear();
    disk->set_capacity(std::uint64_t{1} << 40U);
    absl::Status status;
    do {
      if (random.draw_percent(30)) {
        disk->clear_failure();
      }
      store.reset();
      if (random.draw_percent(70)) {
        disk->lose_power();
      }
      disk->clear_failure();
      disk->fail_after(random.draw_below(40));
      status = open_store();
    } while (disk->has_failed());
    disk->clear_failure();
    ASSERT_OK(status);
    const auto recovered = std::ranges::find(allowed_models, store->get_state(), &Model::state);
    ASSERT_NE(recovered, allowed_models.end());
    model = *recovered;
    compare_snapshot(*take_snapshot(), model);
  }

  void compare_snapshot(const Snapshot& snapshot, const Model& expected) {
    ASSERT_EQ(snapshot.get_sequence_number(), expected.state.position.sequence_number);
    ASSERT_TRUE(scan_rows(snapshot).value() == expected.list_live_rows());
    const RowList wide_rows = scan_rows(snapshot, {"w", "w\xFF"}).value();
    const RowList values = scan_rows(snapshot, {"w\xFF", "x"}).value();
    ASSERT_TRUE(std::ranges::equal(wide_rows, values, [](const auto& row, const auto& value) {
      return make_value_key(row.first) == value.first &&
             row.second.version.expiry == value.second.version.expiry;
    }));
    for (int count = 0; count < 60; ++count) {
      const std::string key = make_key();
      ModelRow row;
      row.version = snapshot.get(key, &row.value).value();
      ASSERT_TRUE(RowList(row.version.is_live_at(expected.state.timestamp) ? 1 : 0, {key, row}) ==
                  expected.list_live_rows({key, make_successor(key)}));
      const std::string end = count < 2 ? make_key() : key + make_key();
      RowList expected_rows = expected.list_live_rows({key, end});
      ASSERT_TRUE(scan_rows(snapshot, {key, end}).value() == expected_rows);
      std::ranges::reverse(expected_rows);
      ASSERT_TRUE(scan_rows(snapshot, {key, end}, ScanDirection::reverse).value() == expected_rows);
    }
  }

  std::vector<MergeStep*> steps_;
  std::vector<std::pair<std::shared_ptr<const Snapshot>, Model>> old_snapshots_;
  std::uint64_t last_appended_ = 0;
  std::uint64_t completed_step_count_ = 0;
};

TEST_F(ModelTest, SnapshotsMatchAnOrderedMap) {
  run_histories(/*has_faults=*/false);
}

TEST_F(ModelTest, RestartAfterTornAndLostWritesFindsTheLastOrTheFailedFlush) {
  run_histories(/*has_faults=*/true);
}

}  // namespace
}  // namespace quorate::tables
