#include "simulated_network.h"

#include <algorithm>

#include <xxhash.h>

#include "common/assert.h"
#include "transport/compression.h"

namespace quorate::simulation {
namespace {

// One lost heartbeat is a false alarm.
constexpr Duration silence_timeout = std::chrono::milliseconds(180);
constexpr Duration dial_interval = std::chrono::milliseconds(250);
// The headers of IPv4 and UDP, and the encryption.
constexpr std::size_t datagram_overhead_byte_count = 28 + cipher_overhead_byte_count;

}  // namespace

SimulatedNetwork::Endpoint::Endpoint(SimulatedNetwork& network, std::size_t node_index,
                                     SimulatedExecutor& executor)
    : network_(network),
      node_index_(node_index),
      executor_(executor),
      next_dial_time_(network.scheduler_.get_time() + dial_interval) {
  network_.endpoints_[node_index_] = this;
  if (network.carries_packets_) {
    const NodeDescriptor node = Configuration{NodeSet().set(node_index)}.make_descriptors().front();
    // Like a datagram, a control message is unordered.
    transport_ = std::make_unique<SimulatedTransport>(
        network.scheduler_, executor, PeerAddress{make_node_id(node.name), node.name, node.site},
        [this](NodeId next_hop, const SharedBytes& packet) {
          send_on_links({&next_hop, 1}, Channel::control, packet);
        });
    transport_->set_receiver(
        [this](NodeId sender, SharedBytes message) { receiver_(sender, std::move(message)); });
  }
}

SimulatedNetwork::Endpoint::~Endpoint() {
  network_.endpoints_[node_index_] = nullptr;
}

void SimulatedNetwork::Endpoint::send(std::span<const NodeId> destinations, Channel channel,
                                      SharedBytes message) {
  QUORATE_ASSERT(channel != Channel::control || message.size() <= max_control_message_byte_count,
                 "control message size={}", message.size());
  if (network_.observer_) {
    network_.observer_(message);
  }
  if (transport_) {
    transport_->send_message(destinations, channel, std::move(message));
  } else {
    send_on_links(destinations, channel, message);
  }
}

void SimulatedNetwork::Endpoint::send_on_links(std::span<const NodeId> destinations,
                                               Channel channel, const SharedBytes& bytes) {
  network_.scheduler_.add_to_fingerprint(XXH3_64bits(bytes.get_view().data(), bytes.size()));
  const auto& ids = network_.node_ids_;
  for (const NodeId destination : destinations) {
    const auto receiver =
        static_cast<std::size_t>(std::ranges::find(ids, destination) - ids.begin());
    if (receiver < max_node_count && receiver != node_index_ && peers_[receiver]) {
      network_.transmit(node_index_, receiver, channel, bytes);
    }
  }
}

bool SimulatedNetwork::Endpoint::is_peer_silent(NodeId peer) const {
  if (transport_) {
    return transport_->is_peer_silent(peer);
  }
  const auto arrival = arrival_times_.find(peer);
  return arrival != arrival_times_.end() &&
         network_.scheduler_.get_time() - arrival->second > silence_timeout;
}

std::map<NodeId, std::string> SimulatedNetwork::Endpoint::take_handshake_payloads() {
  std::map<NodeId, std::string> payloads;
  if (network_.scheduler_.get_time() < next_dial_time_) {
    return payloads;
  }
  next_dial_time_ = network_.scheduler_.get_time() + dial_interval;
  for (const Endpoint* sender : network_.endpoints_) {
    if (sender != nullptr && sender != this && sender->peers_[node_index_] &&
        !network_.is_link_cut(sender->node_index_, node_index_) &&
        !network_.is_link_cut(node_index_, sender->node_index_)) {
      payloads[network_.node_ids_[sender->node_index_]] = sender->payload_;
    }
  }
  return payloads;
}

void SimulatedNetwork::Endpoint::set_peers(std::vector<PeerAddress> peers) {
  peers_.reset();
  for (const PeerAddress& peer : peers) {
    peers_.set(parse_node_index(peer.name));
  }
  if (transport_) {
    transport_->set_peers(std::move(peers));
  }
}

SimulatedNetwork::SimulatedNetwork(Scheduler& scheduler, Duration max_link_delay,
                                   bool carries_packets)
    : scheduler_(scheduler), carries_packets_(carries_packets) {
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
  if (link.is_cut || random.draw_percent(conditions_.loss_percent) ||
      (link.loss_per_mille > 0 && random.draw_below(1000) < link.loss_per_mille)) {
    return;
  }
  Duration queue_delay{0};
  if (Bottleneck* bottleneck = link.bottleneck.get()) {
    queue_delay = std::max(bottleneck->idle_time - scheduler_.get_time(), Duration(0));
    if (queue_delay > bottleneck->max_queue_delay) {
      return;
    }
    queue_delay += Duration((message.size() + datagram_overhead_byte_count) * 1'000'000 /
                            bottleneck->bytes_per_second);
    bottleneck->idle_time = scheduler_.get_time() + queue_delay;
  }
  for (int count = random.draw_percent(conditions_.duplication_percent) ? 2 : 1; count > 0;
       --count) {
    Duration delay =
        link.delay + queue_delay + draw_duration(random, Duration(0), conditions_.max_jitter);
    if (random.draw_percent(conditions_.reordering_percent)) {
      delay += draw_duration(random, Duration(0), conditions_.max_extra_delay);
    } else if (channel != Channel::control) {
      Duration& last_arrival_time = link.last_arrival_times[static_cast<std::size_t>(channel)];
      last_arrival_time = std::max(last_arrival_time, scheduler_.get_time() + delay);
      delay = last_arrival_time - scheduler_.get_time();
    }
    scheduler_.schedule(delay, [this, sender, receiver, message = message]() mutable {
      deliver(sender, receiver, std::move(message));
    });
  }
}

void SimulatedNetwork::deliver(std::size_t sender, std::size_t receiver, SharedBytes message) {
  Endpoint* endpoint = endpoints_[receiver];
  if (endpoint == nullptr || !endpoint->peers_[sender] || !endpoint->receiver_) {
    return;
  }
  if (endpoint->transport_) {
    endpoint->executor_.dispatch([endpoint, sender_id = node_ids_[sender],
                                  message = std::move(message),
                                  arrival_time = scheduler_.get_time()] {
      endpoint->transport_->handle_packet(sender_id, message.get_view(), arrival_time);
    });
    return;
  }
  endpoint->arrival_times_[node_ids_[sender]] = scheduler_.get_time();
  endpoint->executor_.dispatch(
      [endpoint, sender_id = node_ids_[sender], message = std::move(message)]() mutable {
        endpoint->receiver_(sender_id, decompress_message(std::move(message)));
      });
}

}  // namespace quorate::simulation
