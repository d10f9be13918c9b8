#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "storage/storage.h"
#include "transaction/commit/log_validator.h"
#include "transaction/commit_channel.h"
#include "transaction/statistics.h"
#include "transaction/workspace/workspace.h"

namespace quorate {

// Moves a transaction that the sequencer could not certify to a later snapshot. Comparing its keys
// in two snapshots can take longer than the sequencer remembers, so a large one is checked against
// the log where possible, at a cost that depends only on the commits since.
class Revalidator {
 public:
  // `workspace` must not change while this exists. `client` may be null.
  Revalidator(const Workspace& workspace, const Storage& storage, const CommitChannel& channel,
              TransactionCounters& counters, TransactionClient* client);

  // Returns a recent sequence number at which the transaction's reads hold and its written keys are
  // unchanged. Throws ConflictError if there is none. Suspends the fiber.
  SequenceNumber advance_snapshot();
  // The same for the encoded `reads` alone, which are few.
  [[nodiscard]] SequenceNumber validate_reads(std::string_view reads) const;
  // From now on, reads any amount of log rather than compare snapshots.
  void prefer_log() { remaining_log_size_ = UINT64_MAX; }
  // Answers CommitProtocol::Revalidate.
  [[nodiscard]] Outcome decide_outcome(const std::optional<std::string>& reads);

 private:
  [[nodiscard]] std::shared_ptr<const Snapshot> get_latest_snapshot() const;
  void compare_snapshots();
  // Return false if the log lacks the commits or exceeds remaining_log_size_, or if a staged commit
  // may have written a certified key.
  [[nodiscard]] bool follow_log();
  [[nodiscard]] bool check_next_commits(SequenceNumber last_sequence_number);

  const Workspace& workspace_;
  const Storage& storage_;
  const CommitChannel& channel_;
  TransactionCounters& counters_;
  TransactionClient* client_;
  // The transaction is valid at this sequence number.
  SequenceNumber sequence_number_;
  // The log has been checked from this snapshot to sequence_number_.
  std::shared_ptr<const Snapshot> base_snapshot_;
  // The bytes of log that are cheaper to check than two snapshots are to compare.
  std::uint64_t remaining_log_size_ = 0;
  std::optional<LogValidator> log_validator_;
};

}  // namespace quorate
