#include "sql/ddl/writer_admission.h"

#include <algorithm>

#include "sql/catalog/catalog_store.h"
#include "sql/ddl/drop.h"
#include "sql/table/index_zones.h"
#include "sql/table/table_lock.h"
#include "transaction/snapshot_reads.h"

namespace quorate::sql {
namespace {

struct DescriptorChange {
  // Pending indexes and CHECK constraints.
  std::vector<Oid> added_oids;
  std::vector<StorageId> discarded_storage_ids;
};

void erase_removed_rewrite(Relation& old_table, const Relation& new_table,
                           DescriptorChange& change) {
  if (!old_table.has_next_storage() || new_table.has_next_storage()) {
    return;
  }
  old_table.column_rewrite.reset();
  old_table.pending_expiry.reset();
  old_table.rewritten_checks.clear();
  for (Index& index : old_table.indexes) {
    change.discarded_storage_ids.push_back(std::exchange(index.next_storage_id, {}));
  }
}

// Returns the indexes that are being built in `table` and that `other` lacks.
std::vector<Index> extract_pending_indexes(Relation& table, const Relation& other) {
  std::vector<Index> indexes;
  std::ranges::copy_if(table.indexes, std::back_inserter(indexes), [&](const Index& index) {
    return !index.is_ready && other.find_index(index.oid) == nullptr;
  });
  for (const Index& index : indexes) {
    erase_index(table, index.oid);
  }
  return indexes;
}

bool is_pending_addition(const Constraint& constraint, const Relation& other) {
  return constraint.pending_validation == PendingValidation::drop_on_failure &&
         other.find_constraint(constraint.oid) == nullptr;
}

// Writers maintain an index and obey a constraint whether or not its scan has finished.
void copy_scan_results(Relation& old_table, const Relation& new_table) {
  for (Index& index : old_table.indexes) {
    const Index* later = new_table.find_index(index.oid);
    index.is_ready |= later != nullptr && later->is_ready;
  }
  for (Constraint& constraint : old_table.constraints) {
    // Writers check a moved row only once the validation of its foreign key has begun.
    if (constraint.kind == ConstraintKind::foreign_key &&
        constraint.pending_validation == PendingValidation::none) {
      continue;
    }
    if (const Constraint* later = new_table.find_constraint(constraint.oid)) {
      constraint.is_validated |= later->is_validated;
      constraint.pending_validation = later->pending_validation;
    }
  }
}

// Nullopt unless the descriptors differ only by the removal of pending changes, by the progress of
// scans, and by new pending indexes and CHECK constraints.
std::optional<DescriptorChange> compare_descriptors(Relation old_table, Relation new_table) {
  DescriptorChange change;
  erase_removed_rewrite(old_table, new_table, change);
  for (const Index& index : extract_pending_indexes(old_table, new_table)) {
    change.discarded_storage_ids.push_back(index.storage_id);
  }
  for (const Index& index : extract_pending_indexes(new_table, old_table)) {
    change.added_oids.push_back(index.oid);
  }
  std::erase_if(old_table.constraints, [&](const Constraint& constraint) {
    return is_pending_addition(constraint, new_table);
  });
  std::erase_if(old_table.referencing_table_oids, [&](Oid oid) {
    return std::ranges::count(new_table.referencing_table_oids, oid) == 0;
  });
  for (const Constraint& constraint : new_table.constraints) {
    if (constraint.kind == ConstraintKind::check && is_pending_addition(constraint, old_table)) {
      change.added_oids.push_back(constraint.oid);
    }
  }
  std::erase_if(new_table.constraints, [&](const Constraint& constraint) {
    return std::ranges::count(change.added_oids, constraint.oid) != 0;
  });
  copy_scan_results(old_table, new_table);
  return encode(old_table) == encode(new_table) ? std::optional(std::move(change)) : std::nullopt;
}

template <typename Stored>
std::optional<Stored> read_stored_value(const Snapshot& snapshot, std::string_view key) {
  std::string value;
  return read_row(snapshot, key, &value).is_present() ? std::optional(decode<Stored>(value))
                                                      : std::nullopt;
}

std::optional<Relation> read_table(const Snapshot& snapshot, Oid oid) {
  if (oid == catalog_header_oid) {
    return std::nullopt;
  }
  auto descriptor = read_stored_value<StoredDescriptor>(snapshot, make_descriptor_key(oid));
  Relation* table = descriptor ? std::get_if<Relation>(&*descriptor) : nullptr;
  return table != nullptr && table->kind == RelationKind::table ? std::optional(std::move(*table))
                                                                : std::nullopt;
}

// A change of a domain, or of the header's rules for indexes, writes an equal descriptor in order
// to conflict with the table's writers. Also true if the recent changes do not reach `original`.
bool may_have_forced_conflict(Oid table_oid, const Snapshot& original, const Snapshot& later) {
  const std::string header_key = make_descriptor_key(catalog_header_oid);
  const CatalogHeader old_header = read_stored_value<CatalogHeader>(original, header_key).value();
  const CatalogHeader new_header = read_stored_value<CatalogHeader>(later, header_key).value();
  const auto changes = read_stored_value<std::vector<CatalogChange>>(later, recent_changes_key);
  if (!changes || !old_header.has_version_5_rules ||
      old_header.unverified_index_oids != new_header.unverified_index_oids) {
    return true;
  }
  std::uint64_t version = new_header.version;
  for (const CatalogChange& change : *changes) {
    if (version == old_header.version || change.new_version != version) {
      break;
    }
    if (std::ranges::count(change.oids, table_oid) != 0 &&
        std::ranges::any_of(change.oids, [&](Oid oid) { return !read_table(later, oid); })) {
      return true;
    }
    version = change.old_version;
  }
  return version != old_header.version;
}

// Its removal is a conflict unless the index or constraint has been removed too.
std::optional<CompatibleChange> classify_admission_end(std::string_view key,
                                                       const Snapshot& original,
                                                       const Snapshot& later) {
  const auto table_oid = read_stored_value<Oid>(original, key);
  const std::optional<Relation> table = table_oid ? read_table(later, *table_oid) : std::nullopt;
  const auto has_key = [&](const auto& element) { return make_admission_key(element.oid) == key; };
  return table && std::ranges::none_of(table->indexes, has_key) &&
                 std::ranges::none_of(table->constraints, has_key)
             ? std::optional(CompatibleChange{})
             : std::nullopt;
}

bool is_admission_key(std::string_view key) {
  const std::string example = make_admission_key(0);
  return key.starts_with(std::string_view(example).substr(0, 2)) && key.ends_with(example.back());
}

// No row has this key, and every LOCK TABLE includes it.
std::string make_explicit_lock_key(const Relation& table) {
  return make_storage_prefix(table.get_clustered_index().storage_id);
}

}  // namespace

std::string make_admission_key(Oid pending_oid) {
  return make_progress_key(pending_oid) + 'w';
}

bool try_admit_overlapping_writers(StatementContext& context, const Relation& old_table,
                                   const Relation& new_table) {
  const std::optional<DescriptorChange> change = compare_descriptors(old_table, new_table);
  if (!change || !context.catalog->has_version_5_rules()) {
    return false;
  }
  std::vector<KeyInterval> admission_keys;
  for (const Oid oid : change->added_oids) {
    const std::string key = make_admission_key(oid);
    context.transaction->put(key, encode(old_table.oid));
    admission_keys.push_back(KeyInterval::from_keys(key, key));
  }
  context.transaction->get_locks().admit_overlapping_writers(
      {.writer_keys = {make_table_key(old_table.oid), make_referenced_table_key(old_table.oid)},
       .explicit_lock_key = make_explicit_lock_key(old_table),
       .admission_keys = KeyIntervalSet(std::move(admission_keys))});
  return true;
}

void decline_writer_admission(StatementContext& context) {
  TransactionLocks& locks = context.transaction->get_locks();
  if (!context.transaction->is_read_committed() || locks.get_request_count() == 0 ||
      !context.catalog->has_version_5_rules()) {
    return;
  }
  const Catalog uncertified(*context.catalog, nullptr);
  for (const auto& [oid, table] : uncertified.get_relations()) {
    if (table->kind == RelationKind::table &&
        locks.holds_lock(make_table_key(oid), LockMode::row_exclusive)) {
      try {
        std::ignore =
            locks.announce_row_locks(make_explicit_lock_key(*table), LockWaitPolicy::no_wait);
      } catch (const LockError&) {
        continue;  // The conflicting request waits for this block, so a wait would be a deadlock.
      }
    }
  }
}

std::optional<CompatibleChange> classify_catalog_change(std::string_view key,
                                                        const Snapshot& original,
                                                        const Snapshot& later) {
  if (!key.starts_with(catalog_key_prefix)) {
    return is_admission_key(key) ? classify_admission_end(key, original, later) : std::nullopt;
  }
  const Oid oid = read_descriptor_oid(key);
  const std::optional<Relation> old_table = read_table(original, oid);
  const std::optional<Relation> new_table = read_table(later, oid);
  const std::optional<DescriptorChange> change =
      old_table && new_table ? compare_descriptors(*old_table, *new_table) : std::nullopt;
  if (!change || may_have_forced_conflict(oid, original, later)) {
    return std::nullopt;
  }
  CompatibleChange result;
  for (const Oid added_oid : change->added_oids) {
    if (!read_row(later, result.admission_keys.emplace_back(make_admission_key(added_oid)), nullptr)
             .is_present()) {
      return std::nullopt;
    }
  }
  for (const StorageId storage_id : change->discarded_storage_ids) {
    for (const std::string& prefix :
         {make_storage_prefix(storage_id), make_index_zone_prefix(storage_id)}) {
      result.discarded_ranges.push_back({prefix, get_prefix_end(prefix)});
    }
  }
  return result;
}

}  // namespace quorate::sql
