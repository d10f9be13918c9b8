#include "sql/catalog/descriptors.h"

#include <algorithm>

namespace quorate::sql {
namespace {

template <typename Element>
const Element* find_element(const std::vector<Element>& elements, auto predicate) {
  const auto found = std::ranges::find_if(elements, predicate);
  return found != elements.end() ? &*found : nullptr;
}

template <typename Attribute>
void collect_attribute(std::map<std::size_t, Attribute>& attributes, std::size_t position,
                       const Attribute& attribute) {
  if (attribute != Attribute()) {
    attributes[position] = attribute;
  }
}

void restore_attribute(const auto& attributes, std::size_t position, auto& attribute) {
  if (const auto entry = attributes.find(position); entry != attributes.end()) {
    attribute = entry->second;
  }
}

}  // namespace

std::string_view get_keywords(TriggerTiming timing) {
  return timing == TriggerTiming::before  ? "BEFORE"
         : timing == TriggerTiming::after ? "AFTER"
                                          : "INSTEAD OF";
}

std::string_view get_keywords(TriggerEvent event) {
  return event == TriggerEvent::insert   ? "INSERT"
         : event == TriggerEvent::remove ? "DELETE"
         : event == TriggerEvent::update ? "UPDATE"
                                         : "TRUNCATE";
}

std::vector<IndexKey> Index::list_declared_keys() const {
  std::vector<IndexKey> declared_keys = keys;
  std::ranges::transform(exclusion_elements, declared_keys.begin(),
                         [&](const ExclusionElement& element) { return keys[element.key_index]; });
  return declared_keys;
}

bool Index::has_expressions() const {
  return !predicate.empty() || !token_method.empty() ||
         std::ranges::any_of(keys, [](const IndexKey& key) { return !key.column; });
}

bool Relation::has_key_expressions() const {
  return std::ranges::any_of(indexes, &Index::has_expressions) ||
         (partitioning &&
          std::ranges::any_of(partitioning->keys, [](const IndexKey& key) { return !key.column; }));
}

std::optional<ColumnIndex> Relation::find_column(std::string_view column_name) const {
  const Column* column = find_element(columns, [&](const Column& candidate) {
    return candidate.is_visible() && candidate.name == column_name;
  });
  return column != nullptr ? std::optional(static_cast<ColumnIndex>(column - columns.data()))
                           : std::nullopt;
}

const Index* Relation::find_index(Oid index_oid) const {
  return find_element(indexes, [&](const Index& index) { return index.oid == index_oid; });
}

const Constraint* Relation::find_constraint(std::string_view constraint_name) const {
  return find_element(constraints, [&](const Constraint& constraint) {
    return constraint.name == constraint_name;
  });
}

const Constraint* Relation::find_constraint(Oid constraint_oid) const {
  return find_element(
      constraints, [&](const Constraint& constraint) { return constraint.oid == constraint_oid; });
}

const Constraint* Relation::find_primary_key() const {
  return find_element(constraints, [](const Constraint& constraint) {
    return constraint.kind == ConstraintKind::primary_key;
  });
}

const Constraint* Relation::find_constraint_of_index(Oid index_oid) const {
  return find_element(constraints, [&](const Constraint& constraint) {
    return constraint.has_own_index() && constraint.index_oid == index_oid;
  });
}

bool Relation::has_pending_primary_key() const {
  const Constraint* primary_key = find_primary_key();
  return primary_key != nullptr && !find_index(primary_key->index_oid)->is_ready;
}

std::vector<Oid> Relation::list_pending_oids() const {
  std::vector<Oid> oids;
  if (column_rewrite) {
    oids.push_back(column_rewrite->oid);
  } else if (has_next_storage() && !has_pending_primary_key()) {
    oids.push_back(oid);
  }
  for (const Index& index : indexes) {
    if (!index.is_ready) {
      oids.push_back(index.oid);
    }
  }
  for (const Constraint& constraint : constraints) {
    if (constraint.pending_validation != PendingValidation::none) {
      oids.push_back(constraint.oid);
    }
  }
  return oids;
}

bool Relation::has_provisional_index(Oid index_oid) const {
  const Index* index = find_index(index_oid);
  return index != nullptr && !index->is_ready &&
         index->name == Index::make_provisional_name(index_oid);
}

RecordShape Relation::make_row_shape() const {
  auto shape = std::make_shared<std::vector<RecordField>>();
  for (ColumnIndex index = 0; const Column& column : columns) {
    if (column.is_visible()) {
      shape->push_back({column.name, column.type, oid, index});
    }
    ++index;
  }
  return shape;
}

std::string_view Relation::get_kind_name() const {
  switch (kind) {
    case RelationKind::view:
      return "view";
    case RelationKind::sequence:
      return "sequence";
    case RelationKind::composite_type:
      return "type";
    default:
      return is_materialized_view() ? "materialized view" : "table";
  }
}

std::vector<std::string> Relation::list_key_names(const Index& index) const {
  std::vector<IndexKey> keys = index.list_declared_keys();
  for (const ColumnIndex column : index.included_columns) {
    keys.push_back({.column = column});
  }
  std::vector<std::string> names;
  for (const IndexKey& key : keys) {
    const std::string base_name = !key.name.empty() ? key.name
                                  : key.column      ? columns[*key.column].name
                                                    : "expr";
    std::string key_name = base_name;
    for (int number = 1; std::ranges::count(names, key_name) != 0; ++number) {
      key_name = base_name + std::to_string(number);
    }
    names.push_back(std::move(key_name));
  }
  return names;
}

ElementAttributes ElementAttributes::from_table(const Relation& table) {
  ElementAttributes attributes;
  for (std::size_t position = 0; position < table.columns.size(); ++position) {
    collect_attribute(attributes.column_storages, position, table.columns[position].storage);
  }
  for (const Index& index : table.indexes) {
    for (const IndexKey& key : index.keys) {
      collect_attribute(attributes.key_collations, attributes.key_names.size(),
                        key.order.collation);
      collect_attribute(attributes.key_operator_classes, attributes.key_names.size(),
                        key.operator_class);
      attributes.key_names.push_back(key.name);
    }
    const std::size_t position = &index - table.indexes.data();
    collect_attribute(attributes.text_library_versions, position, index.text_library_version);
    collect_attribute(attributes.token_methods, position, index.token_method);
    std::string bytes;
    Encoder encoder(bytes);
    const_cast<Index&>(index).serialize_attributes(encoder);
    if (bytes.size() > 1) {
      attributes.index_attributes.emplace(index.oid, std::move(bytes));
    }
  }
  if (std::ranges::all_of(attributes.key_names, &std::string::empty)) {
    attributes.key_names.clear();
  }
  for (const Constraint& constraint : table.constraints) {
    if (constraint.parent_oid != 0) {
      attributes.parent_oids.emplace(constraint.oid, constraint.parent_oid);
    }
    if (constraint.is_no_inherit) {
      attributes.no_inherit_oids.push_back(constraint.oid);
    }
  }
  for (const Trigger& trigger : table.triggers) {
    if (trigger.parent_oid != 0) {
      attributes.parent_oids.emplace(trigger.oid, trigger.parent_oid);
    }
  }
  return attributes;
}

void ElementAttributes::assign_to_table(Relation& table) const {
  for (std::size_t position = 0; position < table.columns.size(); ++position) {
    restore_attribute(column_storages, position, table.columns[position].storage);
  }
  auto key_name = key_names.begin();
  std::size_t key_position = 0;
  for (Index& index : table.indexes) {
    for (IndexKey& key : index.keys) {
      key.name = key_name != key_names.end() ? *key_name++ : std::string();
      restore_attribute(key_collations, key_position, key.order.collation);
      restore_attribute(key_operator_classes, key_position++, key.operator_class);
    }
    const std::size_t position = &index - table.indexes.data();
    restore_attribute(text_library_versions, position, index.text_library_version);
    restore_attribute(token_methods, position, index.token_method);
    if (const auto entry = index_attributes.find(index.oid); entry != index_attributes.end()) {
      Decoder decoder(entry->second);
      index.serialize_attributes(decoder);
    }
  }
  const auto get_parent_oid = [this](Oid oid) {
    const auto parent = parent_oids.find(oid);
    return parent != parent_oids.end() ? parent->second : 0;
  };
  for (Constraint& constraint : table.constraints) {
    constraint.parent_oid = get_parent_oid(constraint.oid);
    constraint.is_no_inherit = std::ranges::count(no_inherit_oids, constraint.oid) != 0;
  }
  for (Trigger& trigger : table.triggers) {
    trigger.parent_oid = get_parent_oid(trigger.oid);
  }
}

}  // namespace quorate::sql
