#include "sql/planner/definition_text.h"

#include <algorithm>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include "sql/parser/parser.h"
#include "sql/planner/definition_rewriter.h"
#include "sql/planner/syntax_tree.h"
#include "sql/table/row_codec.h"
#include "sql/types/cast.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

// Captures the text before a reference, and its OID.
const LazyRE2 regclass_pattern = {R"((?s)(.*?)'(\d+)'::regclass)"};

// Qualified only if the search path does not find it.
std::string format_visible_name(Oid oid, const StatementContext& context) {
  return format_value(Value::from_integer(oid), types::regclass, *context.evaluation);
}

std::string format_foreign_key(const Relation& table, const Constraint& constraint,
                               const StatementContext& context) {
  const Relation& parent = context.catalog->get_relation(constraint.referenced_table_oid);
  std::string text = fmt::format("FOREIGN KEY ({}) REFERENCES {}({}){}",
                                 quote_column_names(table, constraint.columns),
                                 format_visible_name(parent.oid, context),
                                 quote_column_names(parent, constraint.referenced_columns),
                                 constraint.is_match_full ? " MATCH FULL" : "");
  if (constraint.update_action != ReferentialAction::no_action) {
    text += fmt::format(" ON UPDATE {}", get_action_keywords(constraint.update_action));
  }
  if (constraint.delete_action != ReferentialAction::no_action) {
    text += fmt::format(" ON DELETE {}", get_action_keywords(constraint.delete_action));
  }
  text += constraint.is_deferrable ? " DEFERRABLE" : "";
  text += constraint.is_initially_deferred ? " INITIALLY DEFERRED" : "";
  return text;
}

// The deparser prints these in lower case, but ORMs recognize them only in PostgreSQL's upper case.
std::string capitalize_value_functions(std::string_view text) {
  static const RE2 token_pattern(R"((?s)('[^']*'|"[^"]*"|[\w$]+|[^'"\w$]+))");
  static const RE2 name_pattern(
      "current_(catalog|date|role|time|timestamp|user)|localtime(stamp)?|session_user");
  re2::StringPiece remaining(text.data(), text.size());
  std::string result;
  for (std::string token; RE2::Consume(&remaining, token_pattern, &token); result += token) {
    if (RE2::FullMatch(token, name_pattern)) {
      absl::AsciiStrToUpper(&token);
    }
  }
  return result.append(remaining.data(), remaining.size());
}

// ORMs recognize a number with an exponent or a cast only in PostgreSQL's form. Returns nullopt for
// any other expression.
std::optional<std::string> format_number_default(const std::string& text,
                                                 const StatementContext& context) {
  static const RE2 exponent_pattern(R"(-?[\d.]+[eE][+-]?\d+)");
  static const RE2 cast_pattern(R"(([\d.]+)(::[a-z][a-z\d ]*(?:\([\d, ]+\))?))");
  if (RE2::FullMatch(text, exponent_pattern)) {
    const TypedValue number = parse_number_literal(text);
    return fmt::format("'{}'::numeric",
                       format_value(number.value, number.type, *context.evaluation));
  }
  std::string number;
  std::string cast;
  return RE2::FullMatch(text, cast_pattern, &number, &cast)
             ? std::optional(fmt::format("({}){}", number, cast))
             : std::nullopt;
}

}  // namespace

std::vector<Oid> list_mentioned_relations(std::string_view stored_text) {
  re2::StringPiece remaining(stored_text.data(), stored_text.size());
  std::vector<Oid> oids;
  for (Oid oid = 0; RE2::Consume(&remaining, *regclass_pattern, nullptr, &oid);) {
    oids.push_back(oid);
  }
  return oids;
}

std::string quote_relation_name(const Catalog& catalog, const Relation& relation) {
  return quote_identifier(catalog.get_schema(relation.schema_oid).name) + "." +
         quote_identifier(relation.name);
}

std::string quote_column_names(const Relation& table, std::span<const ColumnIndex> columns) {
  std::vector<std::string> names;
  for (const ColumnIndex column : columns) {
    names.push_back(quote_identifier(table.columns[column].name));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string wrap_view_query(std::string_view query, const Relation& view) {
  const std::string names = quote_column_names(view, list_all_columns(view));
  return fmt::format("SELECT {} FROM ({}) source({})", names, query, names);
}

std::string format_literal_type(Type type, const StatementContext& context) {
  // "character" alone would mean a length of 1.
  std::string name = format_type(get_literal_input_type(type), context.evaluation->catalog);
  RE2::Replace(&name, R"(^character(\[\]|)$)", R"(bpchar\1)");
  return name;
}

std::string get_typed_default(const Relation& table, const Column& column,
                              StatementContext& context) {
  static const RE2 literal_pattern("(E?)'((?:[^']|'')*)'(::[a-z ]+)?");
  if (std::optional<std::string> text = format_number_default(column.default_expression, context)) {
    return std::move(*text);
  }
  std::string escape_prefix;
  std::string literal;
  std::string cast;
  if (!RE2::FullMatch(column.default_expression, literal_pattern, &escape_prefix, &literal,
                      &cast)) {
    return column.default_expression;
  }
  // An earlier release may have stored the name without its schema.
  if (column.type.is(types::regclass) && cast == "::regclass") {
    if (const auto bound = try_bind_definition({&table, column.default_expression}, context);
        bound != nullptr && bound->results[0].expression->is_constant()) {
      return format_stored_regclass(
          static_cast<Oid>(bound->results[0].expression->value.get_integer()));
    }
  }
  // Clients parse these texts, and expect PostgreSQL's form. The deparser escapes only backslashes.
  if (!escape_prefix.empty()) {
    absl::StrReplaceAll({{R"(\\)", R"(\)"}}, &literal);
  }
  const EvaluationContext& evaluation = *context.evaluation;
  if (column.type.is(types::interval) && evaluation.settings.prints_iso_intervals &&
      (cast.empty() || cast == "::interval")) {
    const Type type = cast.empty() ? column.type : types::interval;
    literal = format_value(parse_text_value(literal, type, evaluation), type, evaluation);
  }
  return fmt::format("'{}'{}", literal,
                     cast.empty() ? "::" + format_literal_type(column.type, context) : cast);
}

std::string format_expression(std::string_view stored_text, const StatementContext& context,
                              bool is_pretty) {
  std::string compact_text;
  if (is_pretty && !stored_text.empty()) {
    compact_text = SyntaxTree(*parse_expression(stored_text).node).print_compact_text();
    stored_text = compact_text;
  }
  re2::StringPiece remaining(stored_text.data(), stored_text.size());
  std::string text;
  std::string prefix;
  Oid oid = 0;
  while (RE2::Consume(&remaining, *regclass_pattern, &prefix, &oid)) {
    text += fmt::format("{}{}::regclass", prefix, quote_literal(format_visible_name(oid, context)));
  }
  return capitalize_value_functions(text.append(remaining.data(), remaining.size()));
}

std::string format_index_key(const Relation& table, const IndexKey& key,
                             const StatementContext& context, bool is_pretty) {
  static const RE2 call_pattern(R"([a-z_0-9]+\([^:]*\))");
  if (key.column) {
    return quote_identifier(table.columns[*key.column].name);
  }
  const std::string text = format_expression(key.expression, context, is_pretty);
  return RE2::FullMatch(key.expression, call_pattern) ? text : fmt::format("({})", text);
}

std::string format_index_definition(const Relation& table, const Index& index,
                                    const StatementContext& context, bool is_pretty) {
  std::vector<std::string> keys;
  for (const IndexKey& key : index.keys) {
    const std::string_view nulls_order = key.order.nulls_first ? " NULLS FIRST" : " NULLS LAST";
    keys.push_back(
        fmt::format("{}{}{}", format_index_key(table, key, context, is_pretty),
                    key.order.is_descending ? " DESC" : "",
                    key.order.nulls_first != key.order.is_descending ? nulls_order : ""));
  }
  return fmt::format("CREATE {}INDEX {} ON {} USING btree ({}){}{}{}",
                     index.is_unique ? "UNIQUE " : "", quote_identifier(index.name),
                     is_pretty ? format_visible_name(table.oid, context)
                               : quote_relation_name(*context.catalog, table),
                     fmt::join(keys, ", "), index.has_distinct_nulls ? "" : " NULLS NOT DISTINCT",
                     index.predicate.empty() ? "" : " WHERE ",
                     format_expression(index.predicate, context, is_pretty));
}

std::string format_constraint_definition(const Relation& table, const Constraint& constraint,
                                         const StatementContext& context, bool is_pretty) {
  const std::string_view suffix = constraint.is_validated ? "" : " NOT VALID";
  switch (constraint.kind) {
    case ConstraintKind::primary_key:
      return fmt::format("PRIMARY KEY ({})", quote_column_names(table, constraint.columns));
    case ConstraintKind::unique:
      return fmt::format(
          "UNIQUE {}({})",
          table.find_index(constraint.index_oid)->has_distinct_nulls ? "" : "NULLS NOT DISTINCT ",
          quote_column_names(table, constraint.columns));
    case ConstraintKind::foreign_key:
      return fmt::format("{}{}", format_foreign_key(table, constraint, context), suffix);
    default:
      return fmt::format("CHECK ({}){}",
                         format_expression(constraint.check_expression, context, is_pretty),
                         suffix);
  }
}

std::string format_view_definition(const Relation& view, StatementContext& context) {
  return fmt::format(" {};", format_expression(make_portable_view_query(view, context), context));
}

std::string_view get_action_keywords(ReferentialAction action) {
  constexpr std::string_view keywords[] = {"NO ACTION", "RESTRICT", "CASCADE", "SET NULL",
                                           "SET DEFAULT"};
  return keywords[static_cast<std::size_t>(action)];
}

}  // namespace quorate::sql
