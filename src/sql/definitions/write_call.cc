#include <algorithm>
#include <array>

#include "sql/analysis/type_names.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/routine.h"
#include "sql/definitions/expression_writer.h"
#include "sql/functions/overload_resolution.h"
#include "sql/functions/registry.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// The syntax of a call with keywords. A digit stands for that argument.
struct KeywordCall {
  std::string_view name;
  std::size_t argument_count;
  std::string_view pattern;
};

constexpr KeywordCall keyword_calls[] = {
    {"btrim", 1, "TRIM(BOTH FROM 0)"},
    {"btrim", 2, "TRIM(BOTH 1 FROM 0)"},
    {"extract", 2, "EXTRACT(0 FROM 1)"},
    {"is_normalized", 1, "(0 IS NORMALIZED)"},
    {"is_normalized", 2, "(0 IS 1 NORMALIZED)"},
    {"ltrim", 1, "TRIM(LEADING FROM 0)"},
    {"ltrim", 2, "TRIM(LEADING 1 FROM 0)"},
    {"normalize", 1, "NORMALIZE(0)"},
    {"normalize", 2, "NORMALIZE(0, 1)"},
    {"overlaps", 4, "((0, 1) OVERLAPS (2, 3))"},
    {"overlay", 3, "OVERLAY(0 PLACING 1 FROM 2)"},
    {"overlay", 4, "OVERLAY(0 PLACING 1 FROM 2 FOR 3)"},
    {"pg_collation_for", 1, "COLLATION FOR (0)"},
    {"position", 2, "POSITION((1) IN (0))"},
    {"rtrim", 1, "TRIM(TRAILING FROM 0)"},
    {"rtrim", 2, "TRIM(TRAILING 1 FROM 0)"},
    {"substring", 2, "SUBSTRING(0 FROM 1)"},
    {"substring", 3, "SUBSTRING(0 FROM 1 FOR 2)"},
    {"timezone", 2, "(1 AT TIME ZONE 0)"},
};

// Empty if the call is printed like any other.
std::string_view find_keyword_pattern(const ResolvedExpression& call) {
  const std::string& name = call.get_overload().name;
  if (call.notation != Notation::keywords) {
    return {};
  }
  if (name == "substring" && !call.arguments[1]->type.is(types::int4)) {
    return call.arguments.size() == 3 ? "SUBSTRING(0 SIMILAR 1 ESCAPE 2)" : "";
  }
  for (const KeywordCall& syntax : keyword_calls) {
    if (syntax.name == name && syntax.argument_count == call.arguments.size()) {
      return syntax.pattern;
    }
  }
  return {};
}

}  // namespace

bool ExpressionWriter::try_write_keyword_call(const ResolvedExpression& call) {
  const std::string& name = call.get_overload().name;
  const std::string_view pattern = find_keyword_pattern(call);
  for (const char character : pattern) {
    if (!is_digit(character)) {
      output_.push_back(character);
    } else if (name == "extract" && character == '0') {
      const std::string_view field = call.arguments[0]->value.get_string();
      write_text(quote_identifier(field) == field ? std::string(field) : quote_literal(field));
    } else if ((name == "normalize" || name == "is_normalized") && character == '1') {
      write_text(call.arguments[1]->value.get_string());
    } else if (name == "timezone" || name == "is_normalized") {
      write_operand(call, character - '0', Casts::hidden);
    } else {
      write_expression(*call.arguments[character - '0'], Casts::hidden);
    }
  }
  return !pattern.empty();
}

void ExpressionWriter::write_routine_call(const ResolvedExpression& call) {
  const Routine& routine = context_.catalog->resolve_routine(call.get_overload().routine_oid);
  write_text(format_routine_name(routine, context_), "(");
  const std::vector<const RoutineParameter*> parameters = routine.list_arguments();
  std::size_t written_count = 0;
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    if (call.arguments[index]->kind != ResolvedKind::default_argument) {
      write_text(written_count > 0 ? ", " : "",
                 parameters[index]->mode == ParameterMode::variadic ? "VARIADIC " : "",
                 written_count < index ? quote_identifier(parameters[index]->name) + " => " : "");
      write_expression(*call.arguments[index]);
      ++written_count;
    }
  }
  write_text(")");
}

bool is_routine_visible(const Routine& routine, const StatementContext& context) {
  return std::ranges::count(context.catalog->list_routines({{}, routine.name}, context.search_path),
                            routine.oid, &Routine::oid) > 0 &&
         std::ranges::count(context.functions->get_overloads(routine.name),
                            routine.definition->parameter_types,
                            &FunctionDefinition::parameter_types) == 0;
}

std::string format_routine_name(const Routine& routine, const StatementContext& context) {
  const std::string& schema_name = context.catalog->get_schema(routine.schema_oid).name;
  return (is_routine_visible(routine, context) ? "" : quote_identifier(schema_name) + ".") +
         quote_identifier(routine.name);
}

void ExpressionWriter::write_call(const ResolvedExpression& call) {
  const Routine* routine = context_.catalog->find_routine(call.get_overload().routine_oid);
  if (routine != nullptr && !routine->aggregate) {
    return write_routine_call(call);
  }
  if (routine == nullptr && try_write_keyword_call(call)) {
    return;
  }
  const FunctionDefinition& overload = call.get_overload();
  const CallDetails& details = *call.call;
  const bool is_ordered_set = routine == nullptr && is_ordered_set_aggregate(overload.name);
  if (routine != nullptr) {
    write_text(format_routine_name(*routine, context_));
  } else {
    const bool is_hidden =
        !context_.catalog
             ->list_routines({{}, overload.name}, yields_to_routines(overload)
                                                      ? context_.search_path
                                                      : list_schemas_before_builtins(context_))
             .empty();
    write_text(overload.name == "_pg_expandarray" ? "information_schema."
               : is_hidden                        ? "pg_catalog."
                                                  : "",
               quote_identifier(overload.name));
  }
  write_text("(", details.is_distinct ? "DISTINCT " : "",
             overload.kind == FunctionKind::aggregate && call.arguments.empty() ? "*" : "");
  write_list(std::span(call.arguments)
                 .first(call.arguments.size() - (is_ordered_set ? details.order_keys.size() : 0)));
  if (!details.order_keys.empty()) {
    write_text(is_ordered_set ? ") WITHIN GROUP (" : " ");
    write_sort_keys(details.order_keys);
  }
  if (details.filter != nullptr) {
    write_text(") FILTER (WHERE ");
    write_expression(*details.filter, Casts::hidden);
  }
  write_text(")");
  if (call.kind == ResolvedKind::window_call) {
    write_text(" OVER ");
    write_window_reference(call.index);
  }
}

void ExpressionWriter::write_value_function(const ResolvedExpression& function) {
  constexpr std::array keywords = {"CURRENT_DATE",   "CURRENT_TIMESTAMP", "LOCALTIME",
                                   "LOCALTIMESTAMP", "CURRENT_ROLE",      "CURRENT_USER",
                                   "USER",           "SESSION_USER",      "CURRENT_CATALOG",
                                   "CURRENT_SCHEMA"};
  write_text(keywords.at(function.index),
             function.type.typmod >= 0 ? fmt::format("({})", function.type.typmod) : "");
}

}  // namespace quorate::sql
