#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "lock_log.h"
#include "simulated_node.h"
#include "transaction/hot_key_table.h"
#include "transactions.h"

namespace quorate::simulation {

// Blocks on every node that lock a few rows and advisory keys, one statement after the other and in
// any order. They then write the rows with the production CommitProtocol, which certifies them only
// from the last snapshot, or release the locks. Other clients reference rows without a lock.
// An update may follow the undecided commit of another block of its node.
//
// Checks that each statement's snapshot has every conflicting commit that precedes its block's
// commit, and that a lock ends only for a documented reason.
class LockWorkload {
 public:
  LockWorkload(const Environment& environment, const NodeList& nodes)
      : environment_(environment), nodes_(nodes) {}

  void start();
  // The running blocks continue.
  void stop() { is_stopped_ = true; }
  // Whether every block has ended and no synced node knows of a lock.
  [[nodiscard]] bool is_finished() const;

 private:
  struct Statement {
    LockRequest request;
    std::size_t key_index = 0;
    std::shared_ptr<const LockTicket> ticket;
    // That of the request. After a logged grant, what the node had applied then.
    SequenceNumber snapshot_sequence_number;
    // It has accepted a transfer, and relies on the commit of its offer instead of that snapshot.
    bool is_pending = false;
  };
  struct Block {
    SimulatedNode& node;
    LockId owner;
    // These four are as of its start.
    std::uint64_t generation = 0;
    std::uint64_t state_change_count = 0;
    std::uint64_t discard_count = 0;
    SequenceNumber applied_sequence_number;
    std::list<Statement> statements;
    // Its tokens are zero after the first submission.
    std::vector<LockTransfer> offered_transfers;
    // The block waits for the grants of its pending statements, after a rejection.
    bool is_resolving = false;
    bool is_committing = false;
    bool is_finished = false;
  };
  // From the snapshot that a statement has read to the commit of its block.
  struct HoldingPeriod {
    SequenceNumber snapshot;
    SequenceNumber commit;
    LockMode mode;
  };

  void run_step();
  [[nodiscard]] std::size_t draw_key_index() const;
  void start_statement(Block& block);
  void advance_block(Block& block);
  void check_loss(const Block& block, const Statement& statement) const;
  void submit_commit(Block& block);
  [[nodiscard]] WriteSet make_transfer_write_set(const Block& block, const TransactionPlan& plan,
                                                 const LockClaim& claim) const;
  void handle_commit_outcome(Block& block, const Outcome& outcome);
  void resolve_transfers(Block& block);
  void finish_block(Block& block, SequenceNumber commit);
  void submit_reference(SimulatedNode& node);
  void add_holding_period(const std::string& key, HoldingPeriod period);

  Environment environment_;
  const NodeList& nodes_;
  LockLog lock_log_;
  HotKeyTable hot_keys_;
  bool is_stopped_ = false;
  std::list<Block> blocks_;
  // By key.
  std::map<std::string, std::vector<HoldingPeriod>> holding_periods_;
};

}  // namespace quorate::simulation
