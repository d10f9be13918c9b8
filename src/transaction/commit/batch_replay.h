#pragma once

// A batch is replayed row by row: the sequencer runs only the rows whose keys have changed, and
// retains the others like the other commands of a replay. So the commit certifies every read that
// it has not repeated, and is declined if a retained part and a replayed one share a written key.
// See docs/formats/forwarding.md and journal/row-replay.md.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "locking/lock_request.h"
#include "transaction/commit/replay_request.h"

namespace quorate {

// Rows that share a written key form a group, which has the number of its first row. Group
// no_batch_row is the rest of the transaction, and is never replayed.
struct BatchRows {
  // One for each read, and for each mutation and log record, of ReplayRequest::retained.
  std::vector<BatchRowId> read_groups;
  std::vector<BatchRowId> mutation_groups;
  // Row n has index n - 1 in both.
  std::vector<BatchRowId> row_groups;
  std::vector<std::string_view> row_inputs;
  // See ReplayPolicy::always_with_rows.
  bool replays_odd_groups = false;

  void serialize(auto& archive) {
    archive(read_groups, mutation_groups, row_groups, row_inputs, replays_odd_groups);
  }
};

// A transaction's batch at its origin. Not thread-safe.
class OriginBatch {
 public:
  // `workspace` must outlive the batch. `encoded` is that of its trace's find_batch().
  OriginBatch(const Workspace& workspace, EncodedBatch encoded);

  // Whether a replay of rows could repeat `access`.
  [[nodiscard]] bool is_replayable(const CommandTrace::Access& access) const {
    return groups_[workspace_.trace.get_row_of(access)] != no_batch_row;
  }
  // `request` has every field but `retained`, `commands` and `batch_rows`.
  [[nodiscard]] std::string encode_request(ReplayRequest request, bool replays_odd_groups) const;

 private:
  const Workspace& workspace_;
  EncodedBatch encoded_;
  // By row.
  CommandList groups_;
};

// The same batch on the sequencer. Not thread-safe.
class ReceivedBatch {
 public:
  // `request` must outlive the batch. Throws DecodeError.
  explicit ReceivedBatch(const ReplayRequest& request);

  // Has the intervals and modes that keep others from the keys which the rows have written.
  [[nodiscard]] LockRequest make_turn_request() const;
  // Returns the request that replays the groups of the reads with the ascending `stale_indexes`, or
  // nullopt if one of those cannot be replayed. It has no claim, and is valid until the next call.
  [[nodiscard]] std::optional<ReplayRequest> select_rows(
      std::span<const std::uint32_t> stale_indexes);
  // Of the last selection.
  [[nodiscard]] std::size_t get_selected_row_count() const { return selected_row_count_; }

 private:
  const ReplayRequest& request_;
  BatchRows rows_;
  std::string commands_;
  std::size_t selected_row_count_ = 0;
};

}  // namespace quorate
