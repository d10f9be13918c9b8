#include "sql/catalog/catalog_store.h"

#include "common/codec.h"
#include "runtime/fiber.h"

namespace quorate::sql {
namespace {

// A node that is further behind compares every descriptor instead.
constexpr std::size_t max_recent_changes_size = 1024;
constexpr ReadMode catalog_read_mode{ReadIntent::uncertified, Visibility::latest};

// These exist while they have no row, so neither the bootstrap nor an upgrade writes them.
const std::map<Oid, StoredDescriptor>& get_predefined_descriptors() {
  constexpr Oid postgres_schema_oid = 7;
  constexpr Oid template1_schema_oid = 8;
  static const std::map<Oid, StoredDescriptor> descriptors = {
      {template1_database_oid,
       Database{.oid = template1_database_oid, .name = "template1", .is_template = true}},
      {template0_database_oid, Database{.oid = template0_database_oid,
                                        .name = "template0",
                                        .is_template = true,
                                        .allows_connections = false}},
      {default_database_oid, Database{.oid = default_database_oid, .name = "quorate"}},
      {postgres_database_oid, Database{.oid = postgres_database_oid, .name = "postgres"}},
      {postgres_schema_oid, make_public_schema(postgres_schema_oid, postgres_database_oid)},
      {template1_schema_oid, make_public_schema(template1_schema_oid, template1_database_oid)}};
  return descriptors;
}

}  // namespace

Schema make_public_schema(Oid oid, Oid database_oid) {
  return {.oid = oid,
          .name = "public",
          .access = {.grants = {{public_role_oid, combine_privileges(Privilege::usage)}}},
          .comment = "standard public schema",
          .database_oid = database_oid};
}

std::string make_sequence_counter_key(const SequenceOptions& sequence) {
  std::string key = "\x01s";
  Encoder(key).write_fixed(sequence.counter_id);
  return key;
}

std::string make_sequence_reset_key(const SequenceOptions& sequence) {
  return make_sequence_counter_key(sequence) + 'r';
}

std::string make_progress_key(Oid pending_oid) {
  return "\x01p" + encode(pending_oid);
}

Oid read_descriptor_oid(std::string_view key) {
  return static_cast<Oid>(Decoder(key.substr(1)).read_varint());
}

std::optional<CatalogHeader> read_catalog_header(Transaction& transaction) {
  std::string value;
  if (!transaction.get(make_descriptor_key(catalog_header_oid), value, catalog_read_mode)) {
    return std::nullopt;
  }
  const std::uint64_t format_version = Decoder(value).read_varint();
  if (format_version != CatalogHeader{}.format_version) {
    throw_sql_error(SqlState::feature_not_supported,
                    "the catalog has format version {}, but this release supports version {}",
                    format_version, CatalogHeader{}.format_version);
  }
  return decode<CatalogHeader>(value);
}

void write_catalog_header(Transaction& transaction, const CatalogHeader& header) {
  transaction.put(make_descriptor_key(catalog_header_oid), encode(header));
}

void require_free_oids(const CatalogHeader& header, Oid count) {
  if (header.next_oid > UINT32_MAX - count) {
    throw SqlError(SqlState::program_limit_exceeded, "all object identifiers have been used");
  }
}

void write_descriptor(Transaction& transaction, const StoredDescriptor& descriptor) {
  const Oid oid = std::visit([](const auto& alternative) { return alternative.oid; }, descriptor);
  transaction.put(make_descriptor_key(oid), encode(descriptor));
}

void erase_descriptor(Transaction& transaction, Oid oid) {
  if (get_predefined_descriptors().contains(oid)) {
    transaction.put(make_descriptor_key(oid), {});
  } else {
    transaction.remove(make_descriptor_key(oid));
  }
}

void add_descriptor(Catalog& catalog, StoredDescriptor descriptor) {
  std::visit(
      [&]<typename Descriptor>(Descriptor& alternative) {
        if constexpr (std::is_same_v<Descriptor, Routine>) {
          alternative.create_definition();
        }
        catalog.put_descriptor(std::make_shared<const Descriptor>(std::move(alternative)));
      },
      descriptor);
}

std::vector<CatalogChange> read_catalog_changes(Transaction& transaction, std::uint64_t version) {
  std::string value;
  if (!transaction.get(recent_catalog_changes_key, value, catalog_read_mode)) {
    return {};
  }
  auto changes = decode<std::vector<CatalogChange>>(value);
  if (!changes.empty() && changes.front().new_version != version) {
    changes.clear();
  }
  return changes;
}

void write_catalog_change(Transaction& transaction, CatalogChange change, Transaction& source) {
  std::vector<CatalogChange> changes = read_catalog_changes(source, change.old_version);
  changes.insert(changes.begin(), std::move(change));
  while (encode(changes).size() > max_recent_changes_size) {
    changes.pop_back();
  }
  transaction.put(recent_catalog_changes_key, encode(changes));
}

std::optional<std::string> encode_descriptor(const Catalog& source, Oid oid) {
  const Catalog catalog = source.select_database(0);
  std::optional<std::string> value;
  const auto encode_if_present = [&](const auto* descriptor) {
    if (descriptor != nullptr) {
      value = encode(StoredDescriptor(*descriptor));
    }
  };
  encode_if_present(catalog.find_relation(oid));
  encode_if_present(catalog.find_schema(oid));
  encode_if_present(catalog.find_enum(oid));
  encode_if_present(catalog.find_role(oid));
  encode_if_present(catalog.find_database(oid));
  encode_if_present(catalog.find_routine(oid));
  encode_if_present(catalog.find_domain(oid));
  return value;
}

void load_descriptors(Transaction& transaction, Catalog& catalog, const std::set<Oid>& oids) {
  // While old and new descriptors coexist, two of them can have the same name or index OID.
  for (const Oid oid : oids) {
    catalog.remove_descriptor(oid);
    yield_if_time_slice_expired();
  }
  for (const Oid oid : oids) {
    if (std::string value; !transaction.get(make_descriptor_key(oid), value, catalog_read_mode)) {
      if (get_predefined_descriptors().contains(oid)) {
        add_descriptor(catalog, get_predefined_descriptors().at(oid));
      }
    } else if (!value.empty()) {
      add_descriptor(catalog, decode<StoredDescriptor>(value));
    }
    yield_if_time_slice_expired();
  }
}

std::set<Oid> list_differing_oids(Transaction& transaction, const Catalog& catalog) {
  std::set<Oid> oids;
  for (const auto& [oid, descriptor] : get_predefined_descriptors()) {
    oids.insert(oid);
  }
  const auto add_stored_oids = [&](const auto& descriptors) {
    for (const auto& [oid, descriptor] : descriptors) {
      if (oid >= first_user_oid || oid == public_schema_oid || oid == administrator_role_oid) {
        oids.insert(oid);
      }
    }
  };
  add_stored_oids(catalog.get_schemas());
  add_stored_oids(catalog.get_relations());
  add_stored_oids(catalog.get_enums());
  add_stored_oids(catalog.get_roles());
  add_stored_oids(catalog.get_databases());
  add_stored_oids(catalog.get_routines());
  add_stored_oids(catalog.get_domains());
  Cursor cursor = transaction.scan_prefix(std::string(1, catalog_key_prefix),
                                          ScanDirection::forward, catalog_read_mode);
  for (; cursor.next(); yield_if_time_slice_expired()) {
    const Oid oid = read_descriptor_oid(cursor.get_key());
    if (oid == catalog_header_oid || encode_descriptor(catalog, oid) == cursor.get_value()) {
      oids.erase(oid);
    } else {
      oids.insert(oid);
    }
  }
  return oids;
}

}  // namespace quorate::sql
