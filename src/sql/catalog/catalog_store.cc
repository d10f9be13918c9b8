#include "sql/catalog/catalog_store.h"

#include "common/codec.h"
#include "sql/table/sequences.h"

namespace quorate::sql {
namespace {

constexpr Oid header_oid = 0;
constexpr ReadMode catalog_read_mode{ReadIntent::uncertified, Visibility::latest};

}  // namespace

std::string make_descriptor_key(Oid oid) {
  std::string key(1, catalog_key_prefix);
  Encoder(key).write_varint(oid);
  return key;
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

std::optional<CatalogHeader> read_catalog_header(Transaction& transaction) {
  std::string value;
  if (!transaction.get(make_descriptor_key(header_oid), value, catalog_read_mode)) {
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
  transaction.put(make_descriptor_key(header_oid), encode(header));
}

void write_descriptor(Transaction& transaction, const StoredDescriptor& descriptor) {
  const Oid oid = std::visit([](const auto& alternative) { return alternative.oid; }, descriptor);
  transaction.put(make_descriptor_key(oid), encode(descriptor));
}

void add_descriptor(Catalog& catalog, StoredDescriptor descriptor) {
  if (auto* relation = std::get_if<Relation>(&descriptor); relation && relation->sequence) {
    relation->row_producer = make_sequence_row_producer(*relation->sequence);
  }
  std::visit(
      [&]<typename Descriptor>(Descriptor& alternative) {
        catalog.put_descriptor(std::make_shared<const Descriptor>(std::move(alternative)));
      },
      descriptor);
}

void load_descriptors(Transaction& transaction, Catalog& catalog) {
  const std::string header_key = make_descriptor_key(header_oid);
  Cursor cursor = transaction.scan_prefix(std::string(1, catalog_key_prefix),
                                          ScanDirection::forward, catalog_read_mode);
  while (cursor.next()) {
    if (cursor.get_key() != header_key) {
      add_descriptor(catalog, decode<StoredDescriptor>(cursor.get_value()));
    }
  }
}

}  // namespace quorate::sql
