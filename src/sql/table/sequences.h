#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "common/time.h"
#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {

class FunctionRegistry;

struct SequencePosition {
  std::int64_t value = 0;
  // Whether the sequence continues after `value` instead of at it.
  bool is_used = false;

  void serialize(auto& archive) { archive(value, is_used); }
};

// The last value that any node has reserved or setval has set, regardless of the transaction.
[[nodiscard]] SequencePosition read_sequence_position(const SequenceOptions& sequence,
                                                      StatementContext& context);
// Produces (last_value, log_cnt, is_called).
[[nodiscard]] VirtualRowProducer make_sequence_row_producer(const SequenceOptions& sequence);
// Makes every node abandon its block and continue at `value`, once the descriptor commits.
void restart_sequence(SequenceOptions& sequence, std::int64_t value);

// Call when the options of `sequence` replace `old_options`. If they can lead back to values that
// were handed out, it continues on a copy of its counter, so that a rollback restores the old one.
void isolate_sequence_counter(Relation& sequence, const SequenceOptions& old_options,
                              StatementContext& context);

// Adds nextval, currval, lastval and setval.
void register_sequence_functions(FunctionRegistry& registry);

// Serves values from blocks that this node reserves in transactions of their own. A block is used
// only after its reservation has committed, and is abandoned at restart. Thread-safe.
class SequenceAllocator {
 public:
  explicit SequenceAllocator(TransactionManager& transaction_manager)
      : transaction_manager_(transaction_manager) {}

  // Waits if the node's block is exhausted, or older than setval call number `reset_count`. Throws
  // 2200H at the sequence's limit.
  [[nodiscard]] std::int64_t allocate_value(const Relation& sequence, std::uint64_t reset_count,
                                            StatementContext& context);

 private:
  struct Block {
    // The definition under which the block was reserved.
    std::uint64_t counter_id = 0;
    std::int64_t increment = 0;
    std::int64_t minimum = 0;
    std::int64_t maximum = 0;
    std::uint64_t reset_count = 0;

    std::int64_t next_value = 0;
    std::uint64_t remaining_count = 0;
    std::uint64_t requested_count = 0;
    MonotonicTime reservation_time;

    [[nodiscard]] bool matches_definition(const SequenceOptions& options) const;
  };

  struct SequenceState {
    std::uint64_t counter_id = 0;
    Block block;
    bool is_reserving = false;
  };

  // Precondition: mutex_ is locked.
  [[nodiscard]] std::shared_ptr<SequenceState> acquire_state(const Relation& sequence);
  [[nodiscard]] Block reserve_block(const Relation& sequence, const Block& previous_block,
                                    StatementContext& context);

  TransactionManager& transaction_manager_;
  std::mutex mutex_;
  // One for each counter, the most recently used last. Uncommitted sequences share an OID, as do
  // a sequence and its uncommitted restart.
  absl::node_hash_map<Oid, std::vector<std::shared_ptr<SequenceState>>> states_;
};

// An identity column can own further sequences, such as that of its former serial default.
[[nodiscard]] bool is_identity_sequence(const Catalog& catalog, const Relation& sequence);

}  // namespace quorate::sql
