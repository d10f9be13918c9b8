#include "sql/definitions/routine_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "sql/catalog/routine_runner.h"
#include "sql/catalog/schema_session.h"
#include "sql/definitions/definition_text.h"
#include "sql/definitions/sql_printer.h"
#include "sql/definitions/stored_definition.h"
#include "sql/types/postgresql_objects.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

std::string quote_string(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

std::string format_declaration(const RoutineParameter& parameter, const StatementContext& context) {
  return (parameter.name.empty() ? "" : quote_identifier(parameter.name) + " ") +
         format_type(parameter.type, context.evaluation->catalog);
}

std::string format_setting(const std::string& name, const std::string& value) {
  std::vector<std::string> elements = {value};
  if (name == "search_path") {
    elements = value.empty() || value == "\"\"" ? std::vector<std::string>{""}
                                                : split_identifiers(value, ',');
  }
  std::ranges::transform(elements, elements.begin(), quote_string);
  return fmt::format(" SET {} TO {}\n", quote_identifier(name), fmt::join(elements, ", "));
}

}  // namespace

std::string format_parameter_default(const RoutineParameter& parameter, StatementContext& context) {
  return format_expression({}, parameter.default_expression, std::nullopt, context);
}

std::string format_routine_parameters(const Routine& routine, bool shows_defaults,
                                      StatementContext& context) {
  std::vector<std::string> texts;
  for (const RoutineParameter& parameter : routine.parameters) {
    using enum ParameterMode;
    if (parameter.mode == table_column) {
      continue;
    }
    std::string& text = texts.emplace_back(parameter.mode == output         ? "OUT "
                                           : parameter.mode == input_output ? "INOUT "
                                           : parameter.mode == variadic     ? "VARIADIC "
                                           : routine.is_procedure           ? "IN "
                                                                            : "");
    text += format_declaration(parameter, context);
    if (shows_defaults && !parameter.default_expression.empty()) {
      text += " DEFAULT " + format_parameter_default(parameter, context);
    }
  }
  return fmt::to_string(fmt::join(texts, ", "));
}

std::string format_routine_result(const Routine& routine, const StatementContext& context) {
  std::vector<std::string> columns;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == ParameterMode::table_column) {
      columns.push_back(format_declaration(parameter, context));
    }
  }
  return !columns.empty() ? fmt::format("TABLE({})", fmt::join(columns, ", "))
                          : (routine.returns_set ? "SETOF " : "") +
                                format_type(routine.result_type, context.evaluation->catalog);
}

std::string format_routine_definition(const Routine& routine, StatementContext& context) {
  const std::string kind_name(routine.get_kind_name());
  std::string text =
      fmt::format("CREATE OR REPLACE {} {}.{}({})\n", absl::AsciiStrToUpper(kind_name),
                  quote_identifier(context.catalog->get_schema(routine.schema_oid).name),
                  quote_identifier(routine.name),
                  format_routine_parameters(routine, /*shows_defaults=*/true, context));
  if (!routine.is_procedure) {
    text += " RETURNS " + format_routine_result(routine, context) + "\n";
  }
  text += routine.language == RoutineLanguage::sql ? " LANGUAGE sql\n" : " LANGUAGE plpgsql\n";
  const std::pair<bool, std::string> options[] = {
      {routine.volatility == Volatility::immutable, " IMMUTABLE"},
      {routine.volatility == Volatility::stable, " STABLE"},
      {routine.parallel_safety == 's', " PARALLEL SAFE"},
      {routine.parallel_safety == 'r', " PARALLEL RESTRICTED"},
      {routine.is_strict, " STRICT"},
      {routine.is_security_definer, " SECURITY DEFINER"},
      {routine.is_leakproof, " LEAKPROOF"},
      {!routine.cost.empty() && routine.cost != "100", " COST " + routine.cost},
      {!routine.row_count.empty() && routine.row_count != "1000", " ROWS " + routine.row_count}};
  for (const auto& [is_set, option] : options) {
    text += is_set ? option : "";
  }
  text += text.ends_with('\n') ? "" : "\n";
  for (const auto& [name, value] : routine.settings) {
    text += format_setting(name, value);
  }
  if (routine.has_standard_body) {
    return text +
           SchemaSession::from_context(context).get_routine_runner().format_standard_body(routine) +
           "\n";
  }
  std::string tag = "$" + kind_name;
  while (routine.body.find(tag) != std::string::npos) {
    tag += 'x';
  }
  return fmt::format("{}AS {}${}{}$\n", text, tag, routine.body, tag);
}

std::string format_trigger_condition(const Relation& relation, const Trigger& trigger,
                                     StatementContext& context, bool is_pretty) {
  return print_trigger_condition(
      *load_expression(trigger.condition, relation, types::boolean, context), relation, context,
      is_pretty ? SqlStyle::pretty : SqlStyle::parenthesized);
}

std::string format_trigger_action(const Trigger& trigger, const StatementContext& context) {
  std::vector<std::string> arguments;
  std::ranges::transform(trigger.arguments, std::back_inserter(arguments), quote_string);
  return fmt::format(
      "EXECUTE FUNCTION {}({})",
      trigger.function_oid < first_user_oid
          ? std::string(postgresql::find_function(trigger.function_oid)->name)
          : format_routine_name(context.catalog->resolve_routine(trigger.function_oid), context),
      fmt::join(arguments, ", "));
}

std::string format_trigger_definition(const Relation& relation, const Trigger& trigger,
                                      StatementContext& context, bool is_pretty) {
  std::vector<std::string> events;
  for (const TriggerEvent event :
       {TriggerEvent::insert, TriggerEvent::remove, TriggerEvent::update, TriggerEvent::truncate}) {
    if (trigger.has_event(event)) {
      events.emplace_back(get_keywords(event));
      if (event == TriggerEvent::update && !trigger.columns.empty()) {
        events.back() += " OF " + quote_column_names(relation, trigger.columns);
      }
    }
  }
  std::string text = fmt::format(
      "CREATE {}TRIGGER {} {} {} ON {} ", trigger.is_constraint ? "CONSTRAINT " : "",
      quote_identifier(trigger.name), get_keywords(trigger.timing), fmt::join(events, " OR "),
      is_pretty ? *context.evaluation->catalog->find_object_name(types::regclass, relation.oid)
                : quote_relation_name(*context.catalog, relation));
  if (trigger.is_constraint) {
    text += fmt::format("{}DEFERRABLE INITIALLY {} ", trigger.is_deferrable ? "" : "NOT ",
                        trigger.is_initially_deferred ? "DEFERRED" : "IMMEDIATE");
  }
  std::string tables;
  for (const auto& [age, name] :
       {std::pair("OLD", trigger.old_table_name), std::pair("NEW", trigger.new_table_name)}) {
    tables += name.empty() ? "" : fmt::format("{} TABLE AS {} ", age, quote_identifier(name));
  }
  text += tables.empty() ? "" : "REFERENCING " + tables;
  text += trigger.is_for_each_row ? "FOR EACH ROW " : "FOR EACH STATEMENT ";
  if (!trigger.condition.empty()) {
    text +=
        fmt::format("WHEN ({}) ", format_trigger_condition(relation, trigger, context, is_pretty));
  }
  return text + format_trigger_action(trigger, context);
}

}  // namespace quorate::sql
