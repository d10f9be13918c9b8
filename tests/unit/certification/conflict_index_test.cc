#include "certification/conflict_index.h"

#include <ctime>
#include <random>
#include <set>

#include <gtest/gtest.h>

#include "certification/write_set.h"

namespace quorate {
namespace {

struct RecordedWrite {
  std::uint64_t sequence_number;
  std::string key;
  bool is_removal;
};

bool is_conflict(const RecordedWrite& write, const CertifiedRead& read) {
  return read.kind == ReadKind::range
             ? KeyRange{read.key, read.range_end}.contains(write.key)
             : write.key == read.key && (read.kind == ReadKind::key || write.is_removal);
}

TEST(ConflictIndexTest, SpansMakeOnlyOverlappingEarlierSnapshotsTooOld) {
  ConflictIndex index({}, 1U << 20U);
  index.record_spans(
      KeyIntervalSet({KeyInterval::from_keys("b", "c"), KeyInterval::from_keys("e", "e")}),
      SequenceNumber{5});
  const auto is_too_old = [&](std::uint64_t snapshot, const CertifiedRead& read,
                              std::string_view written_key = "z") {
    std::string read_set = begin_read_set({SequenceNumber{snapshot}});
    append_read(read_set, read);
    std::string mutations;
    append_mutation(mutations, {.key = written_key});
    return index.certify(read_set, mutations, {}).kind == VerdictKind::snapshot_too_old;
  };
  EXPECT_TRUE(is_too_old(4, {.key = "b"}));
  EXPECT_TRUE(is_too_old(4, {ReadKind::existence, "c"}));
  EXPECT_TRUE(is_too_old(4, {ReadKind::range, "d", "ea"}));
  EXPECT_TRUE(is_too_old(4, {.key = "a"}, "e"));
  EXPECT_FALSE(is_too_old(4, {.key = "ca"}));
  EXPECT_FALSE(is_too_old(4, {ReadKind::range, "d", "e"}));
  EXPECT_FALSE(is_too_old(5, {.key = "b"}));
  for (std::uint64_t number = 6; number < 100; ++number) {
    index.record_spans(KeyIntervalSet({KeyInterval::from_keys("x", "y")}), SequenceNumber{number});
  }
  EXPECT_TRUE(is_too_old(4, {.key = "b"}));
  EXPECT_FALSE(is_too_old(98, {.key = "b"}));
}

TEST(ConflictIndexTest, VerdictsMatchALinearSearchWithinTheMemoryLimit) {
  constexpr std::size_t memory_limit = 32768;
  ConflictIndex index({}, memory_limit);
  std::mt19937 random(1);
  std::vector<RecordedWrite> history;
  std::map<VerdictKind, int> verdict_counts;
  for (std::uint64_t last = 0; last < 20'000;) {
    const std::uint64_t snapshot = last - std::min<std::uint64_t>(last, random() % 300);
    std::string read_set = begin_read_set({SequenceNumber{snapshot}});
    const auto conflicts_with_history = [&](const CertifiedRead& read) {
      for (auto write = history.rbegin();
           write != history.rend() && write->sequence_number > snapshot; ++write) {
        if (is_conflict(*write, read)) {
          return true;
        }
      }
      return false;
    };
    bool expects_conflict = false;
    for (auto count = random() % 3; count > 0; --count) {
      const auto number = 10'000'000 + random() % 2000;
      const std::string key = std::to_string(number);
      const std::string end = std::to_string(number + random() % 5);
      const CertifiedRead read{static_cast<ReadKind>(random() % 3), key, end};
      append_read(read_set, read);
      expects_conflict |= conflicts_with_history(read);
    }
    std::set<std::string> keys;
    for (auto count = random() % 5; count > 0; --count) {
      keys.insert(std::to_string(10'000'000 + random() % 2000));
    }
    std::string mutations;
    for (const std::string& key : keys) {
      append_mutation(mutations, {static_cast<MutationKind>(random() % 2), key});
      expects_conflict |= conflicts_with_history({.key = key});
    }

    const Verdict verdict = index.certify(read_set, mutations, {});
    ++verdict_counts[verdict.kind];
    if (snapshot < index.get_horizon().value) {
      ASSERT_EQ(verdict.kind, VerdictKind::snapshot_too_old);
    } else if (expects_conflict) {
      ASSERT_EQ(verdict.kind, VerdictKind::conflict);
      ASSERT_GT(verdict.winning_sequence_number.value, snapshot);
    } else {
      ASSERT_EQ(verdict.kind, VerdictKind::commit);
      index.record(mutations, SequenceNumber{++last});
      for (const Mutation& mutation : MutationReader(mutations)) {
        history.push_back({last, std::string(mutation.key), mutation.kind == MutationKind::remove});
      }
      ASSERT_LE(index.get_memory_usage(), memory_limit + 100);
    }
  }
  for (const auto kind :
       {VerdictKind::commit, VerdictKind::conflict, VerdictKind::snapshot_too_old}) {
    EXPECT_GT(verdict_counts[kind], 1000);
  }
}

// A cleanup that runs periodically over the whole index pauses certification, and makes the
// snapshots in flight too old.
// The protocol thread certifies a write-set in one step, and sends no heartbeat meanwhile.
TEST(ConflictIndexTest, OldSnapshotCostsLittleMoreThanRecordingItsKeys) {
  const auto make_mutations = [](std::uint64_t first_index, std::uint64_t key_count) {
    std::set<std::string> keys;
    for (std::uint64_t index = first_index; index < first_index + key_count; ++index) {
      keys.insert(fmt::format("k{:07}", index * 618'033 % 1'000'003));
    }
    std::string mutations;
    for (const std::string& key : keys) {
      append_mutation(mutations, {.key = key});
    }
    return mutations;
  };
  constexpr std::uint64_t commit_count = 800;
  constexpr std::uint64_t commit_key_count = 500;
  ConflictIndex index({}, std::size_t{32} << 20U);
  std::clock_t record_time = 0;
  for (std::uint64_t number = 0; number < commit_count; ++number) {
    const std::string mutations = make_mutations(number * commit_key_count, commit_key_count);
    record_time -= std::clock();
    index.record(mutations, SequenceNumber{number + 1});
    record_time += std::clock();
  }
  const std::string mutations = make_mutations(commit_count * commit_key_count, 100'000);
  const std::clock_t start_time = std::clock();
  EXPECT_EQ(index.certify(begin_read_set({}), mutations, {}).kind, VerdictKind::commit);
  const std::clock_t certify_time = std::clock() - start_time;
  EXPECT_LT(certify_time, 2 * record_time);
}

TEST(ConflictIndexTest, SustainedCommitsEvictInSmallStepsAndKeepRecentSnapshots) {
  constexpr std::size_t memory_limit = std::size_t{8} << 20U;
  constexpr std::size_t max_eviction_size = std::size_t{1} << 20U;
  constexpr std::uint64_t snapshot_age = 40'000;
  ConflictIndex index({}, memory_limit);
  std::uint64_t eviction_count = 0;
  for (std::uint64_t number = 1; number <= 400'000; ++number) {
    std::string mutations;
    append_mutation(mutations, {.key = fmt::format("key{:020}", number * 2'654'435'761)});
    const std::size_t previous_usage = index.get_memory_usage();
    const SequenceNumber previous_horizon = index.get_horizon();
    index.record(mutations, {number});
    eviction_count += index.get_horizon() > previous_horizon ? 1 : 0;
    ASSERT_LE(previous_usage, index.get_memory_usage() + max_eviction_size) << number;
    ASSERT_LE(index.get_horizon().value, number - std::min(number, snapshot_age));
  }
  EXPECT_GT(eviction_count, 20U);
}

TEST(ConflictIndexTest, RowThatExpiresAtTheBatchTimestampConflicts) {
  const ConflictIndex index({}, 4096);
  const WallTime deadline(Duration(100));
  const std::string read_set = begin_read_set({.earliest_expiry = deadline});
  EXPECT_EQ(index.certify(read_set, {}, deadline - Duration(1)).kind, VerdictKind::commit);
  EXPECT_EQ(index.certify(read_set, {}, deadline).kind, VerdictKind::conflict);
}

TEST(ConflictIndexTest, CommitLargerThanTheIndexMakesEarlierSnapshotsTooOld) {
  ConflictIndex index({}, 4096);
  std::string mutations;
  for (int number = 1000; number < 2000; ++number) {
    append_mutation(mutations, {MutationKind::put, std::to_string(number)});
  }
  index.record(mutations, SequenceNumber{5});
  EXPECT_EQ(index.certify(begin_read_set({SequenceNumber{4}}), {}, {}).kind,
            VerdictKind::snapshot_too_old);
  EXPECT_EQ(index.certify(begin_read_set({SequenceNumber{5}}), mutations, {}).kind,
            VerdictKind::commit);
}

TEST(ConflictIndexTest, MalformedWriteSetsThrow) {
  const ConflictIndex index({}, 4096);
  const std::string read_set = begin_read_set({});
  EXPECT_THROW((void)index.certify("", {}, {}), DecodeError);
  EXPECT_THROW((void)index.certify(read_set + "\x09", {}, {}), DecodeError);
  EXPECT_THROW((void)index.certify(read_set, "\x01\x05z", {}), DecodeError);
  for (const Mutation& invalid : {Mutation{.key = ""}, Mutation{.key = key_space_end},
                                  Mutation{MutationKind::discard_range, "b", "a"}}) {
    std::string mutations;
    append_mutation(mutations, invalid);
    EXPECT_THROW((void)index.certify(read_set, mutations, {}), DecodeError);
  }
}

}  // namespace
}  // namespace quorate
