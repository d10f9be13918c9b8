// Which SQL functions the planner may replace by their bodies.

#include <algorithm>

#include "sql/analysis/analysis.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/parser/nodes.h"
#include "sql/routines/activation.h"

namespace quorate::sql {
namespace {

// The body's analysis depends on nothing but the declaration of such a parameter.
bool has_plain_type(const RoutineParameter& parameter) {
  return !is_polymorphic_type(parameter.type) && !is_row_type(parameter.type);
}

// Without any conversion.
bool returns_declared_types(const ResolvedQuery& query, const CompiledRoutine& compiled) {
  const std::vector<RecordField> fields =
      compiled.result_shape != nullptr ? *compiled.result_shape
                                       : std::vector<RecordField>{{"", compiled.result_type}};
  return std::ranges::equal(
      query.get_columns(), fields, [](const NamedValue& column, const RecordField& field) {
        const Type type = column.value->type;
        return type.is(field.type) && type.domain_oid == field.type.domain_oid &&
               !is_row_type(type) && (field.type.typmod < 0 || type.typmod == field.type.typmod);
      });
}

}  // namespace

std::optional<AnalyzedStatement> RoutineRuntime::analyze_inlinable_body(
    const Routine& routine) try {
  if (!routine.may_be_inlined() || !std::ranges::all_of(routine.parameters, has_plain_type)) {
    return std::nullopt;
  }
  const CompiledRoutine compiled(routine, routine.definition->parameter_types, nullptr, context);
  const std::vector<SqlFragment>& fragments = compiled.program.fragments;
  if (fragments.size() != 1 || !is_plannable_statement(*fragments[0].parsed.node)) {
    return std::nullopt;
  }
  const Node& node = *fragments[0].parsed.node;
  bool only_reads = node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT;
  visit_nodes(node, [&](const Node& part) {
    only_reads &= part.node_case != PG_QUERY__NODE__NODE_LOCKING_CLAUSE &&
                  (part.node_case != PG_QUERY__NODE__NODE_COMMON_TABLE_EXPR ||
                   part.common_table_expr->ctequery->node_case == PG_QUERY__NODE__NODE_SELECT_STMT);
    return only_reads;
  });
  if (!only_reads) {
    return std::nullopt;
  }
  StatementVariables variables{.name_conflict = compiled.program.name_conflict,
                               .bound_names = compiled.bound_names};
  for (const VariableUse& use : fragments[0].uses) {
    if (const auto match =
            std::ranges::find(use.matches, use.part_count, &VariableUse::Match::name_count);
        match != use.matches.end()) {
      const auto position = std::ranges::find(compiled.argument_variables, match->variable) -
                            compiled.argument_variables.begin();
      variables.bindings[use.location] = {static_cast<std::uint32_t>(position),
                                          compiled.variable_types[match->variable],
                                          match->name_count};
    }
  }
  AnalyzedStatement body;
  host->run_with_settings(routine, [&] {
    body = analyze_statement(node, context,
                             {.variables = &variables, .bound_names = variables.bound_names.get()});
  });
  return returns_declared_types(*body.query, compiled) ? std::optional(std::move(body))
                                                       : std::nullopt;
} catch (const SqlError& error) {
  // A call reports it.
  rethrow_if_interruption(error);
  return std::nullopt;
}

}  // namespace quorate::sql
