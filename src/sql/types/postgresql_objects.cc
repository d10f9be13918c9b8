#include "sql/types/postgresql_objects.h"

#include <algorithm>
#include <vector>

namespace quorate::sql::postgresql {
namespace {

constexpr TypeEntry type_entries[] = {
#include "sql/types/postgresql/types.inc"
    {types::citext.oid, "citext", types::citext.oid + 1, 'i', 'x', 9111, 9112, 9113, 9114, 0, 0, 0},
};

constexpr FunctionEntry function_entries[] = {
#include "sql/types/postgresql/functions.inc"
// Their OIDs are higher.
#include "sql/types/postgresql/extension_functions.inc"
};

constexpr OperatorEntry operator_entries[] = {
#include "sql/types/postgresql/operators.inc"
};

constexpr CastEntry cast_entries[] = {
#include "sql/types/postgresql/casts.inc"
};

constexpr OperatorClassEntry operator_class_entries[] = {
#include "sql/types/postgresql/operator_classes.inc"
};

constexpr RelationEntry relation_entries[] = {
#include "sql/types/postgresql/relations.inc"
};

constexpr KeywordEntry keyword_entries[] = {
#include "sql/types/postgresql/keywords.inc"
};

constexpr SettingEntry setting_entries[] = {
#include "sql/types/postgresql/settings.inc"
};

// `entries` is ordered by OID.
template <typename Entry>
const Entry* find_entry(std::span<const Entry> entries, Oid oid) {
  const auto entry = std::ranges::lower_bound(entries, oid, {}, &Entry::oid);
  return entry != entries.end() && entry->oid == oid ? &*entry : nullptr;
}

}  // namespace

std::span<const TypeEntry> list_types() {
  return type_entries;
}

std::span<const FunctionEntry> list_functions() {
  return function_entries;
}

std::span<const OperatorEntry> list_operators() {
  return operator_entries;
}

std::span<const CastEntry> list_casts() {
  return cast_entries;
}

std::span<const OperatorClassEntry> list_operator_classes() {
  return operator_class_entries;
}

std::span<const RelationEntry> list_relations() {
  return relation_entries;
}

std::span<const KeywordEntry> list_keywords() {
  return keyword_entries;
}

std::span<const SettingEntry> list_settings() {
  return setting_entries;
}

const TypeEntry* find_type(Oid oid) {
  return find_entry(list_types(), oid);
}

const FunctionEntry* find_function(Oid oid) {
  return find_entry(list_functions(), oid);
}

const OperatorEntry* find_operator(Oid oid) {
  return find_entry(list_operators(), oid);
}

std::span<const FunctionEntry* const> list_overloads(std::string_view name) {
  static const std::vector<const FunctionEntry*> entries_by_name = [] {
    std::vector<const FunctionEntry*> entries;
    for (const FunctionEntry& entry : function_entries) {
      entries.push_back(&entry);
    }
    std::ranges::sort(entries, {}, [](auto* entry) { return std::pair(entry->name, entry->oid); });
    return entries;
  }();
  return std::ranges::equal_range(entries_by_name, name, {}, &FunctionEntry::name);
}

}  // namespace quorate::sql::postgresql
