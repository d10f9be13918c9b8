#pragma once

#include <functional>
#include <optional>
#include <stdexcept>

#include <absl/functional/function_ref.h>

#include "replication/submission.h"
#include "transaction/workspace/log_record.h"

namespace quorate {

class TransactionManager;

// This node's log lacks an entry that the node has applied.
struct MissingLogError : std::runtime_error {
  explicit MissingLogError(SequenceNumber entry)
      : std::runtime_error(fmt::format("the log of this node lacks entry {}", entry)),
        sequence_number(entry) {}

  SequenceNumber sequence_number;
};

// Reads the log records of one kind from the commits that this node has applied, in their order.
// Its memory does not depend on the size of a commit. Methods wait for the disk, and throw
// MissingLogError. Not thread-safe.
class LogFollower {
 public:
  // As TransactionManager::read_applied_commits(), but the mutations may be only the log records.
  using TailReader =
      std::function<std::optional<OrderedTail>(SequenceNumber after, SequenceNumber through)>;
  // `entry` holds the end of the record: it is the commit, or one of its fragments.
  using RecordVisitor = absl::FunctionRef<void(std::string_view payload, SequenceNumber entry)>;

  // `manager` must outlive the follower. `read_missing_tail` supplies what this node's log lacks.
  LogFollower(const TransactionManager& manager, LogRecordKind kind, SequenceNumber position,
              TailReader read_missing_tail = nullptr)
      : manager_(manager),
        read_missing_tail_(std::move(read_missing_tail)),
        kind_(kind),
        position_(position) {}

  // Advances the position to the next commit with such records, and returns it. Returns null after
  // a few megabytes of entries without one, or at `through`, which is the sequence number of a
  // snapshot and never decreases.
  [[nodiscard]] const OrderedCommit* find_next_commit(SequenceNumber through);
  // Passes each payload of that commit.
  void visit_records(RecordVisitor visit) const;
  // The last entry that has been returned or skipped.
  [[nodiscard]] SequenceNumber get_position() const { return position_; }

 private:
  [[nodiscard]] OrderedTail read_tail(SequenceNumber after, SequenceNumber through) const;
  void visit_staged_records(RecordVisitor visit) const;

  const TransactionManager& manager_;
  TailReader read_missing_tail_;
  LogRecordKind kind_;
  SequenceNumber position_;
  // Its commits include the staged ones.
  OrderedTail tail_;
  std::size_t next_index_ = 0;
  // Of the current commit: one or the other.
  std::vector<std::string_view> payloads_;
  const StagedMutations* staged_ = nullptr;
};

}  // namespace quorate
