#include "sql/types/routine_references.h"

#include <algorithm>

#include <fmt/format.h>

#include "sql/types/catalog_types.h"
#include "sql/types/postgresql_objects.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_parameter_count = 100;

bool is_operator_reference(Type type) {
  return type.is(types::regoper) || type.is(types::regoperator);
}

// Removes the text before the first `delimiter` that is outside quotes and parentheses.
std::string_view consume_until(std::string_view& input, char delimiter) {
  bool is_quoted = false;
  int depth = 0;
  return consume_while(input, [&](char character) {
    is_quoted = is_quoted != (character == '"');
    if (!is_quoted && depth == 0 && character == delimiter) {
      return false;
    }
    depth += is_quoted ? 0 : character == '(' ? 1 : character == ')' ? -1 : 0;
    return true;
  });
}

std::vector<Oid> parse_parameter_list(std::string_view list, Type reference_type,
                                      const EvaluationContext& context) {
  list = trim_whitespace(list);
  if (!consume_character(list, '(') || !list.ends_with(')')) {
    throw_sql_error(SqlState::invalid_text_representation,
                    "expected a list of types in parentheses");
  }
  list = trim_whitespace(list.substr(0, list.size() - 1));
  std::vector<Oid> oids;
  for (bool has_next = !list.empty(); has_next; has_next = consume_character(list, ',')) {
    const std::string_view name = trim_whitespace(consume_until(list, ','));
    if (name.empty()) {
      throw_sql_error(SqlState::invalid_text_representation, "expected a type name");
    }
    if (oids.size() == (is_operator_reference(reference_type) ? 2 : max_parameter_count)) {
      throw_sql_error(SqlState::too_many_arguments, "too many arguments");
    }
    oids.push_back(is_operator_reference(reference_type) && convert_to_lower_case(name) == "none"
                       ? 0
                       : parse_object_reference(name, types::regtype, context));
  }
  if (is_operator_reference(reference_type) && oids.size() < 2) {
    throw SqlError(SqlState::undefined_parameter, "missing argument")
        .with_hint("Write NONE for the left operand of a prefix operator.");
  }
  return oids;
}

std::string format_parameter_list(std::initializer_list<Oid> oids) {
  std::vector<std::string> names;
  for (const Oid oid : oids) {
    const postgresql::TypeEntry* entry = postgresql::find_type(oid);
    names.push_back(oid == 0 ? "NONE"
                    : find_builtin_type(oid) == nullptr && entry != nullptr
                        ? std::string(entry->name)
                        : format_type({oid}));
  }
  return fmt::format("({})", fmt::join(names, ","));
}

}  // namespace

RoutineReference parse_routine_reference(std::string_view text, Type reference_type,
                                         const EvaluationContext& context) {
  RoutineReference reference;
  if (reference_type.is(types::regprocedure) || reference_type.is(types::regoperator)) {
    const std::string_view name = consume_until(text, '(');
    reference.parameter_oids =
        parse_parameter_list(std::exchange(text, name), reference_type, context);
  }
  std::tie(reference.schema_name, reference.name) = split_object_name(text);
  return reference;
}

std::vector<Oid> list_builtin_routine_oids(const RoutineReference& reference, Type reference_type,
                                           const EvaluationContext& context) {
  std::vector<Oid> oids;
  if (!reference.schema_name.empty() && reference.schema_name != "pg_catalog") {
    return oids;
  }
  Oid function_oid = 0;
  const auto add_if_matching = [&](Oid oid, std::initializer_list<Oid> parameters, Oid function) {
    if (!reference.parameter_oids || std::ranges::equal(parameters, *reference.parameter_oids)) {
      oids.push_back(oid);
      function_oid = function;
    }
  };
  if (is_operator_reference(reference_type)) {
    for (const postgresql::OperatorEntry& entry : postgresql::list_operators()) {
      if (entry.name == reference.name) {
        add_if_matching(entry.oid, {entry.left_oid, entry.right_oid}, entry.function_oid);
      }
    }
  } else {
    for (const postgresql::FunctionEntry* entry : postgresql::list_overloads(reference.name)) {
      add_if_matching(entry->oid, entry->parameter_oids, entry->oid);
    }
  }
  if (oids.size() == 1 && context.catalog != nullptr &&
      !context.catalog->has_builtin_function(function_oid)) {
    throw_unsupported(fmt::format(
        "{} {}", is_operator_reference(reference_type) ? "operator" : "function", reference.name));
  }
  return oids;
}

std::optional<std::string> format_builtin_routine(Oid oid, Type reference_type) {
  std::string_view name;
  std::string parameter_list;
  if (is_operator_reference(reference_type)) {
    if (const postgresql::OperatorEntry* entry = postgresql::find_operator(oid)) {
      name = entry->name;
      parameter_list = format_parameter_list({entry->left_oid, entry->right_oid});
    }
  } else if (const postgresql::FunctionEntry* entry = postgresql::find_function(oid)) {
    name = entry->name;
    parameter_list = format_parameter_list(entry->parameter_oids);
  }
  if (name.empty()) {
    return std::nullopt;
  }
  const std::string text =
      is_operator_reference(reference_type) ? std::string(name) : quote_identifier(name);
  if (reference_type.is(types::regprocedure) || reference_type.is(types::regoperator)) {
    return text + parameter_list;
  }
  const bool is_overloaded =
      list_builtin_routine_oids({.name = std::string(name)}, reference_type, {}).size() > 1;
  return is_overloaded ? "pg_catalog." + text : text;
}

}  // namespace quorate::sql
