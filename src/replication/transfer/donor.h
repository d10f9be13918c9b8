#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "group/group_member.h"
#include "log/log.h"
#include "replication/batch_cache.h"
#include "replication/message_sender.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "replication/status.h"
#include "replication/transfer/catch_up_priority.h"
#include "replication/transfer/checkpoint_donor.h"
#include "replication/transfer/fetch_size_limiter.h"
#include "storage/storage.h"
#include "transport/network.h"

namespace quorate {

// Answers peers' requests for log ranges and checkpoints, within the TransferBudget. The joiner
// drives the transfer, so the only state here is what must not be evicted. All disk work runs on
// the background executor.
class Donor {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    const GroupMember& group;
    const MessageSender& sender;
    Network& network;
    Log& log;
    Storage& storage;
    Executor& background_executor;
    Executor& compression_executor;
    const BatchCache& cache;
    TransferBudget& budget;
    CheckpointLeases& leases;
    ReplicaCounters& counters;
  };

  explicit Donor(const Dependencies& dependencies) : parts_(dependencies) {}

  void handle_request(NodeId joiner, const BoundedFetchRequest& bounded_request);
  // For the requests of a SnapshotReceiver.
  void handle_request(NodeId joiner, const auto&... request) {
    checkpoints_.handle_request(joiner, request...);
  }
  // Releases the pins of silent joiners, and returns the first entry that the others still need.
  [[nodiscard]] std::optional<SequenceNumber> update_pins();

 private:
  struct Pin {
    // The latest fetches. The reply to any of them may still be lost, and the joiner awaits no
    // other.
    std::deque<std::shared_ptr<const FetchRequest>> fetches;
    CatchUpPriority priority;
    FetchSizeLimiter fetch_size;
    MonotonicTime last_request_time;
  };

  [[nodiscard]] bool is_verified_in(Epoch epoch) const;
  void send_batches(NodeId joiner, const FetchRequest& request, SharedBytes batches);

  Dependencies parts_;
  CheckpointDonor checkpoints_{{parts_.options, parts_.thread, parts_.group, parts_.sender,
                                parts_.network, parts_.compression_executor, parts_.leases,
                                parts_.counters}};
  std::map<NodeId, Pin> pins_;
};

}  // namespace quorate
