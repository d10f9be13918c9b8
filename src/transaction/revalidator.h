#pragma once

#include <cstdint>
#include <optional>

#include "transaction/key_interval_set.h"
#include "transaction/transaction_state.h"

namespace quorate {

// Moves a transaction that the sequencer could not certify to a later snapshot. Comparing its keys
// can take longer than the sequencer remembers, so a large one is compared once and then checked
// against the log, at a cost that depends only on the commits since.
class Revalidator {
 public:
  explicit Revalidator(Transaction::State& transaction)
      : transaction_(transaction), sequence_number_(transaction.snapshot->get_sequence_number()) {}

  // Returns a recent sequence number at which the transaction's reads hold and its written keys are
  // unchanged. Throws ConflictError if there is none. Suspends the fiber.
  SequenceNumber advance_snapshot();
  // Call after the certified keys have changed.
  void restart() {
    is_large_ = false;
    read_keys_.reset();
  }

 private:
  struct ReadKeys {
    // Conflict with every write.
    KeyIntervalSet observed;
    // Conflict with a removal.
    KeyIntervalSet referenced;
  };

  [[nodiscard]] std::shared_ptr<const Snapshot> get_latest_snapshot() const;
  // Return false if the log lacks the commits, or a staged one may have written a certified key.
  [[nodiscard]] bool follow_log();
  [[nodiscard]] bool check_next_commits(SequenceNumber last_sequence_number);
  [[nodiscard]] ReadKeys collect_read_keys() const;

  Transaction::State& transaction_;
  SequenceNumber sequence_number_;
  bool is_large_ = false;
  std::optional<ReadKeys> read_keys_;
};

}  // namespace quorate
