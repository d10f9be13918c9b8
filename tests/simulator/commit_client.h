#pragma once

#include <map>
#include <memory>
#include <optional>

#include "simulated_node.h"
#include "transaction/commit/commit_protocol.h"
#include "transaction/commit/revalidator.h"
#include "transactions.h"

namespace quorate::simulation {

// Runs one transaction, and commits it with the production CommitProtocol. It takes the place of
// transaction/commit_driver.h, which needs fibers.
class CommitClient final : public std::enable_shared_from_this<CommitClient>,
                           private CommandEncoder {
 public:
  struct Callbacks {
    // Wraps the callback of each submission. Null abandons the transaction.
    absl::AnyInvocable<OutcomeCallback(OutcomeCallback)> track_submission;
    // Called at most once.
    OutcomeCallback report_outcome;
  };

  // Runs `plan` on the node's current snapshot.
  CommitClient(const Environment& environment, SimulatedNode& node, TransactionPlan plan);

  // For every submission that may commit. The transaction must write only rows that it has locked.
  void set_lock_claim(const LockClaim& claim) { attach_lock_claim(encoded_claim_, claim); }
  // Precondition: the node has not restarted since the construction.
  void start_commit(HotKeyTable& hot_keys, ReplayPolicy replay_policy, bool is_staged,
                    Callbacks callbacks);

 private:
  std::optional<std::string> encode_commands(const CommandList& commands) override;
  [[nodiscard]] StagingOptions draw_staging_options();
  // Passes `outcome`, if any, to the protocol, and performs the next action.
  void advance_protocol(std::optional<Outcome> outcome);
  [[nodiscard]] OutcomeCallback make_protocol_callback();
  void submit_write_set(WriteSet write_set, OutcomeCallback callback);
  // The protocol expects them in the order of submission.
  void deliver_fragment_outcome();
  void finish_commit(Outcome outcome);

  void perform_action(CommitProtocol::SubmitFragments& action);
  void perform_action(CommitProtocol::SubmitCommit& action);
  void perform_action(CommitProtocol::SubmitReplay& action);
  void perform_action(CommitProtocol::Revalidate& action);
  void perform_action(CommitProtocol::Finish& action) { finish_commit(std::move(action.outcome)); }
  // The locks of a commit only delay others, and may be lost at any time.
  void perform_action(auto& /*lock_action*/) { advance_protocol(Outcome()); }

  Environment environment_;
  SimulatedNode& node_;
  TransactionPlan plan_;
  Workspace workspace_;
  std::string encoded_claim_;
  Callbacks callbacks_;
  std::unique_ptr<CommitChannel> channel_;
  TransactionCounters counters_;
  std::optional<Revalidator> revalidator_;
  std::optional<CommitProtocol> protocol_;
  // By the index of the submission.
  std::map<std::size_t, Outcome> fragment_outcomes_;
  std::size_t submitted_fragment_count_ = 0;
  std::size_t delivered_fragment_count_ = 0;
  bool awaits_fragment_outcome_ = false;
};

}  // namespace quorate::simulation
