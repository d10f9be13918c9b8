#pragma once

#include <memory>
#include <optional>
#include <span>

#include "sql/catalog/published_tables.h"
#include "sql/context/statement_context.h"
#include "sql/expression/stored_expression.h"
#include "sql/table/change_record.h"
#include "sql/table/partitions.h"

namespace quorate::sql {

// Appends the changes of one published table to their transaction. Immutable and thread-safe.
class ChangeCapture {
 public:
  // Null unless the table is published, or a subscription is copying it.
  // With `is_truncation`, it omits the publications of a partition as one of its ancestors.
  [[nodiscard]] static std::shared_ptr<const ChangeCapture> create(const Relation& table,
                                                                   StatementContext& context,
                                                                   bool is_truncation = false);

  // Throws if a publication has such changes, and the replica identity cannot describe them.
  void require_identity(ChangeKind kind) const;
  // Call it before a statement's first change of the table. Throws 55006 during another's copy.
  void record_description(StatementContext& context) const;
  // `old_row` is empty for an insert, and `new_row` for a delete.
  void record_change(std::span<const Value> old_row, std::span<const Value> new_row,
                     StatementContext& context) const;

 private:
  struct CapturedColumn {
    ColumnIndex index = 0;
    bool is_in_identity = false;
    // Set if the value is recorded as text.
    std::optional<Type> text_type;
  };

  // `table` is `written_table`, or the ancestor as which that is published.
  void bind_publications(const Relation& table, const Relation& written_table,
                         std::span<const TablePublication> publications,
                         const TableDescription& description, StatementContext& context);
  // The rows are those of table_oid_.
  void append_row_record(ChangeKind kind, std::span<const Value> old_row,
                         std::span<const Value> new_row, StatementContext& context) const;
  [[nodiscard]] std::uint64_t evaluate_filters(std::span<const Value> row,
                                               EvaluationContext& evaluation) const;
  void append_values(std::string& output, std::span<const Value> row, bool is_old,
                     EvaluationContext& evaluation) const;

  // The table, or an ancestor as which it is published.
  Oid table_oid_ = 0;
  // For an ancestor: its column count, and its columns' indexes in the partition.
  std::size_t ancestor_column_count_ = 0;
  ColumnMap ancestor_columns_;
  // For the next ancestor that has publications, or null.
  std::shared_ptr<const ChangeCapture> next_;
  std::string table_name_;
  Oid copying_subscription_oid_ = 0;
  std::string description_record_;
  // Those of all publications.
  unsigned change_kinds_ = 0;
  bool has_full_identity_ = false;
  std::vector<CapturedColumn> columns_;
  // With the index of the publication.
  std::vector<std::pair<std::size_t, StandaloneExpression>> filters_;
  std::map<ChangeKind, SqlError> identity_errors_;
};

// As ChangeCapture::require_identity(), but quick and only for a partition without an identity.
void require_partition_identity(const Relation& partition, ChangeKind kind,
                                StatementContext& context);

// Omits the tables of `truncation` that are not published.
void capture_truncation(TruncationRecord truncation, StatementContext& context);

}  // namespace quorate::sql
