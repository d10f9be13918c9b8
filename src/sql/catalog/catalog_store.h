#pragma once

// The catalog's rows in the key space. See docs/formats/rows.md.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "sql/catalog/catalog.h"
#include "transaction/transaction.h"

namespace quorate::sql {

using StoredDescriptor = std::variant<Schema, Relation, EnumDescriptor, Role>;

// The key of a descriptor. A transaction that uses a relation certifies the relation's key.
[[nodiscard]] std::string make_descriptor_key(Oid oid);
// These are outside the catalog's prefix, because writing them is not a schema change.
[[nodiscard]] std::string make_sequence_counter_key(const SequenceOptions& sequence);
// Starts with the counter's key, so that both are discarded together.
[[nodiscard]] std::string make_sequence_reset_key(const SequenceOptions& sequence);
[[nodiscard]] std::string make_progress_key(Oid pending_oid);

// Nullopt before the bootstrap. Throws if the format version is unknown.
[[nodiscard]] std::optional<CatalogHeader> read_catalog_header(Transaction& transaction);
void write_catalog_header(Transaction& transaction, const CatalogHeader& header);
void write_descriptor(Transaction& transaction, const StoredDescriptor& descriptor);

void add_descriptor(Catalog& catalog, StoredDescriptor descriptor);
// Adds every stored descriptor to `catalog`, without certifying the reads.
void load_descriptors(Transaction& transaction, Catalog& catalog);

}  // namespace quorate::sql
