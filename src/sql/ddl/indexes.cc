#include <algorithm>

#include "sql/analysis/column_names.h"
#include "sql/analysis/type_names.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/token_classes.h"
#include "sql/catalog/version_requirements.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/schema_change/change_parts.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/schema_change/online_change.h"
#include "sql/schema_change/provisional_index.h"
#include "sql/system/system_tables.h"
#include "sql/table/exclusion_check.h"
#include "sql/table/index_text_rules.h"
#include "sql/table/table_lock.h"
#include "sql/types/postgresql_objects.h"
#include "transaction/catalog_merge.h"

namespace quorate::sql {
namespace {

ResolvedPtr analyze_immutable(DdlContext& ddl, const Relation& table, const Node& expression,
                              std::optional<Type> target_type, std::string_view clause_name) {
  ResolvedPtr resolved = analyze_definition(ddl, expression, {&table, target_type, clause_name});
  if (!is_immutable(*resolved, table, ddl.context)) {
    throw_sql_error(SqlState::invalid_object_definition, "functions in {} must be marked IMMUTABLE",
                    clause_name.substr(0, clause_name.size() - 1));
  }
  return resolved;
}

void validate_operator_class(std::string_view name, Type type, const StatementContext& context) {
  const auto classes = postgresql::list_operator_classes();
  const auto named = std::ranges::find(classes, name, &postgresql::OperatorClassEntry::name);
  if (named == classes.end() || name == "record_image_ops" || type.is(types::citext)) {
    throw_unsupported(fmt::format("operator class \"{}\"", name));
  }
  const auto own =
      std::ranges::find(classes, find_operator_class(type), &postgresql::OperatorClassEntry::oid);
  if (own == classes.end() ||
      (own->type_oid != named->type_oid &&
       !(own->type_oid == types::text.oid && name == "bpchar_pattern_ops"))) {
    throw_sql_error(SqlState::datatype_mismatch,
                    "operator class \"{}\" does not accept data type {}", name,
                    format_type(type.drop_typmod(), context.evaluation->catalog));
  }
}

const TokenClass& require_token_class(const std::string& method, const IndexKey& key,
                                      const StatementContext& context) {
  if (const TokenClass* found = find_token_class(method, key.operator_class, key.type)) {
    return *found;
  }
  const std::string type_name = format_type(key.type.drop_typmod(), context.evaluation->catalog);
  if (std::ranges::any_of(token_classes, [&](const TokenClass& entry) {
        return entry.method == method && entry.name == key.operator_class;
      })) {
    throw_sql_error(SqlState::datatype_mismatch,
                    "operator class \"{}\" does not accept data type {}", key.operator_class,
                    type_name);
  }
  if (method == "gist") {
    throw_unsupported(fmt::format("a gist index on type {}", type_name));
  }
  throw_sql_error(SqlState::undefined_object,
                  R"(data type {} has no operator class "{}" for access method "gin")", type_name,
                  key.operator_class.empty() ? "default" : key.operator_class);
}

std::string derive_key_name(const PgQuery__IndexElem& element) {
  const std::string name = is_present(element.expr) ? derive_column_name(*element.expr) : "";
  return name == "?column?" ? "" : name;
}

// Two blocks that add indexes to one table both rewrite its descriptor, so the later one waits for
// the earlier one, and then runs its statement again.
void wait_for_other_index_builds(DdlContext& ddl, const Relation& table) {
  Transaction& transaction = *ddl.context.transaction;
  const std::string key = make_descriptor_key(table.oid);
  if (ddl.allows_online_change || !CatalogMerge(transaction).is_enabled() ||
      transaction.has_written_key(key) || is_temporary_object(ddl.catalog, table.oid)) {
    return;
  }
  // A lock on `key` itself would block the commit of a provisional index.
  transaction.get_locks().lock_advisory_key(key + 'l', LockMode::exclusive,
                                            AdvisoryScope::transaction, LockWaitPolicy::wait);
  if (encode_descriptor(*get_committed_catalog(ddl.context), table.oid) !=
      encode_descriptor(ddl.catalog, table.oid)) {
    transaction.require_retry(RetryReason::changed_dependency);
  }
}

}  // namespace

void require_indexable_type(Type type, const StatementContext& context) {
  if (!is_comparable_type(type)) {
    throw_sql_error(SqlState::undefined_object,
                    "data type {} has no default operator class for access method \"btree\"",
                    format_type(type.drop_typmod(), context.evaluation->catalog));
  }
}

IndexKey make_column_key(const Relation& table, ColumnIndex column,
                         const StatementContext& context) {
  require_indexable_type(table.columns[column].type, context);
  return {.column = column, .type = table.columns[column].type};
}

IndexKey make_index_key(DdlContext& ddl, const Relation& table, const PgQuery__IndexElem& element,
                        const std::string& token_method) {
  // Without collations, neither a COLLATE clause nor an operator class changes the order.
  const bool has_collations =
      ddl.context.transaction->get_cluster_version() >= collation_cluster_version;
  IndexKey key{.name = derive_key_name(element)};
  if (is_present(element.expr)) {
    ResolvedPtr value =
        analyze_immutable(ddl, table, *element.expr, std::nullopt, "index expressions");
    if (value->type.is(types::record)) {
      throw_sql_error(SqlState::invalid_table_definition, "an index key has pseudo-type record");
    }
    key.type = value->type;
    while (value->kind == ResolvedKind::collation && has_collations) {
      value = ResolvedPtr(value->arguments[0]);
    }
    if (value->kind == ResolvedKind::column) {
      key.column = value->index;
    } else {
      key.expression = store_expression(*value, table, ddl.context);
    }
  } else {
    const std::optional<ColumnIndex> column = table.find_column(element.name);
    if (!column) {
      throw_sql_error(SqlState::undefined_column, "column \"{}\" does not exist", element.name);
    }
    key = {.column = column, .type = table.columns[*column].type};
  }
  key.type = apply_collation(QUORATE_NODES(element, collation), key.type, ddl.context);
  require_determinate_collation(key.type.collation, "index expression");
  if (!token_method.empty()) {
    key.operator_class =
        element.n_opclass > 0 ? get_string(*QUORATE_NODES(element, opclass).back()) : "";
    if (require_token_class(token_method, key, ddl.context).is_default) {
      key.operator_class.clear();
    }
    if (element.ordering != PG_QUERY__SORT_BY_DIR__SORTBY_DEFAULT ||
        element.nulls_ordering != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT ||
        element.n_opclassopts > 0) {
      throw_unsupported(
          fmt::format("an order or operator class options in a {} index", token_method));
    }
    return key;
  }
  require_indexable_type(key.type, ddl.context);
  if (element.n_opclass > 0) {
    const std::string_view name = get_string(*QUORATE_NODES(element, opclass).back());
    validate_operator_class(name, key.type, ddl.context);
    if (name.ends_with("_pattern_ops") && has_collations) {
      key.operator_class = name;
    }
  }
  key.order.is_descending = element.ordering == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
  key.order.nulls_first = element.nulls_ordering == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST ||
                          (key.order.is_descending &&
                           element.nulls_ordering != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_LAST);
  return key;
}

void add_included_columns(DdlContext& ddl, const Relation& table, Index& index,
                          std::span<const std::string> names) {
  if (index.keys.size() + names.size() > max_index_key_count) {
    throw_sql_error(SqlState::too_many_columns, "cannot use more than {} columns in an index",
                    max_index_key_count);
  }
  for (const std::string& name : names) {
    require_cluster_version(ddl, ClusterVersion::v6, "INCLUDE");
    index.included_columns.push_back(resolve_column(table, name));
  }
}

void require_indexable_key(const Index& index, const IndexKey& key,
                           const StatementContext& context) {
  if (index.token_method.empty()) {
    require_indexable_type(key.type, context);
  } else {
    require_token_class(index.token_method, key, context);
  }
}

StoredDefinition make_index_predicate(DdlContext& ddl, const Relation& table,
                                      const Node* condition) {
  return is_present(condition)
             ? store_expression(
                   *analyze_immutable(ddl, table, *condition, types::boolean, "index predicates"),
                   table, ddl.context)
             : StoredDefinition();
}

void add_index(DdlContext& ddl, Oid table_oid, Index index, std::optional<Constraint> constraint) {
  const Oid index_oid = ddl.editor.allocate_oid();
  index.oid = index_oid;
  index.storage_id = ddl.editor.allocate_storage_id();
  if (const Relation& table = ddl.catalog.get_relation(table_oid);
      !constraint || constraint->kind != ConstraintKind::primary_key) {
    assign_text_rules(table, index, ddl.context);
  }
  const bool is_exclusion = !index.exclusion_elements.empty();
  ddl.allows_online_change &= !is_exclusion;
  const Relation& old_table = ddl.catalog.get_relation(table_oid);
  const bool is_built = !constraint && !has_pending_parent_index(ddl.catalog, old_table, index) &&
                        try_build_provisional_index(ddl, old_table, index);
  index.is_ready = is_built;
  const Relation& table = ddl.editor.edit_relation(table_oid, [&](Relation& edited) {
    edited.indexes.push_back(std::move(index));
    if (constraint) {
      constraint->index_oid = index_oid;
      edited.constraints.push_back(std::move(*constraint));
    }
    if (edited.indexes.size() == 1) {
      mark_complete(edited, index_oid);
    }
  });
  if (table.indexes.size() > 1 && !is_built) {
    complete_pending_change(ddl, table_oid, index_oid);
  }
  if (is_exclusion) {
    const Relation& indexed = ddl.catalog.get_relation(table_oid);
    const MaintenanceScope maintenance(ddl.context, indexed.access.owner);
    const ExclusionCheck check(indexed, *indexed.find_index(index_oid), ddl.context);
    visit_existing_rows(ddl.context, indexed,
                        [&](const Row& row) { check.require_no_conflict(row, ddl.context); });
  }
}

void create_index(DdlContext& ddl, const PgQuery__IndexStmt& statement) {
  if (statement.concurrent != 0 && !ddl.allows_online_change) {
    throw_sql_error(SqlState::active_sql_transaction,
                    "CREATE INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  const Relation& table = *ddl.find_owned_relation(get_name(*statement.relation), false);
  if (!table.is_materialized_view()) {
    require_relation_kind(table, RelationKind::table);
  }
  ddl.get_client().require_unused_relation(table, "CREATE INDEX");
  wait_for_other_index_builds(ddl, table);
  // ONLY leaves no rows to scan.
  ddl.allows_online_change &= !table.partitioning || statement.relation->inh != 0;
  const std::string method = statement.access_method;
  const bool has_tokens = method == "gin" || method == "gist";
  require_default_storage(statement.table_space, has_tokens ? "btree" : statement.access_method,
                          "btree");
  if (has_tokens) {
    require_cluster_version(ddl, ClusterVersion::v6, fmt::format("a {} index", method));
    if (statement.unique != 0 || (method == "gin" && statement.n_index_including_params > 0)) {
      throw_unsupported(fmt::format("UNIQUE or INCLUDE in a {} index", method));
    }
  }
  for (const Node* option : QUORATE_NODES(statement, options)) {
    // These two tune PostgreSQL's list of pending entries, which does not exist here.
    if (const std::string_view name = option->def_elem->defname;
        method != "gin" || (name != "fastupdate" && name != "gin_pending_list_limit")) {
      require_ignorable_option(*option->def_elem);
    }
  }
  const NodeList elements = QUORATE_NODES(statement, index_params);

  Index index{.name = statement.idxname,
              .is_unique = statement.unique != 0,
              .has_distinct_nulls = statement.nulls_not_distinct == 0};
  index.token_method = has_tokens ? method : "";
  for (const Node* element : elements) {
    index.keys.push_back(make_index_key(ddl, table, *element->index_elem, index.token_method));
  }
  std::vector<std::string> included_names;
  for (const Node* node : QUORATE_NODES(statement, index_including_params)) {
    const PgQuery__IndexElem& element = *node->index_elem;
    if (is_present(element.expr)) {
      throw_unsupported("an expression in INCLUDE");
    }
    if (element.n_collation > 0 || element.n_opclass > 0 ||
        element.ordering != PG_QUERY__SORT_BY_DIR__SORTBY_DEFAULT ||
        element.nulls_ordering != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT) {
      throw SqlError(SqlState::invalid_object_definition,
                     "an included column cannot have a collation, an operator class or an order");
    }
    included_names.emplace_back(element.name);
  }
  add_included_columns(ddl, table, index, included_names);
  if (index.name.empty()) {
    index.name = ddl.choose_name(table, table.list_key_names(index), "idx");
  }
  index.predicate = make_index_predicate(ddl, table, statement.where_clause);
  if (ddl.skip_existing_class(table.schema_oid, index.name, statement.if_not_exists != 0)) {
    return;
  }
  add_index(ddl, table.oid, std::move(index), std::nullopt);
}

}  // namespace quorate::sql
