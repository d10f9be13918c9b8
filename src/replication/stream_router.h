#pragma once

#include <deque>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "common/shared_bytes.h"
#include "replication/options.h"

namespace quorate {

// Chooses the routes of the sequencer's batches. While the stream is heavy, one node of each other
// site relays them to the rest of that site, and a node of the sequencer's site relays them to the
// farthest node if that is alone in its site. Affects speed, never safety: a batch names its own
// position. Performs no I/O and reads no clock. See journal/sequencer-bandwidth.md.
class StreamRouter {
 public:
  // After its relay has failed, a node gets direct copies for this long.
  static constexpr Duration hold_down_duration = std::chrono::seconds(1);

  // After a burst of loss, a lighter stream is relayed too for this long.
  static constexpr Duration loss_memory_duration = std::chrono::minutes(2);

  // A node that receives the stream.
  struct Destination {
    NodeId node;
    std::string_view site;
    // It is synced and understands relayed batches.
    bool is_eligible = false;
    Duration round_trip_time{0};
    LogPosition acknowledged_position;
  };
  struct Routes {
    // Excludes the relays.
    std::vector<NodeId> direct_nodes;
    std::map<NodeId, std::vector<NodeId>> nodes_by_relay;
  };
  struct Retransmission {
    NodeId node;
    SharedBytes bytes;
  };

  // `options` must outlive the router.
  explicit StreamRouter(const ReplicaOptions& options) : options_(options) {}

  // `bytes` are the batch, which ends at `last_position`.
  [[nodiscard]] Routes route_batch(std::string_view own_site,
                                   std::span<const Destination> destinations,
                                   LogPosition last_position, const SharedBytes& bytes,
                                   MonotonicTime current_time);
  // Bypasses the relays that have failed, and returns what they may not have passed on, in order.
  [[nodiscard]] std::vector<Retransmission> check_relays(std::span<const Destination> destinations,
                                                         LogPosition stable_position,
                                                         MonotonicTime current_time);
  // Any message shows that its sender runs.
  void record_message(NodeId sender, MonotonicTime current_time) {
    nodes_[sender].message_time = current_time;
  }
  // Takes the network's running count of retransmitted packets.
  void record_retransmissions(std::uint64_t packet_count) {
    retransmitted_packet_count_ = packet_count;
  }
  // While false, check_relays() has nothing to do.
  [[nodiscard]] bool has_relayed_batches() const { return !sent_batches_.empty(); }

 private:
  struct SentBatch {
    LogPosition last_position;
    MonotonicTime send_time;
    SharedBytes bytes;
  };
  struct NodeState {
    // Zero if batches go to the node directly.
    NodeId relay;
    MonotonicTime message_time;
    MonotonicTime hold_down_end_time;
  };

  void update_rate(std::size_t byte_count, MonotonicTime current_time);
  [[nodiscard]] NodeId select_relay(const Destination& target, std::string_view own_site,
                                    std::span<const Destination> destinations,
                                    MonotonicTime current_time);
  [[nodiscard]] bool is_responsive(NodeId node, MonotonicTime current_time);
  // When the first batch after `position` was sent, or `current_time` if there is none.
  [[nodiscard]] MonotonicTime find_send_time_after(LogPosition position,
                                                   MonotonicTime current_time) const;

  const ReplicaOptions& options_;
  std::map<NodeId, NodeState> nodes_;
  // While a relay is in use: the batches that may have to be sent again.
  std::deque<SentBatch> sent_batches_;
  MonotonicTime period_start_time_;
  std::uint64_t period_byte_count_ = 0;
  std::uint64_t retransmitted_packet_count_ = 0;
  std::uint64_t period_start_packet_count_ = 0;
  MonotonicTime loss_expiry_time_;
  bool is_stream_heavy_ = false;
};

}  // namespace quorate
