#pragma once

// The workload's transactions: each reads some keys, and overwrites some of those.

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/executor.h"
#include "replication/submission.h"
#include "storage/storage.h"

namespace quorate::simulation {

struct TransactionPlan {
  std::uint64_t transaction_id = 0;
  // Key indexes, ascending. written_keys is a subset of read_keys, and is not empty.
  std::vector<std::size_t> read_keys;
  std::vector<std::size_t> written_keys;
  std::size_t padding_size = 0;
  // Of the written rows, from the snapshot's timestamp. Zero: they do not expire.
  Duration lifetime{0};

  void serialize(auto& archive) {
    archive(transaction_id, read_keys, written_keys, padding_size, lifetime);
  }
};

struct ExecutedTransaction {
  WriteSet write_set;
  // The encoded RowValue of every written key.
  std::string value;
  // Of the rows read.
  WallTime earliest_expiry = no_expiry;
};

// Runs `plan` on the snapshot, overlaid with `tail` unless that is null.
ExecutedTransaction execute_transaction(const TransactionPlan& plan, const Snapshot& snapshot,
                                        const OrderedTail* tail);

// Runs encoded TransactionPlans on the sequencer, reading and ordering in separate tasks.
ForwardedRequestHandler make_forwarded_request_handler(const Storage& storage, Executor& executor);

}  // namespace quorate::simulation
