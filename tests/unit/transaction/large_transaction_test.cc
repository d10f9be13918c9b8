#include <functional>
#include <map>
#include <set>

#include <gtest/gtest.h>

#include "certification/key_interval_set.h"
#include "locking/lock_service.h"
#include "support/local_database.h"
#include "support/memory_storage.h"
#include "transaction/admission/admission_queue.h"
#include "transaction/commit_channel.h"
#include "transaction/limits.h"
#include "transaction/transaction_manager.h"

namespace quorate {
namespace {

// A sequencer with a log, at which other commits overtake each submission of the transaction.
class ContendedChannel final : public CommitChannel {
 public:
  explicit ContendedChannel(Storage& storage) : storage_(storage) { append_commit({}); }

  void append_mutation_entry(const Mutation& mutation) {
    std::string mutations;
    append_mutation(mutations, mutation);
    append_commit(mutations);
  }
  // Commits fragments that put `keys`, which ascend.
  StagedMutations append_fragments(const std::vector<std::string>& keys,
                                   StagedMutationsBuilder::Sizes sizes = {}) {
    StagedMutationsBuilder builder(log_.size(), no_expiry, sizes);
    for (const std::string& key : keys) {
      builder.add_mutation({.key = key, .value = "staged"});
    }
    builder.finish_block();
    append_commit(builder.take_fragments(builder.get_pending_size()));
    return builder.get_staged_mutations();
  }
  void append_staged_commit(const StagedMutations& staged) {
    log_.emplace_back();
    staged_commits_[get_last_sequence_number()] = {staged};
    EXPECT_TRUE(
        storage_.apply_staged_mutations(staged, {{Epoch{1}, get_last_sequence_number()}}).ok());
    forget_commits();
  }
  void forget_commits() { index_ = ConflictIndex(get_last_sequence_number(), index_size); }

  [[nodiscard]] NodeState get_state() const override { return NodeState::synced; }
  [[nodiscard]] bool can_serve_stale_reads() const override { return false; }
  void submit_write_set(WriteSet write_set, OutcomeCallback callback) override {
    if (write_set.is_staged ||
        !(*MutationReader(write_set.mutations).begin()).key.starts_with('\xFE')) {
      overtake(++submission_count);
    } else if (overtake_fragments) {
      overtake_fragments(++fragment_submission_count);
    }
    Verdict verdict = locks_.decide_commit(index_, write_set.read_set,
                                           write_set.is_staged ? "" : write_set.mutations, {}, {});
    if (verdict.kind != VerdictKind::commit) {
      callback({verdict.kind == VerdictKind::conflict ? OutcomeKind::conflict
                                                      : OutcomeKind::snapshot_too_old,
                append_commit({}), verdict});
    } else if (write_set.is_staged) {
      append_staged_commit(decode<StagedMutations>(std::string_view(write_set.mutations)));
      callback({OutcomeKind::committed, get_last_sequence_number()});
    } else {
      callback({OutcomeKind::committed, append_commit(write_set.mutations)});
    }
  }
  void submit_marker(std::string payload, OutcomeCallback callback) override {
    ++marker_count;
    locks_.execute_command(payload, BootId{1}, index_);
    handle_marker(locks_.take_effects().report);
    callback({OutcomeKind::committed, append_commit({})});
  }
  void submit_forwarded_request(std::string, OutcomeCallback) override { ADD_FAILURE(); }
  void submit_barrier(BarrierScope, OutcomeCallback) override { ADD_FAILURE(); }
  [[nodiscard]] std::optional<OrderedTail> read_applied_commits(SequenceNumber after,
                                                                SequenceNumber) const override {
    ++log_read_count;
    return OrderedTail{
        after + 1, {}, {{after + 1, log_.at(after.value)}}, staged_commits_[after + 1]};
  }
  void set_forwarded_request_handler(ForwardedRequestHandler) override {}

  std::function<void(int submission_number)> overtake;
  std::function<void(int submission_number)> overtake_fragments;
  std::function<void(std::string_view)> handle_marker;
  int submission_count = 0;
  int fragment_submission_count = 0;
  int marker_count = 0;
  mutable int log_read_count = 0;

 private:
  static constexpr std::size_t index_size = std::size_t{4} << 20U;

  [[nodiscard]] SequenceNumber get_last_sequence_number() const { return {log_.size()}; }
  SequenceNumber append_commit(const std::string& mutations) {
    log_.emplace_back(mutations);
    const SequenceNumber sequence_number = get_last_sequence_number();
    index_.record(mutations, sequence_number);
    EXPECT_TRUE(
        storage_.apply({{{sequence_number, mutations}}}, {{Epoch{1}, sequence_number}}).ok());
    return sequence_number;
  }

  Storage& storage_;
  std::vector<SharedBytes> log_;
  mutable std::map<SequenceNumber, std::vector<StagedMutations>> staged_commits_;
  ConflictIndex index_{{}, index_size};
  LockService locks_{{}};
};

class LargeTransactionTest : public testing::Test {
 protected:
  // Writes the even keys, references "parent" and scans the prefix "scanned".
  Transaction begin_load(int row_count, std::size_t value_size) {
    channel->append_mutation_entry({.key = "parent"});
    Transaction transaction = manager.begin();
    EXPECT_TRUE(transaction.contains("parent", {ReadIntent::existence}));
    EXPECT_FALSE(transaction.scan_prefix("scanned").next());
    for (int index = 0; index < row_count; ++index) {
      transaction.put(fmt::format("row{:06}", 2 * index), std::string(value_size, 'v'));
    }
    return transaction;
  }

  std::unique_ptr<Storage> storage = make_memory_storage();
  ContendedChannel* channel = new ContendedChannel(*storage);
  TransactionManager manager{std::unique_ptr<CommitChannel>(channel), *storage};
};

TEST_F(LargeTransactionTest, OutlastsAnyNumberOfExpiredSnapshots) {
  channel->overtake = [&](int submission_number) {
    if (submission_number <= 60) {
      channel->append_mutation_entry({.key = submission_number % 2 == 0 ? "parent" : "row000001"});
      channel->forget_commits();
    }
  };
  begin_load(1100, 1).commit();
  EXPECT_EQ(channel->submission_count, 61);
  EXPECT_GT(channel->log_read_count, 0);
}

// Taking every permit would never return while the commit held one.
TEST_F(LargeTransactionTest, StagedCommitThatIsRejectedOftenReleasesItsPermit) {
  std::vector<AdmissionPermit> permits;
  channel->overtake = [&](int submission_number) {
    if (submission_number < 10) {
      channel->append_mutation_entry({.key = "other"});
      channel->forget_commits();
      return;
    }
    while (permits.size() < AdmissionQueue::max_staged_commit_count) {
      permits.push_back(manager.get_admission_queue().acquire_staged_commit_permit(nullptr));
    }
  };
  begin_load(100, staging_threshold / 50).commit();
  EXPECT_EQ(channel->submission_count, 10);
}

TEST_F(LargeTransactionTest, SubmitsRejectedFragmentsAgainBeforeTheCommit) {
  channel->overtake = [](int) {};
  channel->overtake_fragments = [&](int submission_number) {
    if (submission_number == 3 || submission_number == 30) {
      channel->forget_commits();
    }
  };
  begin_load(2000, 4000).commit();
  EXPECT_GT(channel->fragment_submission_count, 50);
  Transaction reader = manager.begin();
  int row_count = 0;
  for (Cursor cursor = reader.scan_prefix("row"); cursor.next(); ++row_count) {
    ASSERT_EQ(cursor.get_key(), fmt::format("row{:06}", 2 * row_count));
  }
  EXPECT_EQ(row_count, 2000);
}

TEST_F(LargeTransactionTest, LogRevealsEachKindOfConflict) {
  for (const Mutation& winner : {Mutation{.key = "row000002"}, Mutation{.key = "scanned1"},
                                 Mutation{MutationKind::remove, "parent"}}) {
    channel->append_mutation_entry({MutationKind::remove, "scanned1"});
    channel->submission_count = channel->log_read_count = 0;
    channel->overtake = [&](int submission_number) {
      channel->append_mutation_entry(submission_number == 3 ? winner : Mutation{.key = "other"});
      channel->forget_commits();
    };
    try {
      begin_load(1100, 1).commit();
      ADD_FAILURE() << "no conflict on " << winner.key;
    } catch (const ConflictError& conflict) {
      EXPECT_EQ(conflict.key, winner.key);
    }
    EXPECT_EQ(channel->submission_count, 3);
    EXPECT_GT(channel->log_read_count, 0);
  }
}

// A staged commit of the odd keys, which lie between those of begin_load(), and one further key.
class InterleavedStagedCommitTest : public LargeTransactionTest,
                                    public testing::WithParamInterface<bool> {
 protected:
  // Returns the conflicting key, or "". The parameter says whether the fragments precede the load.
  std::string commit_load_after(const std::string& further_key,
                                StagedMutationsBuilder::Sizes sizes = {}) {
    std::set<std::string> keys = {further_key};
    for (int index = 0; index < 3000; ++index) {
      keys.insert(fmt::format("row{:06}", 2 * index + 1));
    }
    const auto append_fragments = [&] {
      return channel->append_fragments({keys.begin(), keys.end()}, sizes);
    };
    const StagedMutations early_fragments = GetParam() ? append_fragments() : StagedMutations{};
    channel->submission_count = channel->log_read_count = 0;
    channel->overtake = [&](int submission_number) {
      if (submission_number == 1) {
        channel->append_staged_commit(GetParam() ? early_fragments : append_fragments());
      }
    };
    channel->append_mutation_entry({MutationKind::remove, "scanned1"});
    try {
      begin_load(3000, 1).commit();
      return "";
    } catch (const ConflictError& conflict) {
      return conflict.key;
    }
  }
  // A comparison of snapshots would start at the staged commit, before the rejection's entry.
  [[nodiscard]] bool has_read_whole_log() const {
    return channel->log_read_count == (GetParam() ? 2 : 3);
  }
};

TEST_P(InterleavedStagedCommitTest, OtherKeysNeedNoComparisonOfSnapshots) {
  for (const std::string key : {"a", "parent", "row999999", "t"}) {
    EXPECT_EQ(commit_load_after(key), "");
    EXPECT_TRUE(has_read_whole_log()) << key;
  }
}

TEST_P(InterleavedStagedCommitTest, EachCertifiedKeyConflicts) {
  for (const std::string key : {"row000000", "row003000", "row005998", "scanned1"}) {
    EXPECT_EQ(commit_load_after(key), key);
  }
}

// The first fragment of such a block holds whole mutations, and only the odd keys.
TEST_P(InterleavedStagedCommitTest, BlockOfSeveralFragmentsIsNotJudgedByItsFirst) {
  std::string mutation;
  append_mutation(mutation, {.key = "row000001", .value = "staged"});
  const StagedMutationsBuilder::Sizes sizes{.max_fragment_size = 10 * mutation.size()};
  EXPECT_EQ(commit_load_after("row000100", sizes), "row000100");
  EXPECT_EQ(commit_load_after("a", sizes), "");
  EXPECT_FALSE(has_read_whole_log());
}

INSTANTIATE_TEST_SUITE_P(FragmentsPrecedeSnapshot, InterleavedStagedCommitTest, testing::Bool());

TEST_F(LargeTransactionTest, LocksItsRangesAgainstSteadyWritesBetweenItsKeys) {
  channel->handle_marker = [&](std::string_view payload) { manager.handle_marker(payload); };
  channel->overtake = [&](int) {
    if (channel->marker_count == 0) {
      channel->append_mutation_entry({.key = "row000001"});
    }
  };
  begin_load(60'000, max_direct_mutations_size / 60'000).commit();
  EXPECT_EQ(channel->submission_count, 4);
  EXPECT_EQ(channel->marker_count, 1);
}

TEST_F(LargeTransactionTest, LoserRemovesItsFragments) {
  const auto has_fragments = [&] {
    return manager.begin().scan_prefix({&fragment_key_prefix, 1}).next();
  };
  channel->overtake = [&](int) {
    EXPECT_TRUE(has_fragments());
    channel->append_mutation_entry({.key = "row000002"});
  };
  EXPECT_THROW(begin_load(100, staging_threshold / 50).commit(), ConflictError);
  EXPECT_FALSE(has_fragments());
}

TEST(StagedCommitTest, SpilledValuesHugeRowsRemovalsAndDiscardsAreCommitted) {
  LocalDatabase database;
  TransactionManager& manager = database.get_transaction_manager();
  manager.set_write_memory_limit(std::size_t{1} << 20U, testing::TempDir());
  Transaction setup = manager.begin();
  setup.put("dropped1", "");
  setup.put("removed", "");
  setup.commit();

  std::map<std::string, std::string> expected = {{"row1000x", std::string(5'000'000, 'h')}};
  for (int index = 0; index < 2000; ++index) {
    expected[fmt::format("row{}", index)] = std::string(8000, 'v') + std::to_string(index);
  }
  Transaction transaction = manager.begin();
  for (const auto& [key, value] : expected) {
    transaction.put(key, value);
  }
  const Savepoint savepoint = transaction.create_savepoint();
  transaction.put("row0", "undone");
  transaction.put("undone", "");
  transaction.roll_back_to(savepoint);
  transaction.remove("removed");
  transaction.discard_range({"dropped", "droppee"});
  ASSERT_GT(transaction.get_written_byte_count(), max_direct_mutations_size);
  transaction.commit();

  Transaction reader = manager.begin();
  std::map<std::string, std::string> rows;
  for (Cursor cursor = reader.scan({}); cursor.next();) {
    rows.emplace(cursor.get_key(), cursor.get_value());
  }
  EXPECT_TRUE(rows == expected);
}

TEST(KeyIntervalSetTest, CoversEveryKeyWithinItsSizeWithoutSpanningPrefixes) {
  std::set<std::string> keys;
  for (int index = 0; index < 5000; ++index) {
    keys.insert(fmt::format("{}{}", "ac"[index % 2], index * 7919));
  }
  KeyIntervalSet cover;
  for (const std::string& key : keys) {
    cover.append_key(key, 1000);
  }
  std::string reads;
  cover.append_reads(reads, ReadKind::key);
  EXPECT_LE(reads.size(), 1000U);
  std::vector<KeyInterval> intervals;
  for (Decoder decoder{std::string_view(reads)}; !decoder.is_at_end();) {
    intervals.push_back(KeyInterval::from_read(decode_read(decoder)));
  }
  const KeyIntervalSet covered(intervals);
  EXPECT_TRUE(std::ranges::all_of(keys, [&](const auto& key) { return covered.contains(key); }));
  EXPECT_FALSE(covered.contains("b"));
}

}  // namespace
}  // namespace quorate
