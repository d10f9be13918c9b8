#include <algorithm>

#include "sql/analysis/column_names.h"
#include "sql/analysis/type_names.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/existing_rows.h"
#include "sql/ddl/online_change.h"
#include "sql/ddl/provisional_index.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/system/system_tables.h"
#include "sql/types/postgresql_objects.h"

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

// Under the "C" collation, the pattern operator classes order like the default ones.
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

IndexKey make_index_key(DdlContext& ddl, const Relation& table, const PgQuery__IndexElem& element) {
  IndexKey key;
  if (is_present(element.expr)) {
    const ResolvedPtr value =
        analyze_immutable(ddl, table, *element.expr, std::nullopt, "index expressions");
    require_indexable_type(value->type, ddl.context);
    if (value->type.is(types::record)) {
      throw_sql_error(SqlState::invalid_table_definition, "an index key has pseudo-type record");
    }
    key.type = value->type;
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
    key = make_column_key(table, *column, ddl.context);
  }
  validate_collation(QUORATE_NODES(element, collation), key.type, ddl.context);
  if (element.n_opclass > 0) {
    validate_operator_class(get_string(*QUORATE_NODES(element, opclass).back()), key.type,
                            ddl.context);
  }
  key.order.is_descending = element.ordering == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
  key.order.nulls_first = element.nulls_ordering == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST ||
                          (key.order.is_descending &&
                           element.nulls_ordering != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_LAST);
  return key;
}

std::string derive_key_name(const PgQuery__IndexElem& element) {
  const std::string name = is_present(element.expr) ? derive_column_name(*element.expr) : "";
  return name == "?column?" ? "" : name;
}

}  // namespace

bool can_store_element_attributes(const DdlContext& ddl) {
  return ddl.context.transaction->get_cluster_version() >= ClusterVersion::v4;
}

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

void add_index(DdlContext& ddl, Oid table_oid, Index index, std::optional<Constraint> constraint) {
  const Oid index_oid = ddl.editor.allocate_oid();
  index.oid = index_oid;
  index.storage_id = ddl.editor.allocate_storage_id();
  const bool is_built =
      !constraint && try_build_provisional_index(ddl, ddl.catalog.get_relation(table_oid), index);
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
}

void create_index(DdlContext& ddl, const PgQuery__IndexStmt& statement) {
  if (statement.concurrent != 0 && !ddl.allows_online_change) {
    throw_sql_error(SqlState::active_sql_transaction,
                    "CREATE INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  const Relation& table = ddl.resolve_owned_table(*statement.relation);
  ddl.get_client().require_unused_relation(table, "CREATE INDEX");
  require_default_storage(statement.table_space, statement.access_method, "btree");
  if (statement.n_index_including_params > 0) {
    throw_unsupported("INCLUDE");
  }
  for (const Node* option : QUORATE_NODES(statement, options)) {
    require_ignorable_option(*option->def_elem);
  }
  const NodeList elements = QUORATE_NODES(statement, index_params);
  if (elements.size() > max_index_key_count) {
    throw_sql_error(SqlState::too_many_columns, "cannot use more than {} columns in an index",
                    max_index_key_count);
  }
  Index index{.name = statement.idxname,
              .is_unique = statement.unique != 0,
              .has_distinct_nulls = statement.nulls_not_distinct == 0};
  for (const Node* element : elements) {
    index.keys.push_back(make_index_key(ddl, table, *element->index_elem));
    index.keys.back().name = derive_key_name(*element->index_elem);
  }
  if (index.name.empty()) {
    index.name = ddl.choose_name(table, table.list_key_names(index), "idx");
  }
  if (!can_store_element_attributes(ddl)) {
    std::ranges::for_each(index.keys, [](IndexKey& key) { key.name.clear(); });
  }
  if (is_present(statement.where_clause)) {
    index.predicate = store_expression(
        *analyze_immutable(ddl, table, *statement.where_clause, types::boolean, "index predicates"),
        table, ddl.context);
  }
  if (ddl.skip_existing_class(table.schema_oid, index.name, statement.if_not_exists != 0)) {
    return;
  }
  add_index(ddl, table.oid, std::move(index), std::nullopt);
}

}  // namespace quorate::sql
