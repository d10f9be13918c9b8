#pragma once

#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

#include "common/identifiers.h"

namespace quorate {

// The transaction cannot continue. Nothing was written, except after CommitOutcomeUnknownError.
class TransactionError : public std::runtime_error {
 public:
  // `sqlstate` is a string literal.
  TransactionError(const char* sqlstate, const std::string& message)
      : std::runtime_error(message), sqlstate_(sqlstate) {}

  [[nodiscard]] std::string_view get_sqlstate() const { return sqlstate_; }

 private:
  const char* sqlstate_;
};

// Lost certification. The winner is already visible to the next transaction on this node.
class ConflictError : public TransactionError {
 public:
  ConflictError(std::string conflicting_key, SequenceNumber winner, SequenceNumber snapshot)
      : TransactionError("40001", "could not serialize access due to concurrent update"),
        key(std::move(conflicting_key)),
        winning_sequence_number(winner),
        snapshot_sequence_number(snapshot) {}

  // Empty if a row that the transaction read has expired.
  std::string key;
  // Zero if unknown.
  SequenceNumber winning_sequence_number;
  SequenceNumber snapshot_sequence_number;
  // An applied entry that was submitted by the call that threw, and so can serve as a barrier. Zero
  // if there is none.
  SequenceNumber barrier_sequence_number;
  // Another transaction of this node has recently lost on `key`.
  bool is_key_hot = false;
  // The writes had already been replicated, in fragments.
  bool was_staged = false;
  // Its implicit lock has ended because other writers had waited too long for it.
  bool has_exceeded_wait_budget = false;
};

// A lock was not granted. Unlike most others, this error ends only the statement.
class LockError : public TransactionError {
 public:
  using TransactionError::TransactionError;
};

class NotPrimaryError : public TransactionError {
 public:
  NotPrimaryError()
      : TransactionError("25006", "cannot write on a node outside the primary component") {}
};

class NotSyncedError : public TransactionError {
 public:
  NotSyncedError() : TransactionError("57P03", "the node is not synced with the cluster") {}
};

class CommitOutcomeUnknownError : public TransactionError {
 public:
  explicit CommitOutcomeUnknownError(
      const std::string& cause = "the node left the primary component")
      : TransactionError("08007", cause + " before the commit outcome was known") {}
};

// A key or the write-set exceeds its documented size limit. It ends only the statement.
class TransactionLimitError : public TransactionError {
 public:
  explicit TransactionLimitError(const std::string& message, const char* sqlstate = "54000")
      : TransactionError(sqlstate, message) {}
};

// It ends only the statement.
class WriteMemoryError : public TransactionError {
 public:
  explicit WriteMemoryError(const std::string& message) : TransactionError("53200", message) {}
};

// Like another limit, it cancels an online schema change, which would take all space that is freed.
class DiskFullError : public TransactionLimitError {
 public:
  explicit DiskFullError(const std::string& message) : TransactionLimitError(message, "53100") {}
};

class StorageReadError : public TransactionError {
 public:
  explicit StorageReadError(const std::string& message) : TransactionError("58030", message) {}
};

}  // namespace quorate
