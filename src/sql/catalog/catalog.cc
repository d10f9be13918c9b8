#include "sql/catalog/catalog.h"

#include "common/assert.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

template <typename Descriptor>
const Descriptor* find_by_oid(const DescriptorMap<Descriptor>& descriptors, Oid oid) {
  const auto found = descriptors.find(oid);
  return found != descriptors.end() ? found->second.get() : nullptr;
}

template <typename Descriptor>
const Descriptor* find_matching(const DescriptorMap<Descriptor>& descriptors, auto predicate) {
  for (const auto& [oid, descriptor] : descriptors) {
    if (predicate(*descriptor)) {
      return descriptor.get();
    }
  }
  return nullptr;
}

// Returns the first non-null result of `find_in_schema` over the schemas that `name` may be in.
template <typename Finder>
auto search_schemas(const Catalog& catalog, QualifiedName name, SearchPath search_path,
                    Finder find_in_schema) {
  using Result = decltype(find_in_schema(Oid{}));
  const auto find_in_named_schema = [&](std::string_view schema_name) {
    const Schema* schema = catalog.find_schema(schema_name);
    return schema != nullptr ? find_in_schema(schema->oid) : Result{};
  };
  if (!name.schema.empty()) {
    return find_in_named_schema(name.schema);
  }
  if (const Result result = find_in_schema(pg_catalog_schema_oid)) {
    return result;
  }
  for (const std::string& schema_name : search_path) {
    if (const Result result = find_in_named_schema(schema_name)) {
      return result;
    }
  }
  return Result{};
}

}  // namespace

std::string QualifiedName::to_string() const {
  return schema.empty() ? std::string(name) : fmt::format("{}.{}", schema, name);
}

const Schema* Catalog::find_schema(Oid oid) const {
  return find_by_oid(schemas_, oid);
}

const Schema* Catalog::find_schema(std::string_view name) const {
  return find_matching(schemas_, [&](const Schema& schema) { return schema.name == name; });
}

const Schema& Catalog::resolve_schema(std::string_view name) const {
  const Schema* schema = find_schema(name);
  if (schema == nullptr) {
    throw_sql_error(SqlState::invalid_schema_name, "schema \"{}\" does not exist", name);
  }
  return *schema;
}

const Schema& Catalog::get_schema(Oid oid) const {
  const Schema* schema = find_schema(oid);
  QUORATE_ASSERT(schema != nullptr, "the catalog has no schema with oid={}", oid);
  return *schema;
}

const Relation* Catalog::find_relation(Oid oid) const {
  return find_by_oid(relations_, oid);
}

const Relation* Catalog::find_relation(QualifiedName name, SearchPath search_path) const {
  return find_relation(find_class_oid(name, search_path));
}

const Relation& Catalog::resolve_relation(QualifiedName name, SearchPath search_path) const {
  const Oid oid = find_class_oid(name, search_path);
  if (oid == 0) {
    throw_sql_error(SqlState::undefined_table, "relation \"{}\" does not exist", name.to_string());
  }
  const Relation* relation = find_relation(oid);
  if (relation == nullptr) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is an index", name.name);
  }
  return *relation;
}

const Relation& Catalog::get_relation(Oid oid) const {
  const Relation* relation = find_relation(oid);
  QUORATE_ASSERT(relation != nullptr, "the catalog has no relation with oid={}", oid);
  return *relation;
}

Oid Catalog::find_class_oid(Oid schema_oid, std::string_view name) const {
  const auto found = class_oids_.find(std::pair(schema_oid, name));
  return found != class_oids_.end() ? found->second : 0;
}

Oid Catalog::find_class_oid(QualifiedName name, SearchPath search_path) const {
  return search_schemas(*this, name, search_path,
                        [&](Oid schema_oid) { return find_class_oid(schema_oid, name.name); });
}

const Relation* Catalog::find_table_of_index(Oid index_oid) const {
  const auto found = table_oids_by_index_.find(index_oid);
  return found != table_oids_by_index_.end() ? find_relation(found->second) : nullptr;
}

const EnumDescriptor* Catalog::find_enum(Oid oid) const {
  return find_by_oid(enums_, oid);
}

const EnumDescriptor* Catalog::find_enum(QualifiedName name, SearchPath search_path) const {
  return search_schemas(*this, name, search_path, [&](Oid schema_oid) {
    return find_matching(enums_, [&](const EnumDescriptor& enumeration) {
      return enumeration.schema_oid == schema_oid && enumeration.name == name.name;
    });
  });
}

const Role* Catalog::find_role(Oid oid) const {
  return find_by_oid(roles_, oid);
}

const Role* Catalog::find_role(std::string_view name) const {
  return find_matching(roles_, [&](const Role& role) { return role.name == name; });
}

const Role& Catalog::resolve_role(std::string_view name) const {
  const Role* role = find_role(name);
  if (role == nullptr) {
    throw_sql_error(SqlState::undefined_object, "role \"{}\" does not exist", name);
  }
  return *role;
}

void Catalog::put_descriptor(std::shared_ptr<const Schema> schema) {
  const Oid oid = schema->oid;
  schemas_[oid] = std::move(schema);
}

void Catalog::put_descriptor(std::shared_ptr<const Relation> relation) {
  const Oid oid = relation->oid;
  remove_descriptor(oid);
  class_oids_[{relation->schema_oid, relation->name}] = oid;
  for (const Index& index : relation->indexes) {
    if (index.oid != 0) {
      class_oids_[{relation->schema_oid, index.name}] = index.oid;
      table_oids_by_index_[index.oid] = oid;
    }
  }
  relations_[oid] = std::move(relation);
}

void Catalog::put_descriptor(std::shared_ptr<const EnumDescriptor> enumeration) {
  const Oid oid = enumeration->oid;
  enums_[oid] = std::move(enumeration);
}

void Catalog::put_descriptor(std::shared_ptr<const Role> role) {
  const Oid oid = role->oid;
  roles_[oid] = std::move(role);
}

void Catalog::remove_descriptor(Oid oid) {
  if (const Relation* relation = find_relation(oid)) {
    class_oids_.erase(std::pair<Oid, std::string_view>(relation->schema_oid, relation->name));
    for (const Index& index : relation->indexes) {
      class_oids_.erase(std::pair<Oid, std::string_view>(relation->schema_oid, index.name));
      table_oids_by_index_.erase(index.oid);
    }
  }
  schemas_.erase(oid);
  relations_.erase(oid);
  enums_.erase(oid);
  roles_.erase(oid);
}

}  // namespace quorate::sql
