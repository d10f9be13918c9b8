// VACUUM and ANALYZE. Storage frees outdated rows by itself, so VACUUM has an effect only with FULL
// or ANALYZE.

#include <algorithm>
#include <set>

#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/statements.h"
#include "sql/schema_change/online_change.h"
#include "sql/statistics/statistics_service.h"
#include "sql/table/partitions.h"

namespace quorate::sql {
namespace {

bool has_option(const PgQuery__VacuumStmt& statement, std::string_view name) {
  return std::ranges::any_of(QUORATE_NODES(statement, options), [name](const Node* node) {
    return node->def_elem->defname == name && get_option_boolean(*node->def_elem);
  });
}

std::set<Oid> resolve_tables(const PgQuery__VacuumStmt& statement, StatementContext& context) {
  std::set<Oid> oids;
  const auto add_table = [&](const Relation& relation) {
    if (relation.kind == RelationKind::table &&
        !is_other_temporary_schema(context.catalog->get_schema(relation.schema_oid).name,
                                   context.search_path)) {
      std::ranges::transform(list_partition_tree(*context.catalog, relation),
                             std::inserter(oids, oids.end()), &Relation::oid);
    }
  };
  if (statement.n_rels == 0) {
    for (const auto& [oid, relation] : context.catalog->get_relations()) {
      add_table(*relation);
    }
  }
  for (const Node* node : QUORATE_NODES(statement, rels)) {
    const PgQuery__VacuumRelation& target = *node->vacuum_relation;
    const Relation& relation =
        context.catalog->resolve_relation(get_name(*target.relation), context.search_path);
    for (const Node* column : QUORATE_NODES(target, va_cols)) {
      std::ignore = resolve_column(relation, get_string(*column));
    }
    add_table(relation);
  }
  return oids;
}

void free_dropped_columns(DdlContext& ddl, const std::set<Oid>& table_oids) {
  for (const Oid oid : table_oids) {
    ddl.check_limits();
    const Relation& table = ddl.catalog.get_relation(oid);
    if (has_privileges_of_role(ddl.catalog, ddl.context.role_oid, table.access.owner)) {
      rewrite_rows_online(ddl, table);
    } else {
      ddl.send_notice(fmt::format("skipping \"{}\" --- only table or database owner can vacuum it",
                                  table.name));
    }
  }
}

}  // namespace

std::string execute_vacuum(const PgQuery__VacuumStmt& statement, StatementContext& context,
                           UtilityClient& client, const UtilityOptions& options) {
  const bool is_vacuum = statement.is_vacuumcmd != 0;
  if (is_vacuum && !options.is_only_statement) {
    throw_sql_error(SqlState::active_sql_transaction,
                    "VACUUM cannot run inside a transaction block");
  }
  std::set<Oid> table_oids = resolve_tables(statement, context);
  if (!is_vacuum || has_option(statement, "analyze")) {
    for (const Oid oid : table_oids) {
      const Relation& table = context.catalog->get_relation(oid);
      StatisticsService::from_context(context).analyze_table(table, context);
    }
  }
  std::erase_if(table_oids, [&](Oid oid) {
    return std::ranges::none_of(context.catalog->get_relation(oid).columns, &Column::is_dropped);
  });
  if (has_option(statement, "full") && !table_oids.empty()) {
    if (context.is_read_only) {
      throw_sql_error(SqlState::read_only_sql_transaction,
                      "cannot execute VACUUM FULL in a read-only transaction");
    }
    context.transaction->record_effect(Effect::schema_change);
    context.transaction->keep_snapshot();
    DdlContext ddl(context, client, {}, options.is_only_statement);
    free_dropped_columns(ddl, table_oids);
    ddl.editor.finish();
  }
  return is_vacuum ? "VACUUM" : "ANALYZE";
}

}  // namespace quorate::sql
