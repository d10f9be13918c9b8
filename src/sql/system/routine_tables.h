#pragma once

#include <string_view>

#include "sql/catalog/routine.h"
#include "sql/functions/registry.h"
#include "sql/system/system_tables.h"

// What pg_catalog and information_schema show of users' routines, triggers, domains and composite
// types.

namespace quorate::sql {

inline constexpr Oid pg_trigger_oid = 2620;

[[nodiscard]] std::vector<SystemRowSource> list_routine_sources();
[[nodiscard]] std::vector<SystemRowSource> list_text_search_sources();
[[nodiscard]] std::vector<SystemRowSource> list_trigger_sources();
[[nodiscard]] std::vector<SystemRowSource> list_user_type_sources();

// Sets the columns of pg_type that only a domain or a composite type uses.
void set_user_type_columns(SystemScan& scan, Type type);

// The result of pg_get_functiondef() or its relative `function_name`.
[[nodiscard]] Value describe_routine(const Routine& routine, std::string_view function_name,
                                     StatementContext& context);
[[nodiscard]] Value get_trigger_definition(const FunctionCall& call);
// pg_get_constraintdef() for a constraint trigger or the check of a domain.
[[nodiscard]] Value get_other_constraint_definition(const FunctionCall& call);

// From cluster version 4 on.
void register_user_routine_functions(FunctionRegistry& registry);

}  // namespace quorate::sql
