#pragma once

// The two exceptions to the rule that a transaction certifies all that its writes depend on. See
// journal/reports.md.

#include <optional>
#include <string>
#include <string_view>

#include "transaction/transaction.h"
#include "transaction/workspace/read_set.h"

namespace quorate {

// Collects the reads with ReadIntent::source of one statement, which are certified unless it calls
// uncertify_reads(). Not thread-safe.
class SourceReadScope {
 public:
  // Whether the running statement has the guarantees of READ COMMITTED: the transaction has begun
  // at that level, and no earlier write or schema statement has ended it.
  [[nodiscard]] static bool is_permitted(const Transaction& transaction);

  // Preconditions: is_permitted(), and the snapshot includes every commit that was acknowledged
  // before the statement.
  explicit SourceReadScope(Transaction& transaction);
  SourceReadScope(const SourceReadScope&) = delete;
  SourceReadScope& operator=(const SourceReadScope&) = delete;
  ~SourceReadScope();

  // They then count as the reads of a query.
  void uncertify_reads() { are_reads_certified_ = false; }

 private:
  Transaction::State& state_;
  ReadSet reads_;
  bool are_reads_certified_ = true;
};

// A transaction directly before its commit, as the test for a report sees it. Not thread-safe.
class ReportCommit {
 public:
  explicit ReportCommit(Transaction& transaction) : state_(*transaction.state_) {}

  [[nodiscard]] bool has_permanent_catalog_writes() const;
  // The least written row key that is not less than `min_key`.
  [[nodiscard]] std::optional<std::string> find_written_row(std::string_view min_key) const;
  // The commit then certifies only the written keys, the catalog and sequences.
  void uncertify_row_reads();

 private:
  Transaction::State& state_;
};

}  // namespace quorate
