#pragma once

// Keeps the meaning of views and stored expressions, which are text, across schema changes.

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

// Where a relation stores a definition.
struct DefinitionSite {
  enum class Kind : std::uint8_t { view, column, column_rewrite, constraint, index };

  Kind kind = Kind::view;
  // A ColumnIndex, or the OID of a constraint or an index.
  Oid element = 0;
  std::optional<Type> target_type;
};

// Visits the texts that are not empty.
void visit_definitions(const Relation& relation,
                       absl::FunctionRef<void(const std::string&, const DefinitionSite&)> visitor);

// Rules out, without parsing them, most texts that mention none of some names.
class NameFilter {
 public:
  void add_name(std::string_view name);
  [[nodiscard]] bool is_empty() const { return words_.empty(); }
  [[nodiscard]] bool matches_text(std::string_view text) const;

 private:
  std::set<std::string> words_;
};

// Rewrites every definition that the statement's changes could affect, and throws 0A000 if one
// would mean something else. Call it after the last edit.
void translate_dependent_definitions(DdlContext& ddl);

// Call it before the columns get the types of `new_columns`. Makes the casts explicit in those
// expressions of the table whose meaning would otherwise change, and returns the table.
const Relation& pin_expression_types(DdlContext& ddl, const Relation& table,
                                     const std::vector<Column>& new_columns);

// The views that read the column, other than as a part of a whole row. Earlier releases stored
// every column of a whole row as a dependency, which this corrects.
[[nodiscard]] std::vector<const Relation*> list_reading_views(DdlContext& ddl, Oid table_oid,
                                                              ColumnIndex column);

}  // namespace quorate::sql
