#pragma once

#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "certification/key_interval_set.h"
#include "storage/expiry_history.h"
#include "transaction/options.h"
#include "transaction/reading/cursor.h"
#include "transaction/workspace/workspace.h"

namespace quorate {

// Reads a workspace's snapshot through its own writes and changes of ttl, and records each read in
// the set that the isolation level calls for. Transaction documents the methods that it shares.
// Not thread-safe.
class WorkspaceReader {
 public:
  WorkspaceReader(Workspace& workspace, IsolationLevel isolation_level)
      : workspace_(workspace), isolation_level_(isolation_level) {}
  ~WorkspaceReader();
  WorkspaceReader(const WorkspaceReader&) = delete;
  WorkspaceReader& operator=(const WorkspaceReader&) = delete;

  // Assigns to `*value` unless it is null.
  [[nodiscard]] RowVersion read_visible_row(std::string_view key, std::string* value,
                                            ReadMode mode);
  [[nodiscard]] Cursor scan_range(KeyRange range, ScanDirection direction, ReadMode mode);
  void find_empty_range(KeyRange range, std::string_view start_key);
  void uncertify_key(std::string_view key) { workspace_.reads.remove_key(key); }
  // Adds the ranges that open cursors have passed to the reads.
  void record_cursor_ranges();
  [[nodiscard]] bool has_used_range(KeyRange range) const;

  void begin_command() { is_command_writing_ = has_command_queried_ = false; }
  // All that the command has read and will read is certified.
  void mark_command_writing();
  // While it is set, plain reads are certified at every level.
  void set_certifies_queries(bool certifies_queries) { certifies_queries_ = certifies_queries; }
  [[nodiscard]] bool is_serializable() const {
    return isolation_level_ == IsolationLevel::serializable;
  }

  WritePosition begin_statement();
  void resume_statement(WritePosition statement_start) { statement_start_ = statement_start; }
  [[nodiscard]] WritePosition get_statement_start() const { return statement_start_; }

  // Later reads observe `change`, until a rollback to an earlier write position.
  void add_ttl_change(std::string_view prefix, const TtlChange& change);
  [[nodiscard]] std::size_t get_ttl_change_count() const { return ttl_changes_.size(); }
  void roll_back_to(WritePosition savepoint);
  // Drops all that refers to the snapshot. Returns false if a cursor still needs it.
  [[nodiscard]] bool try_detach_snapshot();

 private:
  friend class RangeScan;

  struct UncommittedTtlChange {
    std::string prefix;
    TtlChange change;
    // The write position after the change.
    WritePosition position;
  };

  // Returns the set that records a read with `intent` now, or null.
  [[nodiscard]] ReadSet* select_read_set(ReadIntent intent);
  [[nodiscard]] WritePosition get_visible_position(Visibility visibility) const;
  // Returns `version`, which a read of `key` has found, after the transaction's own changes of ttl.
  // Adds the row's deadline to `read_set`, unless that is null.
  [[nodiscard]] RowVersion observe_deadline(std::string_view key, RowVersion version,
                                            ReadSet* read_set) const;
  void trace_own_write(const Mutation& mutation, ReadIntent intent);

  Workspace& workspace_;
  IsolationLevel isolation_level_;
  bool certifies_queries_ = false;
  bool is_command_writing_ = false;
  // The current command has added to query_reads.
  bool has_command_queried_ = false;
  WritePosition statement_start_;
  absl::InlinedVector<RangeScan*, 4> scans_;
  // Ranges in which the snapshot has no row.
  std::vector<KeyInterval> empty_ranges_;
  std::vector<UncommittedTtlChange> ttl_changes_;
};

}  // namespace quorate
