#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/subscription/target_table.h"
#include "sql/subscription/worker_session.h"

namespace quorate::sql {

// An Insert, Update or Delete message.
struct SourceChange {
  const SourceTable* table = nullptr;
  // Of its source transaction.
  Lsn commit_lsn = 0;
  char type = 0;
  // The rest of the message after the table's OID.
  std::string_view tuples;
};

// Applies changes within one transaction of a WorkerSession. Not thread-safe.
class ChangeWriter {
 public:
  // Both must outlive the writer, and so must the table of each change.
  ChangeWriter(const Subscription& subscription, StatementContext& context)
      : subscription_(subscription), context_(context) {}

  // Throws as TargetTable does.
  void apply_change(const SourceChange& change);
  // Null if the subscription lacks the table, or its first copy includes that source transaction.
  [[nodiscard]] const Relation* find_applied_table(const SourceTable& source, Lsn commit_lsn);
  // Call it before the catalog changes.
  void forget_tables() { tables_.clear(); }

 private:
  struct Table {
    const Relation* relation = nullptr;
    // The table's first copy has the transactions before this position.
    Lsn copy_lsn = 0;
    std::unique_ptr<TargetTable> target;
  };

  [[nodiscard]] Table& resolve_table(const SourceTable& source);

  const Subscription& subscription_;
  StatementContext& context_;
  absl::flat_hash_map<const SourceTable*, Table> tables_;
};

}  // namespace quorate::sql
