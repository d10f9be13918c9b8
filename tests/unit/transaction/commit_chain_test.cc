#include "transaction/commit_chain.h"

#include <mutex>
#include <thread>

#include <gtest/gtest.h>

#include "support/memory_storage.h"
#include "transaction/commit_channel.h"
#include "transaction/transaction_manager.h"

namespace quorate {
namespace {

std::string make_key(std::string_view name) {
  return std::string(first_row_key).append(name);
}

// Certifies and applies write-sets, and keeps their log.
class LoggingChannel final : public CommitChannel {
 public:
  explicit LoggingChannel(Storage& storage) : storage_(storage) { append_entry({}); }

  [[nodiscard]] NodeState get_state() const override { return NodeState::synced; }
  [[nodiscard]] bool can_serve_stale_reads() const override { return false; }
  void submit_write_set(WriteSet write_set, OutcomeCallback callback) override {
    const std::scoped_lock lock(mutex_);
    const Verdict verdict = index_.certify(write_set.read_set, write_set.mutations, {});
    append_entry(verdict.kind == VerdictKind::commit ? write_set.mutations : "");
    callback({to_outcome_kind(verdict.kind), log_.back().sequence_number, verdict});
  }
  void submit_forwarded_request(std::string, OutcomeCallback) override { FAIL(); }
  void submit_marker(std::string, OutcomeCallback) override { FAIL(); }
  void submit_barrier(BarrierScope, OutcomeCallback) override { FAIL(); }
  // One entry at a time.
  [[nodiscard]] std::optional<OrderedTail> read_applied_commits(SequenceNumber after,
                                                                SequenceNumber) const override {
    const std::scoped_lock lock(mutex_);
    return OrderedTail{after + 1, {}, {log_.at(after.value)}};
  }
  void set_forwarded_request_handler(ForwardedRequestHandler) override {}

 private:
  void append_entry(const std::string& mutations) {
    const CommittedMutations commit{SequenceNumber{log_.size() + 1}, mutations};
    log_.push_back({commit.sequence_number, SharedBytes(std::string(mutations))});
    index_.record(mutations, commit.sequence_number);
    ASSERT_TRUE(storage_.apply({&commit, 1}, {{Epoch{1}, commit.sequence_number}}).ok());
  }

  Storage& storage_;
  mutable std::mutex mutex_;
  ConflictIndex index_{{}, std::size_t{4} << 20U};
  std::vector<OrderedCommit> log_;
};

class CommitChainTest : public testing::Test {
 protected:
  // Writes the value of `source_name`, with an "x" appended, to `target_name`.
  WriteSet execute_part(std::string_view source_name, std::string_view target_name) {
    Transaction part = manager.begin({.is_replay = true, .imported_snapshot = &snapshot});
    part.put(make_key(target_name), read_value(part, source_name) + "x");
    return part.make_write_set();
  }
  bool try_commit_parts(std::vector<WriteSet> parts) {
    chain.wait_for_commit();
    Transaction transaction = manager.begin();
    if (!chain.try_merge_parts(std::move(parts), transaction)) {
      EXPECT_FALSE(transaction.has_writes());
      return false;
    }
    chain.start_commit(std::move(transaction));
    return true;
  }
  void commit_other_write(std::string_view name) {
    Transaction transaction = manager.begin();
    transaction.put(make_key(name), "other");
    transaction.commit();
  }
  static std::string read_value(Transaction& transaction, std::string_view name) {
    std::string value;
    return transaction.get(make_key(name), value, {ReadIntent::certified}) ? value : "";
  }

  std::unique_ptr<Storage> storage = make_memory_storage();
  TransactionManager manager{std::make_unique<LoggingChannel>(*storage), *storage};
  CommitChain chain{manager};
  std::shared_ptr<const Snapshot> snapshot = chain.take_snapshot();
};

TEST_F(CommitChainTest, PartsReadTheWritesOfAPendingCommit) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(try_commit_parts({execute_part("a", "a"), execute_part("b", "b")}));
    snapshot = chain.take_snapshot();
    commit_other_write("c");
  }
  chain.wait_for_commit();
  Transaction transaction = manager.begin();
  EXPECT_EQ(read_value(transaction, "a") + read_value(transaction, "b"), std::string(200, 'x'));
}

TEST_F(CommitChainTest, PartsMayShareOnlyReads) {
  EXPECT_FALSE(try_commit_parts({execute_part("a", "c"), execute_part("b", "c")}));
  EXPECT_FALSE(try_commit_parts({execute_part("a", "b"), execute_part("b", "c")}));
  EXPECT_FALSE(try_commit_parts({execute_part("b", "c"), execute_part("a", "b")}));
  Transaction scanner = manager.begin({.is_replay = true, .imported_snapshot = &snapshot});
  scanner.certify_range({make_key("a"), make_key("c")});
  EXPECT_FALSE(try_commit_parts({scanner.make_write_set(), execute_part("b", "b")}));
  EXPECT_TRUE(try_commit_parts({execute_part("a", "b"), execute_part("a", "c")}));
}

TEST_F(CommitChainTest, PendingCommitDoesNotHideALaterWrite) {
  ASSERT_TRUE(try_commit_parts({execute_part("a", "a")}));
  while (chain.is_committing()) {
    std::this_thread::yield();
  }
  commit_other_write("a");
  snapshot = chain.take_snapshot();
  EXPECT_FALSE(try_commit_parts({execute_part("a", "b")}));
  EXPECT_TRUE(try_commit_parts({execute_part("b", "b")}));
}

TEST_F(CommitChainTest, CommitCertifiesTheReadsOfItsParts) {
  Transaction transaction = manager.begin();
  ASSERT_TRUE(chain.try_merge_parts({execute_part("a", "b")}, transaction));
  commit_other_write("a");
  chain.start_commit(std::move(transaction));
  snapshot = chain.take_snapshot();
  EXPECT_THROW(try_commit_parts({execute_part("b", "c")}), ConflictError);
}

}  // namespace
}  // namespace quorate
