#include "transaction/commit/commit_protocol.h"

#include <gtest/gtest.h>

#include "locking/lock_messages.h"
#include "support/memory_storage.h"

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
