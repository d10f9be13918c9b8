#include "sql/executor/expression_printer.h"

#include <absl/strings/ascii.h>

#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {

void ExpressionPrinter::name_slot(Slot slot, std::string name) {
  // Names are substituted into later names, so their length must stay bounded.
  constexpr std::size_t max_name_size = 200;
  if (slot_names_[slot].empty()) {
    slot_names_[slot] = name.size() <= max_name_size ? std::move(name) : "(...)";
  }
}

void ExpressionPrinter::name_computed_slots(const PlanNode& node) {
  const auto name_assignments = [&](const std::vector<Assignment>& assignments) {
    for (const Assignment& assignment : assignments) {
      name_slot(assignment.slot, print(*assignment.expression));
    }
  };
  if (const auto* projection = node.find_details<ProjectNode>()) {
    name_assignments(projection->assignments);
  } else if (const auto* aggregate = node.find_details<AggregateNode>()) {
    name_assignments(aggregate->keys);
    for (const AggregateCall& call : aggregate->calls) {
      name_slot(call.slot, fmt::format("{}({}{})", call.function.definition->name,
                                       call.is_distinct ? "DISTINCT " : "",
                                       call.arguments.empty() ? "*" : print_list(call.arguments)));
    }
  }
}

std::string ExpressionPrinter::print(const Expression& expression) const {
  const ExpressionList& arguments = expression.arguments;
  const auto print_argument = [&](std::size_t index) { return print(*arguments[index]); };
  const auto enclose = [&](std::string_view opening, std::string_view separator,
                           std::string_view closing) {
    return fmt::format("{}{}{}", opening, print_list(arguments, separator), closing);
  };
  switch (expression.kind) {
    case ExpressionKind::constant:
      return print_constant(expression);
    case ExpressionKind::parameter:
      return fmt::format("${}", expression.index + 1);
    case ExpressionKind::slot:
      return slot_names_[expression.index].empty() ? "?column?" : slot_names_[expression.index];
    case ExpressionKind::function:
    case ExpressionKind::comparison:
      return print_call(expression);
    case ExpressionKind::cast:
      return fmt::format("({})::{}", print_argument(0),
                         format_type(expression.type, context_.catalog));
    case ExpressionKind::logical_and:
      return enclose("(", " AND ", ")");
    case ExpressionKind::logical_or:
      return enclose("(", " OR ", ")");
    case ExpressionKind::logical_not:
      return enclose("(NOT ", "", ")");
    case ExpressionKind::is_null:
    case ExpressionKind::has_only_null_fields:
      return enclose("(", "", " IS NULL)");
    case ExpressionKind::is_not_null:
    case ExpressionKind::has_no_null_field:
      return enclose("(", "", " IS NOT NULL)");
    case ExpressionKind::is_distinct:
      return enclose("(", " IS DISTINCT FROM ", ")");
    case ExpressionKind::case_when:
      return print_case(expression);
    case ExpressionKind::coalesce:
      return enclose("COALESCE(", ", ", ")");
    case ExpressionKind::greatest:
      return enclose("GREATEST(", ", ", ")");
    case ExpressionKind::least:
      return enclose("LEAST(", ", ", ")");
    case ExpressionKind::array_constructor:
    case ExpressionKind::array_stack:
      return enclose("ARRAY[", ", ", "]");
    case ExpressionKind::row_constructor:
      return enclose("ROW(", ", ", ")");
    case ExpressionKind::field_selection:
      return fmt::format("({}).f{}", print_argument(0), expression.index + 1);
    case ExpressionKind::subscript:
    case ExpressionKind::slice:
      return fmt::format("{}[{}]", print_argument(0),
                         print_list(std::span(arguments).subspan(1),
                                    expression.kind == ExpressionKind::slice ? ":" : "]["));
    case ExpressionKind::element_update:
      return fmt::format("{}[{}] := {}", print_argument(0), print_argument(1), print_argument(2));
    case ExpressionKind::any_element:
    case ExpressionKind::all_elements:
      return fmt::format("({} {} {} ({}))", print_argument(0), expression.function.definition->name,
                         expression.kind == ExpressionKind::any_element ? "ANY" : "ALL",
                         print_argument(1));
    case ExpressionKind::subquery: {
      const Subquery& subquery = *expression.subquery;
      if (arguments.empty()) {
        return fmt::format("{}(SubPlan {})", subquery.kind == SubqueryKind::exists ? "EXISTS" : "",
                           subquery.index + 1);
      }
      return fmt::format("({} {} {} (SubPlan {}))", print_list(arguments),
                         subquery.operators[0].definition->name,
                         subquery.kind == SubqueryKind::any ? "ANY" : "ALL", subquery.index + 1);
    }
    case ExpressionKind::let:
      return fmt::format("({} WITH VALUE = {})", print_argument(1), print_argument(0));
    case ExpressionKind::with_default_settings:
      return print_argument(0);
    case ExpressionKind::let_value:
      break;
  }
  return "VALUE";
}

std::string ExpressionPrinter::print_list(std::span<const ExpressionPtr> expressions,
                                          std::string_view separator) const {
  std::string text;
  for (const ExpressionPtr& expression : expressions) {
    text.append(&expression == expressions.data() ? "" : separator).append(print(*expression));
    check_value_size(text.size());
  }
  return text;
}

std::string ExpressionPrinter::print_keys(const std::vector<SortKey>& keys) const {
  std::string text;
  for (const SortKey& key : keys) {
    text.append(text.empty() ? "" : ", ").append(print(*key.expression));
    text.append(key.order.is_descending ? " DESC" : "");
    if (key.order.nulls_first != key.order.is_descending) {
      text.append(key.order.nulls_first ? " NULLS FIRST" : " NULLS LAST");
    }
  }
  return text;
}

std::string ExpressionPrinter::print_constant(const Expression& constant) const {
  if (constant.value.is_null()) {
    return "NULL";
  }
  if (constant.type.is(types::boolean)) {
    return constant.value.get_bool() ? "true" : "false";
  }
  const std::string text = format_value(constant.value, constant.type, context_);
  return is_integer_type(constant.type) || constant.type.is(types::numeric) ? text
                                                                            : quote_literal(text);
}

std::string ExpressionPrinter::print_call(const Expression& call) const {
  const std::string& name = call.function.definition->name;
  if (absl::ascii_isalpha(name[0]) || name[0] == '_') {
    return fmt::format("{}({})", name, print_list(call.arguments));
  }
  return call.arguments.size() == 1
             ? fmt::format("({} {})", name, print_list(call.arguments))
             : fmt::format("({})", print_list(call.arguments, fmt::format(" {} ", name)));
}

std::string ExpressionPrinter::print_case(const Expression& expression) const {
  const ExpressionList& arguments = expression.arguments;
  std::string text = "CASE";
  for (std::size_t index = 0; index + 1 < arguments.size(); index += 2) {
    text += fmt::format(" WHEN {} THEN {}", print(*arguments[index]), print(*arguments[index + 1]));
  }
  return fmt::format("{} ELSE {} END", text, print(*arguments.back()));
}

}  // namespace quorate::sql
