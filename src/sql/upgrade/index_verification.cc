#include "sql/upgrade/index_verification.h"

#include <spdlog/spdlog.h>

#include "sql/catalog/catalog.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/upgrade_keys.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/table/index_zones.h"
#include "sql/table/inherited_index.h"
#include "sql/types/logged_error.h"
#include "sql/upgrade/bindable_indexes.h"
#include "sql/upgrade/step_scanner.h"

namespace quorate::sql {
namespace {

// The value of the index's key, which is empty before the first step.
struct IndexProgress {
  // The entries are visited first, and then the rows.
  bool has_visited_entries = false;
  std::string next_key;
  std::uint64_t duplicate_count = 0;

  void serialize(auto& archive) { archive(has_visited_entries, next_key, duplicate_count); }
};

void remove_stale_entry(Transaction& transaction, InheritedIndex& rows, const Index& index,
                        const Cursor& entry) {
  const std::string_view clustered_key =
      get_clustered_key(index, entry.get_key(), entry.get_value());
  // Whoever makes the entry valid writes it, so the row needs no certification.
  if (!rows.is_entry_of_row(entry.get_key(), clustered_key, ReadIntent::uncertified)) {
    transaction.remove(entry.get_key());
  }
}

// Returns false if the entry belongs to a duplicate of `row`.
bool add_missing_entry(Transaction& transaction, InheritedIndex& rows, const Cursor& row) {
  std::string entry_key;
  const EntryKind kind = rows.compute_entry(row, entry_key);
  if (kind == EntryKind::absent) {
    return true;
  }
  const std::string_view clustered_key = strip_storage_prefix(row.get_key());
  const std::string_view value = get_entry_value(kind, clustered_key);
  std::string stored_value;
  const bool exists = transaction.get(entry_key, stored_value, step_read_mode);
  if (exists) {
    if (stored_value == value) {
      return true;
    }
    if (rows.is_entry_of_row(entry_key, stored_value)) {
      rows.record_duplicate(entry_key, clustered_key);
      return false;
    }
  }
  // Otherwise a write that outdates the entry removes it, and so conflicts as with an online build.
  if (exists || row.get_expiry() != no_expiry) {
    std::ignore = transaction.contains(row.get_key(), {ReadIntent::certified});
  }
  transaction.put(entry_key, value, row.get_expiry());
  return true;
}

// Such an index precedes the releases with routines.
bool is_inherited_index(Transaction& transaction, const Index& index) {
  std::string limit;
  return transaction.get(inherited_oid_limit_key, limit) && index.oid < decode<Oid>(limit);
}

// An index with duplicates lacks the entries of some rows.
void withdraw_from_queries(StatementContext& context, const Relation& table, const Index& index) {
  std::vector<Oid> index_oids = context.catalog->get_header().unverified_index_oids;
  index_oids.push_back(index.oid);
  CatalogEditor editor(context);
  editor.put_descriptor(table);
  editor.set_version_5_rules(std::move(index_oids));
  editor.finish();
}

// Returns whether entries or rows remain.
bool advance_verification(StatementContext& context, const Relation& table, const Index& index,
                          IndexProgress& progress) try {
  Transaction& transaction = *context.transaction;
  transaction.certify_key(make_descriptor_key(table.oid));
  MaintenanceScope maintenance(context, table.access.owner);
  maintenance.requires_whole_search_path = true;
  const IndexEntryEncoder encoder(table, index, context);
  InheritedIndex rows(table, encoder, context);
  if (progress.has_visited_entries) {
    return scan_one_step(
        context, table.get_clustered_index(), progress.next_key, [&](const Cursor& row) {
          progress.duplicate_count += add_missing_entry(transaction, rows, row) ? 0 : 1;
        });
  }
  if (!scan_one_step(context, index, progress.next_key, [&](const Cursor& entry) {
        remove_stale_entry(transaction, rows, index, entry);
      })) {
    progress = {.has_visited_entries = true};
  }
  return true;
} catch (const SqlError& error) {
  if (is_inherited_index(*context.transaction, index) ||
      error.sqlstate == SqlState::out_of_memory) {
    throw;
  }
  // Its writers may be able to call the function, and would otherwise wait for ever.
  spdlog::warn(
      "an index keeps the entries of the earlier release, because its table's owner cannot "
      "compute them; correct the cause, and create the index again: table={:?} index={:?} "
      "error={:?}",
      table.name, index.name, format_logged_error(error));
  return false;
}

}  // namespace

void request_index_verification(StatementContext& context, const Relation& table) {
  for (const IndexEntryEncoder& encoder : bind_valid_indexes(context, table)) {
    const Index& index = encoder.get_index();
    pin_constant_zones(context, table, index, index.storage_id);
    if (encoder.depends_on_settings()) {
      context.transaction->put(make_unverified_index_key(index.storage_id), {});
    }
  }
}

void commit_index_step(StatementContext& context, std::string_view key) {
  Transaction& transaction = *context.transaction;
  std::string value;
  std::ignore = transaction.get(key, value);
  auto progress = value.empty() ? IndexProgress{} : decode<IndexProgress>(value);
  transaction.remove(key);
  const Catalog uncertified_catalog(*context.catalog, nullptr);
  for (const auto& [oid, table] : uncertified_catalog.get_relations()) {
    for (const Index& index : table->indexes) {
      if (!index.has_expressions() || make_unverified_index_key(index.storage_id) != key) {
        continue;
      }
      if (advance_verification(context, *table, index, progress)) {
        transaction.put(key, encode(progress));
      } else if (progress.duplicate_count > 0) {
        spdlog::warn(
            "an earlier release admitted duplicates to a unique index; delete them and create the "
            "index again: table={:?} index={:?} duplicate_count={}",
            table->name, index.name, progress.duplicate_count);
        if (!is_inherited_index(transaction, index) &&
            !context.catalog->is_index_unverified(index.oid)) {
          withdraw_from_queries(context, *table, index);
        }
      }
    }
  }
  transaction.commit();
}

}  // namespace quorate::sql
