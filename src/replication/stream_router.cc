#include "replication/stream_router.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr Duration rate_period = std::chrono::milliseconds(250);
// Relaying continues down to this share of the rate that starts it, so routes do not oscillate.
constexpr double min_continued_rate_fraction = 0.85;
// Random loss defeats the parity of a block or two in a period; an overflowing queue, of dozens.
constexpr std::uint64_t min_burst_packet_count = 100;
// After such a burst, this share of the usual rate starts relaying.
constexpr double lossy_rate_fraction = 0.5;
// A relayed node may be this many relay timeouts behind the quorum.
constexpr int max_lag_timeout_count = 3;

bool contains_node(std::span<const StreamRouter::Destination> destinations, NodeId node) {
  return std::ranges::find(destinations, node, &StreamRouter::Destination::node) !=
         destinations.end();
}

}  // namespace

StreamRouter::Routes StreamRouter::route_batch(std::string_view own_site,
                                               std::span<const Destination> destinations,
                                               LogPosition last_position, const SharedBytes& bytes,
                                               MonotonicTime current_time) {
  update_rate(bytes.size(), current_time);
  for (auto& [node, state] : nodes_) {
    if (!is_stream_heavy_ || !contains_node(destinations, node) ||
        !contains_node(destinations, state.relay)) {
      state.relay = {};
    }
  }
  Routes routes;
  for (const Destination& destination : destinations) {
    NodeId& relay = nodes_[destination.node].relay;
    if (is_stream_heavy_ && !relay) {
      relay = select_relay(destination, own_site, destinations, current_time);
    }
    (relay ? routes.nodes_by_relay[relay] : routes.direct_nodes).push_back(destination.node);
  }
  std::erase_if(routes.direct_nodes,
                [&](NodeId node) { return routes.nodes_by_relay.contains(node); });
  if (!routes.nodes_by_relay.empty()) {
    sent_batches_.push_back({last_position, current_time, bytes});
  }
  return routes;
}

void StreamRouter::update_rate(std::size_t byte_count, MonotonicTime current_time) {
  const Duration elapsed = current_time - period_start_time_;
  if (elapsed >= rate_period) {
    // A much longer period is the time before this node was the sequencer.
    if (elapsed < 2 * rate_period &&
        retransmitted_packet_count_ >= period_start_packet_count_ + min_burst_packet_count) {
      loss_expiry_time_ = current_time + loss_memory_duration;
    }
    period_start_packet_count_ = retransmitted_packet_count_;
    is_stream_heavy_ = static_cast<double>(period_byte_count_) / to_seconds(elapsed) >=
                       static_cast<double>(options_.min_relayed_bytes_per_second) *
                           (current_time < loss_expiry_time_ ? lossy_rate_fraction : 1) *
                           (is_stream_heavy_ ? min_continued_rate_fraction : 1);
    period_start_time_ = current_time;
    period_byte_count_ = 0;
  }
  period_byte_count_ += byte_count;
}

NodeId StreamRouter::select_relay(const Destination& target, std::string_view own_site,
                                  std::span<const Destination> destinations,
                                  MonotonicTime current_time) {
  const bool is_relay = std::ranges::any_of(
      nodes_, [&](const auto& entry) { return entry.second.relay == target.node; });
  if (target.site == own_site || !target.is_eligible || is_relay ||
      current_time < nodes_[target.node].hold_down_end_time) {
    return {};
  }
  // The farthest node is the one that other nodes' commits are least likely to wait for.
  const bool is_farthest_and_alone = std::ranges::all_of(destinations, [&](const auto& other) {
    return other.node == target.node ||
           (other.site != target.site && other.round_trip_time < target.round_trip_time);
  });
  for (const Destination& candidate : destinations) {
    if (candidate.node != target.node &&
        candidate.site == (is_farthest_and_alone ? own_site : target.site) &&
        candidate.is_eligible && !nodes_[candidate.node].relay &&
        current_time >= nodes_[candidate.node].hold_down_end_time &&
        is_responsive(candidate.node, current_time)) {
      return candidate.node;
    }
  }
  return {};
}

std::vector<StreamRouter::Retransmission> StreamRouter::check_relays(
    std::span<const Destination> destinations, LogPosition stable_position,
    MonotonicTime current_time) {
  const MonotonicTime lag_limit = find_send_time_after(stable_position, current_time) -
                                  max_lag_timeout_count * options_.relay_timeout;
  std::vector<Retransmission> retransmissions;
  bool has_relay = false;
  for (const Destination& destination : destinations) {
    NodeState& state = nodes_[destination.node];
    if (!state.relay) {
      continue;
    }
    if (is_responsive(state.relay, current_time) &&
        find_send_time_after(destination.acknowledged_position, current_time) >= lag_limit) {
      has_relay = true;
      continue;
    }
    state.relay = {};
    state.hold_down_end_time = current_time + hold_down_duration;
    for (const SentBatch& batch : sent_batches_) {
      if (batch.last_position > destination.acknowledged_position) {
        retransmissions.push_back({destination.node, batch.bytes});
      }
    }
  }
  while (!sent_batches_.empty() && (!has_relay || sent_batches_.front().send_time < lag_limit)) {
    sent_batches_.pop_front();
  }
  return retransmissions;
}

bool StreamRouter::is_responsive(NodeId node, MonotonicTime current_time) {
  return current_time - nodes_[node].message_time < options_.relay_timeout;
}

MonotonicTime StreamRouter::find_send_time_after(LogPosition position,
                                                 MonotonicTime current_time) const {
  const auto batch =
      std::ranges::upper_bound(sent_batches_, position, {}, &SentBatch::last_position);
  return batch == sent_batches_.end() ? current_time : batch->send_time;
}

}  // namespace quorate
