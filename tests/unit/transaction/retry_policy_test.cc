#include "transaction/statement/retry_policy.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr RetryState unrestricted_state{
    .is_statement_output_buffered = true, .can_refresh_snapshot = true, .has_restart_point = true};

TEST(RetryPolicyTest, EachEffectPermitsOnlyItsRepetitions) {
  struct Case {
    Effect effect;
    bool permits_statement_retry;
    bool permits_transaction_retry;
    bool permits_replay_of_others;
    bool permits_own_replay;
  };
  for (const Case& expected : {
           Case{Effect::write, true, true, true, true},
           Case{Effect::lock_grant, true, true, true, true},
           Case{Effect::routine_call, true, true, true, true},
           Case{Effect::origin_dependency, true, true, false, false},
           Case{Effect::row_lock, true, true, true, false},
           Case{Effect::setting_change, true, true, true, false},
           Case{Effect::schema_change, true, true, false, false},
           Case{Effect::outdated_view, true, true, false, false},
           Case{Effect::separate_commit, false, true, false, false},
           Case{Effect::session_object, false, false, false, false},
           Case{Effect::portal_resumption, false, false, false, false},
           Case{Effect::copy_input, false, false, false, false},
           Case{Effect::sequence_assignment, false, false, false, false},
           Case{Effect::external, false, false, false, false},
           Case{Effect::undeclared, false, false, false, false},
       }) {
    SCOPED_TRACE(static_cast<int>(expected.effect));
    RetryState running = unrestricted_state;
    running.statement_effects = {Effect::write, expected.effect};
    RetryState finished = unrestricted_state;
    finished.transaction_effects = running.statement_effects;
    finished.replays_blocks = true;
    EXPECT_EQ(choose_recovery(RetryReason::changed_rows, running) == Recovery::retry_statement,
              expected.permits_statement_retry);
    EXPECT_EQ(choose_recovery(RetryReason::changed_rows, finished), Recovery::retry_statement);
    for (const RetryState& state : {running, finished}) {
      EXPECT_EQ(choose_recovery(RetryReason::conflict, state) == Recovery::retry_transaction,
                expected.permits_transaction_retry);
    }
    EXPECT_EQ(choose_replay_policy(finished) != ReplayPolicy::never,
              expected.permits_replay_of_others);
    EXPECT_EQ(can_replay_statement(running.statement_effects), expected.permits_own_replay);
  }
}

TEST(RetryPolicyTest, FallsBackFromTheStatementToTheTransaction) {
  for (const auto restrict_state : {
           +[](RetryState& state) { state.is_statement_output_buffered = false; },
           +[](RetryState& state) { state.can_refresh_snapshot = false; },
           +[](RetryState& state) { state.statement_retry_count = max_statement_retry_count; },
       }) {
    RetryState state = unrestricted_state;
    restrict_state(state);
    EXPECT_EQ(choose_recovery(RetryReason::changed_rows, state), Recovery::retry_transaction);
    EXPECT_EQ(choose_recovery(RetryReason::implicit_lock, state), Recovery::none);
    state.transaction_retry_count = max_transaction_retry_count;
    EXPECT_EQ(choose_recovery(RetryReason::changed_rows, state), Recovery::none);
    EXPECT_EQ(choose_recovery(RetryReason::irreversible_effect, state), Recovery::validate_reads);
  }
}

TEST(RetryPolicyTest, FinalRunRepeatsOnlyForChangedDependency) {
  const RetryState state{.statement_retry_count = 1,
                         .is_statement_output_buffered = true,
                         .can_refresh_snapshot = true,
                         .is_read_committed = true,
                         .is_final_run = true};
  EXPECT_EQ(choose_recovery(RetryReason::changed_dependency, state), Recovery::retry_statement);
  for (const RetryReason reason :
       {RetryReason::abandoned_speculation, RetryReason::implicit_lock, RetryReason::schema_error,
        RetryReason::irreversible_effect, RetryReason::forced_statement_retry}) {
    EXPECT_EQ(choose_recovery(reason, state), Recovery::none);
  }
}

}  // namespace
}  // namespace quorate
