#pragma once

// An online rewrite copies a table to new storage, either to cluster it by a new primary key or to
// carry out a ColumnRewrite. While the copy is pending, every index has a next_storage_id and each
// write is mirrored there.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/table/check_condition.h"
#include "sql/table/index_entry.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {

// The descriptor after the rewrite. Its indexes use their next_storage_id.
[[nodiscard]] Relation make_rewritten_table(const Relation& table);

// Writes rows to the new storage. Its methods take rows of the current descriptor. Immutable and
// thread-safe.
class RowMirror {
 public:
  RowMirror(const Relation& table, StatementContext& context);
  RowMirror(const RowMirror&) = delete;
  RowMirror& operator=(const RowMirror&) = delete;

  // Both write the row's key whether or not it has been copied, so they conflict with a concurrent
  // step that copies it. Returns false if another row has the pending primary key. Throws SqlError
  // if the rewritten column has no valid value.
  [[nodiscard]] bool put_row(std::span<const Value> row, WallTime expiry,
                             StatementContext& context) const;
  void remove_row(std::span<const Value> row, StatementContext& context) const;
  // Passes the puts of put_row() to `add_put`, with true for the row and false for an index entry
  // or an external value. Does not look for a duplicate.
  void encode_copy(std::span<const Value> row, WallTime expiry, StatementContext& context,
                   absl::FunctionRef<void(const Mutation&, bool)> add_put) const;
  // Whether put_row() may write other index entries each time, and so must not repeat for a row.
  [[nodiscard]] bool is_volatile() const {
    return conversion_ && conversion_->expression.volatility == Volatility::volatile_call;
  }
  // Speeds up put_row() for the rows that follow `row` in key order.
  void find_unused_key_range(std::span<const Value> row, Transaction& transaction) const;
  // Whether another row that has been copied has the pending primary key of `row`.
  [[nodiscard]] bool contains_duplicate(std::span<const Value> row, Transaction& transaction) const;
  // Not certified.
  [[nodiscard]] bool contains_row(std::span<const Value> row, Transaction& transaction) const;

 private:
  enum class KeyState : std::uint8_t { unused, own_copy, other_row };
  struct Conversion {
    ColumnIndex column = 0;
    StandaloneExpression expression;
    // That of the statement which started the rewrite.
    EvaluationContext evaluation;
    std::vector<RetypedCheck> checks;
  };

  [[nodiscard]] KeyState read_key_state(std::span<const Value> row, Transaction& transaction) const;
  // Assigns the row at `row_key` to `copy`, if there is one.
  KeyState read_copy(std::string_view row_key, std::span<const Value> row, Transaction& transaction,
                     Row& copy) const;
  // The caller writes `row_key`.
  void remove_external_values(std::string_view row_key, Transaction& transaction) const;
  [[nodiscard]] Row convert_row(std::span<const Value> row, StatementContext& context) const;

  Relation table_;
  RowEncoder encoder_;
  RowDecoder decoder_;
  std::vector<IndexEntryEncoder> secondary_indexes_;
  // Set while the primary key may have duplicates. A copy keeps its row identifier to tell them
  // apart.
  std::optional<ColumnIndex> row_id_column_;
  std::optional<Conversion> conversion_;
  bool has_pending_expiry_;
};

}  // namespace quorate::sql
