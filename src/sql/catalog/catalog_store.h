#pragma once

// The catalog's rows in the key space. See docs/formats/rows.md.

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/catalog/database.h"
#include "sql/catalog/domain.h"
#include "sql/catalog/routine.h"
#include "transaction/transaction.h"

namespace quorate::sql {

using StoredDescriptor =
    std::variant<Schema, Relation, EnumDescriptor, Role, Routine, Domain, Database>;

// See write_catalog_change().
inline constexpr std::string_view recent_changes_key = "\001c";

// These are outside the catalog's prefix, because writing them is not a schema change.
[[nodiscard]] std::string make_sequence_counter_key(const SequenceOptions& sequence);
// Starts with the counter's key, so that both are discarded together.
[[nodiscard]] std::string make_sequence_reset_key(const SequenceOptions& sequence);
[[nodiscard]] std::string make_progress_key(Oid pending_oid);
// Its value derives the SCRAM salts of roles that have no password or do not exist.
inline constexpr std::string_view salt_secret_key =
    "\x01"
    "k";

// The inverse of make_descriptor_key().
[[nodiscard]] Oid read_descriptor_oid(std::string_view key);

[[nodiscard]] Schema make_public_schema(Oid oid, Oid database_oid);

// Nullopt before the bootstrap. Throws if the format version is unknown.
[[nodiscard]] std::optional<CatalogHeader> read_catalog_header(Transaction& transaction);
void write_catalog_header(Transaction& transaction, const CatalogHeader& header);
// Throws 54000 unless `count` OIDs are left.
void require_free_oids(const CatalogHeader& header, Oid count);
void write_descriptor(Transaction& transaction, const StoredDescriptor& descriptor);

// Removes the row of a descriptor, or empties it if the descriptor is predefined.
void erase_descriptor(Transaction& transaction, Oid oid);

// One schema change, so that other nodes need to read only the descriptors that it wrote.
struct CatalogChange {
  std::uint64_t old_version = 0;
  std::uint64_t new_version = 0;
  std::vector<Oid> oids;

  void serialize(auto& archive) { archive(old_version, new_version, oids); }
};

// The recent changes that led to `version`, latest first and without a gap. May be empty.
[[nodiscard]] std::vector<CatalogChange> read_catalog_changes(Transaction& transaction,
                                                              std::uint64_t version);
// `source` has the changes that led to change.old_version.
void write_catalog_change(Transaction& transaction, CatalogChange change, Transaction& source);
inline void write_catalog_change(Transaction& transaction, CatalogChange change) {
  write_catalog_change(transaction, std::move(change), transaction);
}

void add_descriptor(Catalog& catalog, StoredDescriptor descriptor);
// Makes these descriptors of `catalog` equal to the stored ones, without certifying the reads.
// Precondition: all others are equal already.
void load_descriptors(Transaction& transaction, Catalog& catalog, const std::set<Oid>& oids);
// Compares every descriptor. `catalog` may be that of a transaction that was rolled back.
[[nodiscard]] std::set<Oid> list_differing_oids(Transaction& transaction, const Catalog& catalog);
// Nullopt if no database of `source` has such a descriptor.
[[nodiscard]] std::optional<std::string> encode_descriptor(const Catalog& source, Oid oid);

}  // namespace quorate::sql
