#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "group/log_owner.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "replication/rate_limiter.h"
#include "replication/status.h"
#include "replication/transfer/transfer_rate.h"

namespace quorate {

// Shares one TransferRate among everything that this node donates: log ranges, snapshots and
// backups. The recipients take turns, and all backups count as the recipient zero.
class TransferBudget {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    const TransferContext& group;
    ReplicaCounters& counters;
  };
  // Sends or reads bytes, and returns their count.
  using Donation = absl::AnyInvocable<std::size_t()>;

  explicit TransferBudget(const Dependencies& dependencies) : parts_(dependencies) {}

  // Runs `donation`, perhaps at once, after the recipient's earlier ones. It is dropped if the
  // recipient restarts first, or has too many waiting.
  void add_donation(NodeId recipient, Donation donation);
  void run_due_donations();
  void record_commit_latency(Duration latency);

 private:
  struct Queue {
    BootId boot;
    std::deque<Donation> donations;
  };

  // Commits wait for such a recipient: its own clients' or, if the quorum needs it, everyone's.
  [[nodiscard]] bool is_exempt(NodeId recipient) const;
  [[nodiscard]] BootId find_boot(NodeId recipient) const;

  Dependencies parts_;
  TransferRate rate_{parts_.options.transfer_bytes_per_second};
  RateLimiter limiter_;
  std::uint64_t charged_byte_count_ = 0;
  std::map<NodeId, Queue> queues_;
  NodeId last_recipient_;
};

}  // namespace quorate
