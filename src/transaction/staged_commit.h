#pragma once

#include "replication/staged_mutations.h"
#include "transaction/transaction_state.h"

namespace quorate {

// A transaction's mutations after they were committed as fragments
// (replication/staged_mutations.h).
class StagedCommit {
 public:
  // Suspends the fiber until all fragments are committed. Throws if the node cannot commit; the
  // transaction has then had no effect, and the fragments expire.
  explicit StagedCommit(Transaction::State& state);

  // The sequencer does not see the written keys, so the read-set covers them, by ranges if need be.
  [[nodiscard]] WriteSet make_write_set(SequenceNumber snapshot_sequence_number) const;

 private:
  void commit_fragment(std::uint64_t offset, std::string_view bytes);

  Transaction::State& state_;
  StagedMutations staged_;
  WallTime expiry_;
  const WriteBuffer no_writes_;
  ReadSet certified_keys_{no_writes_};
};

}  // namespace quorate
