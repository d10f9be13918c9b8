#include "transaction/statement/retry_policy.h"

#include "common/assert.h"

namespace quorate {
namespace {

using enum Effect;

// A replay answers the call of an advisory lock function from its record.
constexpr EffectSet replayable_effects{write, lock_grant, routine_call};
// A statement with these keeps its first execution while the others are replayed.
constexpr EffectSet retainable_effects =
    replayable_effects | EffectSet{row_lock, setting_change, notification};
constexpr EffectSet transactional_effects =
    retainable_effects | EffectSet{schema_change, outdated_view, origin_dependency};
constexpr EffectSet discardable_effects = transactional_effects | EffectSet{session_lock};

bool can_retry_transaction(const RetryState& state, EffectSet effects) {
  return state.has_restart_point && state.transaction_retry_count < max_transaction_retry_count &&
         effects.is_subset_of(transactional_effects | EffectSet{separate_commit});
}

}  // namespace

bool can_discard_statement(const RetryState& state) {
  return state.is_statement_output_buffered &&
         state.statement_effects.is_subset_of(discardable_effects);
}

bool is_irreversible(Effect effect) {
  return !discardable_effects.contains(effect);
}

bool can_replay_statement(EffectSet effects) {
  return effects.is_subset_of(replayable_effects);
}

Recovery choose_recovery(RetryReason reason, const RetryState& state) {
  if (state.is_final_run && reason != RetryReason::changed_dependency &&
      reason != RetryReason::conflict) {
    QUORATE_ASSERT(reason != RetryReason::changed_rows, "a final run has used a stale row");
    return Recovery::none;
  }
  const bool can_repeat =
      can_discard_statement(state) && state.statement_retry_count < max_statement_retry_count;
  const bool can_repeat_later = can_repeat && state.can_refresh_snapshot;
  const auto retry_transaction_or = [&state](Recovery fallback) {
    return can_retry_transaction(state, state.transaction_effects | state.statement_effects)
               ? Recovery::retry_transaction
               : fallback;
  };
  switch (reason) {
    case RetryReason::conflict:
    case RetryReason::forced_transaction_retry:
      return retry_transaction_or(Recovery::none);
    case RetryReason::changed_rows:
    case RetryReason::changed_dependency:
      return can_repeat_later ? Recovery::retry_statement : retry_transaction_or(Recovery::none);
    case RetryReason::uncertified_search:
      // On a pinned snapshot, the next run certifies its search instead.
      return can_repeat ? Recovery::retry_statement : retry_transaction_or(Recovery::none);
    case RetryReason::irreversible_effect:
      // A retry costs the same barrier as a validation, and cannot fail on rows that keep changing.
      return retry_transaction_or(can_repeat && state.is_read_committed ? Recovery::retry_statement
                                                                        : Recovery::validate_reads);
    case RetryReason::schema_error:
    case RetryReason::implicit_lock:
      return can_repeat_later ? Recovery::retry_statement : Recovery::none;
    case RetryReason::long_statement:
      return can_repeat_later && state.statement_retry_count == 0 ? Recovery::retry_statement
                                                                  : Recovery::none;
    case RetryReason::abandoned_speculation:
    case RetryReason::forced_statement_retry:
      return can_repeat ? Recovery::retry_statement : Recovery::none;
  }
  return Recovery::none;
}

// After a conflict, an implicit transaction is first retried on its node, because the rejection
// serves as a barrier: if it now fails or writes nothing, as a resend does, it needs no second
// round trip. Later attempts alternate, because the sequencer may decline every replay.
ReplayPolicy choose_replay_policy(const RetryState& state) {
  if (!state.transaction_effects.is_subset_of(retainable_effects)) {
    return ReplayPolicy::never;
  }
  if (!can_retry_transaction(state, state.transaction_effects)) {
    return state.replays_blocks ? ReplayPolicy::if_hot_or_conflicting : ReplayPolicy::never;
  }
  return state.transaction_retry_count == 0       ? ReplayPolicy::if_hot
         : state.transaction_retry_count % 2 == 1 ? ReplayPolicy::always
                                                  : ReplayPolicy::never;
}

}  // namespace quorate
