#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/descriptors.h"
#include "sql/catalog/persistent_map.h"

namespace quorate::sql {

struct Database;
struct Domain;
struct Routine;

// A name as written. An empty schema means the search path.
struct QualifiedName {
  std::string_view schema;
  std::string_view name;

  [[nodiscard]] std::string to_string() const;
};

using SearchPath = std::span<const std::string>;

// The state of the allocators, which every schema change rewrites. Concurrent schema changes
// therefore conflict, unless SessionMerger merges them.
struct CatalogHeader {
  std::uint32_t format_version = 1;
  // Random; identifies the contents of the catalog, committed or not.
  std::uint64_t version = 0;
  Oid next_oid = first_user_oid;
  StorageId next_storage_id{1};
  // False while indexes may have entries from the routines of release 0.4 without being marked as
  // unverified. No session is admitted until it is set.
  bool has_version_5_rules = false;
  // Indexes that may have entries from before those rules. Queries must not read them.
  std::vector<Oid> unverified_index_oids;

  void raise_allocators(const CatalogHeader& other) {
    next_oid = std::max(next_oid, other.next_oid);
    next_storage_id = std::max(next_storage_id, other.next_storage_id);
  }
  void serialize(auto& archive) {
    archive(format_version, version, next_oid, next_storage_id);
    if (archive.has_trailing_fields(has_version_5_rules)) {
      archive(has_version_5_rules, unverified_index_oids);
    }
  }
};

template <typename Descriptor>
using DescriptorMap = PersistentMap<Oid, std::shared_ptr<const Descriptor>>;

template <typename Descriptor>
class DescriptorRange;

class CatalogObserver {
 public:
  virtual ~CatalogObserver() = default;
  // Every schema change that alters the result of a look-up writes one of the keys that it reports.
  virtual void record_read(std::string_view key) = 0;
};

// Every schema object at one version, the system schemas included. A const Catalog is immutable
// and, without an observer, thread-safe. A copy takes constant time, and versions share what they
// have in common. Pointers to descriptors live as long as any copy. Methods named find_ return
// null, and those named resolve_ throw SqlError. Both throw for an object whose name has a
// temporary schema that `search_path` lacks. A session's copy finds and lists only the objects of
// its database, beside the system schemas, roles and databases.
class Catalog {
 public:
  Catalog();
  // A copy whose look-ups are reported to `observer`, unless that is null. Statements only get such
  // a copy, so their transaction certifies whatever they resolve.
  Catalog(const Catalog& source, CatalogObserver* observer)
      : contents_(source.contents_), observer_(observer), database_oid_(source.database_oid_) {}
  Catalog(Catalog&&) noexcept = default;
  Catalog& operator=(Catalog&&) noexcept = default;

  // Returns a copy without an observer.
  [[nodiscard]] std::shared_ptr<Catalog> make_shared_copy() const {
    return std::make_shared<Catalog>(*this, nullptr);
  }
  // Returns a copy with the objects of that database, or of all if `database_oid` is zero. The
  // names of schemas are then those of the default database.
  [[nodiscard]] Catalog select_database(Oid database_oid) const;
  [[nodiscard]] Oid get_database_oid() const { return database_oid_; }
  // The selected database, or the default one. Throws 57P04 if it has been dropped.
  [[nodiscard]] const Database& get_database() const;
  // Throws 0A000 unless the qualifier `name` is empty or that database's.
  void require_current_database(std::string_view name) const;
  // Whether the selected database has the object.
  [[nodiscard]] bool is_visible(const auto& descriptor) const {
    if constexpr (requires { descriptor.database_oid; }) {
      return database_oid_ == 0 || descriptor.database_oid == database_oid_ ||
             is_system_schema(descriptor.oid);
    } else if constexpr (requires { descriptor.schema_oid; }) {
      return is_visible_schema(descriptor.schema_oid);
    } else {
      return true;
    }
  }
  // Reports look-ups that were made earlier, in a catalog of the same version.
  void repeat_reads(std::span<const std::string> keys) const;

  // Equal versions mean equal contents, so it can key a plan cache.
  [[nodiscard]] std::uint64_t get_version() const { return get_header().version; }
  [[nodiscard]] const CatalogHeader& get_header() const;
  [[nodiscard]] bool is_index_unverified(Oid index_oid) const {
    return std::ranges::count(get_header().unverified_index_oids, index_oid) != 0;
  }

  // These depend on every schema change.
  [[nodiscard]] DescriptorRange<Schema> get_schemas() const;
  [[nodiscard]] DescriptorRange<Relation> get_relations() const;
  [[nodiscard]] DescriptorRange<EnumDescriptor> get_enums() const;
  [[nodiscard]] const DescriptorMap<Role>& get_roles() const;
  [[nodiscard]] DescriptorRange<Routine> get_routines() const;
  [[nodiscard]] DescriptorRange<Domain> get_domains() const;
  [[nodiscard]] const DescriptorMap<Database>& get_databases() const;
  // The descriptors that belong to the selected database alone.
  [[nodiscard]] std::vector<Oid> list_database_object_oids() const;
  // In all databases.
  [[nodiscard]] std::size_t get_descriptor_count() const;

  [[nodiscard]] const Schema* find_schema(Oid oid) const;
  [[nodiscard]] const Schema* find_schema(std::string_view name) const;
  // `search_path` gives the meaning of pg_temp.
  [[nodiscard]] const Schema& resolve_schema(std::string_view name,
                                             SearchPath search_path = {}) const;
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

  // A user-defined type or its array type.
  [[nodiscard]] std::optional<Type> find_type(Oid oid) const;
  // An enum, a domain or a row type.
  [[nodiscard]] std::optional<Type> find_type(QualifiedName name, SearchPath search_path) const;
  // Of the object that defines such a type.
  [[nodiscard]] std::optional<CatalogName> find_type_name(Oid oid) const;
  [[nodiscard]] const Domain* find_domain(Oid oid) const;
  [[nodiscard]] const EnumDescriptor* find_enum(Oid oid) const;
  [[nodiscard]] const EnumDescriptor* find_enum(QualifiedName name, SearchPath search_path) const;

  [[nodiscard]] const Routine* find_routine(Oid oid) const;
  [[nodiscard]] const Routine& resolve_routine(Oid oid) const;
  // In the order of their schemas, without those that an earlier one with the same inputs hides.
  [[nodiscard]] std::vector<const Routine*> list_routines(QualifiedName name,
                                                          SearchPath search_path) const;
  // In any schema. Not reported to the observer, so a call of a built-in function adds no read.
  [[nodiscard]] bool has_routine_name(std::string_view name) const;

  [[nodiscard]] const Role* find_role(Oid oid) const;
  [[nodiscard]] const Role* find_role(std::string_view name) const;
  [[nodiscard]] const Role& resolve_role(Oid oid) const;
  [[nodiscard]] const Role& resolve_role(std::string_view name) const;

  [[nodiscard]] const Database* find_database(Oid oid) const;
  [[nodiscard]] const Database* find_database(std::string_view name) const;
  [[nodiscard]] const Database& resolve_database(std::string_view name) const;

  // For CatalogEditor and the loader. Putting replaces the descriptor with the same OID.

  // The names of the object and of its indexes. Empty if it does not exist.
  [[nodiscard]] std::vector<CatalogName> list_names(Oid oid) const;
  // Keeps the descriptor alive, in whichever database it is. Null if it does not exist.
  [[nodiscard]] std::shared_ptr<const void> share_descriptor(Oid oid) const;
  // Approximate.
  [[nodiscard]] std::size_t get_memory_size() const;
  void set_header(const CatalogHeader& header);
  void put_descriptor(std::shared_ptr<const Schema> schema);
  void put_descriptor(std::shared_ptr<const Relation> relation);
  void put_descriptor(std::shared_ptr<const EnumDescriptor> enumeration);
  void put_descriptor(std::shared_ptr<const Role> role);
  void put_descriptor(std::shared_ptr<const Routine> routine);
  void put_descriptor(std::shared_ptr<const Domain> domain);
  void put_descriptor(std::shared_ptr<const Database> database);
  void remove_descriptor(Oid oid);

 private:
  struct Contents;

  [[nodiscard]] bool is_visible_schema(Oid oid) const;
  void report_descriptor_read(Oid oid) const;
  [[nodiscard]] const Contents& read_all_contents() const;
  template <typename Descriptor>
  [[nodiscard]] const Descriptor* find_by_oid(const DescriptorMap<Descriptor>& descriptors,
                                              Oid oid) const;
  // These return zero if no object has the name.
  [[nodiscard]] Oid find_oid(const CatalogName& name) const;
  [[nodiscard]] Oid find_schema_oid(std::string_view name) const;
  [[nodiscard]] Oid search_schemas(NameKind kind, QualifiedName name, SearchPath search_path) const;
  // Copies the contents first if another catalog shares them.
  [[nodiscard]] Contents& get_mutable_contents();
  template <typename Descriptor>
  void put_into_map(DescriptorMap<Descriptor>& descriptors,
                    std::shared_ptr<const Descriptor> descriptor);

  std::shared_ptr<Contents> contents_;
  CatalogObserver* observer_ = nullptr;
  Oid database_oid_ = 0;
};

// The entries of a DescriptorMap that are visible in a catalog, which must outlive the iterators.
template <typename Descriptor>
class DescriptorRange {
 public:
  class Iterator {
   public:
    using value_type = DescriptorMap<Descriptor>::Iterator::value_type;
    using difference_type = std::ptrdiff_t;

    Iterator(const Catalog& catalog, const DescriptorMap<Descriptor>& descriptors)
        : catalog_(&catalog), position_(descriptors.begin()) {
      skip_invisible_entries();
    }

    const value_type& operator*() const { return *position_; }
    Iterator& operator++() {
      ++position_;
      skip_invisible_entries();
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t end) const { return position_ == end; }

   private:
    void skip_invisible_entries() {
      while (position_ != std::default_sentinel && !catalog_->is_visible(*(*position_).second)) {
        ++position_;
      }
    }

    const Catalog* catalog_;
    DescriptorMap<Descriptor>::Iterator position_;
  };

  DescriptorRange(const Catalog& catalog, const DescriptorMap<Descriptor>& descriptors)
      : catalog_(&catalog), descriptors_(&descriptors) {}

  [[nodiscard]] Iterator begin() const { return {*catalog_, *descriptors_}; }
  [[nodiscard]] static std::default_sentinel_t end() { return {}; }
  // Searches all databases. Null if there is no such descriptor.
  [[nodiscard]] const auto* find_value(Oid oid) const { return descriptors_->find_value(oid); }

 private:
  const Catalog* catalog_;
  const DescriptorMap<Descriptor>* descriptors_;
};

}  // namespace quorate::sql
