#include <algorithm>
#include <array>

#include "sql/planner/binder.h"

namespace quorate::sql {
namespace {

bool ends_with_star(NodeList parts) {
  return parts.back()->node_case == PG_QUERY__NODE__NODE_A_STAR;
}

// Release 0.1 numbered most system tables differently, so a dependency identifies one only together
// with its column count. Only the tables of sessions have gained columns, and not at their end.
bool is_newer_system_column(const Relation& view, const Relation& table, ColumnIndex column) {
  constexpr std::array<std::string_view, 3> added_names = {"state_change", "wait_event_type",
                                                           "wait_event"};
  const Oid first_oid = table.name == "pg_stat_activity" ? 12003
                        : table.name == "sessions"       ? 12004
                                                         : 0;
  return std::ranges::count(added_names, table.columns[column].name) > 0 &&
         std::ranges::any_of(view.view_dependencies, [&](const ViewDependency& dependency) {
           return dependency.relation_oid == first_oid &&
                  dependency.column_count == table.columns.size() - added_names.size();
         });
}

}  // namespace

ScopeColumn Binder::bind_column_reference(const PgQuery__ColumnRef& reference) {
  const NodeList parts = QUORATE_NODES(reference, fields);
  const std::string_view name = get_string(*parts.back());
  const auto select_column = [&](const ScopeColumn& column) {
    use_column(column);
    return column;
  };
  if (parts.size() > 1) {
    const RangeEntry& entry = resolve_entry(parts.first(parts.size() - 1));
    if (ends_with_star(parts)) {
      return {.expression = bind_whole_row(entry)};
    }
    if (const ScopeColumn* column = find_named_column(entry.columns, name)) {
      return select_column(*column);
    }
    if (ExpressionPtr expression = bind_system_column(entry, name)) {
      return {.expression = std::move(expression)};
    }
    throw_sql_error(SqlState::undefined_column, "column {}.{} does not exist", entry.alias, name);
  }
  for (const Scope* scope = scope_; scope != nullptr; scope = scope->parent) {
    if (const ScopeColumn* column = scope->find_column(name)) {
      return select_column(*column);
    }
    if (scope->entries.size() == 1 && !scope->hides_entries) {
      if (ExpressionPtr expression = bind_system_column(scope->entries[0], name)) {
        return {.expression = std::move(expression)};
      }
    }
  }
  if (const RangeEntry* entry = find_row_entry(reference)) {
    return {.expression = bind_whole_row(*entry)};
  }
  if (is_standalone_ && scope_->entries.empty()) {
    throw_sql_error(SqlState::feature_not_supported, "cannot use column reference in {}",
                    scope_->clause.name);
  }
  throw_sql_error(SqlState::undefined_column, "column \"{}\" does not exist", name);
}

const RangeEntry* Binder::find_row_entry(const PgQuery__ColumnRef& reference) {
  const NodeList parts = QUORATE_NODES(reference, fields);
  if (parts.size() > 1) {
    return ends_with_star(parts) ? &resolve_entry(parts.first(parts.size() - 1)) : nullptr;
  }
  const std::string_view name = get_string(*parts[0]);
  for (const Scope* scope = scope_; scope != nullptr; scope = scope->parent) {
    if (scope->find_column(name) != nullptr) {
      return nullptr;
    }
  }
  for (const Scope* scope = scope_; scope != nullptr && !name.empty(); scope = scope->parent) {
    if (const RangeEntry* entry = scope->find_entry(name)) {
      return &record_qualifier(*parts[0], entry);
    }
  }
  return nullptr;
}

const RangeEntry* Binder::find_record_entry(const Node& record) {
  const RangeEntry* entry = record.node_case == PG_QUERY__NODE__NODE_COLUMN_REF
                                ? find_row_entry(*record.column_ref)
                                : nullptr;
  return entry != nullptr && !entry->is_scalar_function ? entry : nullptr;
}

const RangeEntry& Binder::resolve_entry(NodeList qualifiers) {
  if (qualifiers.size() > 3) {
    throw SqlError(SqlState::syntax_error, "improper qualified name (too many dotted names)");
  }
  if (qualifiers.size() == 3 && get_string(*qualifiers[0]) != database_name) {
    throw_unsupported("a cross-database reference");
  }
  const std::string_view alias = get_string(*qualifiers.back());
  const Schema* schema = qualifiers.size() > 1
                             ? catalog_.find_schema(get_string(*qualifiers[qualifiers.size() - 2]))
                             : nullptr;
  bool is_out_of_reach = false;
  const RangeEntry* aliased_entry = nullptr;
  for (const Scope* scope = scope_; scope != nullptr; scope = scope->parent) {
    if (qualifiers.size() == 1) {
      if (const RangeEntry* entry = scope->find_entry(alias)) {
        return record_qualifier(*qualifiers[0], entry);
      }
    }
    for (const RangeEntry& entry : scope->entries) {
      const bool names_relation = entry.relation != nullptr && entry.relation->name == alias;
      if (names_relation && schema != nullptr && entry.relation->schema_oid == schema->oid &&
          !scope->hides_entries) {
        if (!entry.has_explicit_alias) {
          return record_qualifier(*qualifiers[0], &entry);
        }
        aliased_entry = aliased_entry == nullptr && entry.alias == alias ? &entry : aliased_entry;
      }
      is_out_of_reach |= names_relation || entry.alias == alias;
    }
  }
  // Earlier releases added that alias when a column was renamed.
  if (aliased_entry != nullptr && !open_views_.empty()) {
    return record_qualifier(*qualifiers[0], aliased_entry);
  }
  throw_sql_error(SqlState::undefined_table, "{} FROM-clause entry for table \"{}\"",
                  is_out_of_reach ? "invalid reference to" : "missing", alias);
}

const RangeEntry& Binder::record_qualifier(const Node& first_part, const RangeEntry* entry) {
  if (bindings_ != nullptr) {
    bindings_->qualifiers.emplace(&first_part, entry->syntax);
  }
  return *entry;
}

bool Binder::is_newer_than_view(const ScopeColumn& column) const {
  if (open_views_.empty() || column.relation == nullptr) {
    return false;
  }
  const Relation& view = *open_views_.back();
  if (column.relation->kind == RelationKind::virtual_table) {
    return is_newer_system_column(view, *column.relation, column.column_index);
  }
  const auto dependency = std::ranges::find(view.view_dependencies, column.relation->oid,
                                            &ViewDependency::relation_oid);
  return dependency != view.view_dependencies.end() &&
         column.column_index >= dependency->column_count;
}

void Binder::hide_later_columns(RangeEntry& entry) const {
  if (!open_views_.empty()) {
    for (ScopeColumn& column : std::exchange(entry.columns, {})) {
      (is_newer_than_view(column) ? entry.later_columns : entry.columns)
          .push_back(std::move(column));
    }
  }
}

std::optional<ScopeColumn> Binder::bind_record_field(const ExpressionPtr& record,
                                                     std::size_t field_index, const Node& step) {
  const auto row = row_columns_.find(record->record_shape);
  ScopeColumn field = row != row_columns_.end()
                          ? row->second[field_index]
                          : ScopeColumn{.name = (*record->record_shape)[field_index].name};
  if (step.node_case == PG_QUERY__NODE__NODE_A_STAR && is_newer_than_view(field)) {
    return std::nullopt;
  }
  use_column(field);
  if (bindings_ != nullptr) {
    bindings_->selected_fields[&step].push_back(field);
  }
  return ScopeColumn{field.name, select_field(record, field_index)};
}

ExpressionPtr Binder::bind_whole_row(const RangeEntry& entry) {
  if (bindings_ != nullptr) {
    bindings_->whole_row_items.insert(entry.syntax);
  }
  if (entry.is_scalar_function) {
    return entry.columns[0].expression;
  }
  std::vector<ScopeColumn> fields = entry.columns;
  fields.insert(fields.end(), entry.later_columns.begin(), entry.later_columns.end());
  for (ScopeColumn& field : fields) {
    if (entry.relation == nullptr) {
      use_column(field);
    } else {
      // Column aliases do not rename the fields of a table's row type.
      field.name = entry.relation->columns[field.column_index].name;
    }
  }
  ExpressionPtr row = make_row(fields);
  // The row of a relation follows the changes of its columns, so a view depends on none of them.
  if (entry.relation != nullptr && !is_in_stored_expression_) {
    require_relation_privilege(*entry.relation, Privilege::select);
    row_columns_.emplace(row->record_shape, std::move(fields));
  }
  if (entry.presence_test == nullptr) {
    return row;
  }
  return finish_expression({.kind = ExpressionKind::case_when,
                            .type = types::record,
                            .arguments = {entry.presence_test, row, make_constant({}, row->type)},
                            .record_shape = row->record_shape});
}

ExpressionPtr Binder::bind_system_column(const RangeEntry& entry, std::string_view name) {
  if (entry.table == nullptr) {
    return nullptr;
  }
  if (name == "tableoid") {
    if (!is_in_stored_expression_) {
      require_relation_privilege(*entry.relation, Privilege::select);
    }
    ExpressionPtr oid = make_constant(Value::from_integer(entry.relation->oid), types::oid);
    return entry.presence_test == nullptr
               ? oid
               : finish_expression(ExpressionKind::case_when, types::oid,
                                   {entry.presence_test, oid, make_constant({}, types::oid)});
  }
  constexpr std::array<std::string_view, 5> heap_columns = {"ctid", "xmin", "xmax", "cmin", "cmax"};
  if (std::ranges::count(heap_columns, name) > 0) {
    throw_unsupported(fmt::format("system column \"{}\"", name));
  }
  return nullptr;
}

void Binder::append_expanded_columns(std::vector<ScopeColumn>& columns, const Node& node) {
  const auto append_entry = [&](const RangeEntry& entry) {
    for (const ScopeColumn& column : entry.columns) {
      use_column(column);
      columns.push_back(column);
    }
    if (bindings_ != nullptr) {
      bindings_->expanded_items[&node].push_back(entry.syntax);
    }
  };
  if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
    const NodeList parts = QUORATE_NODES(*node.column_ref, fields);
    try {
      if (!ends_with_star(parts)) {
        columns.push_back(bind_column_reference(*node.column_ref));
        columns.back().name = get_string(*parts.back());
        columns.back().expression = track_implicit_casts(columns.back().expression, node);
      } else if (parts.size() > 1) {
        append_entry(resolve_entry(parts.first(parts.size() - 1)));
      } else if (scope_->entries.empty()) {
        throw SqlError(SqlState::syntax_error, "SELECT * with no tables specified is not valid");
      } else {
        for (const RangeEntry& entry : scope_->entries) {
          if (entry.exposes_columns) {
            append_entry(entry);
          }
        }
      }
    } catch (SqlError& error) {
      set_error_position(error, node.column_ref->location);
      throw;
    }
    return;
  }
  if (node.node_case == PG_QUERY__NODE__NODE_A_INDIRECTION) {
    const NodeList steps = QUORATE_NODES(*node.a_indirection, indirection);
    if (ends_with_star(steps)) {
      if (const RangeEntry* entry =
              steps.size() == 1 ? find_record_entry(*node.a_indirection->arg) : nullptr) {
        return append_entry(*entry);
      }
      const ExpressionPtr record =
          bind_indirection(*node.a_indirection->arg, steps.first(steps.size() - 1));
      if (record->record_shape == nullptr) {
        throw_sql_error(SqlState::wrong_object_type, "type {} is not composite",
                        describe_type(record->type));
      }
      for (std::size_t index = 0; index < record->record_shape->size(); ++index) {
        if (std::optional<ScopeColumn> field = bind_record_field(record, index, *steps.back())) {
          columns.push_back(std::move(*field));
        }
      }
      return;
    }
  }
  ScopeColumn& column =
      columns.emplace_back(ScopeColumn{derive_column_name(node), bind_expression(node)});
  // The syntax alone does not name `(SELECT * ...)`.
  if (!column.name.empty()) {
    return;
  }
  visit_expression(*column.expression, [&](const Expression& part) {
    if (column.name.empty() && part.subquery != nullptr) {
      column.name = part.subquery->column_name;
    }
  });
}

}  // namespace quorate::sql
