#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "transaction/options.h"
#include "transaction/transaction_services.h"
#include "transaction/workspace/workspace.h"

namespace quorate {

// A running command keeps using the catalog with which it started.
enum class AdvancePoint : std::uint8_t { between_commands, within_command };

// A workspace on its node, whose snapshot can still advance: all that a transaction's locks need.
struct RunningTransaction : Workspace {
  RunningTransaction(TransactionServices& node_services,
                     std::shared_ptr<const Snapshot> initial_snapshot,
                     const TransactionOptions& options);
  virtual ~RunningTransaction() = default;

  // Waits until this node has applied every commit acknowledged so far. Returns the barrier's
  // entry.
  [[nodiscard]] SequenceNumber wait_for_barrier() const;
  // Moves to this node's latest snapshot, on which the transaction might as well have started.
  // Throws ConflictError if anything that it has read or written differs there, at every isolation
  // level. Returns false, without an effect, if the catalog prevents it, or if `preserves_cursors`
  // and the remaining rows of an open cursor might differ there.
  [[nodiscard]] bool try_advance_snapshot(AdvancePoint point, bool preserves_cursors = false);
  // Throws ConflictError if a read of anything but a row differs in this node's latest snapshot.
  void validate_catalog_reads() const;
  // Whether the row differs between `snapshot` and this node's latest one.
  [[nodiscard]] bool has_row_changed(std::string_view key) const;

  // Adds the ranges that open cursors have passed to the reads.
  virtual void record_cursor_ranges() = 0;
  // Whether a cursor has rows left. Every advance compares all the rows that it has passed.
  [[nodiscard]] virtual bool has_open_cursor() const = 0;
  // Drops what is known only of `snapshot`.
  virtual void detach_snapshot() = 0;

  TransactionServices& services;
  TransactionClient* client;
  // Scans see the writes before this position.
  WritePosition statement_start;
  // A restart undoes the writes from this position on. For a cursor, it follows statement_start.
  WritePosition restart_position;
  IsolationLevel isolation_level;
  bool is_replay;
  bool requires_certification = false;
  // The snapshot may lack the commit of an earlier holder of one of the transaction's locks.
  bool certifies_queries = false;
};

}  // namespace quorate
