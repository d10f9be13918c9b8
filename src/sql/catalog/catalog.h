#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// A name as written. An empty schema means the search path.
struct QualifiedName {
  std::string_view schema;
  std::string_view name;

  [[nodiscard]] std::string to_string() const;
};

using SearchPath = std::span<const std::string>;

// The state of the allocators, which every schema change rewrites. Concurrent schema changes
// therefore conflict with each other, but not with writers of other tables.
struct CatalogHeader {
  std::uint32_t format_version = 1;
  // Random; identifies the contents of the catalog, committed or not.
  std::uint64_t version = 0;
  Oid next_oid = first_user_oid;
  StorageId next_storage_id{1};

  void serialize(auto& archive) { archive(format_version, version, next_oid, next_storage_id); }
};

template <typename Descriptor>
using DescriptorMap = std::map<Oid, std::shared_ptr<const Descriptor>>;

// Every schema object at one version, the system schemas included. A const Catalog is immutable
// and thread-safe. Pointers to descriptors live as long as the catalog; use shared_from_this() to
// keep it. Methods named find_ return null, and those named resolve_ throw SqlError.
class Catalog : public std::enable_shared_from_this<Catalog> {
 public:
  // Equal versions mean equal contents, so it can key a plan cache.
  [[nodiscard]] std::uint64_t get_version() const { return header_.version; }
  [[nodiscard]] const CatalogHeader& get_header() const { return header_; }

  [[nodiscard]] const DescriptorMap<Schema>& get_schemas() const { return schemas_; }
  [[nodiscard]] const DescriptorMap<Relation>& get_relations() const { return relations_; }
  [[nodiscard]] const DescriptorMap<EnumDescriptor>& get_enums() const { return enums_; }
  [[nodiscard]] const DescriptorMap<Role>& get_roles() const { return roles_; }

  [[nodiscard]] std::size_t get_descriptor_count() const {
    return schemas_.size() + relations_.size() + enums_.size() + roles_.size();
  }

  [[nodiscard]] const Schema* find_schema(Oid oid) const;
  [[nodiscard]] const Schema* find_schema(std::string_view name) const;
  [[nodiscard]] const Schema& resolve_schema(std::string_view name) const;
  // Precondition: the schema exists.
  [[nodiscard]] const Schema& get_schema(Oid oid) const;

  [[nodiscard]] const Relation* find_relation(Oid oid) const;
  [[nodiscard]] const Relation* find_relation(QualifiedName name, SearchPath search_path) const;
  [[nodiscard]] const Relation& resolve_relation(QualifiedName name, SearchPath search_path) const;
  // Precondition: the relation exists.
  [[nodiscard]] const Relation& get_relation(Oid oid) const;

  // Relations and indexes share one namespace. Zero if there is neither.
  [[nodiscard]] Oid find_class_oid(Oid schema_oid, std::string_view name) const;
  [[nodiscard]] Oid find_class_oid(QualifiedName name, SearchPath search_path) const;
  [[nodiscard]] const Relation* find_table_of_index(Oid index_oid) const;

  [[nodiscard]] const EnumDescriptor* find_enum(Oid oid) const;
  [[nodiscard]] const EnumDescriptor* find_enum(QualifiedName name, SearchPath search_path) const;

  [[nodiscard]] const Role* find_role(Oid oid) const;
  [[nodiscard]] const Role* find_role(std::string_view name) const;
  [[nodiscard]] const Role& resolve_role(std::string_view name) const;

  // For CatalogEditor and the loader. Putting replaces the descriptor with the same OID.
  void set_header(const CatalogHeader& header) { header_ = header; }
  void put_descriptor(std::shared_ptr<const Schema> schema);
  void put_descriptor(std::shared_ptr<const Relation> relation);
  void put_descriptor(std::shared_ptr<const EnumDescriptor> enumeration);
  void put_descriptor(std::shared_ptr<const Role> role);
  void remove_descriptor(Oid oid);

 private:
  CatalogHeader header_;
  DescriptorMap<Schema> schemas_;
  DescriptorMap<Relation> relations_;
  DescriptorMap<EnumDescriptor> enums_;
  DescriptorMap<Role> roles_;
  // The names point into the descriptors.
  absl::flat_hash_map<std::pair<Oid, std::string_view>, Oid> class_oids_;
  absl::flat_hash_map<Oid, Oid> table_oids_by_index_;
};

}  // namespace quorate::sql
