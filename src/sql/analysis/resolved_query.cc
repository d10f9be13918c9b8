#include "sql/analysis/resolved_query.h"

namespace quorate::sql {

std::vector<RecordField> FunctionSource::list_columns() const {
  std::vector<RecordField> columns;
  for (const ResolvedPtr& call : calls) {
    if (call->kind == ResolvedKind::record_columns || call->kind == ResolvedKind::set_call) {
      const std::vector<RecordField>& fields = call->kind == ResolvedKind::set_call
                                                   ? call->call->function.output_columns
                                                   : *call->record_shape;
      columns.insert(columns.end(), fields.begin(), fields.end());
    } else {
      columns.push_back({.type = call->type});
    }
  }
  if (has_ordinality) {
    columns.push_back({.type = types::int8});
  }
  return columns;
}

std::string JsonRecordSource::get_function_name() const {
  return fmt::format("{}_to_record{}", format_type(document->type), is_set ? "set" : "");
}

std::string_view SetOperation::get_keyword() const {
  return set_operator == SetOperator::set_union   ? "UNION"
         : set_operator == SetOperator::intersect ? "INTERSECT"
                                                  : "EXCEPT";
}

void require_lockable_query(const ResolvedQuery& query) {
  const std::string_view obstacle = query.set_operation ? "UNION/INTERSECT/EXCEPT"
                                    : query.distinctness != Distinctness::all ? "DISTINCT clause"
                                    : !query.group_by.empty()                 ? "GROUP BY clause"
                                    : query.is_grouped()     ? "aggregate functions"
                                    : query.has_window_calls ? "window functions"
                                    : query.has_set_calls
                                        ? "set-returning functions in the target list"
                                        : "";
  if (!obstacle.empty()) {
    throw_sql_error(SqlState::feature_not_supported, "FOR UPDATE is not allowed with {}", obstacle);
  }
}

}  // namespace quorate::sql
