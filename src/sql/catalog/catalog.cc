#include "sql/catalog/catalog.h"

#include <set>
#include <stdexcept>

#include "common/codec.h"
#include "sql/catalog/database.h"
#include "sql/catalog/definition_keys.h"
#include "sql/catalog/domain.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

// A bug, which users' code can provoke by dropping an object during a statement. The catalog is
// intact, so only the statement fails, with XX000 and a line in the log.
[[noreturn]] void throw_missing_descriptor(std::string_view kind, Oid oid) {
  throw std::logic_error(fmt::format("the catalog has no {} with oid={}", kind, oid));
}

// Each calls `visit` with every name of the descriptor, and the OID that it resolves to.
void visit_names(const Schema& schema, const auto& visit) {
  visit({NameKind::schema, get_database_key(schema.database_oid), schema.name}, schema.oid);
}

void visit_names(const Relation& relation, const auto& visit) {
  visit({NameKind::relation, relation.schema_oid, relation.name}, relation.oid);
  for (const Index& index : relation.indexes) {
    if (index.oid != 0) {
      visit({NameKind::relation, relation.schema_oid, index.name}, index.oid);
    }
  }
}

void visit_names(const EnumDescriptor& enumeration, const auto& visit) {
  visit({NameKind::type, enumeration.schema_oid, enumeration.name}, enumeration.oid);
}

void visit_names(const Domain& domain, const auto& visit) {
  visit({NameKind::type, domain.schema_oid, domain.name}, domain.oid);
}

void visit_names(const Routine& routine, const auto& visit) {
  visit({NameKind::routine, 0, routine.name}, routine.oid);
}

void visit_names(const Database& database, const auto& visit) {
  visit({NameKind::database, 0, database.name}, database.oid);
}

void visit_names(const Role& role, const auto& visit) {
  visit({NameKind::role, 0, role.name}, role.oid);
}

template <typename Descriptor>
std::size_t estimate_memory_size(const Descriptor& descriptor) {
  constexpr std::size_t map_node_size = 256;
  std::size_t size = sizeof(descriptor) + map_node_size + encode(descriptor).size();
  if constexpr (std::is_same_v<Descriptor, Relation>) {
    size += std::span(descriptor.columns).size_bytes() +
            std::span(descriptor.constraints).size_bytes() +
            descriptor.indexes.size() * (sizeof(Index) + map_node_size);
  }
  return size;
}

}  // namespace

struct Catalog::Contents {
  void visit_maps(const auto& visit_in) const {
    visit_in(schemas);
    visit_in(relations);
    visit_in(enums);
    visit_in(roles);
    visit_in(databases);
    visit_in(routines);
    visit_in(domains);
  }
  void visit_descriptor(Oid oid, const auto& visit) const {
    visit_maps([&](const auto& descriptors) {
      if (const auto* descriptor = descriptors.find_value(oid)) {
        visit(**descriptor);
      }
    });
  }
  void visit_names_of(Oid oid, const auto& visit) const {
    visit_descriptor(oid, [&](const auto& descriptor) { visit_names(descriptor, visit); });
  }

  CatalogHeader header;
  std::size_t memory_size = 0;
  DescriptorMap<Schema> schemas;
  DescriptorMap<Relation> relations;
  DescriptorMap<EnumDescriptor> enums;
  DescriptorMap<Role> roles;
  DescriptorMap<Database> databases;
  DescriptorMap<Routine> routines;
  DescriptorMap<Domain> domains;
  PersistentMap<std::string, std::set<Oid>> routine_oids_by_name;
  // The names point into the descriptors.
  PersistentMap<CatalogName, Oid> oids_by_name;
  PersistentMap<Oid, Oid> table_oids_by_index;
};

std::string QualifiedName::to_string() const {
  return schema.empty() ? std::string(name) : fmt::format("{}.{}", schema, name);
}

Catalog::Catalog() : contents_(std::make_shared<Contents>()) {}

void Catalog::repeat_reads(std::span<const std::string> keys) const {
  if (observer_ != nullptr) {
    for (const std::string& key : keys) {
      observer_->record_read(key);
    }
  }
}

void Catalog::report_descriptor_read(Oid oid) const {
  if (observer_ == nullptr) {
    return;
  }
  const auto find_unreported = [this](Oid relation_oid) -> const Relation* {
    const auto* relation = contents_->relations.find_value(relation_oid);
    return relation != nullptr ? relation->get() : nullptr;
  };
  if (const Relation* relation = find_unreported(oid);
      relation != nullptr && has_separate_definition_key(*relation, find_unreported)) [[unlikely]] {
    return observer_->record_read(make_separate_definition_key(oid));
  }
  // An OID that is not yet allocated may become that of an index, which has no key.
  observer_->record_read(
      make_descriptor_key(oid < contents_->header.next_oid ? oid : catalog_header_oid));
}

const Catalog::Contents& Catalog::read_all_contents() const {
  report_descriptor_read(catalog_header_oid);
  return *contents_;
}

template <typename Descriptor>
const Descriptor* Catalog::find_by_oid(const DescriptorMap<Descriptor>& descriptors,
                                       Oid oid) const {
  if (oid == 0) {
    return nullptr;
  }
  report_descriptor_read(oid);
  const auto* descriptor = descriptors.find_value(oid);
  return descriptor != nullptr && is_visible(**descriptor) ? descriptor->get() : nullptr;
}

Oid Catalog::find_oid(const CatalogName& name) const {
  if (const Oid* oid = contents_->oids_by_name.find_value(name)) {
    const Oid* table_oid = contents_->table_oids_by_index.find_value(*oid);
    report_descriptor_read(table_oid != nullptr ? *table_oid : *oid);
    return *oid;
  }
  // Nothing can be created in pg_catalog, and a temporary object writes no name key.
  const auto is_temporary = [&] {
    const auto* schema = contents_->schemas.find_value(name.schema_oid);
    return name.kind == NameKind::schema
               ? is_temporary_schema_name(name.name)
               : schema != nullptr && is_temporary_schema_name((*schema)->name);
  };
  if (observer_ != nullptr && name.schema_oid != pg_catalog_schema_oid && !is_temporary()) {
    observer_->record_read(make_name_key(name));
  }
  return 0;
}

Oid Catalog::find_schema_oid(std::string_view name) const {
  const Oid database_key = get_database_key(database_oid_);
  const Oid* shared_oid =
      database_key != 0 ? contents_->oids_by_name.find_value({NameKind::schema, 0, name}) : nullptr;
  return shared_oid != nullptr && is_system_schema(*shared_oid)
             ? *shared_oid
             : find_oid({NameKind::schema, database_key, name});
}

Oid Catalog::search_schemas(NameKind kind, QualifiedName name, SearchPath search_path) const {
  const auto find_in_schema = [&](std::string_view schema_name) {
    const Oid schema_oid = find_schema_oid(schema_name);
    return schema_oid != 0 ? find_oid({kind, schema_oid, name.name}) : 0;
  };
  if (!name.schema.empty()) {
    reject_other_temporary_schema(name.schema, search_path);
    return find_in_schema(expand_schema_alias(name.schema, search_path));
  }
  // The built-in objects come first, unless the path gives them a position.
  Oid oid = std::ranges::count(search_path, "pg_catalog") > 0
                ? 0
                : find_oid({kind, pg_catalog_schema_oid, name.name});
  for (std::size_t index = 0; oid == 0 && index < search_path.size(); ++index) {
    oid = find_in_schema(search_path[index]);
  }
  return oid;
}

const CatalogHeader& Catalog::get_header() const {
  return contents_->header;
}

DescriptorRange<Schema> Catalog::get_schemas() const {
  return {*this, read_all_contents().schemas};
}

DescriptorRange<Relation> Catalog::get_relations() const {
  return {*this, read_all_contents().relations};
}

DescriptorRange<EnumDescriptor> Catalog::get_enums() const {
  return {*this, read_all_contents().enums};
}

const DescriptorMap<Role>& Catalog::get_roles() const {
  return read_all_contents().roles;
}

DescriptorRange<Routine> Catalog::get_routines() const {
  return {*this, read_all_contents().routines};
}

DescriptorRange<Domain> Catalog::get_domains() const {
  return {*this, read_all_contents().domains};
}

std::size_t Catalog::get_descriptor_count() const {
  std::size_t count = 0;
  read_all_contents().visit_maps([&](const auto& descriptors) { count += descriptors.size(); });
  return count;
}

const Schema* Catalog::find_schema(Oid oid) const {
  return find_by_oid(contents_->schemas, oid);
}

const Schema* Catalog::find_schema(std::string_view name) const {
  return find_schema(find_schema_oid(name));
}

const Schema& Catalog::resolve_schema(std::string_view name, SearchPath search_path) const {
  const Schema* schema = find_schema(expand_schema_alias(name, search_path));
  if (schema == nullptr) {
    throw_sql_error(SqlState::invalid_schema_name, "schema \"{}\" does not exist", name);
  }
  return *schema;
}

const Schema& Catalog::get_schema(Oid oid) const {
  const Schema* schema = find_schema(oid);
  if (schema == nullptr) {
    throw_missing_descriptor("schema", oid);
  }
  return *schema;
}

const Relation* Catalog::find_relation(Oid oid) const {
  return find_by_oid(contents_->relations, oid);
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
  if (relation == nullptr) {
    throw_missing_descriptor("relation", oid);
  }
  return *relation;
}

Oid Catalog::find_class_oid(Oid schema_oid, std::string_view name) const {
  return find_oid({NameKind::relation, schema_oid, name});
}

Oid Catalog::find_class_oid(QualifiedName name, SearchPath search_path) const {
  return search_schemas(NameKind::relation, name, search_path);
}

const Relation* Catalog::find_table_of_index(Oid index_oid) const {
  const Oid* table_oid = contents_->table_oids_by_index.find_value(index_oid);
  if (table_oid == nullptr) {
    report_descriptor_read(index_oid);
    return nullptr;
  }
  return find_relation(*table_oid);
}

std::optional<Type> Catalog::find_type(Oid oid) const {
  const Oid defining_oid = get_defining_oid(oid);
  Type type;
  if (const EnumDescriptor* enumeration = find_enum(defining_oid)) {
    type = enumeration->get_type();
  } else if (const Domain* domain = find_domain(defining_oid)) {
    type = domain->get_type();
  } else if (const Relation* relation = find_relation(defining_oid)) {
    type = relation->get_row_type();
  }
  if (type.get_declared_oid() < first_user_oid || (oid != defining_oid && is_array_type(type))) {
    return std::nullopt;
  }
  return oid == defining_oid ? type : get_array_type(type);
}

std::optional<Type> Catalog::find_type(QualifiedName name, SearchPath search_path) const {
  if (!name.schema.empty()) {
    const Oid oid = search_schemas(NameKind::type, name, search_path);
    return find_type(oid != 0 ? oid : find_class_oid(name, search_path));
  }
  for (const std::string& schema_name : search_path) {
    if (const auto type = schema_name.empty()
                              ? std::nullopt
                              : find_type({schema_name, name.name}, {&schema_name, 1})) {
      return type;
    }
  }
  return std::nullopt;
}

std::optional<CatalogName> Catalog::find_type_name(Oid oid) const {
  return find_type(oid) ? std::optional(list_names(get_defining_oid(oid))[0]) : std::nullopt;
}

const Domain* Catalog::find_domain(Oid oid) const {
  return find_by_oid(contents_->domains, oid);
}

const Routine* Catalog::find_routine(Oid oid) const {
  return find_by_oid(contents_->routines, oid);
}

const Routine& Catalog::resolve_routine(Oid oid) const {
  const Routine* routine = find_routine(oid);
  if (routine == nullptr) {
    throw_sql_error(SqlState::undefined_function, "function with OID {} does not exist", oid);
  }
  return *routine;
}

std::vector<const Routine*> Catalog::list_routines(QualifiedName name,
                                                   SearchPath search_path) const {
  reject_other_temporary_schema(name.schema, search_path);
  static const std::set<Oid> no_oids;
  const std::set<Oid>* found = contents_->routine_oids_by_name.find_value(std::string(name.name));
  const std::set<Oid>& oids = found != nullptr ? *found : no_oids;
  std::vector<const Routine*> routines;
  std::set<std::vector<Oid>> signatures;
  const std::string named_schema(expand_schema_alias(name.schema, search_path));
  for (const std::string& schema_name :
       named_schema.empty() ? search_path : SearchPath(&named_schema, 1)) {
    // A SECURITY DEFINER routine must not find its caller's temporary functions.
    if (named_schema.empty() && is_temporary_schema_name(schema_name)) {
      continue;
    }
    const Oid schema_oid = find_schema_oid(schema_name);
    if (observer_ != nullptr && schema_oid != 0 && schema_oid != pg_catalog_schema_oid &&
        !is_temporary_schema_name(schema_name)) {
      observer_->record_read(make_name_key({NameKind::routine, schema_oid, name.name}));
    }
    for (const Oid oid : oids) {
      if ((*contents_->routines.find_value(oid))->schema_oid != schema_oid) {
        continue;
      }
      if (const Routine* routine = find_routine(oid);
          routine != nullptr && signatures.insert(routine->list_input_type_oids()).second) {
        routines.push_back(routine);
      }
    }
  }
  return routines;
}

bool Catalog::has_routine_name(std::string_view name) const {
  return !contents_->routines.empty() &&
         contents_->routine_oids_by_name.find_value(std::string(name)) != nullptr;
}

const EnumDescriptor* Catalog::find_enum(Oid oid) const {
  return find_by_oid(contents_->enums, oid);
}

const EnumDescriptor* Catalog::find_enum(QualifiedName name, SearchPath search_path) const {
  return find_enum(search_schemas(NameKind::type, name, search_path));
}

const Role* Catalog::find_role(Oid oid) const {
  return find_by_oid(contents_->roles, oid);
}

const Role* Catalog::find_role(std::string_view name) const {
  return find_role(find_oid({NameKind::role, 0, name}));
}

const Role& Catalog::resolve_role(Oid oid) const {
  const Role* role = find_role(oid);
  if (role == nullptr) {
    throw_sql_error(SqlState::undefined_object, "role with OID {} does not exist", oid);
  }
  return *role;
}

const Role& Catalog::resolve_role(std::string_view name) const {
  const Role* role = find_role(name);
  if (role == nullptr) {
    throw_sql_error(SqlState::undefined_object, "role \"{}\" does not exist", name);
  }
  return *role;
}

Catalog Catalog::select_database(Oid database_oid) const {
  Catalog copy(*this, observer_);
  copy.database_oid_ = database_oid;
  return copy;
}

bool Catalog::is_visible_schema(Oid oid) const {
  const auto* schema = database_oid_ != 0 ? contents_->schemas.find_value(oid) : nullptr;
  return schema == nullptr || is_visible(**schema);
}

const DescriptorMap<Database>& Catalog::get_databases() const {
  return read_all_contents().databases;
}

std::vector<Oid> Catalog::list_database_object_oids() const {
  const Catalog shared_objects = select_database(UINT32_MAX);
  std::vector<Oid> oids;
  read_all_contents().visit_maps([&](const auto& descriptors) {
    for (const auto& [oid, descriptor] : descriptors) {
      if (is_visible(*descriptor) && !shared_objects.is_visible(*descriptor)) {
        oids.push_back(oid);
      }
    }
  });
  return oids;
}

const Database& Catalog::get_database() const {
  const Database* database =
      find_database(database_oid_ != 0 ? database_oid_ : default_database_oid);
  if (database == nullptr) {
    throw SqlError(SqlState::database_dropped, "the session's database has been dropped");
  }
  return *database;
}

void Catalog::require_current_database(std::string_view name) const {
  if (!name.empty() && name != get_database().name) {
    throw_unsupported("a cross-database reference");
  }
}

const Database* Catalog::find_database(Oid oid) const {
  return find_by_oid(contents_->databases, oid);
}

const Database* Catalog::find_database(std::string_view name) const {
  return find_database(find_oid({NameKind::database, 0, name}));
}

const Database& Catalog::resolve_database(std::string_view name) const {
  const Database* database = find_database(name);
  if (database == nullptr) {
    throw_sql_error(SqlState::invalid_catalog_name, "database \"{}\" does not exist", name);
  }
  return *database;
}

std::shared_ptr<const void> Catalog::share_descriptor(Oid oid) const {
  std::shared_ptr<const void> owner;
  contents_->visit_maps([&](const auto& descriptors) {
    if (const auto* descriptor = descriptors.find_value(oid)) {
      owner = *descriptor;
    }
  });
  return owner;
}

std::vector<CatalogName> Catalog::list_names(Oid oid) const {
  report_descriptor_read(oid);
  std::vector<CatalogName> names;
  contents_->visit_names_of(oid, [&](const CatalogName& name, Oid) { names.push_back(name); });
  // list_routines() certifies this name, in place of the one for all schemas.
  if (const Routine* routine = find_routine(oid); routine != nullptr) {
    names.push_back({NameKind::routine, routine->schema_oid, routine->name});
  }
  return names;
}

Catalog::Contents& Catalog::get_mutable_contents() {
  if (contents_.use_count() > 1) {
    contents_ = std::make_shared<Contents>(*contents_);
  }
  return *contents_;
}

std::size_t Catalog::get_memory_size() const {
  return read_all_contents().memory_size;
}

void Catalog::set_header(const CatalogHeader& header) {
  get_mutable_contents().header = header;
}

template <typename Descriptor>
void Catalog::put_into_map(DescriptorMap<Descriptor>& descriptors,
                           std::shared_ptr<const Descriptor> descriptor) {
  const Oid oid = descriptor->oid;
  remove_descriptor(oid);
  visit_names(*descriptor, [&](const CatalogName& name, Oid named_oid) {
    if (name.kind != NameKind::routine) {
      contents_->oids_by_name.put_value(name, named_oid);
    }
    if (named_oid != oid) {
      contents_->table_oids_by_index.put_value(named_oid, oid);
    }
  });
  contents_->memory_size += estimate_memory_size(*descriptor);
  descriptors.put_value(oid, std::move(descriptor));
}

void Catalog::put_descriptor(std::shared_ptr<const Schema> schema) {
  put_into_map(get_mutable_contents().schemas, std::move(schema));
}

void Catalog::put_descriptor(std::shared_ptr<const Relation> relation) {
  put_into_map(get_mutable_contents().relations, std::move(relation));
}

void Catalog::put_descriptor(std::shared_ptr<const EnumDescriptor> enumeration) {
  put_into_map(get_mutable_contents().enums, std::move(enumeration));
}

void Catalog::put_descriptor(std::shared_ptr<const Role> role) {
  put_into_map(get_mutable_contents().roles, std::move(role));
}

void Catalog::put_descriptor(std::shared_ptr<const Routine> routine) {
  const Routine& added = *routine;
  put_into_map(get_mutable_contents().routines, std::move(routine));
  const std::set<Oid>* old_oids = contents_->routine_oids_by_name.find_value(added.name);
  std::set<Oid> oids = old_oids != nullptr ? *old_oids : std::set<Oid>();
  oids.insert(added.oid);
  contents_->routine_oids_by_name.put_value(added.name, std::move(oids));
}

void Catalog::put_descriptor(std::shared_ptr<const Domain> domain) {
  put_into_map(get_mutable_contents().domains, std::move(domain));
}

void Catalog::put_descriptor(std::shared_ptr<const Database> database) {
  put_into_map(get_mutable_contents().databases, std::move(database));
}

void Catalog::remove_descriptor(Oid oid) {
  Contents& contents = get_mutable_contents();
  if (const auto* routine = contents.routines.find_value(oid)) {
    const std::string& name = (*routine)->name;
    std::set<Oid> oids = *contents.routine_oids_by_name.find_value(name);
    oids.erase(oid);
    contents.routine_oids_by_name.remove_key(name);
    if (!oids.empty()) {
      contents.routine_oids_by_name.put_value(name, std::move(oids));
    }
  }
  contents.visit_names_of(oid, [&](const CatalogName& name, Oid named_oid) {
    // While the loader applies a swap of two names, the other object has already taken this one.
    if (const Oid* holder = contents.oids_by_name.find_value(name);
        holder != nullptr && *holder == named_oid) {
      contents.oids_by_name.remove_key(name);
    }
    contents.table_oids_by_index.remove_key(named_oid);
  });
  contents.visit_descriptor(oid, [&](const auto& descriptor) {
    contents.memory_size -= estimate_memory_size(descriptor);
  });
  contents.schemas.remove_key(oid);
  contents.relations.remove_key(oid);
  contents.enums.remove_key(oid);
  contents.roles.remove_key(oid);
  contents.databases.remove_key(oid);
  contents.routines.remove_key(oid);
  contents.domains.remove_key(oid);
}

}  // namespace quorate::sql
