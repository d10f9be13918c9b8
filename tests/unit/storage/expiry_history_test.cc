#include "storage/expiry_history.h"

#include <filesystem>
#include <map>
#include <random>

#include <gtest/gtest.h>
#include <unistd.h>

#include "storage/disk_storage.h"
#include "support/memory_storage.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

TEST(ExpiryHistoryTest, ConvertedDeadlineKeepsTheStartTimeDespiteRounding) {
  std::mt19937_64 random(1);
  const std::array<Duration, 5> ttls = {30us, 2s, 100s, 24h, 8760h};
  for (int count = 0; count < 10'000; ++count) {
    const WallTime start_time(Duration(random() >> 12U));
    const TtlChange change{.old_ttl = ttls.at(random() % 5), .new_ttl = ttls.at(random() % 5)};
    const Duration excess = change.convert_deadline(compute_deadline(start_time, change.old_ttl)) -
                            (start_time + change.new_ttl);
    ASSERT_GE(excess, 0us);
    ASSERT_LE(excess, std::min<Duration>(change.new_ttl / 49, 10'010ms) + 1ms);
  }
}

TEST(ExpiryHistoryTest, StoredDeadlineIsRoundedUpByAtMostTenSeconds) {
  for (const Duration ttl : std::array<Duration, 3>{499'750ms, 24h, 8760h}) {
    const TtlChange change{.old_ttl = ttl, .new_ttl = 30us};
    for (WallTime start_time(1'000'000s); start_time < WallTime(1'000'020s); start_time += 333us) {
      const WallTime deadline = compute_stored_deadline(start_time, ttl);
      ASSERT_GE(deadline, start_time + ttl);
      ASSERT_LE(deadline, start_time + ttl + 10s);
      ASSERT_GE(change.convert_deadline(deadline), start_time + change.new_ttl);
      ASSERT_LE(change.convert_deadline(deadline), start_time + change.new_ttl + 10ms);
    }
  }
}

TEST(ExpiryHistoryTest, ConvertedDeadlineIsRoundedUpByAtMostTenSeconds) {
  const std::array<Duration, 5> ttls = {24h, 1000s, 499'750ms, 8760h + 7s, 503s};
  for (WallTime start_time(1'000'000s); start_time < WallTime(1'000'020s); start_time += 333us) {
    WallTime deadline = compute_stored_deadline(start_time, ttls[0]);
    for (std::size_t index = 1; index < 4 * ttls.size(); ++index) {
      const TtlChange change{.old_ttl = ttls[(index - 1) % ttls.size()],
                             .new_ttl = ttls[index % ttls.size()],
                             .limits_rounding = true};
      deadline = change.convert_deadline(deadline);
      ASSERT_GE(deadline, start_time + change.new_ttl);
      ASSERT_LE(deadline, start_time + change.new_ttl + 10s);
    }
  }
}

TEST(ExpiryHistoryTest, DeadlineWithoutRecordedRoundingIsNeverConvertedTooEarly) {
  const WallTime start_time(1'000'003s);
  const WallTime rounded_deadline(1'000'010s + 24h);
  const TtlChange change{.old_ttl = 24h, .new_ttl = 2s};
  EXPECT_EQ(change.convert_deadline(rounded_deadline), start_time + 9s);
}

TEST(ExpiryHistoryTest, ChangeWithTruncatedKeyIsDataLoss) {
  std::string mutations;
  append_mutation(mutations, {MutationKind::put, "\xFD", encode(TtlChange{}, WallTime{})});
  const StorageState state{.position = {Epoch{1}, SequenceNumber{1}}};
  EXPECT_TRUE(absl::IsDataLoss(
      make_memory_storage()->apply({{{SequenceNumber{1}, mutations, state.timestamp}}}, state)));
}

// The model converts every live row at the moment of each change, and so needs no history.
class TtlChangeTest : public testing::Test {
 protected:
  ~TtlChangeTest() override {
    disk.reset();
    std::filesystem::remove_all(options.directory);
  }

  std::string make_random_commit() {
    state.position = {Epoch{1}, state.position.sequence_number + 1};
    state.timestamp += Duration(random() % 3);
    const WallTime expiry_time = std::min(state.timestamp, pause_time);
    remove_expired_rows();
    const std::string prefix(1, static_cast<char>('a' + random() % 3));
    const WallTime deadline =
        random() % 4 == 0 ? no_expiry : state.timestamp + Duration(random() % 99);
    std::string mutations;
    if (const auto choice = random() % 100; choice == 0) {
      pause_time = pause_time == no_expiry ? expiry_time : no_expiry;
      append_mutation(
          mutations,
          {pause_time == no_expiry ? MutationKind::remove : MutationKind::put, expiry_pause_key});
    } else if (choice < 6) {
      const TtlChange change{choice == 1 ? std::optional(deadline) : std::nullopt,
                             Duration(random() % 99), Duration(random() % 99)};
      append_mutation(mutations, {MutationKind::put,
                                  make_ttl_change_key(prefix, state.position.sequence_number, 0),
                                  encode(change)});
      for (auto& [key, row_deadline] : deadlines) {
        row_deadline =
            key.starts_with(prefix) ? change.convert_deadline(row_deadline) : row_deadline;
      }
    } else {
      const std::string key = prefix + std::to_string(random() % key_count);
      append_mutation(mutations, {MutationKind::put, key, "value", deadline});
      deadlines[key] = deadline;
    }
    return mutations;
  }
  void remove_expired_rows() {
    std::erase_if(deadlines, [&](const auto& row) {
      return row.second <= std::min(state.timestamp, pause_time);
    });
  }
  void expect_model_rows(const Snapshot& snapshot) {
    std::map<std::string, WallTime> scanned;
    const auto rows = snapshot.scan({"a", "d"}, ScanDirection::forward);
    while (const StoredRow* row = rows->read_next()) {
      scanned.emplace(row->key, row->version.expiry);
    }
    ASSERT_EQ(scanned, deadlines);
    for (unsigned index = 0; index < key_count; ++index) {
      const std::string key = "b" + std::to_string(index);
      const RowVersion version = snapshot.get(key, nullptr).value();
      ASSERT_EQ(version.is_present(), deadlines.contains(key));
      ASSERT_TRUE(!version.is_present() || version.expiry == deadlines[key]);
    }
  }

  static constexpr unsigned key_count = 40;
  DiskStorageOptions options{
      .directory = std::filesystem::path(testing::TempDir()) / fmt::format("ttl-{}", getpid()),
      .memory_budget = std::size_t{2} << 20U,
      .reclamation_interval = 5ms};
  std::unique_ptr<Storage> disk = open_disk_storage(options).value();
  std::unique_ptr<MemoryStorage> memory = make_memory_storage();
  std::mt19937 random{7};
  StorageState state{.timestamp = WallTime(1h)};
  WallTime pause_time = no_expiry;
  std::map<std::string, WallTime> deadlines;
};

TEST_F(TtlChangeTest, DeadlinesMatchTheModelAcrossBatchesFlushesAndRestarts) {
  for (int round = 1; round <= 400; ++round) {
    std::vector<std::string> transactions(1 + random() % 30);
    std::vector<CommittedMutations> commits;
    for (std::string& mutations : transactions) {
      mutations = make_random_commit();
      commits.push_back({state.position.sequence_number, mutations, state.timestamp});
      ASSERT_TRUE(memory->apply({&commits.back(), 1}, state).ok());
    }
    ASSERT_TRUE(disk->apply(commits, state).ok());
    if (round % 16 == 0) {
      ASSERT_TRUE(disk->flush().ok() && memory->flush().ok());
    }
    if (round % 80 == 0) {
      disk.reset();
      disk = open_disk_storage(options).value();
      memory->drop_unflushed_state();
    }
    remove_expired_rows();
    ASSERT_NO_FATAL_FAILURE(expect_model_rows(*disk->get_snapshot()));
    ASSERT_EQ(compute_checksum(*disk->get_snapshot()).value(),
              compute_checksum(*memory->get_snapshot()).value());
  }
}

}  // namespace
}  // namespace quorate
