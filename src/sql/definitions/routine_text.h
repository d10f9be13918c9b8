#pragma once

#include <string>

#include "sql/catalog/routine.h"
#include "sql/context/statement_context.h"

// Prints routines and triggers as the SQL that pg_catalog's functions return.

namespace quorate::sql {

// Precondition: the parameter has one.
[[nodiscard]] std::string format_parameter_default(const RoutineParameter& parameter,
                                                   StatementContext& context);
// Omits the columns of RETURNS TABLE.
[[nodiscard]] std::string format_routine_parameters(const Routine& routine, bool shows_defaults,
                                                    StatementContext& context);
[[nodiscard]] std::string format_routine_result(const Routine& routine,
                                                const StatementContext& context);
[[nodiscard]] std::string format_routine_definition(const Routine& routine,
                                                    StatementContext& context);

// Precondition: the trigger has one.
[[nodiscard]] std::string format_trigger_condition(const Relation& relation, const Trigger& trigger,
                                                   StatementContext& context, bool is_pretty);
// From EXECUTE FUNCTION on.
[[nodiscard]] std::string format_trigger_action(const Trigger& trigger,
                                                const StatementContext& context);
[[nodiscard]] std::string format_trigger_definition(const Relation& relation,
                                                    const Trigger& trigger,
                                                    StatementContext& context, bool is_pretty);

}  // namespace quorate::sql
