#pragma once

// quorate.merge_increments. It lets transactions opened with BEGIN update one hot row at the rate
// of implicit ones, and is off by default because two of them then both commit although both wrote
// the row. Turn it on for counters and balances. See journal/hot-rows.md.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/planner/plan_body.h"
#include "sql/table/row_codec.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// Writes the row of an UPDATE whose only effect is to add constants to integer columns of one row,
// chosen by its primary key, and that reveals nothing about the row but that it exists.
class IncrementWriter {
 public:
  // Nullopt for any other statement. `node` is a ModifyNode of `body`.
  [[nodiscard]] static std::optional<IncrementWriter> create(const PlanBody& body,
                                                             const PlanNode& node);

  // Returns false, having written nothing, if the two rows do not tell the amounts.
  [[nodiscard]] bool write_row(Transaction& transaction, std::span<const Value> old_row,
                               std::span<const Value> new_row) const;

 private:
  IncrementWriter(const Relation& table, std::vector<ColumnIndex> columns)
      : table_(&table), encoder_(table), columns_(std::move(columns)) {}

  const Relation* table_;
  RowEncoder encoder_;
  std::vector<ColumnIndex> columns_;
};

// Applies an increment that IncrementWriter made to a row's stored value. Returns false if a column
// is NULL, is not stored or would overflow.
[[nodiscard]] bool apply_stored_increment(std::string& value, std::string_view increment);

}  // namespace quorate::sql
