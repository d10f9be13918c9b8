#include "sql/system/system_tables.h"

#include <algorithm>

#include "common/assert.h"
#include "sql/catalog/domain.h"
#include "sql/catalog/privileges.h"
#include "sql/system/feed_tables.h"
#include "sql/system/partition_tables.h"
#include "sql/system/routine_tables.h"
#include "sql/types/access_item.h"
#include "sql/types/collation.h"
#include "sql/types/postgresql_objects.h"

namespace quorate::sql {

Value make_nullable_text(std::string_view text) {
  return text.empty() ? Value() : Value::from_string(text);
}

Value make_nullable_array(std::vector<Value> elements) {
  return elements.empty() ? Value() : Value::from_array(std::move(elements));
}

void SystemScan::emit_row(std::initializer_list<Cell> cells) {
  QUORATE_ASSERT(cells.size() == computed_columns_.size(), "a system row has {} cells, expected {}",
                 cells.size(), computed_columns_.size());
  auto column = computed_columns_.begin();
  for (const Cell& cell : cells) {
    row_[*column++] = cell.value;
  }
  context.check_interrupts();
  consume_row_(row_);
}

void SystemScan::set_column(std::string_view name, const Cell& cell) {
  if (const auto column = std::ranges::find(columns_, name, &Column::name);
      column != columns_.end()) {
    row_[column - columns_.begin()] = cell.value;
  }
}

std::string SystemScan::get_role_name(Oid role_oid) const {
  const Role* role = catalog.find_role(role_oid);
  return role != nullptr ? role->name : "PUBLIC";
}

std::vector<SystemRowSource> list_all_sources() {
  std::vector<SystemRowSource> sources;
  for (const auto list_sources : {
           list_builtin_sources,
           list_feed_sources,
           list_information_schema_sources,
           list_object_sources,
           list_partition_sources,
           list_policy_sources,
           list_privilege_sources,
           list_relation_sources,
           list_role_sources,
           list_routine_sources,
           list_statistics_sources,
           list_text_search_sources,
           list_trigger_sources,
           list_user_type_sources,
       }) {
    std::ranges::copy(list_sources(), std::back_inserter(sources));
  }
  return sources;
}

void emit_constant_row(SystemScan& scan) {
  scan.emit_row({});
}

char get_kind_code(const Relation& relation) {
  if (relation.kind == RelationKind::virtual_table) {
    constexpr Oid first_system_view_oid = 12000;
    return relation.oid < first_system_view_oid || relation.name.starts_with("sql_") ? 'r' : 'v';
  }
  return relation.kind == RelationKind::composite_type ? 'c'
         : relation.is_materialized_view()             ? 'm'
         : relation.partitioning                       ? 'p'
         : relation.sequence                           ? 'S'
         : relation.kind == RelationKind::view         ? 'v'
                                                       : 'r';
}

std::span<const Index> list_named_indexes(const Relation& relation) {
  const bool has_row_id = !relation.indexes.empty() && relation.indexes[0].oid == 0;
  return std::span(relation.indexes).subspan(has_row_id ? 1 : 0);
}

std::vector<IndexKey> list_index_attributes(const Relation& table, const Index& index) {
  std::vector<IndexKey> keys = index.list_declared_keys();
  for (const ColumnIndex column : index.included_columns) {
    keys.push_back({.column = column, .type = table.columns[column].type});
  }
  return keys;
}

void visit_numbered_columns(const Relation& relation,
                            absl::FunctionRef<void(const Column&, int)> visitor) {
  int number = 0;
  for (const Column& column : relation.columns) {
    // Any other row identifier appears as a dropped column, since clients expect consecutive
    // numbers.
    if (!(column.is_row_id && &column == &relation.columns.back()) &&
        !(column.is_dropped && relation.kind == RelationKind::virtual_table)) {
      visitor(column, ++number);
    }
  }
}

std::string format_access_item(const Catalog& catalog, Oid grantee, Oid owner,
                               std::uint16_t privileges) {
  const auto get_name = [&](Oid oid) {
    const Role* role = catalog.find_role(oid);
    return role != nullptr ? role->name : "";
  };
  std::string letters;
  for (const PrivilegeName& name : privilege_names) {
    letters.append((privileges & combine_privileges(name.privilege)) != 0 ? 1 : 0, name.acl_letter);
  }
  return AccessItem{get_name(grantee), letters, get_name(owner)}.to_text();
}

Value make_access_list(const Catalog& catalog, const AccessControl& access,
                       std::uint16_t owner_privileges) {
  if (access.grants.empty()) {
    return {};
  }
  std::vector<Value> items = {Value::from_string(
      format_access_item(catalog, access.owner, access.owner, owner_privileges))};
  for (const Grant& grant : access.grants) {
    items.push_back(Value::from_string(
        format_access_item(catalog, grant.grantee, access.owner, grant.privileges)));
  }
  return Value::from_array(std::move(items));
}

Oid get_type_collation(Type type) {
  const CollationEntry* entry =
      is_collatable_type(type) ? find_collation(get_implicit_collation(type).get_name()) : nullptr;
  return entry != nullptr ? entry->oid : 0;
}

char get_type_alignment(Type type) {
  if (const postgresql::TypeEntry* entry = postgresql::find_type(type.oid)) {
    return entry->alignment;
  }
  if (is_array_type(type)) {
    return get_type_alignment(get_element_type(type)) == 'd' ? 'd' : 'i';
  }
  return get_descriptor(type).value_kind == ValueKind::record ? 'd' : 'i';
}

char get_type_storage(Type type) {
  const postgresql::TypeEntry* entry = postgresql::find_type(type.oid);
  return entry != nullptr ? entry->storage : get_type_length(type) == -1 ? 'x' : 'p';
}

bool is_passed_by_value(Type type) {
  const std::int16_t length = get_type_length(type);
  return length == 1 || length == 2 || length == 4 || (length == 8 && !type.is(types::macaddr8));
}

Oid find_operator_class(Type type) {
  const TypeDescriptor& descriptor = get_descriptor(type);
  const Type input_type = type.is(types::varchar)                      ? types::text
                          : type.is(types::cidr)                       ? types::inet
                          : is_oid_type(type)                          ? types::oid
                          : is_enum_type(type)                         ? types::anyenum
                          : is_array_type(type)                        ? types::anyarray
                          : descriptor.category == TypeCategory::range ? types::anyrange
                          : descriptor.value_kind == ValueKind::record ? types::record
                                                                       : type;
  for (const postgresql::OperatorClassEntry& entry : postgresql::list_operator_classes()) {
    if (entry.is_default && entry.type_oid == input_type.oid) {
      return entry.oid;
    }
  }
  return 0;
}

void visit_comments(const Catalog& catalog,
                    absl::FunctionRef<void(Oid, Oid, int, const std::string&)> visitor) {
  constexpr Oid pg_subscription_oid = 6100;
  const auto visit_object = [&](const auto& object, Oid class_oid) {
    if (!object.comment.empty()) {
      visitor(object.oid, class_oid, 0, object.comment);
    }
  };
  for (const auto& [oid, schema] : catalog.get_schemas()) {
    visit_object(*schema, pg_namespace_oid);
  }
  for (const Publication& publication : catalog.get_database().publications) {
    visit_object(publication, pg_publication_oid);
  }
  for (const Subscription& subscription : catalog.get_database().subscriptions) {
    visit_object(subscription, pg_subscription_oid);
  }
  for (const auto& [oid, relation] : catalog.get_relations()) {
    for (const Policy& policy : relation->policies) {
      visit_object(policy, pg_policy_oid);
    }
    for (const Trigger& trigger : relation->triggers) {
      visit_object(trigger, pg_trigger_oid);
    }
  }
  for (const auto& [oid, routine] : catalog.get_routines()) {
    visit_object(*routine, pg_proc_oid);
  }
  for (const auto& [oid, domain] : catalog.get_domains()) {
    visit_object(*domain, pg_type_oid);
    for (const Constraint& check : domain->constraints) {
      visit_object(check, pg_constraint_oid);
    }
  }
  for (const auto& [oid, enumeration] : catalog.get_enums()) {
    visit_object(*enumeration, pg_type_oid);
  }
  for (const auto& [oid, relation] : catalog.get_relations()) {
    visit_object(*relation,
                 relation->kind == RelationKind::composite_type ? pg_type_oid : pg_class_oid);
    for (std::size_t column = 0; column < relation->columns.size(); ++column) {
      if (!relation->columns[column].comment.empty()) {
        visitor(oid, pg_class_oid, static_cast<int>(column + 1), relation->columns[column].comment);
      }
    }
    for (const Index& index : relation->indexes) {
      visit_object(index, pg_class_oid);
    }
    for (const Constraint& constraint : relation->constraints) {
      visit_object(constraint, pg_constraint_oid);
    }
  }
}

}  // namespace quorate::sql
