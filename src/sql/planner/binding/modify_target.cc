#include "sql/planner/binding/modify_target.h"

namespace quorate::sql {

ColumnIndex ModifyTarget::get_table_column(std::size_t position) const {
  if (!table_columns[position]) {
    throw_sql_error(SqlState::feature_not_supported,
                    "cannot write to computed column \"{}\" of view \"{}\"",
                    old_row.columns[position].name, old_row.relation->name);
  }
  return *table_columns[position];
}

ColumnIndex ModifyTarget::resolve_table_column(std::string_view name) const {
  if (const ScopeColumn* column = find_named_column(old_row.columns, name)) {
    return get_table_column(column - old_row.columns.data());
  }
  throw_sql_error(SqlState::undefined_column, "column \"{}\" of relation \"{}\" does not exist",
                  name, old_row.relation->name);
}

}  // namespace quorate::sql
