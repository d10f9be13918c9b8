#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>

#include "storage/snapshot.h"
#include "transaction/workspace/catalog_merger.h"
#include "transaction/workspace/command_trace.h"
#include "transaction/workspace/read_set.h"
#include "transaction/workspace/write_buffer.h"

namespace quorate {

struct RowReplacements;

// What a transaction has read and written: all that its commit needs.
struct Workspace {
  explicit Workspace(std::shared_ptr<const Snapshot> initial_snapshot)
      : snapshot(std::move(initial_snapshot)) {}

  // Claims that the certified reads hold at `valid_sequence_number`.
  [[nodiscard]] WriteSet make_write_set(SequenceNumber valid_sequence_number) const {
    return {reads.encode(valid_sequence_number), writes.encode_mutations()};
  }
  // Returns, as reads, all that the commands for which `is_included` holds depend on, at any
  // isolation level: the rows that they read or wrote, and the transaction's reads of the catalog.
  // Precondition: trace.is_enabled().
  [[nodiscard]] std::string encode_dependencies(
      absl::FunctionRef<bool(CommandId)> is_included) const;
  // The same for the last command, the accesses outside any command, and all that those relate to.
  [[nodiscard]] std::string encode_last_command_dependencies() const;
  [[nodiscard]] bool has_permanent_catalog_writes() const {
    return writes.has_catalog_writes() &&
           (catalog_merger == nullptr || catalog_merger->has_permanent_changes(*this));
  }

  std::shared_ptr<const Snapshot> snapshot;
  // Entries that this transaction has committed separately. The single keys that
  // they have put count as unchanged, which only a comparison of snapshots can tell.
  std::vector<SequenceNumber> own_entries;
  // Keys that those entries have removed, which count as unchanged while they are absent.
  std::vector<std::string> own_removed_keys;
  // May be null. See CatalogMerge.
  CatalogMerger* catalog_merger = nullptr;
  // See TransactionOptions.
  bool allows_revalidation = true;
  // Has put a row or an index entry, so it may not use the disk's reserve.
  bool adds_rows = false;
  // For a replay, that of its first execution.
  bool has_been_read_committed = false;
  // Null until a round has begun, after which it corrects `writes`. See RowRounds.
  const RowReplacements* replacements = nullptr;
  WriteBuffer writes;
  CommandTrace trace;
  // The reads that the isolation level does not certify. The snapshot can move only while they
  // hold.
  ReadSet query_reads{writes, &trace, CommandTrace::AccessKind::uncertified_read};
  ReadSet reads{writes, &trace};
};

}  // namespace quorate
