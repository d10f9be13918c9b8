#pragma once

#include <span>
#include <vector>

#include "replication/replica_context.h"
#include "replication/stream_router.h"

namespace quorate {

// Carries live batches along the StreamRouter's routes: as the sequencer, and as a relay.
class BatchBroadcaster {
 public:
  explicit BatchBroadcaster(ReplicaContext& context)
      : context_(context), router_(context.options) {}

  void send_batch(std::vector<NodeId> nodes, const LiveBatch& batch);
  // Throws DecodeError.
  void handle_relayed_batch(const RelayedBatch& batch);
  void record_message(NodeId sender) { router_.record_message(sender, context_.current_time); }
  void handle_tick();

 private:
  void send_along_routes(StreamRouter::Routes routes, LiveBatch batch) const;
  [[nodiscard]] std::vector<StreamRouter::Destination> describe_destinations() const;

  ReplicaContext& context_;
  StreamRouter router_;
  // The destinations of the latest batch.
  std::vector<NodeId> nodes_;
};

}  // namespace quorate
