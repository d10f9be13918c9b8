#pragma once

// Waits that a client's cancellation or timeout ends. Each function suspends the calling fiber, or
// blocks the thread if there is none. A null `client` never interrupts.

#include <optional>
#include <utility>

#include <absl/functional/function_ref.h>

#include "common/executor.h"
#include "replication/submission.h"
#include "runtime/one_shot_event.h"
#include "runtime/wait_event.h"
#include "transaction/errors.h"
#include "transaction/transaction_client.h"

namespace quorate {

// A known outcome is worth a short delay, and a healthy cluster delivers it within this time.
inline constexpr Duration outcome_grace_period = std::chrono::milliseconds(250);

// A wait whose client the thread polls with the timer that all of its waits share.
class PolledWait {
 public:
  // Must neither add nor remove a wait.
  virtual void poll_client() = 0;

 protected:
  ~PolledWait() = default;
};

// Polls `wait` after `grace_period`. Returns the argument for remove_polled_wait(). Call both on
// the thread of `executor`.
[[nodiscard]] std::size_t add_polled_wait(PolledWait& wait, Duration grace_period,
                                          Executor& executor);
void remove_polled_wait(std::size_t index);

// Returns false if `client` is interrupted first, but not within `grace_period`. The event is then
// signaled, and must outlive any other call of signal().
[[nodiscard]] bool wait_unless_interrupted(OneShotEvent& event, const TransactionClient* client,
                                           Duration grace_period);

// Calls `submit` with the callback for its submission. Returns nullopt if interrupted.
std::optional<Outcome> wait_for_outcome(const TransactionClient* client, Duration grace_period,
                                        absl::FunctionRef<void(OutcomeCallback)> submit);

// Throws the error of not_primary, not_synced and unknown outcomes.
void throw_if_unavailable(OutcomeKind kind);

[[noreturn]] inline void throw_interrupted_commit() {
  throw CommitOutcomeUnknownError("the statement was canceled or timed out");
}

// For a submission that cannot commit the transaction. Throws the client's error if interrupted.
Outcome wait_for_auxiliary_outcome(TransactionClient* client, const auto& submit) {
  const WaitScope wait(WaitEvent::barrier);
  std::optional<Outcome> outcome = wait_for_outcome(client, Duration::zero(), submit);
  if (!outcome) {
    client->throw_interruption();
  }
  return *std::move(outcome);
}

// For a submission that may commit the transaction, and cannot be withdrawn. Throws
// CommitOutcomeUnknownError if interrupted.
Outcome wait_for_commit_outcome(const TransactionClient* client, const auto& submit) {
  const WaitScope wait(WaitEvent::commit);
  std::optional<Outcome> outcome = wait_for_outcome(client, outcome_grace_period, submit);
  if (!outcome) {
    throw_interrupted_commit();
  }
  return *std::move(outcome);
}

}  // namespace quorate
