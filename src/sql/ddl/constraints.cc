#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/table_elements.h"
#include "sql/schema_change/online_change.h"
#include "sql/table/foreign_keys.h"
#include "sql/table/partitions.h"

namespace quorate::sql {
namespace {

std::vector<ColumnIndex> resolve_key_columns(const Relation& table,
                                             std::span<const std::string> names,
                                             std::string_view usage) {
  if (names.size() > max_index_key_count) {
    throw_sql_error(SqlState::too_many_columns, "cannot use more than {} columns in a key",
                    max_index_key_count);
  }
  std::vector<ColumnIndex> columns;
  for (const std::string& name : names) {
    const std::optional<ColumnIndex> column = table.find_column(name);
    if (!column) {
      throw_sql_error(SqlState::undefined_column, "column \"{}\" {} does not exist", name, usage);
    }
    if (std::ranges::count(columns, *column) != 0) {
      throw_sql_error(SqlState::duplicate_column, "column \"{}\" appears twice in a key", name);
    }
    columns.push_back(*column);
  }
  return columns;
}

std::string choose_constraint_name(DdlContext& ddl, const Relation& table,
                                   const PgQuery__Constraint& syntax,
                                   std::span<const std::string> column_names,
                                   std::string_view suffix) {
  if (*syntax.conname == '\0') {
    return ddl.choose_name(table, column_names, suffix);
  }
  require_unused_constraint_name(table, syntax.conname);
  return syntax.conname;
}

void adopt_index(DdlContext& ddl, const Relation& table, const PgQuery__Constraint& syntax,
                 Constraint constraint) {
  const Oid index_oid = ddl.catalog.find_class_oid(table.schema_oid, syntax.indexname);
  const Index* index = index_oid != 0 ? table.find_index(index_oid) : nullptr;
  if (index == nullptr) {
    throw_sql_error(SqlState::undefined_object, "index \"{}\" does not exist", syntax.indexname);
  }
  if (!index->is_ready || table.find_constraint_of_index(index_oid) != nullptr) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state,
                    "index \"{}\" is not valid or is already associated with a constraint",
                    index->name);
  }
  for (const IndexKey& key : index->keys) {
    if (!index->is_unique || !index->predicate.empty() || !key.column || key.order.is_descending ||
        key.order.nulls_first || !key.operator_class.empty() ||
        key.type.collation != table.columns[*key.column].type.collation) {
      throw_sql_error(SqlState::wrong_object_type,
                      "\"{}\" is not a unique index on columns in their default order",
                      index->name);
    }
    constraint.columns.push_back(*key.column);
  }
  constraint.name = *syntax.conname != '\0' ? syntax.conname : index->name;
  constraint.index_oid = index_oid;
  require_unused_constraint_name(table, constraint.name);
  if (constraint.name != index->name) {
    ddl.require_unused_class_name(table.schema_oid, constraint.name);
  }
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    std::ranges::find(edited.indexes, index_oid, &Index::oid)->name = constraint.name;
    edited.constraints.push_back(constraint);
  });
  ddl.allows_online_change = false;
  for (const ColumnIndex column : constraint.columns) {
    if (constraint.kind == ConstraintKind::primary_key && !table.columns[column].is_not_null) {
      add_checked_constraint(ddl, table.oid,
                             {.kind = ConstraintKind::not_null, .columns = {column}}, false);
    }
  }
}

void add_key_constraint(DdlContext& ddl, const Relation& table, const ConstraintClause& clause) {
  const PgQuery__Constraint& syntax = *clause.syntax;
  const bool is_primary = syntax.contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY;
  if (clause.is_deferrable) {
    throw_unsupported("a deferrable primary key or unique constraint");
  }

  require_default_storage(syntax.indexspace, "", "");
  for (const Node* option : QUORATE_NODES(syntax, options)) {
    require_ignorable_option(*option->def_elem);
  }
  if (is_primary && table.find_primary_key() != nullptr) {
    throw_sql_error(SqlState::invalid_table_definition,
                    "multiple primary keys for table \"{}\" are not allowed", table.name);
  }
  Constraint constraint{.oid = ddl.editor.allocate_oid(),
                        .kind = is_primary ? ConstraintKind::primary_key : ConstraintKind::unique};
  if (*syntax.indexname != '\0') {
    if (table.partitioning) {
      throw_unsupported("ADD CONSTRAINT ... USING INDEX on a partitioned table");
    }
    adopt_index(ddl, table, syntax, std::move(constraint));
    return;
  }
  constraint.columns = resolve_key_columns(table, clause.column_names, "named in key");
  if (*syntax.conname != '\0') {
    ddl.require_unused_class_name(table.schema_oid, syntax.conname);
  }
  const std::vector<std::string> included_names = get_strings(QUORATE_NODES(syntax, including));
  std::vector<std::string> names = clause.column_names;
  names.insert(names.end(), included_names.begin(), included_names.end());
  constraint.name = is_primary ? choose_constraint_name(ddl, table, syntax, {}, "pkey")
                               : choose_constraint_name(ddl, table, syntax, names, "key");
  Index index{.name = constraint.name,
              .is_unique = true,
              .has_distinct_nulls = syntax.nulls_not_distinct == 0};
  for (const ColumnIndex column : constraint.columns) {
    index.keys.push_back(make_column_key(table, column, ddl.context));
  }
  add_included_columns(ddl, table, index, included_names);
  add_index(ddl, table.oid, std::move(index), std::move(constraint));
}

void add_exclusion_constraint(DdlContext& ddl, const Relation& table,
                              const PgQuery__Constraint& syntax) {
  require_cluster_version(ddl, ClusterVersion::v6, "an exclusion constraint");
  if (syntax.deferrable != 0 || table.partitioning) {
    throw_unsupported("an exclusion constraint that is deferrable or on a partitioned table");
  }
  Index index{.predicate = make_index_predicate(ddl, table, syntax.where_clause),
              .is_declared_as_gist = std::string_view(syntax.access_method) == "gist"};
  require_default_storage(syntax.indexspace, index.is_declared_as_gist ? "" : syntax.access_method,
                          "btree");
  for (const Node* option : QUORATE_NODES(syntax, options)) {
    require_ignorable_option(*option->def_elem);
  }
  const NodeList pairs = QUORATE_NODES(syntax, exclusions);
  Constraint constraint{.oid = ddl.editor.allocate_oid(), .kind = ConstraintKind::exclusion};
  index.exclusion_elements.resize(pairs.size());
  for (const bool selects_equalities : {true, false}) {
    for (std::size_t position = 0; position < pairs.size(); ++position) {
      const NodeList pair = get_list_items(*pairs[position]);
      const std::string name(get_string(*get_list_items(*pair[1]).back()));
      if (name != "=" &&
          (!index.is_declared_as_gist || (name != "<>" && name != "&&" && name != "-|-"))) {
        throw_sql_error(
            SqlState::wrong_object_type,
            "operator {} cannot be used in an exclusion constraint with this index method", name);
      }
      if ((name == "=") == selects_equalities) {
        index.exclusion_elements[position] = {static_cast<std::uint32_t>(index.keys.size()), name};
        index.keys.push_back(make_index_key(ddl, table, *pair[0]->index_elem));
        if (index.keys.back().order != KeyOrder{}) {
          throw_unsupported("an order in an exclusion constraint");
        }
      }
    }
  }
  for (const IndexKey& key : index.list_declared_keys()) {
    if (key.column) {
      constraint.columns.push_back(*key.column);
    }
  }
  add_included_columns(ddl, table, index, get_strings(QUORATE_NODES(syntax, including)));
  index.name = constraint.name =
      choose_constraint_name(ddl, table, syntax, table.list_key_names(index), "excl");
  ddl.require_unused_class_name(table.schema_oid, index.name);
  add_index(ddl, table.oid, std::move(index), std::move(constraint));
}

void add_check_constraint(DdlContext& ddl, const Relation& table,
                          const PgQuery__Constraint& syntax) {
  const ResolvedPtr condition =
      analyze_definition(ddl, *syntax.raw_expr, {&table, types::boolean, "check constraints"});
  const std::vector<ColumnIndex> columns = list_read_columns(*condition, table);
  std::vector<std::string> column_names;
  if (columns.size() == 1) {
    column_names.push_back(table.columns[columns[0]].name);
  }
  add_checked_constraint(ddl, table.oid,
                         {.name = choose_constraint_name(ddl, table, syntax, column_names, "check"),
                          .kind = ConstraintKind::check,
                          .columns = columns,
                          .check_expression = store_expression(*condition, table, ddl.context),
                          .is_no_inherit = syntax.is_no_inherit != 0},
                         syntax.skip_validation != 0);
}

ReferentialAction get_referential_action(char code) {
  switch (code) {
    case 'r':
      return ReferentialAction::restrict;
    case 'c':
      return ReferentialAction::cascade;
    case 'n':
      return ReferentialAction::set_null;
    case 'd':
      return ReferentialAction::set_default;
    default:
      return ReferentialAction::no_action;
  }
}

// As in PostgreSQL, the oldest index that fits.
const Index& find_referenced_index(const Relation& parent, std::span<const ColumnIndex> columns) {
  const Index* oldest = nullptr;
  for (const Index& index : parent.indexes) {
    if (index.is_unique && index.is_ready && index.predicate.empty() &&
        std::ranges::is_permutation(index.keys, columns, {}, &IndexKey::column,
                                    [](ColumnIndex column) { return std::optional(column); }) &&
        (oldest == nullptr || index.oid < oldest->oid)) {
      oldest = &index;
    }
  }
  if (oldest == nullptr) {
    throw_sql_error(SqlState::invalid_foreign_key,
                    "there is no unique constraint matching given keys for referenced table \"{}\"",
                    parent.name);
  }
  return *oldest;
}

void add_foreign_key(DdlContext& ddl, const Relation& table, const ConstraintClause& clause) {
  constexpr std::string_view usage = "referenced in foreign key constraint";
  const PgQuery__Constraint& syntax = *clause.syntax;
  const Relation& parent =
      ddl.catalog.resolve_relation(get_name(*syntax.pktable), ddl.context.search_path);
  require_relation_kind(parent, RelationKind::table);
  require_column_privileges(ddl.catalog, ddl.context.role_oid, parent, Privilege::references, {});
  if (std::ranges::any_of(list_partition_tree(ddl.catalog, parent),
                          [](const Relation* member) { return member->expiry.has_value(); })) {
    throw_unsupported("a foreign key to a table with row expiry");
  }
  require_referable_persistence(ddl.catalog, table, parent);
  if (syntax.n_fk_del_set_cols > 0) {
    throw_unsupported("a column list in ON DELETE SET NULL or SET DEFAULT");
  }
  Constraint constraint{
      .name = choose_constraint_name(ddl, table, syntax, clause.column_names, "fkey"),
      .kind = ConstraintKind::foreign_key,
      .columns = resolve_key_columns(table, clause.column_names, usage),
      .referenced_table_oid = parent.oid,
      .referenced_columns =
          resolve_key_columns(parent, get_strings(QUORATE_NODES(syntax, pk_attrs)), usage),
      .update_action = get_referential_action(*syntax.fk_upd_action),
      .delete_action = get_referential_action(*syntax.fk_del_action),
      .is_match_full = *syntax.fk_matchtype == 'f',
      .is_deferrable = clause.is_deferrable,
      .is_initially_deferred = clause.is_initially_deferred};
  if (constraint.referenced_columns.empty()) {
    if (parent.find_primary_key() == nullptr || parent.has_pending_primary_key()) {
      throw_sql_error(SqlState::undefined_object,
                      "there is no primary key for referenced table \"{}\"", parent.name);
    }
    constraint.referenced_columns = parent.find_primary_key()->columns;
    constraint.index_oid = parent.find_primary_key()->index_oid;
  } else {
    constraint.index_oid = find_referenced_index(parent, constraint.referenced_columns).oid;
  }
  require_column_privileges(ddl.catalog, ddl.context.role_oid, parent, Privilege::references,
                            constraint.referenced_columns);
  if (constraint.columns.size() != constraint.referenced_columns.size()) {
    throw_sql_error(SqlState::invalid_foreign_key,
                    "number of referencing and referenced columns for foreign key disagree");
  }
  require_compatible_key_types(table, parent, constraint, ddl.context);
  const bool assigns_columns = constraint.update_action >= ReferentialAction::cascade ||
                               constraint.delete_action > ReferentialAction::cascade;
  for (const ColumnIndex column : constraint.columns) {
    if (assigns_columns && table.columns[column].generation == ColumnGeneration::stored) {
      throw_sql_error(SqlState::syntax_error,
                      "invalid action for foreign key constraint containing generated column");
    }
  }
  if (!is_complete_index(ddl.catalog, parent, *parent.find_index(constraint.index_oid))) {
    throw_sql_error(SqlState::invalid_foreign_key,
                    "a partition of table \"{}\" lacks the referenced index", parent.name);
  }
  add_referencing_table(ddl, table.oid, constraint);
  add_checked_constraint(ddl, table.oid, std::move(constraint),
                         syntax.skip_validation != 0 || clause.holds_for_existing_rows);
  if (clause.holds_for_existing_rows) {
    ddl.editor.edit_relation(
        table.oid, [](Relation& edited) { edited.constraints.back().is_validated = true; });
  }
}

// If so, whoever removes a value of that key certifies the list of the referencing tables.
bool is_key_referenced_by_partition(DdlContext& ddl, const Constraint& foreign_key) {
  const Catalog& catalog = ddl.editor.get_old_catalog();
  const Relation* parent = catalog.find_relation(foreign_key.referenced_table_oid);
  return parent != nullptr &&
         std::ranges::any_of(list_incoming_foreign_keys(catalog, *parent),
                             [&](const ForeignKey& other) {
                               return other.constraint->parent_oid != 0 &&
                                      other.constraint->index_oid == foreign_key.index_oid;
                             });
}

// DISABLE TRIGGER ALL affects only the keys that the table had then.
void enable_new_foreign_key(DdlContext& ddl, Oid table_oid, Oid constraint_oid) {
  const Relation& table = ddl.catalog.get_relation(table_oid);
  if (!table.ignores_foreign_keys) {
    return;
  }
  ddl.editor.edit_relation(table_oid, [&](Relation& edited) {
    edited.enforced_foreign_key_oids.push_back(constraint_oid);
  });
}

}  // namespace

ConstraintClause make_table_constraint_clause(const PgQuery__Constraint& syntax) {
  return {.syntax = &syntax,
          .column_names = get_strings(syntax.n_fk_attrs > 0 ? QUORATE_NODES(syntax, fk_attrs)
                                                            : QUORATE_NODES(syntax, keys)),
          .is_deferrable = syntax.deferrable != 0,
          .is_initially_deferred = syntax.initdeferred != 0};
}

void add_referencing_table(DdlContext& ddl, Oid child_oid, const Constraint& foreign_key) {
  const auto add_child = [&](Relation& edited) {
    if (std::ranges::count(edited.referencing_table_oids, child_oid) == 0) {
      edited.referencing_table_oids.push_back(child_oid);
    }
  };
  // Rewriting the parent's descriptor aborts its writers that do not know the constraint yet.
  if (foreign_key.parent_oid != 0 && is_key_referenced_by_partition(ddl, foreign_key)) {
    ddl.editor.edit_partition_list(foreign_key.referenced_table_oid, add_child);
  } else {
    ddl.editor.edit_relation(foreign_key.referenced_table_oid, add_child);
  }
}

void require_unused_constraint_name(const Relation& table, std::string_view name) {
  if (table.find_constraint(name) != nullptr) {
    throw_sql_error(SqlState::duplicate_object,
                    R"(constraint "{}" for relation "{}" already exists)", name, table.name);
  }
}

void require_compatible_key_types(const Relation& child, const Relation& parent,
                                  const Constraint& constraint, const StatementContext& context) {
  const auto is_text = [](Type type) { return type.is(types::text) || type.is(types::varchar); };
  for (std::size_t index = 0; index < constraint.columns.size(); ++index) {
    const Column& column = child.columns[constraint.columns[index]];
    const Column& referenced = parent.columns[constraint.referenced_columns[index]];
    if (column.type.is(referenced.type) ||
        (is_integer_type(column.type) && is_integer_type(referenced.type)) ||
        (is_text(column.type) && is_text(referenced.type))) {
      continue;
    }
    const std::string type_names = fmt::format(
        "{} and {}", format_type(column.type.drop_typmod(), context.evaluation->catalog),
        format_type(referenced.type.drop_typmod(), context.evaluation->catalog));
    if (find_cast(column.type, referenced.type, CastContext::implicit)) {
      throw_unsupported("a foreign key between columns of types " + type_names);
    }
    throw SqlError(
        SqlState::datatype_mismatch,
        fmt::format("foreign key constraint \"{}\" cannot be implemented", constraint.name))
        .with_detail(fmt::format(R"(Key columns "{}" and "{}" are of incompatible types: {}.)",
                                 column.name, referenced.name, type_names));
  }
}

void add_checked_constraint(DdlContext& ddl, Oid table_oid, Constraint constraint,
                            bool skips_validation) {
  constraint.oid = ddl.editor.allocate_oid();
  constraint.is_validated = false;
  constraint.pending_validation =
      skips_validation ? PendingValidation::none : PendingValidation::drop_on_failure;
  ddl.editor.edit_relation(table_oid,
                           [&](Relation& table) { table.constraints.push_back(constraint); });
  if (constraint.kind == ConstraintKind::foreign_key) {
    enable_new_foreign_key(ddl, table_oid, constraint.oid);
    enable_new_foreign_key(ddl, constraint.referenced_table_oid, constraint.oid);
  }
  if (!skips_validation) {
    complete_pending_change(ddl, table_oid, constraint.oid);
  }
}

void add_constraint(DdlContext& ddl, Oid table_oid, const ConstraintClause& clause) {
  const Relation& table = ddl.catalog.get_relation(table_oid);
  switch (clause.syntax->contype) {
    case PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY:
    case PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE:
      return add_key_constraint(ddl, table, clause);
    case PG_QUERY__CONSTR_TYPE__CONSTR_CHECK:
      return add_check_constraint(ddl, table, *clause.syntax);
    case PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN:
      return add_foreign_key(ddl, table, clause);
    default:
      return add_exclusion_constraint(ddl, table, *clause.syntax);
  }
}

}  // namespace quorate::sql
