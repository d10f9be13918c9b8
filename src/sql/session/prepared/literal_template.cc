#include "sql/session/prepared/literal_template.h"

#include <algorithm>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include "sql/parser/nodes.h"
#include "sql/types/cast.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_text_size = std::size_t{32} << 10U;
// Longer numbers, and those with an exponent, could overflow numeric.
constexpr std::size_t max_number_size = 100;
// The markers in a shape are the bytes 1 to 7.
constexpr char string_marker = 7;

bool is_identifier_byte(char byte) {
  return absl::ascii_isalnum(byte) || byte == '_' || static_cast<unsigned char>(byte) >= 0x80;
}

bool starts_with_data_keyword(std::string_view text) {
  const std::size_t offset = std::min(text.find_first_not_of(" \t\r\n"), text.size());
  const std::string keyword = convert_to_lower_case(text.substr(offset, 6));
  return keyword == "select" || keyword == "insert" || keyword == "update" || keyword == "delete";
}

// Returns the offset after the closing quote, or npos. A doubled quote does not close.
std::size_t skip_quoted(std::string_view text, std::size_t offset) {
  const char quote = text[offset];
  while (offset < text.size() && text[offset] == quote) {
    offset = text.find(quote, offset + 1);
    if (offset == std::string_view::npos) {
      break;
    }
    ++offset;
  }
  return offset;
}

// Returns the offset after digits with an optional fraction, or npos if more of a token follows.
std::size_t skip_number(std::string_view text, std::size_t offset) {
  const auto skip_digits = [&] {
    while (offset < text.size() && is_digit(text[offset])) {
      ++offset;
    }
  };
  skip_digits();
  if (offset + 1 < text.size() && text[offset] == '.' && is_digit(text[offset + 1])) {
    ++offset;
    skip_digits();
  }
  const bool continues =
      offset < text.size() && (is_identifier_byte(text[offset]) || text[offset] == '.');
  return continues ? std::string_view::npos : offset;
}

// A guess; LiteralTemplate checks it against the parse tree.
bool expects_operand(std::string_view shape) {
  const std::size_t offset = shape.find_last_not_of(" \t\r\n");
  return std::string_view("=<>+-*/(,").find(shape[offset]) != std::string_view::npos;
}

void add_number(ScannedQuery& query, std::string_view text) {
  TypedValue number = parse_number_literal(text);
  const int type_index = number.type.is(types::int4) ? 0 : number.type.is(types::int8) ? 1 : 2;
  query.shape.push_back(static_cast<char>(1 + 2 * type_index + (text[0] == '-' ? 1 : 0)));
  query.literals.push_back({text, number.type, std::move(number.value)});
}

// The call of `SELECT f(...)` or `SELECT ... FROM f(...)`, or null. Other clauses could repeat the
// call, or have parameters of their own.
const PgQuery__FuncCall* find_only_call(const Node& statement) {
  if (statement.node_case != PG_QUERY__NODE__NODE_SELECT_STMT) {
    return nullptr;
  }
  const PgQuery__SelectStmt& select = *statement.select_stmt;
  if (is_present(select.where_clause) || is_present(select.having_clause) ||
      select.with_clause != nullptr ||
      select.n_group_clause + select.n_sort_clause + select.n_distinct_clause > 0) {
    return nullptr;
  }
  const Node* call = nullptr;
  if (select.n_from_clause == 0 && select.n_target_list == 1) {
    call = select.target_list[0]->res_target->val;
  } else if (select.n_from_clause == 1 &&
             select.from_clause[0]->node_case == PG_QUERY__NODE__NODE_RANGE_FUNCTION &&
             select.from_clause[0]->range_function->n_functions == 1) {
    call = get_list_items(*select.from_clause[0]->range_function->functions[0])[0];
  }
  return is_present(call) && call->node_case == PG_QUERY__NODE__NODE_FUNC_CALL ? call->func_call
                                                                               : nullptr;
}

// Collects the offsets of the constants for which a parameter of the same type is equivalent: those
// stored in a column, combined with one by an operator, or passed to a routine. Elsewhere a
// constant may name a column (ORDER BY 1), decide a result type, be compared as syntax (GROUP BY)
// or guide the planner (LIKE).
class ValueLiteralFinder {
 public:
  void visit_statement(const Node& statement) {
    if (statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) {
      visit_expression(statement.select_stmt->where_clause, false);
    } else if (statement.node_case == PG_QUERY__NODE__NODE_DELETE_STMT) {
      visit_expression(statement.delete_stmt->where_clause, false);
    } else if (statement.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT) {
      for (const Node* target : QUORATE_NODES(*statement.update_stmt, target_list)) {
        visit_expression(target->res_target->val, true);
      }
      visit_expression(statement.update_stmt->where_clause, false);
    } else if (statement.node_case == PG_QUERY__NODE__NODE_INSERT_STMT &&
               is_present(statement.insert_stmt->select_stmt)) {
      const PgQuery__SelectStmt& source = *statement.insert_stmt->select_stmt->select_stmt;
      for (const Node* row : QUORATE_NODES(source, values_lists)) {
        visit_expression(row, true);
      }
    }
  }

  void visit_arguments(const PgQuery__FuncCall& call) {
    for (const Node* argument : QUORATE_NODES(call, args)) {
      const bool is_named = argument->node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR;
      visit_expression(is_named ? argument->named_arg_expr->arg : argument, true);
    }
  }

  [[nodiscard]] bool is_value(std::ptrdiff_t offset) const { return offsets_.contains(offset); }

 private:
  static bool is_string(const Node& node) {
    return node.node_case == PG_QUERY__NODE__NODE_A_CONST &&
           node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL;
  }

  static bool is_column(const Node* node) {
    return is_present(node) && node->node_case == PG_QUERY__NODE__NODE_COLUMN_REF;
  }

  void visit_expression(const Node* node, bool accepts_constant) {
    switch (is_present(node) ? node->node_case : PG_QUERY__NODE__NODE__NOT_SET) {
      case PG_QUERY__NODE__NODE_A_CONST:
        if (accepts_constant) {
          offsets_.insert(node->a_const->location);
        }
        break;
      case PG_QUERY__NODE__NODE_TYPE_CAST:
        // Only 'value'::type. A modifier can change how the text is read, as for interval.
        if (const PgQuery__TypeCast& cast = *node->type_cast;
            is_string(*cast.arg) && cast.type_name->n_typmods == 0 &&
            cast.location > get_node_location(*cast.arg)) {
          visit_expression(cast.arg, accepts_constant);
        }
        break;
      case PG_QUERY__NODE__NODE_LIST:
        for (const Node* item : get_list_items(*node)) {
          visit_expression(item, accepts_constant);
        }
        break;
      case PG_QUERY__NODE__NODE_BOOL_EXPR:
        for (const Node* argument : QUORATE_NODES(*node->bool_expr, args)) {
          visit_expression(argument, false);
        }
        break;
      case PG_QUERY__NODE__NODE_A_EXPR:
        visit_operator(*node->a_expr);
        break;
      default:
        break;
    }
  }

  void visit_operator(const PgQuery__AExpr& operation) {
    const std::string_view name = get_string(*operation.name[operation.n_name - 1]);
    const bool is_plain = operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP &&
                          name.find_first_not_of("=<>+-*/|") == std::string_view::npos &&
                          !name.starts_with("->");
    if (is_plain || operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_IN ||
        operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN) {
      visit_expression(operation.lexpr, is_plain && is_column(operation.rexpr));
      visit_expression(operation.rexpr, is_column(operation.lexpr));
    }
  }

  absl::flat_hash_set<std::ptrdiff_t> offsets_;
};

std::string unquote_string(std::string_view literal) {
  std::string text;
  text.reserve(literal.size());
  for (std::size_t offset = 1; offset + 1 < literal.size();
       offset += literal[offset] == '\'' ? 2 : 1) {
    text.push_back(literal[offset]);
  }
  return text;
}

}  // namespace

bool scan_query(std::string_view text, ScannedQuery& query) {
  if (text.size() > max_text_size || !starts_with_data_keyword(text)) {
    return false;
  }
  query.shape.reserve(text.size());
  for (std::size_t offset = 0, end = 0; offset < text.size(); offset = end) {
    const char byte = text[offset];
    const char next_byte = offset + 1 < text.size() ? text[offset + 1] : ' ';
    end = offset + 1;
    if (is_digit(byte) || (byte == '-' && is_digit(next_byte) && expects_operand(query.shape))) {
      end = skip_number(text, offset + 1);
      if (end - offset > max_number_size || text[offset - 1] == '.') {
        return false;
      }
      add_number(query, text.substr(offset, end - offset));
      continue;
    }
    if (byte == '\'' || byte == '"') {
      end = skip_quoted(text, offset);
      if (end == std::string_view::npos || is_identifier_byte(text[offset - 1]) ||
          text[offset - 1] == '&') {
        return false;
      }
    } else if (is_identifier_byte(byte)) {
      while (end < text.size() && is_identifier_byte(text[end])) {
        ++end;
      }
    } else if (byte == '$' || byte <= string_marker || (byte == '-' && next_byte == '-') ||
               (byte == '/' && next_byte == '*')) {
      return false;
    }
    if (byte == '\'') {
      query.shape.push_back(string_marker);
      query.literals.push_back({text.substr(offset, end - offset), types::unknown});
    } else {
      query.shape.append(text.substr(offset, end - offset));
    }
  }
  return !query.literals.empty();
}

LiteralTemplate::LiteralTemplate(std::string_view query_text, const ScannedQuery& query,
                                 const Node& statement, std::ptrdiff_t text_offset) {
  ValueLiteralFinder finder;
  if (const PgQuery__FuncCall* call = find_only_call(statement)) {
    is_function_call = true;
    finder.visit_arguments(*call);
  } else {
    finder.visit_statement(statement);
  }
  const char* copied_end = query_text.data();
  for (const QueryLiteral& literal : query.literals) {
    if (!finder.is_value(text_offset + (literal.text.data() - query_text.data()))) {
      fixed_literals.emplace_back(literal.text);
      continue;
    }
    fixed_literals.emplace_back();
    type_hints.push_back(literal.type);
    text.append(copied_end, literal.text.data()).append(fmt::format("${}", type_hints.size()));
    copied_end = literal.text.data() + literal.text.size();
  }
  text.append(copied_end, query_text.data() + query_text.size());
}

bool LiteralTemplate::matches_query(const ScannedQuery& query) const {
  return !type_hints.empty() && std::ranges::equal(fixed_literals, query.literals,
                                                   [](const std::optional<std::string>& fixed,
                                                      const QueryLiteral& literal) {
                                                     return !fixed || *fixed == literal.text;
                                                   });
}

std::vector<Value> LiteralTemplate::extract_parameters(const ScannedQuery& query,
                                                       std::span<const Type> literal_input_types,
                                                       const EvaluationContext& context) const {
  std::vector<Value> parameters;
  parameters.reserve(type_hints.size());
  for (std::size_t index = 0; index < fixed_literals.size(); ++index) {
    const QueryLiteral& literal = query.literals[index];
    if (!fixed_literals[index]) {
      parameters.push_back(literal.type.is(types::unknown)
                               ? parse_text_value(unquote_string(literal.text),
                                                  literal_input_types[parameters.size()], context)
                               : literal.value);
    }
  }
  return parameters;
}

}  // namespace quorate::sql
