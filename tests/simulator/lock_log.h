#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "locking/lock_queues.h"

namespace quorate::simulation {

// The lock table that the decided log describes, kept without LockClient and without any gap.
class LockLog {
 public:
  // A node's index and generation.
  using Process = std::pair<std::size_t, std::uint64_t>;

  // Call with each lock report that a node applies, and the last entry of the report's batch.
  void record_report(Process process, SequenceNumber batch_end, std::string_view payload);
  // Checks that a new sequencer inherits either nothing or exactly the table at its applied entry.
  void check_inheritance(std::size_t node_index, SequenceNumber applied_sequence_number,
                         std::span<const QueuedLock> locks);
  // How often a sequencer has inherited nothing from a table that may have had requests.
  [[nodiscard]] std::uint64_t get_discard_count() const { return discard_count_; }

 private:
  struct Request {
    LockId id;
    Epoch epoch;
    LockRank rank = back_rank;

    friend bool operator==(const Request&, const Request&) = default;
  };

  // In the order of arrival.
  std::vector<Request> requests_;
  // Of the last report, and the process that has applied it first.
  SequenceNumber batch_end_;
  Process first_process_;
  std::uint64_t discard_count_ = 0;
};

}  // namespace quorate::simulation
