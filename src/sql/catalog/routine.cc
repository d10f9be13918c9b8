#include "sql/catalog/routine.h"

#include <algorithm>

#include <fmt/format.h>

#include "sql/catalog/routine_runner.h"
#include "sql/catalog/schema_session.h"
#include "sql/catalog/user_aggregate.h"
#include "sql/functions/overload_resolution.h"

namespace quorate::sql {
namespace {

RoutineRunner& get_runner(const FunctionCall& call) {
  return call.context.get_service<SchemaSession>().get_routine_runner();
}

}  // namespace

std::vector<const RoutineParameter*> Routine::list_arguments() const {
  std::vector<const RoutineParameter*> arguments;
  for (const RoutineParameter& parameter : parameters) {
    if (is_procedure || parameter.is_input()) {
      arguments.push_back(&parameter);
    }
  }
  return arguments;
}

std::vector<Oid> Routine::list_input_type_oids() const {
  std::vector<Oid> oids;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.is_input()) {
      oids.push_back(parameter.type.get_declared_oid());
    }
  }
  return oids;
}

std::vector<RecordField> Routine::list_result_fields() const {
  std::vector<RecordField> fields;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.is_output()) {
      fields.push_back(
          {parameter.name.empty() ? fmt::format("column{}", fields.size() + 1) : parameter.name,
           parameter.type});
    }
  }
  if (fields.size() == 1 && !is_procedure) {
    fields.clear();
  }
  return fields;
}

std::string Routine::format_input_types(const TypeCatalog* catalog) const {
  std::vector<std::string> type_names;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.is_input()) {
      type_names.push_back(format_type(parameter.type, catalog));
    }
  }
  return fmt::format("({})", fmt::join(type_names, ","));
}

std::string Routine::describe_signature(const TypeCatalog* catalog) const {
  return fmt::format("{} {}{}", get_kind_name(), name, format_input_types(catalog));
}

ResolvedFunction instantiate_routine(const Routine& routine, std::span<const Type> argument_types) {
  ResolvedFunction function = instantiate_function(*routine.definition, argument_types);
  function.owned_definition = routine.definition;
  return function;
}

RoutineLanguage resolve_language(std::string_view name) {
  if (name == "c" || name == "internal") {
    throw_unsupported(fmt::format("language {}", name));
  }
  if (name != "sql" && name != "plpgsql") {
    throw_sql_error(SqlState::undefined_object, "language \"{}\" does not exist", name);
  }
  return name == "sql" ? RoutineLanguage::sql : RoutineLanguage::plpgsql;
}

void Routine::create_definition() {
  FunctionDefinition function{
      .name = name,
      .kind = aggregate     ? FunctionKind::aggregate
              : returns_set ? FunctionKind::set_returning
                            : FunctionKind::scalar,
      .result_type = result_type,
      // No call is folded into a plan, which serves every role.
      .options = {.volatility = std::max(volatility, Volatility::setting_dependent),
                  .is_strict = is_strict,
                  .records_effects = true},
      .scalar_function =
          [](const FunctionCall& call) { return get_runner(call).call_function(call); },
      .make_accumulator = make_user_accumulator,
      .make_generator =
          [](const FunctionCall& call) { return get_runner(call).call_set_function(call); },
      .routine_oid = oid};
  if (returns_set) {
    function.output_columns = {{"", result_type}};
  }
  for (const RoutineParameter* parameter : list_arguments()) {
    function.parameter_types.push_back(parameter->type);
    function.parameter_names.push_back(parameter->name);
  }
  definition = std::make_shared<const FunctionDefinition>(std::move(function));
}

}  // namespace quorate::sql
