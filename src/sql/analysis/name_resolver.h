#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/analysis/analysis.h"
#include "sql/analysis/scope.h"
#include "sql/catalog/catalog.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {

// Keeps the scopes of one statement, and finds the columns and FROM items that names mean.
// Where a `*` stands, which decides the columns that it has in a standard body.
enum class StarPosition : std::uint8_t { value_list, select_list, selected_row };

class NameResolver {
 public:
  NameResolver(const StatementContext& context, const AnalysisOptions& options);

  // The innermost one. Precondition: a NestedScope exists.
  [[nodiscard]] Scope& get_scope() const { return *scope_; }
  [[nodiscard]] bool has_scope() const { return scope_ != nullptr; }

  // Returns a new range of the innermost scope.
  RangeId allocate_range();
  [[nodiscard]] RangeEntry make_relation_entry(const Relation& relation, std::string_view alias,
                                               RangeId range) const;
  // Removes the columns that AnalysisOptions::bound_names lacks, except the leading `alias_count`.
  void hide_unbound_columns(RangeEntry& entry, std::size_t alias_count) const;
  // Removes only those that BoundNames::counts_column() rejects. Precondition: it has bound_names.
  void hide_uncounted_columns(RangeEntry& entry) const;
  // Release 0.4.0 recorded only the selected field of (ROW(t.*, 1)).f2, and counted every column.
  [[nodiscard]] bool counts_unbound_columns(StarPosition position) const;
  // The columns that such a `*` has. Precondition: it has bound_names.
  [[nodiscard]] std::vector<ScopeColumn> list_counted_columns(const RangeEntry& entry) const;
  // Throws 42712 for a duplicate alias.
  void append_entries(std::vector<RangeEntry>& entries, std::vector<RangeEntry> new_entries) const;

  // Null unless the reference means a variable or its field. For `name.*`, it is the whole
  // variable.
  [[nodiscard]] ResolvedPtr try_resolve_variable(const PgQuery__ColumnRef& reference) const;
  // The result has no name.
  NamedValue resolve_column(const PgQuery__ColumnRef& reference);
  // Appends the columns of `(alias).*`.
  void append_all_columns(std::vector<NamedValue>& columns, const RangeEntry& entry,
                          StarPosition position) const;
  // Appends the columns of `*` or `alias.*`.
  void expand_star(std::vector<NamedValue>& columns, NodeList qualifiers,
                   StarPosition position) const;
  // For `alias.name`, if the bound names hide that column. Otherwise null.
  [[nodiscard]] const ScopeColumn* find_unbound_column(NodeList parts) const;
  // The item for which `(record).name` means `record.name`, or null.
  [[nodiscard]] const RangeEntry* find_record_entry(const Node& record) const;

  // Null unless `record` is a row whose fields are known.
  [[nodiscard]] RecordShape find_shape(const ResolvedExpression& record) const;
  // Precondition: `record` has a shape with that position.
  [[nodiscard]] ResolvedPtr select_field(const ResolvedPtr& record, std::size_t position) const;
  // Appends the columns of `(record).*`.
  void expand_record(std::vector<NamedValue>& columns, const ResolvedPtr& record,
                     StarPosition star_position) const;

 private:
  void record_counted_column(ColumnOrigin column, StarPosition position) const;
  friend class NestedScope;

  // The item whose whole row `reference` means, or null.
  [[nodiscard]] const RangeEntry* find_row_entry(const PgQuery__ColumnRef& reference) const;
  [[nodiscard]] const RangeEntry& resolve_entry(NodeList qualifiers) const;
  [[nodiscard]] bool is_later_column(const Relation& relation, std::size_t column_index) const;
  ResolvedPtr make_whole_row(const RangeEntry& entry);
  // Whether a FROM item has that name, or such a column.
  [[nodiscard]] bool is_name_in_scope(NodeList parts) const;

  const Catalog& catalog_;
  const SearchPath& search_path_;
  const StoredTextRules* stored_text_rules_;
  const StatementVariables* variables_;
  const BoundNames* bound_names_;
  NameRecord* name_record_;
  Scope* scope_ = nullptr;
  std::uint32_t next_range_ = 1;
  // The relation of each whole row of a table or a view.
  absl::flat_hash_map<RecordShape, const Relation*> row_relations_;
};

// Makes a new innermost scope until the end of the enclosing block.
class NestedScope {
 public:
  explicit NestedScope(NameResolver& names)
      : scope_(make_scope(names)), current_(names.scope_, scope_.get()) {}

  Scope* operator->() const { return scope_.get(); }

 private:
  static std::unique_ptr<Scope> make_scope(const NameResolver& names);

  std::unique_ptr<Scope> scope_;
  ScopedAssignment<Scope*> current_;
};

[[nodiscard]] inline bool ends_with_star(NodeList parts) {
  return parts.back()->node_case == PG_QUERY__NODE__NODE_A_STAR;
}

}  // namespace quorate::sql
