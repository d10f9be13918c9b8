#include "sql/upgrade/preparation.h"

#include <algorithm>
#include <map>

#include <spdlog/spdlog.h>

#include "sql/catalog/upgrade_keys.h"
#include "sql/context/identity_scope.h"
#include "sql/upgrade/deadline_verification.h"
#include "sql/upgrade/index_verification.h"

namespace quorate::sql {
namespace {

// Of the tables that the pass of release 0.3 could not check.
constexpr std::string_view rescan_request_prefix = "\001v";
// The least OID that is not prepared yet.
constexpr std::string_view preparation_position_key = "\001x";
constexpr std::size_t max_tables_per_step = 100;

// If release 0.3 creates the catalog before the cluster version has risen, its pass ends a second
// later. The first two descriptors then precede that `commit` without being inherited.
bool is_bootstrap_of_release_3(std::string_view key, SequenceNumber commit) {
  constexpr SequenceNumber max_commit{32};
  return commit <= max_commit && (key == make_descriptor_key(public_schema_oid) ||
                                  key == make_descriptor_key(administrator_role_oid));
}

bool has_earlier_row(Transaction& transaction, std::string_view prefix, SequenceNumber commit) {
  for (Cursor cursor = transaction.scan_prefix(prefix); cursor.next();) {
    if (cursor.get_sequence_number() < commit &&
        !is_bootstrap_of_release_3(cursor.get_key(), commit)) {
      return true;
    }
  }
  return false;
}

// In a cluster that release 0.3 created, its pass ended before any schema change.
bool was_created_before_release_3(Transaction& transaction) {
  std::string position;
  if (!transaction.get(repair_position_key, position) || position != encode_end_of_repair() ||
      transaction.scan_prefix(rescan_request_prefix).next()) {
    return true;
  }
  const SequenceNumber commit = transaction.read_commit_sequence_number(repair_position_key);
  return has_earlier_row(transaction, {&catalog_key_prefix, 1}, commit) ||
         has_earlier_row(transaction, name_key_prefix, commit);
}

void stop_repair_of_release_3(Transaction& transaction) {
  transaction.put(repair_position_key, encode_end_of_repair());
  for (Cursor cursor = transaction.scan_prefix(rescan_request_prefix); cursor.next();) {
    transaction.remove(cursor.get_key());
  }
}

std::map<Oid, const Relation*> select_next_tables(const Catalog& catalog, Oid first_oid) {
  std::map<Oid, const Relation*> tables;
  for (const auto& [oid, relation] : catalog.get_relations()) {
    if (oid >= first_oid &&
        (relation->expiry || std::ranges::any_of(relation->indexes, &Index::has_expressions))) {
      tables[oid] = relation.get();
      if (tables.size() > max_tables_per_step) {
        tables.erase(std::prev(tables.end()));
      }
    }
  }
  return tables;
}

}  // namespace

void commit_preparation_step(StatementContext& context) {
  Transaction& transaction = *context.transaction;
  std::map<Oid, const Relation*> tables;
  if (std::string position; transaction.get(preparation_position_key, position)) {
    tables = select_next_tables(*context.catalog, decode<Oid>(position));
  } else if (was_created_before_release_3(transaction)) {
    stop_repair_of_release_3(transaction);
    transaction.put(inherited_oid_limit_key, encode(context.catalog->get_header().next_oid));
    tables = select_next_tables(*context.catalog, first_user_oid);
  }
  transaction.certify_key(upgrade_prepared_key);
  if (tables.empty()) {
    transaction.remove(preparation_position_key);
    transaction.put(upgrade_prepared_key, {});
    transaction.commit();
    return;
  }
  CatalogEditor editor(context);
  for (const auto& [oid, table] : tables) {
    const IdentityScope owner(context, {.role_oid = table->access.owner});
    request_index_verification(context, *table);
    if (table->expiry) {
      suspend_expiry(context, editor, *table);
    }
  }
  editor.finish();
  transaction.put(preparation_position_key, encode(tables.rbegin()->first + 1));
  transaction.commit();
  spdlog::info("inherited tables expire no row until they are verified: table_count={}",
               tables.size());
}

}  // namespace quorate::sql
