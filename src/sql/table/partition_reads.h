#pragma once

#include <string>

#include "sql/context/statement_context.h"
#include "sql/types/type.h"

namespace quorate::sql {

// Records which parts of a partition tree an execution has used, so that only the changes of those
// parts abort its transaction. At READ COMMITTED, such a change waits for the transaction instead,
// or does not concern it after a plain query.
class PartitionReads {
 public:
  enum class Purpose : std::uint8_t { query, row_locks, write };

  PartitionReads(const StatementContext& context, Purpose purpose)
      : context_(context), purpose_(purpose) {}

  // The execution reads the rows of that partition.
  void record_partition(Oid partition_oid) const;
  // It would read a partition that the table gains, or check a foreign key of a new partition that
  // references the table.
  void record_partition_list(Oid table_oid) const;

 private:
  [[nodiscard]] bool is_read_committed() const;
  // Whether the read ends with its statement.
  [[nodiscard]] bool is_transient() const;
  void delay_schema_changes(std::string lock_key) const;

  const StatementContext& context_;
  Purpose purpose_;
};

}  // namespace quorate::sql
