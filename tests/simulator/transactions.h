#pragma once

// The workload's transactions. Each of their commands reads some keys, and overwrites some of
// those.

#include <cstdint>
#include <optional>
#include <vector>

#include "common/executor.h"
#include "replication/submission.h"
#include "storage/storage.h"
#include "transaction/workspace/workspace.h"

namespace quorate::simulation {

struct CommandPlan {
  // Key indexes. written_keys is a subset of read_keys, and is not empty.
  std::vector<std::size_t> read_keys;
  std::vector<std::size_t> written_keys;
  // Read only for some values of the others, so a replay can have new dependencies.
  std::optional<std::size_t> conditional_key;

  void serialize(auto& archive) { archive(read_keys, written_keys, conditional_key); }
};

struct TransactionPlan {
  std::uint64_t transaction_id = 0;
  std::vector<CommandPlan> commands;
  std::size_t padding_size = 0;
  // Of the written rows, from the snapshot's expiry clock. Zero: they do not expire.
  Duration lifetime{0};

  void serialize(auto& archive) { archive(transaction_id, commands, padding_size, lifetime); }
};

// The commands of a ReplayRequest.
struct ReplayPlan {
  TransactionPlan transaction;
  std::vector<CommandId> commands;

  void serialize(auto& archive) { archive(transaction, commands); }
};

// Runs one command on the workspace's snapshot, overlaid with `tail` unless that is null.
void execute_command(const TransactionPlan& plan, CommandId command, Workspace& workspace,
                     const OrderedTail* tail);

// Replays on the sequencer, reading and ordering in separate tasks. A replay's result is its
// mutations.
ForwardedRequestHandler make_forwarded_request_handler(const Storage& storage, Executor& executor);

}  // namespace quorate::simulation
