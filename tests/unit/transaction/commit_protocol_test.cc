#include "transaction/commit/commit_protocol.h"

#include <gtest/gtest.h>

#include "locking/lock_messages.h"
#include "support/memory_storage.h"
#include "transaction/replay/row_replayer.h"

namespace quorate {
namespace {

class CommitProtocolTest : public testing::Test, public CommandEncoder {
 protected:
  CommitProtocolTest() {
    workspace.trace.enable_recording();
    workspace.trace.begin_command();
    workspace.writes.add({.key = "a"});
    workspace.trace.record_access(CommandTrace::AccessKind::write, {.key = "a"});
    workspace.trace.end_command(/*is_replayable=*/true);
  }

  std::optional<std::string> encode_commands(const CommandList&) override { return "commands"; }

  std::unique_ptr<Storage> storage = make_memory_storage();
  Workspace workspace{storage->get_snapshot()};
  HotKeyTable hot_keys;
};

TEST_F(CommitProtocolTest, ReplayThatKeepsMeetingLocksFallsBackToTheFirstExecution) {
  CommitProtocol protocol(workspace, hot_keys, {ReplayPolicy::always, this}, std::nullopt);
  int replay_count = 0;
  for (auto action = protocol.take_action();
       !std::holds_alternative<CommitProtocol::SubmitCommit>(action) && replay_count < 100;
       action = protocol.take_action()) {
    const bool is_replay = std::holds_alternative<CommitProtocol::SubmitReplay>(action);
    replay_count += is_replay ? 1 : 0;
    protocol.handle_outcome({.kind = is_replay ? OutcomeKind::locked : OutcomeKind::committed});
  }
  EXPECT_EQ(replay_count, 17);
}

TEST_F(CommitProtocolTest, RetainedConflictReturnsToTheOriginIfThatCanRetry) {
  workspace.trace.begin_command();
  workspace.writes.add({.key = "b"});
  workspace.trace.record_access(CommandTrace::AccessKind::write, {.key = "b"});
  workspace.trace.end_command(/*is_replayable=*/true);
  for (const ReplayPolicy policy : {ReplayPolicy::if_hot, ReplayPolicy::if_hot_or_conflicting}) {
    HotKeyTable keys;
    while (!keys.is_hot("a", workspace.snapshot->get_expiry_clock())) {
      keys.record_conflict("a", workspace.snapshot->get_expiry_clock());
    }
    CommitProtocol protocol(workspace, keys, {policy, this}, std::nullopt);
    ASSERT_TRUE(std::holds_alternative<CommitProtocol::SubmitReplay>(protocol.take_action()));
    protocol.handle_outcome({OutcomeKind::conflict, {}, {VerdictKind::conflict, "b"}});
    EXPECT_EQ(std::holds_alternative<CommitProtocol::SubmitReplay>(protocol.take_action()),
              policy != ReplayPolicy::if_hot);
  }
}

struct UnusedRowReplayer final : RowReplayer {
  bool begin_rounds(CommandId) override { return false; }
  [[nodiscard]] std::size_t get_row_count() const override { return 0; }
  [[nodiscard]] std::string_view get_entry_key(BatchRowId) const override { return {}; }
  BatchRowId add_entry(std::string_view) override { return no_batch_row; }
  std::optional<std::string> replay_rows(Transaction&, std::span<const BatchRowId>) override {
    return std::nullopt;
  }
};

TEST_F(CommitProtocolTest, BatchReleasesThreeLocksBeforeLargeRoundsAndKeepsTheFourth) {
  constexpr std::size_t row_count = 5000;
  workspace.trace.begin_command();
  ASSERT_TRUE(workspace.trace.try_begin_batch(/*scans_range=*/true));
  workspace.trace.end_command(/*is_replayable=*/true);
  UnusedRowReplayer replayer;
  CommitProtocol protocol(
      workspace, hot_keys,
      {.replay_policy = ReplayPolicy::if_hot, .command_encoder = this, .row_replayer = &replayer},
      std::nullopt);
  ASSERT_TRUE(std::holds_alternative<CommitProtocol::SubmitCommit>(protocol.take_action()));
  protocol.handle_outcome({OutcomeKind::conflict, {}, {VerdictKind::conflict, "a"}});
  RowReplacements replacements{.replayed_row_count = row_count};
  workspace.replacements = &replacements;
  int lock_count = 0;
  for (auto action = protocol.take_action();
       !std::holds_alternative<CommitProtocol::SubmitCommit>(action);
       action = protocol.take_action()) {
    if (const auto* round = std::get_if<CommitProtocol::Revalidate>(&action)) {
      replacements.has_released_lock = row_count > round->max_locked_row_count;
    } else {
      ASSERT_TRUE(std::holds_alternative<CommitProtocol::LockKeys>(action));
      ++lock_count;
    }
    protocol.handle_outcome({.kind = OutcomeKind::committed});
  }
  EXPECT_EQ(lock_count, 4);
}

TEST_F(CommitProtocolTest, FragmentsStayAfterAnUnknownOutcome) {
  for (const OutcomeKind kind : {OutcomeKind::unknown, OutcomeKind::not_primary}) {
    CommitProtocol protocol(workspace, hot_keys, {}, StagingOptions{.expiry = no_expiry});
    ASSERT_TRUE(std::holds_alternative<CommitProtocol::SubmitFragments>(protocol.take_action()));
    protocol.handle_outcome({.kind = OutcomeKind::committed});
    ASSERT_TRUE(std::holds_alternative<CommitProtocol::SubmitCommit>(protocol.take_action()));
    protocol.handle_outcome({.kind = kind});
    EXPECT_EQ(protocol.make_fragment_cleanup().has_value(), kind != OutcomeKind::unknown);
  }
}

TEST_F(CommitProtocolTest, StagedCommitThatHasLostALockEnds) {
  CommitProtocol protocol(workspace, hot_keys, {}, StagingOptions{.expiry = no_expiry});
  ASSERT_TRUE(std::holds_alternative<CommitProtocol::SubmitFragments>(protocol.take_action()));
  protocol.handle_outcome({.kind = OutcomeKind::committed});
  ASSERT_TRUE(std::holds_alternative<CommitProtocol::SubmitCommit>(protocol.take_action()));
  protocol.handle_outcome(
      {OutcomeKind::conflict, {}, {VerdictKind::conflict, std::string(lost_lock_key)}});
  EXPECT_TRUE(std::holds_alternative<CommitProtocol::Finish>(protocol.take_action()));
}

}  // namespace
}  // namespace quorate
