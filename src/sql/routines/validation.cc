#include <algorithm>
#include <set>

#include "sql/analysis/analysis.h"
#include "sql/definitions/stored_definition.h"
#include "sql/parser/nodes.h"
#include "sql/routines/activation.h"

// What CREATE FUNCTION checks without running the body.

namespace quorate::sql {

namespace {

void validate_body(Routine& routine, StatementContext& context) {
  const std::vector<Type>& argument_types = routine.definition->parameter_types;
  if (std::ranges::any_of(argument_types, is_polymorphic_type)) {
    std::ignore = parse_routine(routine);
    return;
  }
  CompiledRoutine compiled(routine, argument_types, nullptr, context);
  if (routine.language != RoutineLanguage::sql) {
    return;
  }
  const std::vector<Value> values(compiled.variable_types.size());
  std::set<ObjectReference> references;
  RecordShape columns;
  for (FragmentIndex index = 0; const SqlFragment& fragment : compiled.program.fragments) {
    const PreparedPointer prepared =
        compiled.prepare_fragment(index++, values, /*allows_expression=*/false, context);
    columns = prepared->columns;
    if (!routine.has_standard_body) {
      continue;
    }
    if (!is_plannable_statement(*fragment.parsed.node)) {
      throw_unsupported("a statement other than a query in BEGIN ATOMIC");
    }
    const QueryPtr query =
        analyze_statement(*fragment.parsed.node, context, {.variables = prepared->variables.get()})
            .query;
    std::ranges::copy(collect_references(*query), std::inserter(references, references.end()));
  }
  if (!routine.result_type.is(types::void_type)) {
    std::ignore = check_final_statement(compiled, columns, *context.evaluation);
  }
  if (routine.has_standard_body) {
    routine.body_references = store_references({references.begin(), references.end()});
  }
}

}  // namespace

void RoutineRuntime::validate_routine(Routine& routine) {
  if (routine.has_standard_body || !host->is_setting_off("check_function_bodies")) {
    host->run_with_settings(routine, [&] { validate_body(routine, context); });
  }
}

}  // namespace quorate::sql
