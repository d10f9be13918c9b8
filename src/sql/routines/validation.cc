#include <algorithm>

#include "sql/routines/activation.h"
#include "sql/routines/standard_body.h"

// What CREATE FUNCTION checks without running the body.

namespace quorate::sql {

namespace {

void validate_result(const CompiledRoutine& compiled, const RecordShape& columns,
                     const StatementContext& context) {
  if (!compiled.routine.result_type.is(types::void_type)) {
    std::ignore = check_final_statement(compiled, columns, *context.evaluation);
  }
}

void validate_body(const Routine& routine, StatementContext& context) {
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
  RecordShape columns;
  for (FragmentIndex index = 0; index < compiled.program.fragments.size(); ++index) {
    columns =
        compiled.prepare_fragment(index, values, /*allows_expression=*/false, context)->columns;
  }
  validate_result(compiled, columns, context);
}

}  // namespace

void RoutineRuntime::validate_routine(Routine& routine) {
  const bool checks_body = !host->is_setting_off("check_function_bodies");
  if (routine.has_standard_body) {
    // It is not planned here, because a dump creates the index of an upsert later.
    const RecordShape columns = bind_standard_body(routine, context);
    if (checks_body) {
      validate_result({routine, routine.definition->parameter_types, nullptr, context}, columns,
                      context);
    }
  }
  if (checks_body) {
    host->run_with_settings(routine, [&] { validate_body(routine, context); });
  }
}

}  // namespace quorate::sql
