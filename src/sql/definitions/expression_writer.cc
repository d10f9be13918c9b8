#include "sql/definitions/expression_writer.h"

#include <algorithm>
#include <array>

#include <absl/strings/str_replace.h>

#include "common/assert.h"
#include "sql/analysis/statement_limits.h"
#include "sql/catalog/catalog.h"
#include "sql/definitions/parentheses.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

class TableExpressionWriter final : public ExpressionWriter {
 public:
  TableExpressionWriter(const Relation& table, StatementContext& context, SqlStyle style,
                        bool names_rows = false)
      : ExpressionWriter(context, style), table_(table), names_rows_(names_rows) {}

 private:
  [[nodiscard]] std::optional<std::string> find_reference(
      const ResolvedExpression& expression) const override {
    const std::string prefix = !names_rows_                        ? ""
                               : expression.range == old_row_range ? "old."
                                                                   : "new.";
    switch (expression.kind) {
      case ResolvedKind::column:
        // The relation of a domain's check has no other kind of expression.
        return table_.kind == RelationKind::composite_type
                   ? "VALUE"
                   : prefix + quote_identifier(table_.columns[expression.index].name);
      case ResolvedKind::whole_row:
        return names_rows_ ? prefix + "*" : quote_identifier(table_.name) + ".*";
      case ResolvedKind::table_oid:
        return prefix + "tableoid";
      default:
        return std::nullopt;
    }
  }
  void write_subquery_body(const ResolvedQuery& /*query*/) override {
    QUORATE_UNREACHABLE("an expression of table {} has a subquery", table_.oid);
  }
  void write_window_reference(std::size_t /*window_index*/) override {
    QUORATE_UNREACHABLE("an expression of table {} has a window", table_.oid);
  }

  const Relation& table_;
  bool names_rows_;
};

// An array constructor takes such a value for a subarray only in a routine, or below cluster
// version 5. With a cast to the base type, its text has that meaning everywhere.
bool is_array_domain(Type type) {
  return is_domain_type(type) && is_array_type(type);
}

}  // namespace

std::string print_expression(const ResolvedExpression& expression, const Relation& table,
                             StatementContext& context, SqlStyle style) {
  TableExpressionWriter writer(table, context, style);
  writer.write_expression(expression, ExpressionWriter::Casts::hidden);
  return writer.take_output();
}

std::string print_trigger_condition(const ResolvedExpression& condition, const Relation& table,
                                    StatementContext& context, SqlStyle style) {
  TableExpressionWriter writer(table, context, style, /*names_rows=*/true);
  writer.write_expression(condition, ExpressionWriter::Casts::hidden);
  return writer.take_output();
}

bool is_printed_as_call(const ResolvedExpression& expression) {
  switch (expression.kind) {
    case ResolvedKind::function_call:
      return expression.notation != Notation::keywords ||
             (expression.get_overload().name != "timezone" &&
              expression.get_overload().name != "overlaps");
    case ResolvedKind::set_call:
    case ResolvedKind::value_function:
    case ResolvedKind::null_if:
    case ResolvedKind::coalesce:
    case ResolvedKind::greatest:
    case ResolvedKind::least:
      return true;
    default:
      return false;
  }
}

ExpressionWriter::ExpressionWriter(StatementContext& context, SqlStyle style)
    : context_(context),
      style_(style),
      search_path_(context, style == SqlStyle::portable
                                ? IdentityChange{.search_path = SearchPath()}
                                : IdentityChange{}),
      default_settings_(context.evaluation->uses_default_settings,
                        style == SqlStyle::portable || context.evaluation->uses_default_settings) {}

void ExpressionWriter::start_line(int offset) {
  // Deeper levels are not indented further, which keeps the size of the text linear.
  constexpr int max_indent = 80;
  output_.erase(output_.find_last_not_of(' ') + 1);
  output_.append("\n").append(std::clamp(indent_ + offset, 0, max_indent), ' ');
}

void ExpressionWriter::write_enclosed(bool is_enclosed, absl::FunctionRef<void()> write_content) {
  write_text(is_enclosed ? "(" : "");
  write_content();
  write_text(is_enclosed ? ")" : "");
}

void ExpressionWriter::write_list(std::span<const ResolvedPtr> expressions, Casts casts) {
  write_separated(expressions,
                  [&](const ResolvedPtr& element) { write_expression(*element, casts); });
}

void ExpressionWriter::write_field(const ResolvedExpression& expression, Casts casts) {
  write_expression(expression, casts);
  write_text(expression.kind == ResolvedKind::whole_row ? "::" + format_type_name(expression.type)
                                                        : "");
}

void ExpressionWriter::write_key(const ResolvedExpression& key) {
  if (key.is_constant()) {
    // A bare number would be the position of a result column.
    write_literal(key);
    return write_text("::", format_type_name(key.type));
  }
  write_enclosed(!find_reference(key) && (style_ == SqlStyle::pretty || is_function_node(key)),
                 [&] { write_expression(key); });
}

void ExpressionWriter::write_key_order(KeyOrder order) {
  write_text(order.is_descending ? " DESC" : "");
  if (order.nulls_first != order.is_descending) {
    write_text(order.nulls_first ? " NULLS FIRST" : " NULLS LAST");
  }
}

void ExpressionWriter::write_sort_keys(const std::vector<ResolvedSortKey>& keys) {
  write_text("ORDER BY ");
  write_separated(keys, [&](const ResolvedSortKey& key) {
    write_key(*key.value);
    write_key_order(key.order);
  });
}

std::string ExpressionWriter::format_type_name(Type type) const {
  // "character" alone would mean a length of 1.
  std::string name = format_type(type, context_.evaluation->catalog);
  if (name == "bit" || name == "bit[]") {
    return "\"bit\"" + name.substr(3);
  }
  return name == "character" ? "bpchar" : name == "character[]" ? "bpchar[]" : name;
}

void ExpressionWriter::write_expression(const ResolvedExpression& expression, Casts casts) {
  check_stack_space();
  context_.check_interrupts();
  if (const std::optional<std::string> reference = find_reference(expression)) {
    return write_text(*reference);
  }
  const auto write_arguments = [&](std::string_view opening, std::string_view closing = ")") {
    write_text(opening);
    write_list(expression.arguments);
    write_text(closing);
  };
  switch (expression.kind) {
    case ResolvedKind::constant:
      if (!write_literal(expression)) {
        write_text("::", format_type_name(expression.type));
      }
      return;
    case ResolvedKind::cast:
      return write_cast(expression, casts);
    case ResolvedKind::function_call:
    case ResolvedKind::set_call:
    case ResolvedKind::aggregate_call:
    case ResolvedKind::window_call:
      return write_call(expression);
    case ResolvedKind::value_function:
      return write_value_function(expression);
    case ResolvedKind::grouping_call:
      return write_arguments("GROUPING(");
    case ResolvedKind::null_if:
      return write_arguments("NULLIF(");
    case ResolvedKind::coalesce:
      return write_arguments("COALESCE(");
    case ResolvedKind::greatest:
      return write_arguments("GREATEST(");
    case ResolvedKind::least:
      return write_arguments("LEAST(");
    case ResolvedKind::array_constructor:
      write_text("ARRAY[");
      write_separated(expression.arguments, [&](const ResolvedPtr& element) {
        write_expression(
            is_array_domain(element->type)
                ? *make_resolved(ResolvedKind::cast, element->type.get_base_type(), {element})
                : *element);
      });
      return write_text(expression.arguments.empty() ? "]::" + format_type_name(expression.type)
                                                     : "]");
    case ResolvedKind::searched_case:
    case ResolvedKind::simple_case:
      return write_case(expression);
    case ResolvedKind::row_constructor:
      write_text("ROW(");
      write_separated(expression.arguments, [&](const ResolvedPtr& field) { write_field(*field); });
      return write_text(")");
    case ResolvedKind::row_comparison:
      write_text("(ROW(");
      write_compared_fields(expression.arguments, 0);
      write_text(") ", expression.arguments[0]->get_overload().name, " ROW(");
      write_compared_fields(expression.arguments, 1);
      return write_text("))");
    case ResolvedKind::field_selection:
    case ResolvedKind::subscript:
    case ResolvedKind::slice:
      return write_indirection(expression);
    case ResolvedKind::subquery:
      return write_subquery(expression);
    default:
      return write_enclosed(style_ != SqlStyle::pretty, [&] { write_operation(expression); });
  }
}

void ExpressionWriter::write_operand(const ResolvedExpression& parent, std::size_t position,
                                     Casts casts) {
  const ResolvedExpression& operand = *parent.arguments[position];
  write_enclosed(style_ == SqlStyle::pretty && needs_parentheses(operand, parent),
                 [&] { write_expression(operand, casts); });
}

void ExpressionWriter::write_operation(const ResolvedExpression& operation) {
  constexpr std::array test_names = {"NULL",  "NOT NULL",  "TRUE",    "NOT TRUE",
                                     "FALSE", "NOT FALSE", "UNKNOWN", "NOT UNKNOWN"};
  const auto write_operands = [&](std::string_view name, Casts casts) {
    for (std::size_t position = 0; position < operation.arguments.size(); ++position) {
      if (position > 0 || operation.arguments.size() == 1) {
        write_text(position > 0 ? " " : "", name, " ");
      }
      write_operand(operation, position, casts);
    }
  };
  switch (operation.kind) {
    case ResolvedKind::operator_call:
      return write_operands(operation.get_overload().name, Casts::shown);
    case ResolvedKind::is_distinct:
      return write_operands("IS DISTINCT FROM", Casts::shown);
    case ResolvedKind::logical_and:
      return write_operands("AND", Casts::hidden);
    case ResolvedKind::logical_or:
      return write_operands("OR", Casts::hidden);
    case ResolvedKind::logical_not:
      return write_operands("NOT", Casts::hidden);
    case ResolvedKind::value_test:
      write_operand(operation, 0);
      return write_text(" IS ", test_names.at(operation.index));
    case ResolvedKind::collation:
      write_operand(operation, 0);
      return write_text(" COLLATE ", quote_identifier(operation.value.get_string()));
    case ResolvedKind::any_element:
    case ResolvedKind::all_elements:
      return write_array_comparison(operation);
    default:
      QUORATE_UNREACHABLE("a stored tree has a node of kind {} that has no text",
                          static_cast<int>(operation.kind));
  }
}

void ExpressionWriter::write_array_comparison(const ResolvedExpression& comparison) {
  const ResolvedExpression& array = *comparison.arguments[1];
  write_operand(comparison, 0);
  write_text(" ", comparison.get_overload().name,
             comparison.kind == ResolvedKind::any_element ? " ANY (" : " ALL (");
  write_operand(comparison, 1);
  // Without the cast, the operand would be compared with the rows of the subquery.
  if (array.query != nullptr && array.get_variant<SubqueryForm>() == SubqueryForm::scalar) {
    write_text("::", format_type_name(array.type));
  }
  write_text(")");
}

bool ExpressionWriter::write_literal(const ResolvedExpression& constant) {
  const Type type = constant.type;
  if (constant.value.is_null()) {
    write_text("NULL");
    return type.is(types::unknown);
  }
  if (type.is(types::boolean)) {
    write_text(constant.value.get_bool() ? "true" : "false");
    return true;
  }
  const bool prints_oid = style_ == SqlStyle::portable && type.is(types::regclass);
  const std::string text =
      format_value(constant.value, prints_oid ? types::oid : type, *context_.evaluation);
  const bool is_number =
      (type.is(types::int4) || (type.is(types::numeric) && text.find('.') != std::string::npos)) &&
      is_digit(text[0]);
  write_text(is_number ? text : "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'");
  return is_number || type.is(types::unknown);
}

void ExpressionWriter::write_cast(const ResolvedExpression& cast, Casts casts) {
  const ResolvedExpression& operand = *cast.arguments[0];
  if (cast.is_implicit_cast() && casts == Casts::hidden) {
    return write_operand(cast, 0, Casts::hidden);
  }
  // PostgreSQL omits the literal's type even for an interval, which is then read with the modifier.
  const Type literal_type =
      style_ == SqlStyle::portable ? get_literal_input_type(cast.type) : cast.type.drop_typmod();
  if (operand.is_constant() && operand.type == literal_type) {
    write_literal(operand);
  } else {
    write_enclosed(style_ != SqlStyle::pretty && !operand.type.is(types::unknown),
                   [&] { write_operand(cast, 0, Casts::hidden); });
  }
  write_text("::", format_type_name(cast.type));
}

void ExpressionWriter::write_case(const ResolvedExpression& expression) {
  constexpr int branch_indent = 4;
  const ResolvedList& arguments = expression.arguments;
  const bool is_simple = expression.kind == ResolvedKind::simple_case;
  start_line();
  write_text("CASE ");
  indent_ += branch_indent;
  if (is_simple) {
    write_expression(*arguments[0]);
  }
  for (std::size_t index = is_simple ? 1 : 0; index + 1 < arguments.size(); index += 2) {
    start_line();
    write_text("WHEN ");
    write_expression(is_simple ? *arguments[index]->arguments[1] : *arguments[index],
                     Casts::hidden);
    write_text(" THEN ");
    write_expression(*arguments[index + 1]);
  }
  start_line();
  write_text("ELSE ");
  write_expression(*arguments.back());
  indent_ -= branch_indent;
  start_line();
  write_text("END");
}

void ExpressionWriter::write_indirection(const ResolvedExpression& expression) {
  const ResolvedExpression& base = *expression.arguments[0];
  const bool is_field = expression.kind == ResolvedKind::field_selection;
  const bool continues_path =
      base.kind == ResolvedKind::field_selection ||
      (base.kind == ResolvedKind::subscript && (is_field || base.type.is(types::jsonb))) ||
      (base.kind == ResolvedKind::column && !is_field);
  write_enclosed(!continues_path, [&] { write_expression(base); });
  if (is_field) {
    return write_text(".",
                      quote_identifier(expression.relation_oid == 0
                                           ? expression.value.get_string()
                                           : context_.catalog->get_relation(expression.relation_oid)
                                                 .columns[expression.index]
                                                 .name));
  }
  for (std::size_t position = 1; position < expression.arguments.size(); ++position) {
    const bool is_upper_bound = expression.kind == ResolvedKind::slice && position % 2 == 0;
    write_text(position == 1 ? "[" : is_upper_bound ? ":" : "][");
    if ((expression.index & (1U << (position - 1))) == 0) {
      write_expression(*expression.arguments[position], Casts::hidden);
    }
  }
  write_text("]");
}

void ExpressionWriter::write_compared_fields(const ResolvedList& comparisons, std::size_t side) {
  write_separated(comparisons, [&](const ResolvedPtr& comparison) {
    write_field(*comparison->arguments[side]);
  });
}

void ExpressionWriter::write_subquery(const ResolvedExpression& subquery) {
  const auto form = subquery.get_variant<SubqueryForm>();
  const bool is_condition = form != SubqueryForm::scalar && form != SubqueryForm::array;
  write_text(is_condition ? "(" : "", form == SubqueryForm::exists  ? "EXISTS "
                                      : form == SubqueryForm::array ? "ARRAY"
                                                                    : "");
  if (const ResolvedList& comparisons = subquery.arguments; !comparisons.empty()) {
    if (comparisons.size() == 1 && form != SubqueryForm::row_comparison &&
        comparisons[0]->arguments[0]->kind != ResolvedKind::row_constructor) {
      write_operand(*comparisons[0], 0);
    } else {
      write_text(comparisons.size() == 1 ? "ROW(" : "(");
      write_compared_fields(comparisons, 0);
      write_text(")");
    }
    const std::string& name = comparisons[0]->get_overload().name;
    write_text(" ",
               form == SubqueryForm::all              ? name + " ALL"
               : form == SubqueryForm::row_comparison ? name
               : name == "="                          ? "IN"
                                                      : name + " ANY",
               " ");
  }
  const bool casts_subarrays =
      form == SubqueryForm::array && is_array_domain(subquery.query->targets[0].value->type);
  if (casts_subarrays) {
    write_text("(SELECT subarrays.subarray::", format_type_name(subquery.type), " FROM ");
  }
  write_enclosed(true, [&] { write_subquery_body(*subquery.query); });
  write_text(casts_subarrays ? " subarrays(subarray))" : "");
  write_text(is_condition ? ")" : "");
}

}  // namespace quorate::sql
