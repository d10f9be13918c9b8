#pragma once

#include <array>
#include <map>
#include <memory>

#include "node_set.h"
#include "scheduler.h"
#include "simulated_transport.h"

namespace quorate::simulation {

struct NetworkConditions {
  Duration max_jitter{0};
  std::uint64_t loss_percent = 0;
  std::uint64_t duplication_percent = 0;
  // Messages that are delayed by up to max_extra_delay, and overtaken even on an ordered channel.
  std::uint64_t reordering_percent = 0;
  Duration max_extra_delay{0};
};

// A limited capacity with a drop-tail buffer. Several links may share one.
struct Bottleneck {
  std::uint64_t bytes_per_second = 0;
  Duration max_queue_delay{0};
  Duration idle_time{0};
};

struct LinkConditions {
  Duration delay{0};
  std::uint64_t loss_per_mille = 0;
  std::shared_ptr<Bottleneck> bottleneck;
};

// Directed links between all nodes. A message in flight outlives both of its processes.
class SimulatedNetwork {
 public:
  // One process's connection to the network.
  class Endpoint final : public Network {
   public:
    Endpoint(SimulatedNetwork& network, std::size_t node_index, SimulatedExecutor& executor);
    ~Endpoint() override;

    void send(std::span<const NodeId> destinations, Channel channel, SharedBytes message) override;
    void set_peers(std::vector<PeerAddress> peers) override;
    void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
    [[nodiscard]] bool is_peer_silent(NodeId peer) const override;
    [[nodiscard]] NodeDelays get_delays() const override {
      return transport_ ? transport_->get_delays() : NodeDelays();
    }
    void set_handshake_payload(const std::string& payload) override { payload_ = payload; }
    // Every process that has this one as a peer dials it at intervals.
    std::map<NodeId, std::string> take_handshake_payloads() override;

   private:
    friend SimulatedNetwork;

    void send_on_links(std::span<const NodeId> destinations, Channel channel,
                       const SharedBytes& bytes);

    SimulatedNetwork& network_;
    std::size_t node_index_;
    SimulatedExecutor& executor_;
    std::map<NodeId, Duration> arrival_times_;
    NodeSet peers_;
    std::string payload_;
    Duration next_dial_time_;
    Receiver receiver_;
    // Null unless the links carry packets.
    std::unique_ptr<SimulatedTransport> transport_;
  };

  using MessageObserver = absl::AnyInvocable<void(const SharedBytes&)>;

  // With `carries_packets`, every endpoint runs the production transport, and the links carry its
  // packets instead of messages.
  SimulatedNetwork(Scheduler& scheduler, Duration max_link_delay, bool carries_packets);

  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  // Affects only the direction from `senders` to `receivers`.
  void set_links_cut(NodeSet senders, NodeSet receivers, bool is_cut);
  [[nodiscard]] bool is_link_cut(std::size_t sender, std::size_t receiver) const {
    return links_[sender][receiver].is_cut;
  }
  LinkConditions& get_link_conditions(std::size_t sender, std::size_t receiver) {
    return links_[sender][receiver];
  }
  void set_message_observer(MessageObserver observer) { observer_ = std::move(observer); }

 private:
  struct Link : LinkConditions {
    bool is_cut = false;
    std::array<Duration, 3> last_arrival_times{};
  };

  void transmit(std::size_t sender, std::size_t receiver, Channel channel,
                const SharedBytes& message);
  void deliver(std::size_t sender, std::size_t receiver, SharedBytes message);

  Scheduler& scheduler_;
  bool carries_packets_;
  NetworkConditions conditions_;
  std::array<NodeId, max_node_count> node_ids_;
  std::array<Endpoint*, max_node_count> endpoints_{};
  std::array<std::array<Link, max_node_count>, max_node_count> links_;
  MessageObserver observer_;
};

}  // namespace quorate::simulation
