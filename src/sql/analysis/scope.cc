#include "sql/analysis/scope.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_ambiguous_column(std::string_view name) {
  throw_sql_error(SqlState::ambiguous_column, "column reference \"{}\" is ambiguous", name);
}

}  // namespace

ResolvedPtr ScopeColumn::make_reference() const {
  return merged_value != nullptr ? merged_value
                                 : make_resolved({.kind = ResolvedKind::column,
                                                  .type = type,
                                                  .range = range,
                                                  .index = index,
                                                  .record_shape = record_shape});
}

void RangeEntry::add_column(const NamedValue& source) {
  add_column(source.name, source.value->type);
  columns.back().origin = source.origin;
  columns.back().record_shape = source.value->record_shape;
}

void RangeEntry::add_column(std::string name, Type type) {
  columns.push_back({std::move(name), type, range, static_cast<std::uint32_t>(columns.size())});
}

const RangeEntry* Scope::find_entry(std::string_view alias) const {
  const RangeEntry* result = nullptr;
  for (const RangeEntry& entry : entries) {
    if (!hides_entries && entry.alias == alias) {
      if (result != nullptr) {
        throw_sql_error(SqlState::ambiguous_alias, "table reference \"{}\" is ambiguous", alias);
      }
      result = &entry;
    }
  }
  return result;
}

const ScopeColumn* Scope::find_column(std::string_view name) const {
  const ScopeColumn* result = nullptr;
  for (const RangeEntry& entry : entries) {
    if (hides_entries || !entry.exposes_columns) {
      continue;
    }
    if (const ScopeColumn* column = find_named_column(entry.columns, name)) {
      if (result != nullptr) {
        throw_ambiguous_column(name);
      }
      result = column;
    }
  }
  return result;
}

const ScopeColumn* find_named_column(const std::vector<ScopeColumn>& columns,
                                     std::string_view name) {
  const ScopeColumn* result = nullptr;
  for (const ScopeColumn& column : columns) {
    if (column.name == name) {
      if (result != nullptr) {
        throw_ambiguous_column(name);
      }
      result = &column;
    }
  }
  return result;
}

}  // namespace quorate::sql
