#pragma once

#include <deque>
#include <map>

#include "replication/applier.h"
#include "replication/transfer/checkpoint_donor.h"
#include "replication/tree/tree_context.h"

namespace quorate {

// Serves this node's children in the tree: stable entries, proofs of freshness, barriers and
// checkpoints. A voter and a replica do so alike. Nothing here waits for a child, and a slow one
// only stops receiving. Belongs to the protocol thread.
class StreamServer {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    const LogOwner& log_owner;
    TreeContext& context;
    const ReplicaEnvironment& environment;
    const BatchCache& cache;
    const Applier& applier;
    TransferBudget& budget;
    CheckpointLeases& leases;
    ReplicaCounters& counters;
    // This node. Only its thread-safe methods are used.
    Replica& replica;
  };

  // Precondition: environment.tree_network is not null.
  explicit StreamServer(const Dependencies& dependencies) : parts_(dependencies) {}

  // Returns false, and leaves the message alone, unless it is one that a child sends.
  bool handle_message(NodeId sender, const Envelope& envelope);
  // Both parameters describe this node. Without the second, its parent already collects entries.
  void send_due_updates(std::uint32_t depth, bool receives_each_batch);

  // See FollowRequest::awaits_outcomes.
  [[nodiscard]] bool has_child_awaiting_outcomes() const;
  // The first entry that a child still needs.
  [[nodiscard]] std::optional<SequenceNumber> find_pin() const;
  [[nodiscard]] std::vector<PeerSummary> summarize_children() const;

 private:
  struct SentRange {
    SequenceNumber last_sequence_number;
    std::size_t byte_count = 0;
  };

  struct Child {
    // Distinguishes it from later entries of children_ for the same node.
    std::uint64_t generation = 0;
    FollowRequest request;
    MonotonicTime request_time;
    FollowVerdict verdict = FollowVerdict::ahead;
    SequenceNumber sent_sequence_number;
    // What the child has not acknowledged.
    std::deque<SentRange> sent_ranges;
    std::size_t outstanding_byte_count = 0;
    bool is_reading_log = false;
    bool is_update_due = true;
    MonotonicTime update_time;
    MonotonicTime sent_quorum_time;
    // Zero after a barrier has failed, so that the next request starts another.
    std::uint64_t started_round = 0;
    std::uint64_t completed_round = 0;
    SequenceNumber barrier_sequence_number;
  };

  void handle_request(NodeId node, BootId boot, const FollowRequest& request);
  // Nullopt if this node may be the parent of `node`.
  [[nodiscard]] std::optional<FollowVerdict> find_refusal(NodeId node) const;
  // The child that must leave if `node` joins, which may be `node` itself.
  [[nodiscard]] std::optional<NodeId> find_displaced_child(NodeId node) const;
  [[nodiscard]] FollowVerdict check_log_end(const StableLogEnd& log_end) const;
  void start_barrier(NodeId node, Child& child);
  [[nodiscard]] Child* find_child(NodeId node, std::uint64_t generation);
  void remove_child(NodeId node, FollowVerdict verdict);
  void send_due_update(NodeId node, Child& child);
  void start_log_read(NodeId node, Child& child, SequenceNumber last_sequence_number);
  void send_update(NodeId node, Child& child, SharedBytes batches);

  Dependencies parts_;
  MessageSender sender_{*parts_.environment.tree_network, parts_.log_owner.get_identity().boot};
  CheckpointDonor checkpoints_{
      {parts_.options, parts_.thread, parts_.context, sender_, *parts_.environment.tree_network,
       parts_.environment.compression_executor, parts_.leases, parts_.counters}};
  std::map<NodeId, Child> children_;
  std::uint64_t generation_count_ = 0;
  std::uint32_t depth_ = 0;
  bool receives_each_batch_ = false;
};

}  // namespace quorate
