#pragma once

#include <string>

#include "certification/key_interval_set.h"
#include "storage/staged_mutations.h"
#include "transaction/transaction_state.h"

namespace quorate {

// A transaction's mutations after they were committed as fragments (storage/staged_mutations.h).
class StagedCommit {
 public:
  // Suspends the fiber until all fragments are committed. Throws if the node cannot commit or the
  // client is interrupted; the transaction has then had no effect, and the fragments expire.
  explicit StagedCommit(Transaction::State& state);

  // The sequencer does not see the written keys, so the read-set covers them, by ranges if need be.
  // Throws TransactionLimitError once the fragments have expired.
  [[nodiscard]] WriteSet make_write_set(SequenceNumber snapshot_sequence_number) const;
  // The keys whose update makes the sequencer reject the write-set.
  [[nodiscard]] KeyIntervalSet get_certified_keys() const;

 private:
  void commit_fragments(const std::string& mutations);

  Transaction::State& state_;
  WallTime expiry_;
  std::string encoded_staged_mutations_;
  // A read-set without its header.
  std::string reads_;
};

}  // namespace quorate
