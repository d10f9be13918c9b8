#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <random>
#include <vector>

#include "common/assert.h"
#include "transport/datagram_protocol.h"

namespace quorate {

// DatagramProtocol instances joined by simulated links, in simulated time. Deterministic.
class SimulatedLinks {
 public:
  struct Link {
    Duration delay = std::chrono::milliseconds(10);
    Duration max_jitter{};  // Reorders packets.
    double loss_probability = 0;
    double duplication_probability = 0;
    std::size_t datagram_byte_limit = max_datagram_byte_count;
    double bytes_per_second = 0;  // Zero means unlimited.
    Duration max_queue_delay = std::chrono::seconds(1);
    std::chrono::duration<double, std::micro> queue_end{};  // Since the clock's epoch.
  };
  struct Delivery {
    MonotonicTime time;
    NodeId sender;
    SharedBytes message;
  };

  // Node i has identifier i + 1 and is in sites[i].
  SimulatedLinks(const std::vector<std::string>& sites, std::uint64_t seed,
                 std::size_t queue_byte_limit = max_queue_byte_count)
      : queue_byte_limit_(queue_byte_limit), generator_(seed) {
    for (const std::string& site : sites) {
      addresses_.push_back({.id = get_id(addresses_.size()), .site = site});
    }
    nodes_.resize(sites.size());
    for (std::size_t index = 0; index < sites.size(); ++index) {
      restart_node(index);
    }
  }

  static NodeId get_id(std::size_t index) { return {index + 1}; }
  [[nodiscard]] MonotonicTime get_time() const { return now_; }
  Link& get_link(std::size_t source, std::size_t destination) {
    return links_[{source, destination}];
  }
  [[nodiscard]] Duration get_queue_delay(std::size_t source, std::size_t destination) {
    return std::max(std::chrono::duration_cast<Duration>(get_link(source, destination).queue_end) -
                        now_.time_since_epoch(),
                    Duration::zero());
  }
  DatagramProtocol& get_protocol(std::size_t index) { return nodes_[index]->protocol; }
  std::vector<Delivery>& get_deliveries(std::size_t index, Channel channel) {
    return nodes_[index]->deliveries[get_channel_index(channel)];
  }
  void set_accepting(std::size_t index, bool is_accepting) {
    nodes_[index]->is_accepting = is_accepting;
  }

  // Each node's thread then runs at random intervals of up to `interval`, as on a busy machine.
  void set_max_wake_interval(Duration interval) { max_wake_interval_ = interval; }

  // The node's thread does not run for `duration`.
  void pause_node(std::size_t index, Duration duration) {
    nodes_[index]->wake_time = now_ + duration;
  }

  void restart_node(std::size_t index) {
    nodes_[index] = std::make_unique<Node>(*this, index, BootId{generator_()});
    restore_peers(index);
  }
  void restore_peers(std::size_t index) {
    std::vector<PeerAddress> peers = addresses_;
    peers.erase(peers.begin() + static_cast<std::ptrdiff_t>(index));
    get_protocol(index).set_peers(peers, now_);
  }
  void send_message(std::size_t source, std::size_t destination, Channel channel,
                    SharedBytes message) {
    get_protocol(source).enqueue_message(get_id(destination), channel, std::move(message), now_);
  }

  void advance_time(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += step_duration) {
      for (const auto& node : nodes_) {
        if (now_ >= node->wake_time) {
          run_node(*node);
        }
      }
    }
  }

 private:
  static constexpr Duration step_duration{250};

  struct Packet {
    std::size_t source;
    std::size_t destination;
    std::string bytes;
  };

  struct Node final : ProtocolOutput {
    Node(SimulatedLinks& owner, std::size_t node_index, BootId boot_id)
        : links(owner),
          index(node_index),
          protocol(owner.addresses_[index], boot_id, *this, owner.queue_byte_limit_) {}

    void send_packet(NodeId next_hop, std::string_view header, std::string_view body) override {
      links.send_packet({index, next_hop.value - 1, std::string(header).append(body)});
    }
    bool can_accept_messages(Channel /*channel*/) override { return is_accepting; }
    void deliver_message(NodeId sender, Channel channel, SharedBytes message) override {
      deliveries[get_channel_index(channel)].push_back({links.now_, sender, std::move(message)});
    }

    SimulatedLinks& links;
    std::size_t index;
    DatagramProtocol protocol;
    bool is_accepting = true;
    MonotonicTime wake_time;
    std::multimap<MonotonicTime, Packet> arrivals;
    std::array<std::vector<Delivery>, channel_count> deliveries;
  };

  void run_node(Node& node) {
    while (!node.arrivals.empty() && node.arrivals.begin()->first <= now_) {
      const auto arrival = node.arrivals.extract(node.arrivals.begin());
      node.protocol.handle_packet(get_id(arrival.mapped().source), arrival.mapped().bytes,
                                  arrival.key(), now_);
    }
    // Like the real thread, it keeps running while more can be sent at once.
    while (node.protocol.transmit_packets(now_) <= now_) {
    }
    node.wake_time = now_ + Duration(generator_() % (max_wake_interval_.count() + 1));
  }

  void send_packet(const Packet& packet) {
    QUORATE_ASSERT(packet.bytes.size() + cipher_overhead_byte_count <= max_datagram_byte_count,
                   "oversized packet: byte_count={}", packet.bytes.size());
    Link& link = get_link(packet.source, packet.destination);
    const Duration queue_delay = get_queue_delay(packet.source, packet.destination);
    if (queue_delay > link.max_queue_delay ||
        packet.bytes.size() + cipher_overhead_byte_count > link.datagram_byte_limit ||
        draw_event(link.loss_probability)) {
      return;
    }
    if (link.bytes_per_second > 0) {
      link.queue_end = std::max<decltype(link.queue_end)>(link.queue_end, now_.time_since_epoch()) +
                       std::chrono::duration<double>(static_cast<double>(packet.bytes.size()) /
                                                     link.bytes_per_second);
    }
    do {
      const Duration jitter(generator_() % (link.max_jitter.count() + 1));
      nodes_[packet.destination]->arrivals.emplace(now_ + queue_delay + link.delay + jitter,
                                                   packet);
    } while (draw_event(link.duplication_probability));
  }

  bool draw_event(double probability) {
    return std::bernoulli_distribution(probability)(generator_);
  }

  std::size_t queue_byte_limit_;
  std::mt19937_64 generator_;
  MonotonicTime now_{std::chrono::hours(1)};
  std::vector<PeerAddress> addresses_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::map<std::pair<std::size_t, std::size_t>, Link> links_;
  Duration max_wake_interval_{};
};

}  // namespace quorate
