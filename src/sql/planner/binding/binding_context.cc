#include "sql/planner/binding/binding_context.h"

#include <algorithm>

#include "sql/catalog/extensions.h"

namespace quorate::sql {

BindingContext::OpenView::OpenView(BindingContext& context, const Relation& view)
    : context_(context),
      statement_(parse_statements(view.view_query).at(0)),
      source_text_(context.source_text_, {}),
      owner_oid_(context.view_owner_oid_, view.access.owner),
      isolated_scope_(context, nullptr) {
  check_stack_space();
  if (std::ranges::count(context.open_views_, &view) > 0) {
    throw_sql_error(SqlState::invalid_object_definition,
                    "infinite recursion detected in rules for relation \"{}\"", view.name);
  }
  context.open_views_.push_back(&view);
}

Slot BindingContext::allocate_slot(std::string name) {
  if (body_.slot_names.size() == max_slot_count) {
    throw_plan_too_complex(fmt::format("{} columns", max_slot_count));
  }
  body_.slot_names.push_back(std::move(name));
  return static_cast<Slot>(body_.slot_names.size() - 1);
}

ExpressionPtr BindingContext::assign_to_new_slot(const ExpressionPtr& expression,
                                                 std::vector<Assignment>& assignments,
                                                 std::string name) {
  assignments.push_back({allocate_slot(std::move(name)), expression});
  return make_expression({.kind = ExpressionKind::slot,
                          .type = expression->type,
                          .index = assignments.back().slot,
                          .record_shape = expression->record_shape});
}

void BindingContext::require_relation_privilege(const Relation& relation, Privilege privilege,
                                                std::optional<Oid> role_oid) {
  const RequiredPrivilege requirement{&relation, privilege, role_oid.value_or(view_owner_oid_)};
  if (std::ranges::count(body_.required_privileges, requirement) == 0) {
    body_.required_privileges.push_back(requirement);
  }
}

RelationDependency* BindingContext::record_dependency(Oid relation_oid) {
  if (!open_views_.empty() || is_in_stored_expression_) {
    return nullptr;
  }
  const auto existing =
      std::ranges::find(body_.dependencies, relation_oid, &RelationDependency::relation_oid);
  if (existing != body_.dependencies.end()) {
    return &*existing;
  }
  return &body_.dependencies.emplace_back(RelationDependency{.relation_oid = relation_oid});
}

const ExpressionPtr& BindingContext::use_column(const ScopeColumn& column) {
  if (column.relation != nullptr && !is_in_stored_expression_) {
    require_relation_privilege(*column.relation, Privilege::select);
    if (RelationDependency* dependency = record_dependency(column.relation->oid)) {
      std::vector<std::uint16_t>& positions = dependency->column_positions;
      const auto position = std::ranges::lower_bound(positions, column.column_index);
      if (position == positions.end() || *position != column.column_index) {
        positions.insert(position, static_cast<std::uint16_t>(column.column_index));
      }
    }
  }
  return column.expression;
}

std::string BindingContext::describe_type(Type type) const {
  return format_type(type.drop_typmod(), get_type_catalog());
}

void BindingContext::set_error_position(SqlError& error, int location) const {
  if (error.position == 0) {
    error.position = get_error_position(source_text_, location);
  }
}

std::string_view get_unqualified_name(NodeList name, const Catalog& catalog) {
  const std::string_view last_part = get_string(*name.back());
  if (name.size() > 1) {
    const Schema& schema = catalog.resolve_schema(get_string(*name[name.size() - 2]));
    if (schema.oid != pg_catalog_schema_oid && schema.oid != information_schema_oid &&
        schema.oid != quorate_schema_oid && !is_extension_function(last_part)) {
      throw_sql_error(SqlState::undefined_function, "function or operator {}.{} does not exist",
                      schema.name, last_part);
    }
  }
  return last_part;
}

void apply_column_aliases(std::vector<ScopeColumn>& columns, NodeList aliases,
                          std::string_view object_description) {
  if (aliases.size() > columns.size()) {
    throw_sql_error(SqlState::invalid_column_reference,
                    "{} has {} columns available but {} columns specified", object_description,
                    columns.size(), aliases.size());
  }
  for (std::size_t index = 0; index < aliases.size(); ++index) {
    columns[index].name = get_string(*aliases[index]);
  }
}

std::vector<Type> get_types(const ExpressionList& expressions) {
  std::vector<Type> result;
  result.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) {
    result.push_back(expression->type);
  }
  return result;
}

}  // namespace quorate::sql
