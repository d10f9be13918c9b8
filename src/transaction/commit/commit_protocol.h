#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "certification/key_interval_set.h"
#include "replication/submission.h"
#include "transaction/commit/batch_replay.h"
#include "transaction/commit/staged_commit.h"
#include "transaction/hot_key_table.h"
#include "transaction/options.h"
#include "transaction/workspace/workspace.h"

namespace quorate {

// Decides the steps of one commit at its origin. Performs no I/O and reads no clock: the caller
// alternates take_action() and handle_outcome() until the action is Finish. Not thread-safe.
//
//   staging --> submitting <--> revalidating <--> locking
//                   |                ^
//                   v                |
//               replaying -----------+
//                   ^
//                   +--> revalidating_retained
//
// A transaction with a batch can also go from `submitting` to `replaying_rows`, or start there, and
// continues with `revalidating` if that is declined. Any other submission or replay that meets a
// lock is followed by an AwaitLock action.
//
// After any other conflict of a batch, each step of `revalidating` is a round of RowRounds. The
// changes of a large round go through `staging`, and the last round follows `locking`.
class CommitProtocol {
 public:
  // Each of the first six is answered by one Outcome.
  struct SubmitFragments {
    // May be empty. The outcome is that of the oldest undecided write-set, of any such action.
    std::vector<WriteSet> write_sets;
  };
  struct SubmitCommit {
    WriteSet write_set;
  };
  struct SubmitReplay {
    // An encoded ReplayRequest.
    std::string request;
  };
  // The outcome is `committed`, with a recent sequence number at which the reads hold, or
  // `conflict`.
  struct Revalidate {
    // Encoded reads. Nullopt stands for all that the transaction certifies.
    std::optional<std::string> reads;
    // It is RowRounds::run_round(), with the following arguments.
    bool is_round = false;
    std::size_t forced_row_step = 0;
    std::size_t max_locked_row_count = SIZE_MAX;
  };
  // Keeps other commits from writing `keys`. The outcome is ignored.
  struct LockKeys {
    // Nullopt stands for exactly the rows that the transaction has used.
    std::optional<KeyIntervalSet> keys;
    bool has_wait_budget = false;
  };
  // Waits for the lock that has prevented a commit; see VerdictKind::locked. The outcome is
  // ignored.
  struct AwaitLock {
    std::string key;
    // False for a batch, which takes its turn on the sequencer.
    bool may_take_turn = true;
  };
  struct Finish {
    // Never snapshot_too_old. The sequence number of a conflict is that of the commit's latest
    // entry, or zero.
    Outcome outcome;
    // The outcome's result is that of the commands that were encoded last.
    bool is_replayed = false;
  };
  using Action = std::variant<SubmitFragments, SubmitCommit, SubmitReplay, Revalidate, LockKeys,
                              AwaitLock, Finish>;

  // Both references must outlive the protocol. With `staging`, the mutations are staged.
  CommitProtocol(const Workspace& workspace, HotKeyTable& hot_keys, const CommitOptions& options,
                 const std::optional<StagingOptions>& staging);

  // Whether take_action() may take long or read files, and so should not run on an event loop.
  [[nodiscard]] bool is_large() const;
  // Reads the write buffer. Both throw TransactionLimitError.
  [[nodiscard]] Action take_action();
  void handle_outcome(Outcome outcome);
  // Instead of handle_outcome(), if the caller gives up before it performs a SubmitCommit.
  void handle_unsent_commit() { may_have_committed_ = false; }

  // Returns a write-set that removes the fragments, unless they have committed or still may.
  [[nodiscard]] std::optional<WriteSet> make_fragment_cleanup() const;
  [[nodiscard]] std::string_view get_conflicting_key() const {
    return last_conflict_.conflicting_key;
  }
  // Whether the latest conflict was on a key that had been contended before.
  [[nodiscard]] bool was_conflicting_key_hot() const { return was_conflicting_key_hot_; }

 private:
  enum class Phase : std::uint8_t {
    starting,
    staging,
    submitting,
    revalidating,
    locking,
    replaying,
    replaying_rows,
    revalidating_retained,
    finished,
  };

  [[nodiscard]] Phase choose_first_phase();
  [[nodiscard]] bool predict_conflict();
  [[nodiscard]] WriteSet make_direct_write_set();
  [[nodiscard]] WriteSet make_fragment_write_set(std::string mutations) const;
  [[nodiscard]] bool is_contended(const CommandTrace::Access& access) const;
  // Returns whether any commands can be replayed that the previous selection lacked.
  [[nodiscard]] bool select_commands(bool includes_uncontended);
  [[nodiscard]] std::string encode_replay_request() const;
  // Returns whether to replay rows. It does so at most once, and only if `is_contended` selects no
  // access outside the replayable rows, and unless `is_forced` one within them.
  [[nodiscard]] bool select_batch(CommandTrace::AccessPredicate is_contended, bool is_forced);
  [[nodiscard]] bool select_batch_for(std::string_view key);

  [[nodiscard]] bool try_begin_rounds();
  void handle_round_outcome(Outcome outcome);
  [[nodiscard]] Phase choose_phase_after_round();
  [[nodiscard]] std::size_t get_max_locked_row_count() const;

  [[nodiscard]] SubmitFragments take_unsubmitted_fragments();
  void handle_fragment_outcome(OutcomeKind kind);
  void handle_commit_outcome(Outcome outcome);
  void handle_replay_outcome(Outcome outcome);
  void handle_conflict(Verdict verdict);
  void handle_retained_conflict(Verdict verdict);
  void record_conflict(Verdict verdict);
  void finish_commit(Outcome outcome);

  const Workspace& workspace_;
  HotKeyTable& hot_keys_;
  CommitOptions options_;
  Phase phase_ = Phase::starting;
  // The transaction's certified reads hold at the first, and the dependencies of the retained
  // commands at the second.
  SequenceNumber valid_sequence_number_;
  SequenceNumber retained_sequence_number_;
  SequenceNumber last_entry_;
  Verdict last_conflict_;
  // Empty unless the ConflictPredictor has asked for a replay.
  std::string predicted_key_;
  // Precedes the action of phase_.
  std::optional<AwaitLock> awaited_lock_;
  bool was_conflicting_key_hot_ = false;

  // Encoding it again could take longer than the sequencer remembers conflicts.
  std::optional<WriteSet> large_write_set_;
  std::unique_ptr<StagedCommit> staged_;
  // The mutations of the write-sets of fragments that have not committed, oldest first.
  std::vector<std::string> fragments_;
  // The first ones, which have been submitted.
  std::size_t undecided_fragment_count_ = 0;
  int staged_rejection_count_ = 0;
  bool is_lock_due_ = false;
  // A SubmitCommit has not been refused.
  bool may_have_committed_ = false;

  // As options_.replay_policy, which the limits on a replay of commands may have reset.
  ReplayPolicy batch_policy_;
  std::optional<OriginBatch> batch_;
  bool may_begin_rounds_;
  bool has_begun_rounds_ = false;
  // The next round follows a lock.
  bool is_round_locked_ = false;
  // Of the rounds that ReplayPolicy::always_with_rows or always_with_rounds still requires.
  int forced_round_count_ = 0;
  int round_count_ = 0;
  int round_lock_count_ = 0;
  std::size_t previous_round_row_count_ = SIZE_MAX / 4;
  CommandList replayed_commands_;
  std::string encoded_commands_;
  int replay_resubmission_count_ = 0;
  Finish finish_;
};

}  // namespace quorate
