#include "transport/message_router.h"

#include <algorithm>

#include <absl/container/inlined_vector.h>

#include "transport/compression.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr char forwarded_message_tag = 3;
// Compressing less saves at most one packet, and costs more than sending that.
constexpr std::size_t min_compressed_stream_message_size = 4096;
// Compressing this much holds up other messages for about 3 ms.
constexpr std::size_t max_compressed_stream_message_size = std::size_t{1} << 20U;
// The link timeout, and a round trip between distant sites.
constexpr Duration retention_duration = RouteTable::link_timeout + 85ms;
// Forwarding would save one of these copies, and delay a node that every quorum may then need.
constexpr std::size_t max_direct_copy_count = 2;
constexpr Duration rate_period = 250ms;
// Forwarding continues down to this share of the rate that starts it, so routes do not oscillate.
constexpr double min_continued_rate_fraction = 0.85;
// Random loss defeats the parity of a block or two in a period; an overflowing queue, of dozens.
constexpr std::uint64_t min_burst_packet_count = 100;

struct ForwardedMessage {
  std::uint8_t tag = forwarded_message_tag;
  NodeId origin;
  // The node that receives the message from its origin sends the same bytes to these.
  std::vector<NodeId> targets;
  SharedBytes bytes;

  void serialize(auto& archive) { archive(tag, origin, targets, bytes); }
};

}  // namespace

void MessageRouter::send_message(std::span<const NodeId> destinations, Channel channel,
                                 SharedBytes message, MonotonicTime now) {
  absl::InlinedVector<NodeId, 9> peers;
  std::ranges::copy_if(destinations, std::back_inserter(peers),
                       [&](NodeId node) { return routes_.has_peer(node); });
  const std::size_t byte_count = message.size();
  // Within a site, bandwidth costs less than the processor time to save it.
  if (channel == Channel::stream && byte_count >= min_compressed_stream_message_size &&
      byte_count <= max_compressed_stream_message_size &&
      std::ranges::any_of(
          peers, [&](NodeId peer) { return routes_.get_site(peer) != routes_.get_local_site(); })) {
    message = compress_message(std::move(message));
  }
  if (channel == Channel::stream && peers.size() > 1) {
    update_rate(peers, peers.size() > max_direct_copy_count ? byte_count : 0, now);
    send_through_forwarders(peers, message, now);
    return;
  }
  for (const NodeId peer : peers) {
    protocol_.enqueue_message(peer, channel, message, now);
  }
}

void MessageRouter::send_through_forwarders(std::span<const NodeId> destinations,
                                            const SharedBytes& message, MonotonicTime now) {
  std::erase_if(forwarders_by_target_, [&](const auto& entry) {
    return std::ranges::count(destinations, entry.first) == 0 ||
           std::ranges::count(destinations, entry.second) == 0 ||
           !is_forwarding_needed(entry.first, now);
  });
  for (const NodeId target : destinations) {
    if (is_forwarding_needed(target, now) && !forwarders_by_target_.contains(target)) {
      if (const NodeId forwarder = select_forwarder(target, destinations, now)) {
        forwarders_by_target_[target] = forwarder;
      }
    }
  }
  for (const NodeId destination : destinations) {
    std::vector<NodeId> targets;
    for (const auto& [target, forwarder] : forwarders_by_target_) {
      if (forwarder == destination) {
        targets.push_back(target);
      }
    }
    if (!targets.empty()) {
      protocol_.enqueue_message(
          destination, Channel::stream,
          SharedBytes(encode(ForwardedMessage{
              .origin = protocol_.get_local_node(), .targets = targets, .bytes = message})),
          now);
      recent_messages_.push_back({now, std::move(targets), message});
    } else if (!forwarders_by_target_.contains(destination)) {
      protocol_.enqueue_message(destination, Channel::stream, message, now);
    }
  }
}

MessageRouter::Message MessageRouter::unwrap_message(NodeId sender, Channel channel,
                                                     SharedBytes message) {
  if (channel == Channel::control) {
    return {sender, std::move(message)};
  }
  if (!message.get_view().starts_with(forwarded_message_tag)) {
    return {sender, decompress_message(std::move(message))};
  }
  auto forwarded = decode<ForwardedMessage>(message);
  if (forwarded.origin == sender) {
    unforwarded_messages_.push_back(
        {.destinations = std::move(forwarded.targets), .bytes = std::move(message)});
  }
  return {forwarded.origin, decompress_message(std::move(forwarded.bytes))};
}

void MessageRouter::forward_messages(MonotonicTime now) {
  for (const RetainedMessage& message : unforwarded_messages_) {
    for (const NodeId target : message.destinations) {
      protocol_.enqueue_message(target, Channel::stream, message.bytes, now);
    }
  }
  unforwarded_messages_.clear();
  std::erase_if(forwarders_by_target_, [&](const auto& entry) {
    if (can_forward(entry.second, entry.first, now) &&
        routes_.estimate_pause_delay(entry.second, entry.first) <= max_forwarding_delay) {
      if (routes_.estimate_forwarding_delay(entry.second, entry.first) <= max_forwarding_delay) {
        return false;
      }
      slow_forwarders_.try_emplace(entry.second, RouteTable::congested_route_retry_interval)
          .first->second.start_period(now);
    }
    for (const RetainedMessage& message : recent_messages_) {
      if (std::ranges::count(message.destinations, entry.first) > 0) {
        protocol_.enqueue_message(entry.first, Channel::stream, message.bytes, now);
      }
    }
    return true;
  });
  while (!recent_messages_.empty() &&
         recent_messages_.front().send_time < now - retention_duration) {
    recent_messages_.pop_front();
  }
}

void MessageRouter::update_rate(std::span<const NodeId> destinations, std::size_t byte_count,
                                MonotonicTime now) {
  if (const Duration elapsed = now - period_start_time_; elapsed >= rate_period) {
    const std::uint64_t retransmission_count = protocol_.count_retransmitted_packets();
    // A much longer period is the time before this node was the sequencer.
    if (elapsed < 2 * rate_period &&
        retransmission_count >= period_start_retransmission_count_ + min_burst_packet_count) {
      loss_expiry_time_ = now + loss_memory_duration;
    }
    is_rate_high_ = static_cast<double>(period_byte_count_) / to_seconds(elapsed) >=
                    static_cast<double>(min_forwarded_bytes_per_second) *
                        (now < loss_expiry_time_ ? 0.5 : 1) *
                        (is_rate_high_ ? min_continued_rate_fraction : 1);
    for (const NodeId destination : destinations) {
      const std::string& site = routes_.get_site(destination);
      if (protocol_.get_session(destination).get_queue_delay() == Duration::zero()) {
        continue;
      }
      queue_times_by_node_[destination] = now;
      if (std::ranges::count_if(destinations,
                                [&](NodeId node) { return routes_.get_site(node) == site; }) > 1) {
        queue_expiry_times_by_site_[site] = now + loss_memory_duration;
      }
    }
    period_start_retransmission_count_ = retransmission_count;
    period_start_time_ = now;
    period_byte_count_ = 0;
  }
  period_byte_count_ += byte_count;
}

// After a link has failed, every copy also loads the relay and two other links.
bool MessageRouter::is_forwarding_needed(NodeId target, MonotonicTime now) const {
  const auto expiry = queue_expiry_times_by_site_.find(routes_.get_site(target));
  return is_rate_high_ || routes_.get_next_hop(target) != target ||
         (expiry != queue_expiry_times_by_site_.end() && now < expiry->second);
}

bool MessageRouter::can_forward(NodeId forwarder, NodeId target, MonotonicTime now) const {
  return routes_.has_peer(forwarder) && routes_.has_peer(target) &&
         routes_.get_next_hop(forwarder) && routes_.has_advertised_neighbor(forwarder, target, now);
}

NodeId MessageRouter::select_forwarder(NodeId target, std::span<const NodeId> destinations,
                                       MonotonicTime now) const {
  const std::string& site = routes_.get_site(target);
  if (site == routes_.get_local_site() ||
      std::ranges::any_of(forwarders_by_target_,
                          [&](const auto& entry) { return entry.second == target; })) {
    return {};
  }
  const auto get_round_trip_time = [&](NodeId node) {
    return protocol_.get_session(node).get_path().get_round_trip_time();
  };
  // The farthest node is the one that other nodes' commits are least likely to wait for.
  const bool is_farthest_and_alone = std::ranges::all_of(destinations, [&](NodeId other) {
    return other == target || (routes_.get_site(other) != site &&
                               get_round_trip_time(other) < get_round_trip_time(target));
  });
  const auto had_queue = [&](NodeId node) {
    const auto time = queue_times_by_node_.find(node);
    return time != queue_times_by_node_.end() &&
           now - time->second < RouteTable::congested_route_retry_interval;
  };
  const auto forwarder = std::ranges::find_if(destinations, [&](NodeId candidate) {
    // A queue that the target does not share is at the candidate's own link.
    if (had_queue(candidate) && !had_queue(target)) {
      return false;
    }
    if (const auto slow = slow_forwarders_.find(candidate);
        slow != slow_forwarders_.end() && slow->second.is_active(now)) {
      return false;
    }
    // A node with queued messages is slow, or is catching up.
    return routes_.get_site(candidate) ==
               (is_farthest_and_alone ? routes_.get_local_site() : site) &&
           !forwarders_by_target_.contains(candidate) && can_forward(candidate, target, now) &&
           now - routes_.get_reachable_time(candidate) >= min_route_age &&
           routes_.estimate_forwarding_delay(candidate, target) <= max_forwarding_delay / 2 &&
           routes_.estimate_pause_delay(candidate, target) <= max_forwarding_delay / 2 &&
           protocol_.get_session(candidate).get_queued_byte_count(Channel::stream) <
               max_compressed_stream_message_size;
  });
  return forwarder == destinations.end() ? NodeId{} : *forwarder;
}

}  // namespace quorate
