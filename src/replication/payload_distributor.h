#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "replication/message_sender.h"
#include "replication/payload_cache.h"
#include "replication/replica_core.h"

namespace quorate {

// Copies bulk mutations to the synced nodes, on the transfer channel, before they are submitted:
// once to each site, whose nodes pass them on. The sequencer then does not send them, and no
// ordered entry waits for their bytes. A failure costs only that gain. See journal/loading.md.
class PayloadDistributor {
 public:
  struct Dependencies : ReplicaCore {
    const MessageSender& sender;
    const Network& network;
    Executor& compression_executor;
    PayloadCache& cache;
  };

  explicit PayloadDistributor(const Dependencies& dependencies) : parts_(dependencies) {}

  // See Replica::distribute_mutations().
  void distribute_payload(const SharedBytes& payload, Task callback);
  void handle_transfer(const PayloadTransfer& transfer);
  void handle_receipt(NodeId sender, const PayloadReceipt& receipt);
  // Ends the distributions of which a receiver has failed.
  void handle_tick();
  void abandon_distributions();

 private:
  struct Distribution {
    MonotonicTime deadline;
    std::vector<NodeId> receivers;
    // The last node of each chain that has not confirmed the payload.
    std::vector<NodeId> awaited_nodes;
    Task callback;
  };

  // One per site, starting with this node. None if the sequencer cannot take part.
  [[nodiscard]] std::vector<std::vector<NodeId>> choose_chains() const;
  [[nodiscard]] bool can_hold_payloads(NodeId node) const;

  Dependencies parts_;
  std::uint64_t next_counter_ = 0;
  // By counter.
  std::map<std::uint64_t, Distribution> distributions_;
};

}  // namespace quorate
