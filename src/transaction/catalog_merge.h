#pragma once

// How a transaction with schema changes passes those that others commit meanwhile. See
// journal/catalog-merges.md.

#include <string>
#include <string_view>
#include <vector>

#include "transaction/transaction.h"
#include "transaction/workspace/catalog_merger.h"

namespace quorate {

// A handle to that part of a transaction. Without a merger, any two schema changes conflict.
class CatalogMerge {
 public:
  explicit CatalogMerge(Transaction& transaction)
      : transaction_(transaction), state_(*transaction.state_) {}

  // `merger` must outlive the transaction. Has no effect below cluster version 6, or once the
  // transaction has written the catalog without a merger.
  void enable_merges(CatalogMerger& merger);
  // Has no effect once a schema change relies on the merger.
  void disable_merges();
  [[nodiscard]] bool is_enabled() const;

  // Whether the written header may derive from the catalog of an earlier snapshot.
  [[nodiscard]] bool has_passed_changes() const;
  // Whether the running statement uses the catalog of an earlier snapshot.
  [[nodiscard]] bool is_statement_catalog_stale() const;
  // Call after a statement has written descriptors. Throws ConflictError unless they are
  // independent of the changes that it has passed.
  void validate_statement_changes() const;
  // Call when the catalog has been read again between statements.
  void finish_statement();

  // A transaction that reads the current snapshot, without this one's writes.
  [[nodiscard]] Transaction fork_snapshot_reader() const;
  [[nodiscard]] const Workspace& get_workspace() const;

  // Keeps other schema changes from committing until the transaction ends, at most for `lifetime`.
  // Waits.
  void lock_header(Duration lifetime);
  // Performs the commit of a transaction that has a merger.
  [[nodiscard]] CommitResult commit_with_merges(const CommitOptions& options);

 private:
  void merge_latest_catalog();

  Transaction& transaction_;
  Transaction::State& state_;
};

// Enough for the few round trips of a small commit.
inline constexpr Duration min_header_lock_lifetime = std::chrono::milliseconds(500);

}  // namespace quorate
