#include "sql/planner/bound_definition.h"

#include "sql/planner/binder.h"
#include "sql/planner/definition_text.h"
#include "sql/planner/join_alias_repair.h"

namespace quorate::sql {
namespace {

void bind_tree(BoundDefinition& bound, std::optional<Type> target_type, StatementContext& context) {
  PlanBody body;
  Binder binder(context, {.allows_parameters = false}, body, &bound.bindings);
  Node& root = bound.tree.get_root();
  if (bound.relation.kind == RelationKind::view) {
    bound.results = binder.bind_view_query(bound.relation, *root.select_stmt).columns;
  } else {
    bound.results = {{.expression = binder.bind_standalone(
                          root, {.table = &bound.relation, .target_type = target_type})}};
  }
  visit_all_messages(root.base, [&](ProtobufCMessage& message) {
    if (const auto* name =
            cast_message<PgQuery__TypeName>(message, pg_query__type_name__descriptor)) {
      const Type type = get_scalar_type(resolve_type_name(*name, context));
      if (is_enum_type(type)) {
        bound.enum_types.emplace(name, context.catalog->find_enum(type.oid));
      }
    }
  });
}

// PostgreSQL has operators for operands of different types of one family, so it stores no cast.
bool are_in_one_family(Type left, Type right) {
  const auto is_float = [](Type type) { return type.is(types::float4) || type.is(types::float8); };
  const auto is_instant = [](Type type) {
    return type.is(types::date) || type.is(types::timestamp) || type.is(types::timestamptz);
  };
  return (is_integer_type(left) && is_integer_type(right)) || (is_float(left) && is_float(right)) ||
         (is_instant(left) && is_instant(right));
}

void remove_unstored_casts(BoundDefinition& bound) {
  auto& casts = bound.bindings.implicit_casts;
  const auto remove_operand_cast = [&](const Node* operand) {
    const auto cast = casts.find(operand);
    if (cast != casts.end() &&
        are_in_one_family(cast->second.source_type, cast->second.target_type)) {
      casts.erase(cast);
    }
  };
  visit_all_nodes(bound.tree.get_root(), [&](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
      casts.erase(node.type_cast->arg);
    } else if (node.node_case == PG_QUERY__NODE__NODE_A_EXPR) {
      remove_operand_cast(node.a_expr->lexpr);
      remove_operand_cast(node.a_expr->rexpr);
      std::ranges::for_each(get_list_items(*node.a_expr->rexpr), remove_operand_cast);
    }
  });
  std::erase_if(casts, [](const auto& entry) {
    const TypeCategory category = get_type_category(get_scalar_type(entry.second.target_type));
    return category == TypeCategory::pseudo || category == TypeCategory::unknown;
  });
}

}  // namespace

bool is_definition_error(const SqlError& error) {
  const std::string error_class(format_sqlstate(error.sqlstate), 0, 2);
  return error_class == "42" || error_class == "22" || error_class == "3F" || error_class == "0A";
}

std::unique_ptr<BoundDefinition> try_bind_definition(const StoredDefinition& definition,
                                                     StatementContext& context) {
  const Relation& relation = *definition.relation;
  if (relation.kind != RelationKind::view) {
    return try_bind_definition(relation, *parse_expression(definition.text).node,
                               definition.target_type, context);
  }
  const std::optional<std::string> query = repair_join_aliases(relation, definition.text, context);
  return query ? try_bind_definition(relation, *parse_statements(*query).at(0).node,
                                     definition.target_type, context)
               : nullptr;
}

std::unique_ptr<BoundDefinition> try_bind_definition(const Relation& relation, const Node& root,
                                                     std::optional<Type> target_type,
                                                     StatementContext& context) {
  auto bound = std::make_unique<BoundDefinition>(relation, root);
  try {
    bind_tree(*bound, target_type, context);
  } catch (const SqlError& error) {
    if (!is_definition_error(error)) {
      throw;
    }
    return nullptr;
  }
  return bound;
}

std::set<Oid> list_required_oids(const StoredDefinition& definition, StatementContext& context) {
  const std::unique_ptr<BoundDefinition> bound = try_bind_definition(definition, context);
  if (bound == nullptr) {
    const std::vector<Oid> mentioned_oids = list_mentioned_relations(definition.text);
    return {mentioned_oids.begin(), mentioned_oids.end()};
  }
  std::set<Oid> oids = bound->bindings.grouping_index_oids;
  for (const auto& [name, enumeration] : bound->enum_types) {
    oids.insert(enumeration->oid);
  }
  for (const auto& [location, literal] : bound->bindings.catalog_literals) {
    if (!is_object_name_type(literal->type)) {
      continue;
    }
    for (const Value& value : is_array_type(literal->type) ? literal->value.get_elements()
                                                           : std::span(&literal->value, 1)) {
      if (!value.is_null()) {
        const auto oid = static_cast<Oid>(value.get_integer());
        oids.insert(get_scalar_type(literal->type).is(types::regtype) ? get_scalar_type({oid}).oid
                                                                      : oid);
      }
    }
  }
  return oids;
}

std::string make_casts_explicit(const StoredDefinition& definition, StatementContext& context) {
  const std::unique_ptr<BoundDefinition> bound = try_bind_definition(definition, context);
  if (bound == nullptr) {
    return std::string(definition.text);
  }
  remove_unstored_casts(*bound);
  const ScopedAssignment qualified_names(context.search_path, {});
  visit_all_nodes(bound->tree.get_root(), [&](Node& node) {
    const auto found = bound->bindings.implicit_casts.find(&node);
    if (found != bound->bindings.implicit_casts.end()) {
      Node& cast = *bound->tree.make_expression(
          "0::" + format_literal_type(found->second.target_type, context));
      *cast.type_cast->arg = node;
      node = cast;
    }
  });
  return bound->tree.print_text();
}

bool are_definitions_equal(const StoredDefinition& left, const StoredDefinition& right,
                           StatementContext& context) {
  const std::unique_ptr<BoundDefinition> first = try_bind_definition(left, context);
  const std::unique_ptr<BoundDefinition> second = try_bind_definition(right, context);
  return first != nullptr && second != nullptr &&
         are_expressions_equal(*first->results[0].expression, *second->results[0].expression);
}

}  // namespace quorate::sql
