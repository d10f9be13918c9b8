#pragma once

#include "storage/snapshot.h"

namespace quorate {

class Transaction;
struct Workspace;

// The layer that knows the catalog's contents, as a transaction sees it. Every schema change writes
// the keys of is_catalog_summary_key(), and a merger decides whether that is a conflict. Methods
// may wait.
class CatalogMerger {
 public:
  virtual ~CatalogMerger() = default;

  // Whether the schema changes between the snapshots are independent of those in `workspace` and
  // of its reads of the header. The caller compares all other keys.
  [[nodiscard]] virtual bool can_merge_changes(const Workspace& workspace, const Snapshot& original,
                                               const Snapshot& later) = 0;
  // Rewrites the summary keys, so that they follow those of the transaction's snapshot.
  virtual void write_merged_summary(Transaction& transaction) = 0;
  [[nodiscard]] virtual bool has_permanent_changes(const Workspace& workspace) = 0;
};

}  // namespace quorate
