#include <algorithm>

#include "sql/catalog/temporary_schema.h"
#include "sql/context/identity_scope.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/definitions/stored_definition.h"
#include "sql/planner/query_lowering.h"
#include "sql/types/value_io.h"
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
    if (old_column.type == new_column.type &&
        old_column.type.collation != new_column.type.collation &&
        (old_column.type.collation || new_column.type.collation.has_unicode_rules())) {
      throw_sql_error(SqlState::invalid_table_definition,
                      R"(cannot change collation of view column "{}" from "{}" to "{}")",
                      old_column.name, old_column.type.collation.get_name(),
                      new_column.type.collation.get_name());
    }
    if (old_column.type != new_column.type) {
      throw_sql_error(SqlState::invalid_table_definition,
                      "cannot change data type of view column \"{}\" from {} to {}",
                      old_column.name, format_type(old_column.type, type_catalog),
                      format_type(new_column.type, type_catalog));
    }
  }
}

QueryPtr analyze_view_query(DdlContext& ddl, const Node& select, const Relation* old_view) {
  const auto keeps_types = [&](const ResolvedQuery& query) {
    const auto get_type = [](const NamedValue& column) { return column.value->type; };
    return old_view == nullptr || std::ranges::mismatch(old_view->columns, query.get_columns(), {},
                                                        &Column::type, get_type)
                                          .in1 == old_view->columns.end();
  };
  QueryPtr query = analyze_stored_query(ddl, select);
  // The text that created a view below cluster version 4 can still replace it.
  return keeps_types(*query) ? query
                             : analyze_stored_query(ddl, select, /*uses_version_3_types=*/true);
}

// Expands the query, so that a view which no statement could read is refused. Returns whether that
// has reached the view `view_oid`.
bool expands_to_view(const ResolvedQuery& query, Oid view_oid, DdlContext& ddl) {
  // The policies of whichever role reads the view are no part of it.
  const IdentityScope role(ddl.context, {.role_oid = administrator_role_oid});
  PlanBody body;
  QueryLowering lowering(ddl.context, body, ddl.source_text);
  lowering.lower_query(query);
  if (lowering.is_writing()) {
    throw_unsupported("a view that modifies or locks rows");
  }
  return std::ranges::any_of(body.required_privileges, [&](const RequiredPrivilege& privilege) {
    return privilege.relation->oid == view_oid;
  });
}

bool reads_temporary_relation(DdlContext& ddl, const Node& query) {
  return std::ranges::any_of(ddl.context.search_path, is_temporary_schema_name) &&
         std::ranges::any_of(collect_references(*analyze_view_query(ddl, query, nullptr)),
                             [&](const ObjectReference& object) {
                               const Relation* relation = ddl.catalog.find_relation(object.oid);
                               return relation != nullptr &&
                                      is_temporary_schema(ddl.catalog, relation->schema_oid);
                             });
}

}  // namespace

void apply_view_options(const DdlContext& ddl, Relation& view, NodeList options, bool is_reset) {
  std::set<std::string> names;
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string name = option.defname;
    if (is_reset) {
      if (is_present(option.arg)) {
        throw_sql_error(SqlState::syntax_error, "RESET must not include values for parameters");
      }
      view.options.erase(name);
      continue;
    }
    if (name == "security_barrier" || name == "check_option") {
      throw_unsupported(fmt::format("the view option {}", name));
    }
    if (name != "security_invoker" || *option.defnamespace != '\0' || !names.insert(name).second) {
      throw_sql_error(SqlState::invalid_parameter_value,
                      "parameter \"{}\" is unrecognized or repeated", name);
    }
    require_cluster_version(ddl, ClusterVersion::v6, "the option security_invoker");
    const std::string text = is_present(option.arg) ? get_option_text(option) : "true";
    try {
      std::ignore = parse_text_value(text, types::boolean, {});
    } catch (const SqlError& error) {
      rethrow_if_interruption(error);
      throw_sql_error(SqlState::invalid_parameter_value, "invalid value for option \"{}\": {}",
                      name, text);
    }
    view.options[name] = text;
  }
}

void create_view(DdlContext& ddl, const PgQuery__ViewStmt& statement) {
  if (statement.with_check_option > PG_QUERY__VIEW_CHECK_OPTION__NO_CHECK_OPTION) {
    throw_unsupported("a view WITH CHECK OPTION");
  }
  if (!is_plannable_statement(*statement.query)) {
    throw_sql_error(SqlState::feature_not_supported, "views must not contain SELECT INTO");
  }
  PgQuery__RangeVar range = *statement.view;
  if (static_cast<Persistence>(*range.relpersistence) == Persistence::permanent &&
      reads_temporary_relation(ddl, *statement.query)) {
    ddl.send_notice(fmt::format("view \"{}\" will be a temporary view", range.relname));
    range.relpersistence = const_cast<char*>("t");
  }
  const Relation* old_view = statement.replace == 0
                                 ? nullptr
                                 : ddl.catalog.find_relation(ddl.catalog.find_class_oid(
                                       ddl.resolve_creation_schema(range).oid, range.relname));
  if (old_view != nullptr) {
    require_relation_kind(*old_view, RelationKind::view);
    ddl.require_owner(*old_view);
  }
  const QueryPtr query = analyze_view_query(ddl, *statement.query, old_view);
  Relation view =
      old_view != nullptr ? *old_view : *ddl.make_relation(range, RelationKind::view, false);
  view.columns.clear();
  view.options.clear();
  apply_view_options(ddl, view, QUORATE_NODES(statement, options), /*is_reset=*/false);
  const bool is_cyclic = expands_to_view(*query, view.oid, ddl);
  const std::vector<std::string> aliases = get_strings(QUORATE_NODES(statement, aliases));
  if (aliases.size() > query->column_count) {
    throw_sql_error(SqlState::syntax_error, "CREATE VIEW specifies more column names than columns");
  }
  for (std::size_t index = 0; index < query->column_count; ++index) {
    append_column(view,
                  {.name = index < aliases.size() ? aliases[index] : query->targets[index].name,
                   .type = query->targets[index].value->type});
  }
  if (old_view != nullptr) {
    require_compatible_columns(*old_view, view, ddl.context.evaluation->catalog);
  }
  if (is_cyclic) {
    throw_view_recursion(view);
  }
  store_view_query(view, *query, ddl.context);
  view.skips_schema_usage = ddl.context.transaction->get_cluster_version() >= ClusterVersion::v6;
  ddl.editor.put_descriptor(std::move(view));
}

}  // namespace quorate::sql
