#pragma once

// The rows with equal values for all `=` elements of an exclusion constraint form a group, whose
// index entries are adjacent. See journal/exclusion-constraints.md.

#include "sql/functions/function.h"
#include "sql/table/index_entry.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {

// Immutable and thread-safe. `table` and `index` must outlive it.
class ExclusionCheck {
 public:
  ExclusionCheck(const Relation& table, const Index& index, StatementContext& context);

  // Call it after `new_row` was stored. It writes the group's key, so that concurrent writers of
  // one group conflict, or wait at READ COMMITTED. `old_row` is empty for an insert. Throws 23P01.
  void check_change(std::span<const Value> old_row, std::span<const Value> new_row,
                    StatementContext& context) const;
  // For a stored row. Throws 23P01.
  void require_no_conflict(std::span<const Value> row, StatementContext& context) const;
  // Skips the stored row with the key `own_row_key`, which may be empty.
  [[nodiscard]] std::optional<Row> find_conflicting_row(std::span<const Value> row,
                                                        std::string_view own_row_key,
                                                        StatementContext& context) const;

  [[nodiscard]] const Index& get_index() const { return encoder_.get_index(); }

 private:
  // The search of find_conflicting_row(), which assigns the row's key to `row_key`.
  [[nodiscard]] std::optional<Row> search_group(const std::string& group_key,
                                                std::span<const Value> row,
                                                std::string_view own_row_key, std::string& row_key,
                                                StatementContext& context) const;
  // Nullopt if the row can conflict with none.
  [[nodiscard]] std::optional<std::string> encode_group_key(std::span<const Value> row,
                                                            EvaluationContext& context) const;
  [[nodiscard]] bool are_conflicting(std::span<const Value> row, std::span<const Value> other_row,
                                     EvaluationContext& context) const;

  const Relation* table_;
  IndexEntryEncoder encoder_;
  RowDecoder decoder_;
  std::size_t equality_count_ = 0;
  // For the keys after those of `=`.
  std::vector<ResolvedFunction> operators_;
  // The ranges of a group are disjoint and sorted, so only the two around a new one can overlap it.
  bool checks_only_neighbors_ = false;
};

}  // namespace quorate::sql
