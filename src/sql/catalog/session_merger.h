#pragma once

#include <set>

#include "sql/catalog/catalog.h"
#include "sql/catalog/schema_service.h"
#include "transaction/workspace/catalog_merger.h"

namespace quorate::sql {

// The descriptors that `workspace` has put or removed.
[[nodiscard]] std::set<Oid> list_written_oids(const Workspace& workspace);

// Whether `oid` is a temporary schema of `catalog`, or an object in one.
[[nodiscard]] bool is_temporary_object(const Catalog& catalog, Oid oid);

// What lets one session's schema changes commit beside those of others: identifiers of its own, and
// a test of independence. See journal/catalog-merges.md. Not thread-safe.
class SessionMerger final : public CatalogMerger {
 public:
  explicit SessionMerger(SchemaService& service) : service_(service) {}

  // No other transaction gets these. Both may commit a transaction beside `transaction`.
  [[nodiscard]] Oid allocate_oid(Transaction& transaction);
  [[nodiscard]] StorageId allocate_storage_id(Transaction& transaction);

  // The transaction has listed objects, so any change of a permanent one concerns it.
  void record_listing() { has_listed_objects_ = true; }
  // Unless `search_path` has a temporary schema, the next transaction's OIDs will exceed all
  // committed ones.
  void finish_transaction(SearchPath search_path);

  [[nodiscard]] bool can_merge_changes(const Workspace& workspace, const Snapshot& original,
                                       const Snapshot& later) override;
  void write_merged_summary(Transaction& transaction) override;
  [[nodiscard]] bool has_permanent_changes(const Workspace& workspace) override;

 private:
  // The half-open ranges that are left of the last reservation.
  struct Reservation {
    Oid next_oid = 0;
    Oid end_oid = 0;
    StorageId next_storage_id;
    StorageId end_storage_id;
    Oid identifier_count = 0;
  };

  void reserve_identifiers(Transaction& transaction);

  SchemaService& service_;
  Reservation reservation_;
  bool has_listed_objects_ = false;
};

}  // namespace quorate::sql
