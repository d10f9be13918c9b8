#pragma once

#include <optional>

#include "group/log_owner.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "replication/rate_limiter.h"
#include "replication/status.h"

namespace quorate {

// Accounts for one catch-up, from the first bytes received until the node is synced, and limits
// its rate.
class TransferProgress {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    const TransferContext& group;
  };

  explicit TransferProgress(const Dependencies& dependencies) : parts_(dependencies) {}

  // A synced node's fetches repair gaps of the live stream, and are not transfers.
  void set_synced(bool is_synced);
  void record_received(TransferKind kind, NodeId donor, std::uint64_t write_set_count,
                       std::uint64_t byte_count, std::uint64_t remaining_unit_count);
  void charge_rate_limit(std::uint64_t byte_count);
  [[nodiscard]] bool is_rate_limited() const;
  // True if the synced peers are not a quorum, so commits wait for this node.
  [[nodiscard]] bool is_needed_for_quorum() const;
  [[nodiscard]] const std::optional<TransferStatus>& get_status() const { return status_; }

 private:
  Dependencies parts_;
  bool is_synced_ = false;
  std::optional<TransferStatus> status_;
  MonotonicTime start_time_;
  RateLimiter limiter_;
  // A phase counts bytes of a snapshot or entries of the log.
  TransferKind phase_ = TransferKind::incremental;
  MonotonicTime phase_start_time_;
  std::uint64_t phase_unit_count_ = 0;
};

}  // namespace quorate
