// Row security. See journal/row-security.md.

#include <algorithm>

#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/privileges.h"
#include "sql/definitions/stored_definition.h"
#include "sql/planner/predicates.h"
#include "sql/planner/query_lowering.h"

namespace quorate::sql {
namespace {

// The references belong to the plan that is being lowered.
void mark_hidden_rows(const TableReference& table) {
  const_cast<TableReference&>(table).has_hidden_rows = true;
  for (const auto& partition : table.partitions) {
    mark_hidden_rows(*partition);
  }
}

}  // namespace

ExpressionList QueryLowering::lower_policies(const LoweredRange& row, Oid role_oid,
                                             std::span<const PolicyCommand> commands,
                                             RowVersion version) {
  const Relation& table = *row.relation;
  const Catalog& catalog = *context_.catalog;
  depends_on_role_ |= table.has_row_security && role_oid == 0;
  // The subqueries read as that role too. The view of a written table is no longer open.
  const ScopedAssignment reading_role(reading_role_oid_, role_oid);
  role_oid = role_oid != 0 ? role_oid : context_.role_oid;
  if (!is_row_security_active(catalog, role_oid, table)) {
    return {};
  }
  body_.row_security_table = &table;
  ExpressionList conditions;
  for (const PolicyCommand command : commands) {
    ExpressionList permissions;
    ExpressionList restrictions;
    for (const Policy& policy : table.policies) {
      const bool uses_check = version == RowVersion::written && command != PolicyCommand::select &&
                              !policy.check_query.empty();
      const StoredDefinition& definition = uses_check ? policy.check_query : policy.using_query;
      if (!definition.empty() &&
          (policy.command == command || policy.command == PolicyCommand::all) &&
          std::ranges::any_of(policy.role_oids, [&](Oid oid) {
            return oid == public_role_oid || has_privileges_of_role(catalog, role_oid, oid);
          })) {
        (policy.is_permissive ? permissions : restrictions)
            .push_back(lower_policy_condition(definition, row));
      }
    }
    if (permissions.empty()) {
      return {make_constant(Value::from_bool(false), types::boolean)};
    }
    restrictions.push_back(make_junction(ExpressionKind::logical_or, std::move(permissions)));
    for (const ExpressionPtr& condition : restrictions) {
      if (!find_expression(conditions, *condition)) {
        append_conjuncts(conditions, condition);
      }
    }
  }
  return conditions;
}

ExpressionPtr QueryLowering::lower_policy_condition(const StoredDefinition& definition,
                                                    const LoweredRange& row) {
  const QueryPtr query = load_query(definition, context_);
  const ScopedAssignment open_tables(policy_table_oids_, policy_table_oids_);
  if (contains_kind(*query->where, ResolvedKind::subquery)) {
    if (std::ranges::count(policy_table_oids_, row.relation->oid) != 0) {
      throw_sql_error(SqlState::invalid_object_definition,
                      "infinite recursion detected in policy for relation \"{}\"",
                      row.relation->name);
    }
    policy_table_oids_.push_back(row.relation->oid);
  }
  const ScopedAssignment ranges(ranges_, RangeTable{{query->from[0].range, row}});
  ranges_[query->from[0].range].checks_columns = false;
  const NestedLevel level(*this, *query);
  return lower_clause(query->where);
}

PlanNodePtr QueryLowering::add_policy_filter(PlanNodePtr scan, ExpressionList conditions) {
  if (conditions.empty()) {
    return scan;
  }
  const PlanNode& leaf = scan->children.empty() ? *scan : *scan->children[0];
  mark_hidden_rows(*std::get<ScanNode>(leaf.details).table);
  return make_node(ProjectNode{.is_security_barrier = true},
                   {make_node(FilterNode{std::move(conditions)}, {std::move(scan)})});
}

ExpressionList QueryLowering::lower_target_policies(const ModifyTarget& target, CommandKind command,
                                                    RowVersion version) {
  const ModifyNode& node = target.node;
  if (!node.table->has_row_security) [[likely]] {
    return {};
  }
  std::vector commands = {command == CommandKind::insert   ? PolicyCommand::insert
                          : command == CommandKind::update ? PolicyCommand::update
                          : command == CommandKind::remove ? PolicyCommand::remove
                                                           : PolicyCommand::select};
  if (target.is_read && (node.command != CommandKind::merge || command == CommandKind::update)) {
    commands.push_back(PolicyCommand::select);
  }
  const TableReference row{
      .relation = node.table,
      .first_slot = version == RowVersion::existing ? node.old_row_slot : node.new_row_slot};
  return lower_policies({.relation = node.table, .table = std::make_shared<TableReference>(row)},
                        target.relations[0].role_oid, commands, version);
}

bool QueryLowering::reads_target(const Modification& modification) const {
  bool is_read = modification.conflict && (!modification.conflict->keys.empty() ||
                                           !modification.conflict->constraint_name.empty());
  const auto visit_tree = [&](const auto& root) {
    if (root != nullptr) {
      walk_expressions(*root, [&](const ResolvedExpression& node, std::size_t /*depth*/) {
        is_read |= node.reads_range() &&
                   (node.range == modification.old_range || node.range == modification.new_range);
        return !is_read;
      });
    }
  };
  visit_tree(&level_->query);
  for (const ResolvedAction& action : modification.actions) {
    visit_tree(action.condition);
    std::ranges::for_each(action.assignments, visit_tree, &ColumnAssignment::value);
    std::ranges::for_each(action.assignments, visit_tree, &ColumnAssignment::position);
    std::ranges::for_each(action.sources, visit_tree);
  }
  return is_read;
}

void QueryLowering::add_action_policies(ModifyTarget& target) {
  const auto add_policies = [&](ModifyAction& action, bool checks_old_row) {
    if (checks_old_row &&
        (action.command == CommandKind::update || action.command == CommandKind::remove)) {
      action.old_row_policies = lower_target_policies(target, action.command, RowVersion::existing);
    }
    if (action.command == CommandKind::insert || action.command == CommandKind::update) {
      action.new_row_policies = lower_target_policies(target, action.command, RowVersion::written);
    }
  };
  for (ModifyAction& action : target.node.actions) {
    add_policies(action, target.node.command == CommandKind::merge);
  }
  if (target.node.conflict_action) {
    add_policies(*target.node.conflict_action, true);
  }
}

}  // namespace quorate::sql
