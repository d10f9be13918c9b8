#include <algorithm>

#include "sql/ddl/statements.h"
#include "sql/ddl/stored_text.h"
#include "sql/ddl/table_elements.h"
#include "sql/planner/definition_text.h"
#include "sql/planner/plan.h"
#include "sql/planner/plan_body.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

void require_compatible_columns(const Relation& old_view, const Relation& new_view,
                                const TypeCatalog* type_catalog) {
  if (new_view.columns.size() < old_view.columns.size()) {
    throw_sql_error(SqlState::invalid_table_definition, "cannot drop columns from view");
  }
  for (std::size_t index = 0; index < old_view.columns.size(); ++index) {
    const Column& old_column = old_view.columns[index];
    const Column& new_column = new_view.columns[index];
    if (old_column.name != new_column.name) {
      throw_sql_error(SqlState::invalid_table_definition,
                      R"(cannot change name of view column "{}" to "{}")", old_column.name,
                      new_column.name);
    }
    if (old_column.type != new_column.type) {
      throw_sql_error(SqlState::invalid_table_definition,
                      "cannot change data type of view column \"{}\" from {} to {}",
                      old_column.name, format_type(old_column.type, type_catalog),
                      format_type(new_column.type, type_catalog));
    }
  }
}

void require_no_cycle(const Catalog& catalog, const Relation& view) {
  std::vector<const Relation*> reached = {&view};
  for (std::size_t index = 0; index < reached.size(); ++index) {
    for (const ViewDependency& dependency : reached[index]->view_dependencies) {
      if (dependency.relation_oid == view.oid) {
        throw_sql_error(SqlState::invalid_object_definition,
                        "infinite recursion detected in rules for relation \"{}\"", view.name);
      }
      const Relation* relation = &catalog.get_relation(dependency.relation_oid);
      if (std::ranges::count(reached, relation) == 0) {
        reached.push_back(relation);
      }
    }
  }
}

// Puts the view's column names into the stored query, where pg_get_viewdef shows them.
std::string make_view_text(DdlContext& ddl, const Node& query, const Relation& view,
                           const Plan& plan) {
  SyntaxTree tree(query);
  PgQuery__SelectStmt* select = tree.get_root().select_stmt;
  while (select->larg != nullptr) {
    select = select->larg;
  }
  // ORDER BY and GROUP BY may refer to the old names, and `*` hides positions.
  const bool can_rename = select == tree.get_root().select_stmt && select->n_sort_clause == 0 &&
                          select->n_group_clause == 0 && select->n_distinct_clause == 0 &&
                          select->n_target_list == view.columns.size();
  bool needs_wrapper = false;
  for (std::size_t index = 0; index < view.columns.size(); ++index) {
    if (view.columns[index].name == plan.columns[index].name) {
      continue;
    }
    const Node* value = can_rename ? select->target_list[index]->res_target->val : nullptr;
    if (value == nullptr ||
        (value->node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
         get_string(*QUORATE_NODES(*value->column_ref, fields).back()).empty())) {
      needs_wrapper = true;
    } else {
      select->target_list[index]->res_target->name = tree.copy_string(view.columns[index].name);
    }
  }
  const std::string text = make_stored_text(tree.get_root(), ddl.context);
  return needs_wrapper ? wrap_view_query(text, view) : text;
}

}  // namespace

void create_view(DdlContext& ddl, const PgQuery__ViewStmt& statement) {
  if (statement.n_options > 0 ||
      statement.with_check_option > PG_QUERY__VIEW_CHECK_OPTION__NO_CHECK_OPTION) {
    throw_unsupported("a view with options");
  }
  if (!is_plannable_statement(*statement.query)) {
    throw_sql_error(SqlState::feature_not_supported, "views must not contain SELECT INTO");
  }
  const std::shared_ptr<const Plan> plan = create_plan(
      *statement.query, ddl.context, {.allows_parameters = false, .source_text = ddl.source_text});
  if (plan->is_writing) {
    throw_unsupported("a view that modifies or locks rows");
  }
  // Every node binds the text. Earlier releases take no two subqueries for equal, and take an
  // identity cast for its operand.
  if ((plan->body->has_shared_subquery || plan->body->has_keys_differing_by_cast) &&
      ddl.context.transaction->get_cluster_version() < ClusterVersion::v3) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state,
                    "a view with {} until every node is upgraded",
                    plan->body->has_shared_subquery
                        ? "GROUP BY or DISTINCT cannot repeat a subquery"
                        : "grouping sets cannot have keys that differ only by a cast");
  }
  const QualifiedName name = get_name(*statement.view);
  const Relation* old_view =
      statement.replace == 0 ? nullptr
                             : ddl.catalog.find_relation(
                                   {ddl.resolve_creation_schema(name.schema).name, name.name}, {});
  if (old_view != nullptr) {
    require_relation_kind(*old_view, RelationKind::view);
    ddl.require_owner(*old_view);
  }
  Relation view = old_view != nullptr
                      ? *old_view
                      : *ddl.make_relation(*statement.view, RelationKind::view, false);
  view.columns.clear();
  view.view_dependencies.clear();
  const std::vector<std::string> aliases = get_strings(QUORATE_NODES(statement, aliases));
  if (aliases.size() > plan->columns.size()) {
    throw_sql_error(SqlState::syntax_error, "CREATE VIEW specifies more column names than columns");
  }
  for (std::size_t index = 0; index < plan->columns.size(); ++index) {
    append_column(view,
                  {.name = index < aliases.size() ? aliases[index] : plan->columns[index].name,
                   .type = plan->columns[index].type});
  }
  for (const RelationDependency& dependency : get_plan_dependencies(*plan)) {
    // A node of release 0.1 lacks some of these OIDs.
    if (dependency.relation_oid < first_user_oid &&
        ddl.context.transaction->get_cluster_version() < ClusterVersion::v2) {
      continue;
    }
    view.view_dependencies.push_back(
        {dependency.relation_oid,
         static_cast<ColumnIndex>(ddl.catalog.get_relation(dependency.relation_oid).columns.size()),
         dependency.column_positions});
  }
  view.view_query = make_view_text(ddl, *statement.query, view, *plan);
  if (old_view != nullptr) {
    require_compatible_columns(*old_view, view, ddl.context.evaluation->catalog);
    require_no_cycle(ddl.catalog, view);
  }
  ddl.editor.put_descriptor(std::move(view));
}

}  // namespace quorate::sql
