#pragma once

#include "group/log_owner.h"
#include "replication/message_sender.h"
#include "replication/transfer/checkpoint_leases.h"
#include "transport/network.h"

namespace quorate {

// Precondition: `batches` is not empty.
[[nodiscard]] SequenceNumber find_last_sequence_number(const SharedBytes& batches);

// Answers the requests of a SnapshotReceiver on another node, within the TransferBudget.
class CheckpointDonor {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    const TransferContext& group;
    const MessageSender& sender;
    Network& network;
    Executor& compression_executor;
    CheckpointLeases& leases;
    ReplicaCounters& counters;
  };

  explicit CheckpointDonor(const Dependencies& dependencies) : parts_(dependencies) {}

  void handle_request(NodeId joiner, const ManifestRequest& request,
                      SequenceNumber applied_sequence_number);
  void handle_request(NodeId joiner, const ChunkRequest& request);
  void handle_request(NodeId joiner, const CheckpointChecksumRequest& request);

  // Within a site, bandwidth costs less than the processor time to save it.
  [[nodiscard]] bool should_compress_for(NodeId joiner) const {
    return !parts_.group.is_in_local_site(joiner);
  }
  // Thread-safe. Replies leave in the order of the calls.
  void send_reply(NodeId joiner, Channel channel, bool should_compress, PeerMessage reply,
                  std::size_t donated_size);

 private:
  Dependencies parts_;
};

}  // namespace quorate
