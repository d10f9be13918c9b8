#include "simulated_network.h"

#include <algorithm>

#include <xxhash.h>

#include "common/assert.h"
#include "common/codec.h"
#include "replication/message_codec.h"
#include "transport/compression.h"

namespace quorate::simulation {
namespace {

// One lost heartbeat is a false alarm.
constexpr Duration silence_timeout = std::chrono::milliseconds(180);

bool has_base_message_version(const SharedBytes& message) {
  if (Decoder(message).read_varint() != Envelope::current_format_version) {
    return false;
  }
  const PeerMessage content = decode_message(message).message;
  return !std::holds_alternative<FetchNotice>(content) &&
         !std::holds_alternative<RelayedBatch>(content);
}

}  // namespace

SimulatedNetwork::Endpoint::Endpoint(SimulatedNetwork& network, std::size_t node_index,
                                     SimulatedExecutor& executor)
    : network_(network),
      node_index_(node_index),
      executor_(executor),
      message_version_(network.scheduler_.get_random().draw_percent(10) ? base_message_version
                                                                        : latest_message_version) {
  network_.endpoints_[node_index_] = this;
}

SimulatedNetwork::Endpoint::~Endpoint() {
  network_.endpoints_[node_index_] = nullptr;
}

void SimulatedNetwork::Endpoint::send(std::span<const NodeId> destinations, Channel channel,
                                      SharedBytes message) {
  QUORATE_ASSERT(channel != Channel::control || message.size() <= max_control_message_byte_count,
                 "control message size={}", message.size());
  network_.scheduler_.add_to_fingerprint(XXH3_64bits(message.get_view().data(), message.size()));
  if (network_.observer_) {
    network_.observer_(message);
  }
  const auto& ids = network_.node_ids_;
  for (const NodeId destination : destinations) {
    const auto receiver =
        static_cast<std::size_t>(std::ranges::find(ids, destination) - ids.begin());
    if (receiver < max_node_count && receiver != node_index_ && peers_[receiver]) {
      network_.transmit(node_index_, receiver, channel, message);
    }
  }
}

bool SimulatedNetwork::Endpoint::is_peer_silent(NodeId peer) const {
  const auto arrival = arrival_times_.find(peer);
  return arrival != arrival_times_.end() &&
         network_.scheduler_.get_time() - arrival->second > silence_timeout;
}

std::uint32_t SimulatedNetwork::Endpoint::get_message_version(NodeId peer) const {
  const auto version = peer_message_versions_.find(peer);
  return version == peer_message_versions_.end() ? base_message_version
                                                 : std::min(version->second, message_version_);
}

void SimulatedNetwork::Endpoint::set_peers(std::vector<PeerAddress> peers) {
  peers_.reset();
  for (const PeerAddress& peer : peers) {
    peers_.set(parse_node_index(peer.name));
  }
}

SimulatedNetwork::SimulatedNetwork(Scheduler& scheduler, Duration max_link_delay)
    : scheduler_(scheduler) {
  for (std::size_t first = 0; first < max_node_count; ++first) {
    node_ids_[first] = make_node_id(get_node_name(first));
    for (std::size_t second = 0; second < first; ++second) {
      links_[first][second].delay = links_[second][first].delay =
          draw_duration(scheduler.get_random(), Duration(50), max_link_delay);
    }
  }
}

void SimulatedNetwork::set_links_cut(NodeSet senders, NodeSet receivers, bool is_cut) {
  for (const std::size_t sender : list_node_indexes(senders)) {
    for (const std::size_t receiver : list_node_indexes(receivers)) {
      links_[sender][receiver].is_cut = is_cut;
    }
  }
}

void SimulatedNetwork::transmit(std::size_t sender, std::size_t receiver, Channel channel,
                                const SharedBytes& message) {
  Link& link = links_[sender][receiver];
  Random& random = scheduler_.get_random();
  if (link.is_cut || random.draw_percent(conditions_.loss_percent)) {
    return;
  }
  for (int count = random.draw_percent(conditions_.duplication_percent) ? 2 : 1; count > 0;
       --count) {
    Duration delay = link.delay + draw_duration(random, Duration(0), conditions_.max_jitter);
    if (random.draw_percent(conditions_.reordering_percent)) {
      delay += draw_duration(random, Duration(0), conditions_.max_extra_delay);
    } else if (channel != Channel::control) {
      Duration& last_arrival_time = link.last_arrival_times[static_cast<std::size_t>(channel)];
      last_arrival_time = std::max(last_arrival_time, scheduler_.get_time() + delay);
      delay = last_arrival_time - scheduler_.get_time();
    }
    scheduler_.schedule(
        delay,
        [this, sender, receiver, version = endpoints_[sender]->message_version_,
         message = message]() mutable { deliver(sender, receiver, version, std::move(message)); });
  }
}

void SimulatedNetwork::deliver(std::size_t sender, std::size_t receiver,
                               std::uint32_t sender_message_version, SharedBytes message) {
  Endpoint* endpoint = endpoints_[receiver];
  if (endpoint == nullptr || !endpoint->peers_[sender] || !endpoint->receiver_) {
    return;
  }
  endpoint->arrival_times_[node_ids_[sender]] = scheduler_.get_time();
  endpoint->peer_message_versions_[node_ids_[sender]] = sender_message_version;
  if (endpoint->message_version_ == base_message_version && !has_base_message_version(message)) {
    return;
  }
  endpoint->executor_.dispatch(
      [endpoint, sender_id = node_ids_[sender], message = std::move(message)]() mutable {
        endpoint->receiver_(sender_id, decompress_message(std::move(message)));
      });
}

}  // namespace quorate::simulation
