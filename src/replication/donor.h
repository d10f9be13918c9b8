#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "group/group_member.h"
#include "log/log.h"
#include "replication/batch_cache.h"
#include "replication/catch_up_priority.h"
#include "replication/fetch_size_limiter.h"
#include "replication/message_sender.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "replication/status.h"
#include "storage/storage.h"
#include "transport/network.h"

namespace quorate {

// Serves log ranges and checkpoints to peers. The joiner drives the transfer, so the only state
// here is what must not be evicted. All disk work runs on the background executor.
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
    const BatchCache& cache;
    ReplicaCounters& counters;
  };

  explicit Donor(const Dependencies& dependencies) : parts_(dependencies) {}

  void handle_request(NodeId joiner, const FetchRequest& request);
  void handle_request(NodeId joiner, const ManifestRequest& request,
                      SequenceNumber applied_sequence_number);
  void handle_request(NodeId joiner, const ChunkRequest& request);
  // Releases the pins of silent joiners, and returns the first entry that the others still need.
  [[nodiscard]] std::optional<SequenceNumber> update_pins();

 private:
  struct Pin {
    SequenceNumber first_sequence_number;
    // The starts of the latest fetches. The reply to any of them may still be lost.
    std::deque<SequenceNumber> fetch_sequence_numbers;
    CatchUpPriority priority;
    FetchSizeLimiter fetch_size;
    MonotonicTime last_request_time;
    std::shared_ptr<Checkpoint> checkpoint;
    // Until then, the joiner may need more of the checkpoint although it also fetches entries.
    MonotonicTime checkpoint_deadline;
    bool is_creating_checkpoint = false;
    // The checkpoint is not offered again, because the joiner may need bytes that it lacks.
    bool has_failed_read = false;
  };

  [[nodiscard]] bool is_verified_in(Epoch epoch) const;
  // Within a site, bandwidth costs less than the processor time to save it.
  [[nodiscard]] bool should_compress_for(NodeId joiner) const;
  void send_batches(NodeId joiner, const FetchRequest& request, SharedBytes batches);
  [[nodiscard]] Pin* find_pin(NodeId joiner, std::uint64_t checkpoint_id);
  void record_checkpoint_request(Pin& pin) const;
  void release_checkpoint(Pin& pin);

  Dependencies parts_;
  std::map<NodeId, Pin> pins_;
};

}  // namespace quorate
