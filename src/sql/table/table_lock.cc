#include "sql/table/table_lock.h"

#include <set>
#include <utility>
#include <vector>

#include "sql/catalog/temporary_schema.h"
#include "sql/table/partitions.h"

namespace quorate::sql {

void wait_for_table_writers(Transaction& transaction, const Catalog& catalog,
                            std::span<const Oid> table_oids, WriterExclusionMode mode,
                            bool includes_row_locks, bool includes_ancestors) {
  const Catalog uncertified(catalog, nullptr);
  std::set<Oid> written_oids(table_oids.begin(), table_oids.end());
  std::set<Oid> ancestor_oids;
  for (const Oid oid : table_oids) {
    if (const Relation* table = uncertified.find_relation(oid)) {
      // The writer of a partition reads the definitions of its ancestors.
      for (const Relation* member : list_partition_tree(uncertified, *table)) {
        written_oids.insert(member->oid);
      }
      // A load or a foreign key names only the partitioned table.
      for (const Relation* ancestor : list_ancestors(uncertified, *table)) {
        ancestor_oids.insert(ancestor->oid);
      }
    }
  }
  std::vector<std::string> keys;
  for (const Oid oid : written_oids) {
    ancestor_oids.erase(oid);
    keys.insert(keys.end(), {make_table_key(oid), make_referenced_table_key(oid)});
    if (includes_row_locks) {
      keys.push_back(make_row_lock_table_key(oid));
    }
  }
  if (includes_ancestors) {
    std::ranges::transform(ancestor_oids, std::back_inserter(keys), make_referenced_table_key);
  }
  transaction.get_locks().exclude_table_writers(std::move(keys), mode);
}

bool is_empty_table(Transaction& transaction, const Relation& table, ReadIntent intent) {
  constexpr std::uint64_t max_size = std::uint64_t{1} << 20U;
  const std::string prefix = make_storage_prefix(table.get_clustered_index().storage_id);
  return transaction.estimate_range_size({prefix, get_prefix_end(prefix)}) <= max_size &&
         !transaction.scan_prefix(prefix, ScanDirection::forward, {intent, Visibility::latest})
              .next();
}

void protect_initial_load(const StatementContext& context, const Relation& table) {
  Transaction& transaction = *context.transaction;
  const Catalog uncertified(*context.catalog, nullptr);
  // A partitioned table has no rows of its own.
  if (is_temporary_schema(uncertified, table.schema_oid) ||
      !is_empty_table(transaction, table, ReadIntent::uncertified)) {
    return;
  }
  std::set<Oid> oids = {table.oid};
  for (const Relation* member : list_partition_tree(uncertified, table)) {
    for (const Constraint& constraint : member->constraints) {
      if (constraint.kind == ConstraintKind::foreign_key &&
          (!member->ignores_foreign_keys ||
           std::ranges::count(member->enforced_foreign_key_oids, constraint.oid) != 0)) {
        oids.insert(constraint.referenced_table_oid);
      }
    }
  }
  std::vector<std::string> keys;
  std::ranges::transform(oids, std::back_inserter(keys), make_referenced_table_key);
  if (!transaction.get_locks().acquire_table_use(std::move(keys))) {
    transaction.request_retry(RetryReason::changed_dependency);
  }
}

void protect_loaded_partition(Transaction& transaction, const Relation& partition) try {
  std::string key = make_referenced_table_key(partition.oid);
  if (!transaction.get_locks().is_uncommitted_key(key)) {
    std::ignore =
        transaction.get_locks().announce_table_use(std::move(key), LockWaitPolicy::no_wait);
  }
} catch (const LockError&) {
  // A change has come first, and may be waiting for this load. Certification decides.
  return;
}

}  // namespace quorate::sql
