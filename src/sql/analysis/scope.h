#pragma once

// What names mean at one level of a query.

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/analysis/resolved_query.h"
#include "sql/catalog/descriptors.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {

struct ScopeColumn {
  std::string name;
  Type type;
  RangeId range{};
  std::uint32_t index = 0;
  ColumnOrigin origin;
  RecordShape record_shape;
  // Replaces `range` and `index` if USING converts or combines its two columns.
  ResolvedPtr merged_value;
  // Set if the item is that relation, or a function that returns its row type.
  ColumnOrigin attribute;
  // A standard body did not read it at its creation, but an alias list may count it.
  bool is_unbound = false;

  [[nodiscard]] ResolvedPtr make_reference() const;
  [[nodiscard]] NamedValue make_named_reference() const { return {name, make_reference(), origin}; }
};

// One item of a FROM clause.
struct RangeEntry {
  // Empty for a join without an alias.
  std::string alias;
  RangeId range{};
  std::vector<ScopeColumn> columns;
  // Set for tables and views.
  const Relation* relation = nullptr;
  bool has_explicit_alias = false;
  bool is_subquery = false;
  // False for the inputs of a join, which only qualified names reach.
  bool exposes_columns = true;
  // The alias alone then means the only column rather than a record.
  bool is_scalar_function = false;
  // That of a function's whole row.
  Type row_type = types::record;
  // A function's whole row that has no composite type gains no field in a standard body.
  bool has_fixed_row = false;
  // The fields of the whole row, if `columns` omits some.
  std::vector<ScopeColumn> row_columns;
  // In a body of release 0.4.0, those of a join together with the hidden ones of its inputs.
  std::vector<ScopeColumn> join_columns;

  // Appends a column of the range that has the name, type and origin of `source`.
  void add_column(const NamedValue& source);
  void add_column(std::string name, Type type);
};

struct CommonTableBinding {
  enum class State : std::uint8_t {
    in_initial_term,
    in_recursive_term,
    in_other_statement,
    complete
  };

  std::string name;
  RangeId id{};
  State state = State::complete;
  std::vector<NamedValue> columns;
  bool has_returning = true;
  // While the recursive term is analyzed.
  std::size_t subquery_depth = 0;
  std::optional<RangeId> self_reference;
};

struct Clause {
  // As in "aggregate functions are not allowed in WHERE".
  std::string_view name;
  bool allows_aggregates = false;
  bool allows_windows = false;
  bool allows_set_functions = false;
};

struct Scope {
  Scope* parent = nullptr;
  // The level that is being built.
  std::shared_ptr<ResolvedQuery> query = std::make_shared<ResolvedQuery>();
  std::vector<RangeEntry> entries;
  // Every range of the level, including those that a join's alias hides.
  std::vector<RangeId> ranges;
  // While a subquery in FROM without LATERAL is analyzed.
  bool hides_entries = false;
  // For an expression outside a query that has no table.
  bool rejects_columns = false;
  std::vector<std::unique_ptr<CommonTableBinding>> common_tables;
  Clause clause;
  // The elements of WINDOW that have not been analyzed yet.
  NodeList window_definitions;
  bool has_recursive_reference = false;

  // These search this level only. find_column() throws 42702 for an ambiguous name.
  [[nodiscard]] const RangeEntry* find_entry(std::string_view alias) const;
  [[nodiscard]] const ScopeColumn* find_column(std::string_view name) const;
};

// Throws 42702 for an ambiguous name.
[[nodiscard]] const ScopeColumn* find_named_column(const std::vector<ScopeColumn>& columns,
                                                   std::string_view name);

// Renames the leading columns.
template <typename NamedColumn>
void apply_column_aliases(std::vector<NamedColumn>& columns, NodeList aliases,
                          std::string_view object_kind, std::string_view object_name) {
  if (aliases.size() > columns.size()) {
    throw_sql_error(SqlState::invalid_column_reference,
                    "{} \"{}\" has {} columns available but {} columns specified", object_kind,
                    object_name, columns.size(), aliases.size());
  }
  for (std::size_t index = 0; index < aliases.size(); ++index) {
    columns[index].name = get_string(*aliases[index]);
  }
}

}  // namespace quorate::sql
