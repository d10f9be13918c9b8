#pragma once

// Decides what may run again. Performs no I/O. See journal/statement-frames.md.

#include <cstdint>
#include <exception>

#include "common/effect_set.h"
#include "transaction/options.h"

namespace quorate {

// Beyond these, the client gets 40001.
inline constexpr int max_statement_retry_count = 64;
inline constexpr int max_transaction_retry_count = 32;

// Why a statement or a commit cannot simply continue on its snapshot.
enum class RetryReason : std::uint8_t {
  // A certified read or write is stale.
  conflict,
  // A lock was granted, and rows that the statement has read have changed.
  changed_rows,
  // A search that is not certified has found nothing, on a snapshot that may lag.
  uncertified_search,
  // An error that a catalog with every acknowledged change might not give.
  schema_error,
  // Effect::sequence_assignment is about to happen, on a snapshot that may lag.
  irreversible_effect,
  // An implicit lock was granted, which helps only on a later snapshot.
  implicit_lock,
  // A speculative run cannot continue.
  abandoned_speculation,
  // Something that no lock protects has changed: a schema object, a deadline, a key that is
  // written without a lock, or the primary key of a row that a final run has waited for.
  changed_dependency,
  // A statement reads many rows, which it need not certify on a snapshot that does not lag.
  long_statement,
  // quorate.force_retry.
  forced_statement_retry,
  forced_transaction_retry,
};

enum class Recovery : std::uint8_t {
  // The caller continues, or reports its error.
  none,
  validate_reads,
  retry_statement,
  retry_transaction,
};

struct RetryState {
  // Of the outermost frame's current run.
  EffectSet statement_effects;
  // Of the transaction's earlier statements.
  EffectSet transaction_effects;
  int statement_retry_count = 0;
  int transaction_retry_count = 0;
  // A statement is running, and the client has received nothing of it.
  bool is_statement_output_buffered = false;
  // No other statement's view pins the snapshot.
  bool can_refresh_snapshot = false;
  // A statement's retry need not validate the earlier statements.
  bool is_read_committed = false;
  // The run is StatementRun::final, and has begun after a barrier.
  bool is_final_run = false;
  // The transaction is implicit, its messages and output are still buffered, and
  // quorate.retry_implicit_transactions is on.
  bool has_restart_point = false;
  // quorate.replay_transactions.
  bool replays_blocks = false;
};

[[nodiscard]] Recovery choose_recovery(RetryReason reason, const RetryState& state);
// Whether a subtransaction can undo the statement without a trace.
[[nodiscard]] bool can_discard_statement(const RetryState& state);
// Whether `effect` prevents that.
[[nodiscard]] bool is_irreversible(Effect effect);
// Whether the sequencer can run a statement with `effects` again.
[[nodiscard]] bool can_replay_statement(EffectSet effects);
[[nodiscard]] ReplayPolicy choose_replay_policy(const RetryState& state);

// Unwinds to a frame's RetryController for retry_statement, and to the connection for
// retry_transaction. It is no error, so nothing else may catch it.
struct RetryRequest : std::exception {
  RetryRequest(RetryReason retry_reason, Recovery chosen_recovery)
      : reason(retry_reason), recovery(chosen_recovery) {}
  [[nodiscard]] const char* what() const noexcept override { return "unhandled retry request"; }

  RetryReason reason;
  Recovery recovery;
};

// Runs a frame, and catches its RetryRequest.
class RetryController {
 public:
  virtual ~RetryController() = default;
  // The transaction adds the frame's effects, and sets can_refresh_snapshot.
  [[nodiscard]] virtual RetryState get_retry_state(RetryReason reason) const = 0;
};

}  // namespace quorate
