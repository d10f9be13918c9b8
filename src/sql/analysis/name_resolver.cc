#include "sql/analysis/name_resolver.h"

#include <algorithm>
#include <array>

#include "sql/analysis/bound_names.h"
#include "sql/analysis/statement_variables.h"
#include "sql/analysis/type_names.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/types/row_locator.h"

namespace quorate::sql {
namespace {

// Null if the item has no such system column.
ResolvedPtr resolve_system_column(const RangeEntry& entry, std::string_view name) {
  if (entry.relation == nullptr || entry.relation->kind == RelationKind::view) {
    return nullptr;
  }
  if (name == "tableoid" || name == "ctid") {
    return make_resolved({.kind = ResolvedKind::table_oid,
                          .type = name == "ctid" ? types::tid : types::oid,
                          .range = entry.range});
  }
  constexpr std::array<std::string_view, 4> heap_columns = {"xmin", "xmax", "cmin", "cmax"};
  if (std::ranges::count(heap_columns, name) > 0) {
    throw_unsupported(fmt::format("system column \"{}\"", name));
  }
  return nullptr;
}

// As Scope::find_column(). The inputs of a join do not expose their system columns.
ResolvedPtr find_system_column(const Scope& scope, std::string_view name) {
  ResolvedPtr found;
  for (const RangeEntry& entry : scope.entries) {
    ResolvedPtr value = entry.exposes_columns ? resolve_system_column(entry, name) : nullptr;
    if (value != nullptr && std::exchange(found, value) != nullptr) {
      throw_sql_error(SqlState::ambiguous_column, "column reference \"{}\" is ambiguous", name);
    }
  }
  return found;
}

}  // namespace

std::unique_ptr<Scope> NestedScope::make_scope(const NameResolver& names) {
  auto scope = std::make_unique<Scope>();
  scope->parent = names.scope_;
  scope->query->first_range = RangeId{names.next_range_};
  return scope;
}

NameResolver::NameResolver(const StatementContext& context, const AnalysisOptions& options)
    : catalog_(*context.catalog),
      search_path_(context.search_path),
      stored_text_rules_(options.stored_text_rules),
      variables_(options.variables),
      bound_names_(options.bound_names),
      name_record_(options.name_record) {}

RangeId NameResolver::allocate_range() {
  return scope_->ranges.emplace_back(RangeId{next_range_++});
}

RangeEntry NameResolver::make_relation_entry(const Relation& relation, std::string_view alias,
                                             RangeId range) const {
  RangeEntry entry{.alias = std::string(alias), .range = range, .relation = &relation};
  entry.columns.reserve(relation.columns.size());
  for (ColumnIndex index = 0; const Column& column : relation.columns) {
    // Stored text may mean a system column with its former type.
    const bool is_visible = column.is_visible() || (stored_text_rules_ != nullptr &&
                                                    relation.kind == RelationKind::virtual_table);
    if (is_visible && !is_later_column(relation, index)) {
      entry.columns.push_back({column.name, column.type, range, index, {relation.oid, index}});
      entry.columns.back().attribute = entry.columns.back().origin;
    }
    ++index;
  }
  return entry;
}

void NameResolver::hide_unbound_columns(RangeEntry& entry, std::size_t alias_count) const {
  const auto first_unaliased = entry.columns.begin() + static_cast<std::ptrdiff_t>(alias_count);
  if (name_record_ != nullptr) {
    std::for_each(entry.columns.begin(), first_unaliased,
                  [&](const ScopeColumn& column) { name_record_->add_column(column.attribute); });
  }
  if (bound_names_ != nullptr) {
    const auto is_copied = [&](const ScopeColumn& column) {
      return std::ranges::any_of(bound_names_->copied_column_prefixes,
                                 [&](const auto& names) { return names.back() == column.name; });
    };
    entry.row_columns = entry.columns;
    entry.columns.erase(std::remove_if(first_unaliased, entry.columns.end(),
                                       [&](const ScopeColumn& column) {
                                         // Only `*` passes such a column out of a subquery.
                                         return !bound_names_->contains_column(column.attribute) ||
                                                (is_copied(column) &&
                                                 !bound_names_->contains_column(column.origin));
                                       }),
                        entry.columns.end());
  }
}

void NameResolver::hide_uncounted_columns(RangeEntry& entry) const {
  std::vector<ScopeColumn> all_columns = entry.columns;
  if (std::erase_if(entry.columns, [&](const ScopeColumn& column) {
        return !bound_names_->counts_column(column.attribute);
      }) > 0) {
    entry.row_columns = std::move(all_columns);
  }
}

bool NameResolver::counts_unbound_columns(StarPosition position) const {
  return position == StarPosition::selected_row && bound_names_ != nullptr &&
         !bound_names_->has_discarded_names;
}

std::vector<ScopeColumn> NameResolver::list_counted_columns(const RangeEntry& entry) const {
  std::vector<ScopeColumn> columns = !entry.join_columns.empty()  ? entry.join_columns
                                     : !entry.row_columns.empty() ? entry.row_columns
                                                                  : entry.columns;
  std::erase_if(columns, [&](const ScopeColumn& column) {
    return !bound_names_->counts_column(column.attribute);
  });
  return columns;
}

bool NameResolver::is_later_column(const Relation& relation, std::size_t column_index) const {
  return stored_text_rules_ != nullptr &&
         stored_text_rules_->is_later_column(relation, column_index);
}

void NameResolver::append_entries(std::vector<RangeEntry>& entries,
                                  std::vector<RangeEntry> new_entries) const {
  const std::size_t existing_count = entries.size();
  for (RangeEntry& entry : new_entries) {
    for (const RangeEntry& existing : std::span(entries).first(existing_count)) {
      // In stored text, earlier releases added an alias when a column was renamed.
      const bool are_different_relations =
          entry.relation != nullptr && existing.relation != nullptr &&
          entry.relation != existing.relation &&
          (stored_text_rules_ != nullptr ||
           (!entry.has_explicit_alias && !existing.has_explicit_alias));
      if (!entry.alias.empty() && entry.alias == existing.alias && !are_different_relations) {
        throw_sql_error(SqlState::duplicate_alias, "table name \"{}\" specified more than once",
                        entry.alias);
      }
    }
    entries.push_back(std::move(entry));
  }
}

bool NameResolver::is_name_in_scope(NodeList parts) const {
  const std::string_view name = get_string(*parts.back());
  for (const Scope* scope = scope_; scope != nullptr && parts.size() <= 2; scope = scope->parent) {
    const RangeEntry* entry = scope->find_entry(get_string(*parts[0]));
    if (parts.size() == 1
            ? entry != nullptr || scope->find_column(name) != nullptr
            : entry != nullptr &&
                  (ends_with_star(parts) || find_named_column(entry->columns, name) != nullptr)) {
      return true;
    }
  }
  return false;
}

ResolvedPtr NameResolver::try_resolve_variable(const PgQuery__ColumnRef& reference) const {
  if (variables_ == nullptr || !variables_->bindings.contains(reference.location)) {
    return nullptr;
  }
  const VariableBinding& binding = variables_->bindings.at(reference.location);
  const NodeList parts = QUORATE_NODES(reference, fields);
  const std::vector<std::string> names = get_strings(parts);
  if (variables_->name_conflict != NameConflict::use_variable && is_name_in_scope(parts)) {
    if (variables_->name_conflict == NameConflict::use_column) {
      return nullptr;
    }
    throw SqlError(SqlState::ambiguous_column,
                   fmt::format("column reference \"{}\" is ambiguous", fmt::join(names, ".")))
        .with_detail("Both a PL/pgSQL variable and a column have this name.");
  }
  if (name_record_ != nullptr && binding.name_count > 1) {
    name_record_->qualified_parameters.insert(reference.location);
  }
  ResolvedPtr variable = make_resolved({.kind = ResolvedKind::parameter,
                                        .type = binding.type,
                                        .index = binding.parameter_index,
                                        .record_shape = binding.shape});
  if (binding.name_count == parts.size()) {
    return variable;
  }
  const std::string& name = names[binding.name_count - 1];
  if (binding.shape == nullptr) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state, "record \"{}\" is not assigned yet",
                    name);
  }
  if (ends_with_star(parts)) {
    return variable;
  }
  const auto field = std::ranges::find(*binding.shape, names.back(), &RecordField::name);
  if (field == binding.shape->end()) {
    throw_sql_error(SqlState::undefined_column, R"(record "{}" has no field "{}")", name,
                    names.back());
  }
  return select_field(variable, field - binding.shape->begin());
}

NamedValue NameResolver::resolve_column(const PgQuery__ColumnRef& reference) {
  if (ResolvedPtr variable = try_resolve_variable(reference)) {
    return {.value = std::move(variable)};
  }
  const NodeList parts = QUORATE_NODES(reference, fields);
  const std::string_view name = get_string(*parts.back());
  const auto select_column = [&](const ScopeColumn& column) {
    if (column.is_unbound) {
      throw SqlError(SqlState::invalid_function_definition,
                     fmt::format("a column that a join has gained since the routine's creation has "
                                 "taken the name \"{}\"",
                                 name))
          .with_hint("Create the routine again.");
    }
    if (name_record_ != nullptr) {
      name_record_->add_column(column.attribute);
    }
    return NamedValue{.value = column.make_reference(), .origin = column.origin};
  };
  if (parts.size() > 1) {
    const RangeEntry& entry = resolve_entry(parts.first(parts.size() - 1));
    if (ends_with_star(parts)) {
      return {.value = make_whole_row(entry)};
    }
    if (const ScopeColumn* column = find_named_column(entry.columns, name)) {
      return select_column(*column);
    }
    if (ResolvedPtr value = resolve_system_column(entry, name)) {
      return {.value = std::move(value)};
    }
    throw_sql_error(SqlState::undefined_column, "column {}.{} does not exist", entry.alias, name);
  }
  for (const Scope* scope = scope_; scope != nullptr; scope = scope->parent) {
    if (const ScopeColumn* column = scope->find_column(name)) {
      return select_column(*column);
    }
    if (ResolvedPtr value = scope->hides_entries ? nullptr : find_system_column(*scope, name)) {
      return {.value = std::move(value)};
    }
  }
  if (const RangeEntry* entry = find_row_entry(reference)) {
    return {.value = make_whole_row(*entry)};
  }
  // Release 0.4.0 recorded no reference for a column that analysis discards, as in (ROW(a, b)).f1.
  for (const Scope* scope = scope_; scope != nullptr; scope = scope->parent) {
    for (const RangeEntry& entry : scope->entries) {
      if (const ScopeColumn* column = find_named_column(entry.row_columns, name);
          column != nullptr && !scope->hides_entries) {
        return select_column(*column);
      }
    }
  }
  if (scope_->rejects_columns) {
    throw_sql_error(SqlState::feature_not_supported, "cannot use column reference in {}",
                    scope_->clause.name);
  }
  throw_sql_error(SqlState::undefined_column, "column \"{}\" does not exist", name);
}

const ScopeColumn* NameResolver::find_unbound_column(NodeList parts) const {
  return parts.size() > 1
             ? find_named_column(resolve_entry(parts.first(parts.size() - 1)).row_columns,
                                 get_string(*parts.back()))
             : nullptr;
}

void NameResolver::append_all_columns(std::vector<NamedValue>& columns, const RangeEntry& entry,
                                      StarPosition position) const {
  for (const ScopeColumn& column :
       counts_unbound_columns(position) ? list_counted_columns(entry) : entry.columns) {
    record_counted_column(column.attribute, position);
    columns.push_back(column.make_named_reference());
  }
}

// Analysis discards the other fields of (ROW(t.*, 1)).f2, but they decide which one is selected.
void NameResolver::record_counted_column(ColumnOrigin column, StarPosition position) const {
  if (name_record_ != nullptr && position != StarPosition::select_list) {
    name_record_->add_column(column);
  }
}

void NameResolver::expand_star(std::vector<NamedValue>& columns, NodeList qualifiers,
                               StarPosition position) const {
  const auto append_entry = [&](const RangeEntry& entry) {
    if (position != StarPosition::select_list) {
      return append_all_columns(columns, entry, position);
    }
    const bool has_hidden_columns = entry.row_columns.size() > entry.columns.size();
    const bool is_result_row =
        has_hidden_columns && scope_->parent == nullptr &&
        entry.row_columns.back().attribute.relation_oid == bound_names_->result_relation_oid;
    std::vector<std::string> later_names;
    for (const ScopeColumn& column : has_hidden_columns ? entry.row_columns : entry.columns) {
      if (!has_hidden_columns || is_result_row ||
          std::ranges::any_of(entry.columns, [&](const ScopeColumn& bound) {
            return bound.range == column.range && bound.index == column.index;
          })) {
        columns.push_back(column.make_named_reference());
        continue;
      }
      later_names.push_back(column.name);
      if (bound_names_->copied_column_prefixes.contains(later_names)) {
        columns.push_back(column.make_named_reference());
      }
    }
  };
  if (!qualifiers.empty()) {
    return append_entry(resolve_entry(qualifiers));
  }
  if (scope_->entries.empty()) {
    throw SqlError(SqlState::syntax_error, "SELECT * with no tables specified is not valid");
  }
  for (const RangeEntry& entry : scope_->entries) {
    if (entry.exposes_columns) {
      append_entry(entry);
    }
  }
}

const RangeEntry* NameResolver::find_row_entry(const PgQuery__ColumnRef& reference) const {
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
      return entry;
    }
  }
  return nullptr;
}

const RangeEntry* NameResolver::find_record_entry(const Node& record) const {
  const RangeEntry* entry = record.node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
                                    try_resolve_variable(*record.column_ref) == nullptr
                                ? find_row_entry(*record.column_ref)
                                : nullptr;
  return entry != nullptr && !entry->is_scalar_function ? entry : nullptr;
}

const RangeEntry& NameResolver::resolve_entry(NodeList qualifiers) const {
  if (qualifiers.size() > 3) {
    throw SqlError(SqlState::syntax_error, "improper qualified name (too many dotted names)");
  }
  if (qualifiers.size() == 3) {
    catalog_.require_current_database(get_string(*qualifiers[0]));
  }
  const std::string_view alias = get_string(*qualifiers.back());
  const Schema* schema = qualifiers.size() > 1
                             ? catalog_.find_schema(expand_schema_alias(
                                   get_string(*qualifiers[qualifiers.size() - 2]), search_path_))
                             : nullptr;
  bool is_out_of_reach = false;
  const RangeEntry* aliased_entry = nullptr;
  for (const Scope* scope = scope_; scope != nullptr; scope = scope->parent) {
    if (qualifiers.size() == 1) {
      if (const RangeEntry* entry = scope->find_entry(alias)) {
        return *entry;
      }
    }
    for (const RangeEntry& entry : scope->entries) {
      const bool names_relation = entry.relation != nullptr && entry.relation->name == alias;
      if (names_relation && schema != nullptr && entry.relation->schema_oid == schema->oid &&
          !scope->hides_entries) {
        if (!entry.has_explicit_alias) {
          return entry;
        }
        aliased_entry = aliased_entry == nullptr && entry.alias == alias ? &entry : aliased_entry;
      }
      is_out_of_reach |= names_relation || entry.alias == alias;
    }
  }
  // Earlier releases added that alias when a column was renamed.
  if (aliased_entry != nullptr && stored_text_rules_ != nullptr) {
    return *aliased_entry;
  }
  throw_sql_error(SqlState::undefined_table, "{} FROM-clause entry for table \"{}\"",
                  is_out_of_reach ? "invalid reference to" : "missing", alias);
}

ResolvedPtr NameResolver::make_whole_row(const RangeEntry& entry) {
  if (entry.is_scalar_function) {
    return entry.columns[0].make_reference();
  }
  ResolvedExpression row{
      .kind = ResolvedKind::whole_row, .type = entry.row_type, .range = entry.range};
  if (entry.relation != nullptr) {
    // Column aliases do not rename the fields of a table's row type.
    row.relation_oid = entry.relation->oid;
    row.type = stored_text_rules_ == nullptr ? entry.relation->get_row_type() : types::record;
    row.record_shape = entry.relation->make_row_shape();
    row_relations_.emplace(row.record_shape, entry.relation);
  } else {
    auto shape = std::make_shared<std::vector<RecordField>>();
    for (const ScopeColumn& column :
         entry.row_columns.empty() ? entry.columns : entry.row_columns) {
      if (bound_names_ != nullptr && entry.has_fixed_row &&
          !(bound_names_->has_discarded_names ? bound_names_->contains_column(column.attribute)
                                              : bound_names_->counts_column(column.attribute))) {
        continue;
      }
      shape->push_back({column.name, column.type});
      row.arguments.push_back(column.make_reference());
    }
    // Nor do they rename those of a function's composite type.
    row.record_shape = is_composite_type(row.type) ? find_shape(row) : std::move(shape);
  }
  return make_resolved(std::move(row));
}

RecordShape NameResolver::find_shape(const ResolvedExpression& record) const {
  const Relation* relation = record.record_shape == nullptr && is_composite_type(record.type)
                                 ? catalog_.find_relation(record.type.oid)
                                 : nullptr;
  return relation != nullptr ? relation->make_row_shape() : record.record_shape;
}

ResolvedPtr NameResolver::select_field(const ResolvedPtr& record, std::size_t position) const {
  if (record->kind == ResolvedKind::row_constructor) {
    return record->arguments[position];
  }
  const RecordField field = (*find_shape(*record))[position];
  ResolvedExpression selection{
      .kind = ResolvedKind::field_selection, .type = field.type, .arguments = {record}};
  const auto row = row_relations_.find(record->record_shape);
  if (const Relation* relation = is_composite_type(record->type)
                                     ? catalog_.find_relation(record->type.oid)
                                 : row != row_relations_.end() ? row->second
                                                               : nullptr) {
    selection.relation_oid = relation->oid;
    selection.index = *relation->find_column(field.name);
  } else {
    selection.index = static_cast<std::uint32_t>(position);
    selection.value = Value::from_string(field.name);
  }
  return make_resolved(std::move(selection));
}

void NameResolver::expand_record(std::vector<NamedValue>& columns, const ResolvedPtr& record,
                                 StarPosition star_position) const {
  const auto row = row_relations_.find(record->record_shape);
  const RecordShape shape = find_shape(*record);
  for (std::size_t position = 0; const RecordField& field : *shape) {
    ResolvedPtr value = select_field(record, position++);
    const ColumnOrigin origin{value->relation_oid, static_cast<ColumnIndex>(value->index)};
    const bool is_bound =
        bound_names_ == nullptr || value->kind != ResolvedKind::field_selection ||
        (counts_unbound_columns(star_position) ? bound_names_->counts_column(origin)
                                               : bound_names_->contains_column(origin));
    if (is_bound && (row == row_relations_.end() || !is_later_column(*row->second, value->index))) {
      record_counted_column(origin, star_position);
      columns.push_back({field.name, std::move(value)});
    }
  }
}

}  // namespace quorate::sql
