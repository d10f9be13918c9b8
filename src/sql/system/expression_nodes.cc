#include "sql/system/expression_nodes.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "common/codec.h"
#include "sql/catalog/domain.h"
#include "sql/definitions/definition_site.h"
#include "sql/definitions/definition_text.h"
#include "sql/definitions/sql_printer.h"
#include "sql/definitions/stored_definition.h"
#include "sql/system/partition_tables.h"

namespace quorate::sql {
namespace {

// The text of an earlier release, such as an untyped literal, can have another meaning for each
// type.
std::string encode_node(const StoredDefinition& definition, std::optional<Type> target_type) {
  return encode(target_type, definition);
}

std::optional<std::string> format_own_definition(const Relation& relation, std::string_view node,
                                                 StatementContext& context, bool is_pretty) {
  if (relation.parent_oid != 0 && node == encode(relation.oid)) {
    return format_partition_bound(relation, context);
  }
  std::optional<std::string> text;
  visit_definitions(relation, [&](const StoredDefinition& candidate, const DefinitionSite& site) {
    if (text || site.kind == DefinitionSite::Kind::view ||
        encode_node(candidate, site.target_type) != node) {
      return;
    }
    text = site.kind == DefinitionSite::Kind::policy
               ? print_policy_condition(*load_query(candidate, context), context,
                                        is_pretty ? SqlStyle::pretty : SqlStyle::parenthesized)
               : format_expression(relation, candidate, site.target_type, context, is_pretty);
  });
  return text;
}

std::optional<std::string> format_any_definition(std::string_view node, Oid relation_oid,
                                                 StatementContext& context, bool is_pretty) {
  // pg_dump passes pg_type for the default of a domain.
  if (const Relation* relation = context.catalog->find_relation(relation_oid);
      relation != nullptr && relation->kind != RelationKind::virtual_table) {
    return format_own_definition(*relation, node, context, is_pretty);
  }
  for (const auto& [oid, domain] : context.catalog->get_domains()) {
    if (!domain->default_expression.empty() &&
        encode_node(domain->default_expression, domain->base_type) == node) {
      return format_expression({}, domain->default_expression, {}, context, is_pretty);
    }
    for (const Constraint& check : domain->constraints) {
      if (encode_node(check.check_expression, types::boolean) == node) {
        return format_expression(domain->make_value_relation(), check.check_expression,
                                 types::boolean, context, is_pretty);
      }
    }
  }
  for (const auto& [oid, relation] : context.catalog->get_relations()) {
    context.check_interrupts();
    if (auto text = format_own_definition(*relation, node, context, is_pretty)) {
      return text;
    }
  }
  return std::nullopt;
}

}  // namespace

Value make_node_tree(const StoredDefinition& definition, Type target_type) {
  return definition.empty()
             ? Value()
             : Value::from_string(absl::Base64Escape(encode_node(definition, target_type)));
}

Value make_node_tree(std::span<const IndexKey> keys) {
  std::vector<std::string> parts;
  for (const IndexKey& key : keys) {
    if (!key.column) {
      parts.push_back(absl::Base64Escape(encode_node(key.expression, std::nullopt)));
    }
  }
  return parts.empty() ? Value() : Value::from_string(absl::StrJoin(parts, ","));
}

Value make_bound_node_tree(const Relation& table) {
  return table.parent_oid != 0 ? Value::from_string(absl::Base64Escape(encode(table.oid)))
                               : Value();
}

Value format_node_tree(std::string_view node_tree, Oid relation_oid, StatementContext& context,
                       bool is_pretty) {
  std::vector<std::string> parts = absl::StrSplit(std::string(node_tree), ',');
  for (std::string& part : parts) {
    std::string node;
    const std::optional<std::string> text =
        absl::Base64Unescape(part, &node)
            ? format_any_definition(node, relation_oid, context, is_pretty)
            : std::nullopt;
    if (!text) {
      return {};
    }
    part = *text;
  }
  return Value::from_string(absl::StrJoin(parts, ", "));
}

}  // namespace quorate::sql
