// A materialized view is a table with a stored query, which only REFRESH writes.

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "common/random.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/definitions/stored_definition.h"
#include "sql/planner/query_lowering.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

void require_materializable_query(DdlContext& ddl, const ResolvedQuery& query) {
  PlanBody body;
  QueryLowering lowering(ddl.context, body, ddl.source_text);
  lowering.lower_query(query);
  if (lowering.is_writing()) {
    throw_unsupported("a materialized view that modifies or locks rows");
  }
  for (const ObjectReference& object : collect_references(query)) {
    for (const CatalogName& name : ddl.catalog.list_names(object.oid)) {
      if (name.kind != NameKind::schema && name.schema_oid != 0 &&
          is_temporary_schema(ddl.catalog, name.schema_oid)) {
        throw_unsupported("a materialized view of temporary objects");
      }
    }
  }
}

// The query runs in `query_catalog`, where the view may have other rows.
std::uint64_t populate_view(DdlContext& ddl, const Relation& view, const Catalog& query_catalog) {
  Transaction& transaction = *ddl.context.transaction;
  // Any write to a source would abort a statement that certifies its reads. So it runs again on a
  // snapshot that has every acknowledged commit, and certifies them only if that is impossible.
  if (!ddl.context.is_snapshot_current && !ddl.context.certifies_skipping_search) {
    transaction.request_retry(RetryReason::uncertified_search);
  }
  transaction.skip_plain_read_certification(ddl.context.is_snapshot_current);
  const absl::Cleanup certify_reads = [&] { transaction.skip_plain_read_certification(false); };
  MaintenanceScope maintenance(ddl.context, view.access.owner);
  maintenance.custom_settings.emplace();
  const ScopedAssignment catalog(ddl.context.catalog, &query_catalog);
  const ScopedAssignment edit_id(ddl.context.catalog_edit_id, generate_random_id());
  return fill_table(ddl, view, create_plan(*load_view_query(view, ddl.context), ddl.context), {});
}

void require_concurrent_refresh(const Relation& view,
                                const PgQuery__RefreshMatViewStmt& statement) {
  if (view.is_unpopulated) {
    throw SqlError(SqlState::feature_not_supported,
                   "CONCURRENTLY cannot be used when the materialized view is not populated");
  }
  if (statement.skip_data != 0) {
    throw SqlError(SqlState::syntax_error,
                   "CONCURRENTLY and WITH NO DATA options cannot be used together");
  }
  if (std::ranges::none_of(view.indexes, [](const Index& index) {
        return index.oid != 0 && index.is_unique && index.is_ready && !index.has_expressions();
      })) {
    throw SqlError(SqlState::object_not_in_prerequisite_state,
                   fmt::format("cannot refresh materialized view \"{}\" concurrently", view.name))
        .with_hint("It needs a unique index on columns, without a WHERE clause.");
  }
}

}  // namespace

std::optional<std::uint64_t> create_materialized_view(DdlContext& ddl,
                                                      const PgQuery__CreateTableAsStmt& statement) {
  require_cluster_version(ddl, ClusterVersion::v6, "a materialized view");
  const PgQuery__IntoClause& into = *statement.into;
  require_default_storage(into.table_space_name, into.access_method, "heap");
  if (!is_plannable_statement(*statement.query)) {
    throw SqlError(SqlState::syntax_error, "SELECT ... INTO is not allowed here");
  }
  const QueryPtr query = analyze_stored_query(ddl, *statement.query);
  require_materializable_query(ddl, *query);
  std::optional<Relation> view =
      ddl.make_relation(*into.rel, RelationKind::table, statement.if_not_exists != 0);
  if (!view) {
    return std::nullopt;
  }
  if (view->is_unlogged) {
    throw_unsupported("an unlogged materialized view");
  }
  const std::vector<std::string> names = get_strings(QUORATE_NODES(into, col_names));
  if (names.size() > query->column_count) {
    throw SqlError(SqlState::syntax_error, "too many column names were specified");
  }
  for (std::size_t index = 0; index < query->column_count; ++index) {
    append_column(*view, {.name = index < names.size() ? names[index] : query->targets[index].name,
                          .type = query->targets[index].value->type});
  }
  store_view_query(*view, *query, ddl.context);
  add_row_id(*view);
  view->indexes[0].storage_id = ddl.editor.allocate_storage_id();
  ddl.editor.put_descriptor(*view);
  set_table_options(ddl, view->oid, QUORATE_NODES(into, options));
  const Relation& stored = ddl.editor.edit_relation(
      view->oid, [&](Relation& edited) { edited.is_unpopulated = into.skip_data != 0; });
  return stored.is_unpopulated ? std::nullopt
                               : std::optional(populate_view(ddl, stored, *ddl.context.catalog));
}

void refresh_materialized_view(DdlContext& ddl, const PgQuery__RefreshMatViewStmt& statement) {
  const Relation& old_view = *ddl.find_owned_relation(get_name(*statement.relation), false);
  if (!old_view.is_materialized_view()) {
    throw_sql_error(SqlState::feature_not_supported, "\"{}\" is not a materialized view",
                    old_view.name);
  }
  if (statement.concurrent != 0) {
    require_concurrent_refresh(old_view, statement);
  }
  ddl.get_client().require_unused_relation(old_view, "REFRESH MATERIALIZED VIEW");
  ddl.editor.edit_relation(
      old_view.oid, [&](Relation& edited) { edited.is_unpopulated = statement.skip_data != 0; });
  // The query may read the view's present rows, through a function or another view.
  const std::shared_ptr<const Catalog> query_catalog = ddl.context.catalog->make_shared_copy();
  const Relation& view = ddl.editor.edit_relation(old_view.oid, [&](Relation& edited) {
    for (Index& index : edited.indexes) {
      index.storage_id = ddl.editor.allocate_storage_id();
    }
  });
  if (!view.is_unpopulated) {
    populate_view(ddl, view, *query_catalog);
  }
}

}  // namespace quorate::sql
