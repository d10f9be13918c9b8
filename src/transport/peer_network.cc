#include "transport/peer_network.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "common/assert.h"
#include "common/random.h"
#include "runtime/epoll_loop.h"
#include "runtime/scheduler_slice.h"
#include "transport/connection_service.h"
#include "transport/datagram_protocol.h"
#include "transport/delivery_queue.h"
#include "transport/handshake.h"
#include "transport/link_keys.h"
#include "transport/message_router.h"
#include "transport/tree_network.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t recommended_receive_buffer_byte_count = std::size_t{4} << 20U;
constexpr Duration statistics_interval = 20ms;
constexpr Duration log_interval = 10s;
// After this many handshakes with no datagram confirmed, UDP itself is reported as blocked.
constexpr int max_unconfirmed_key_count = 4;
// A process counts as running for this long after it has answered a dial.
constexpr Duration dial_success_validity = 1s;
// Draining the socket first keeps a stalled thread from mistaking its backlog for silence.
constexpr int max_receive_call_count = 8;
// From this rate of sent and received bytes on, the protocol thread no longer serves the socket.
constexpr std::uint64_t max_shared_bytes_per_second = std::uint64_t{64} << 20U;
// It does so again after this long at a lower rate. An idle sequencer broadcasts more often.
constexpr Duration dedicated_thread_hold_time = 2s;
// A transfer message of this size opens the streams.
constexpr std::size_t min_streamed_message_size = std::size_t{64} << 10U;
// Streams cannot be relayed, so they are closed after this long without a direct route.
constexpr Duration stream_route_timeout = 1s;

MonotonicTime get_current_time() {
  return SystemClock().get_monotonic_time();
}

// Connects DatagramProtocol to a socket, to keys from the ConnectionService, and to the protocol
// thread. Unless marked otherwise, members are guarded by cycle_mutex_.
class UdpPeerNetwork final : public PeerNetwork,
                             ProtocolOutput,
                             ConnectionService::Listener,
                             DescriptorHandler {
 public:
  UdpPeerNetwork(PeerNetworkOptions options, EpollLoop& protocol_executor)
      : local_node_(std::move(options.local_node)),
        listen_address_(options.listen_address.empty() ? local_node_.address
                                                       : options.listen_address),
        protocol_executor_(protocol_executor),
        admin_handler_(std::make_shared<AdminHandler>(std::move(options.admin_handler))),
        deliveries_(std::make_shared<DeliveryQueue>(protocol_executor, options.queue_byte_limit)),
        stream_deliveries_(
            std::make_shared<DeliveryQueue>(protocol_executor, options.queue_byte_limit)),
        protocol_(local_node_, boot_id_, *this, options.queue_byte_limit) {}

  ~UdpPeerNetwork() override {
    loop_.stop();
    // A connection of the tree must not outlive the thread context that has accepted it.
    if (tree_network_) {
      tree_network_->close_network();
    }
    connections_.reset();
  }

  Network& get_tree_network() override { return *tree_network_; }

  absl::Status bind_sockets(std::shared_ptr<TlsCredentials> credentials,
                            std::size_t queue_byte_limit) {
    tree_network_ = make_tree_network(credentials, protocol_executor_);
    auto connections = ConnectionService::create(
        local_node_, listen_address_, std::move(credentials), boot_id_, queue_byte_limit, *this);
    if (!connections.ok()) {
      return connections.status();
    }
    connections_ = *std::move(connections);
    auto socket = UdpSocket::bind(connections_->get_local_address());
    if (!socket.ok()) {
      return absl::UnavailableError(fmt::format(
          "cannot bind {} {} for UDP: {}",
          listen_address_ == local_node_.address ? "peer_address" : "peer_listen_address",
          listen_address_, std::string(socket.status().message())));
    }
    socket_.emplace(*std::move(socket));
    if (socket_->get_receive_buffer_byte_count() < recommended_receive_buffer_byte_count) {
      spdlog::warn(
          "the UDP receive buffer may overflow under load; raise sysctl net.core.rmem_max: "
          "byte_count={} recommended_byte_count={}",
          socket_->get_receive_buffer_byte_count(), recommended_receive_buffer_byte_count);
    }
    loop_.post([this] {
      shorten_scheduler_slice();
      const bool is_watched = loop_.watch_descriptor(socket_->get_descriptor(), EPOLLIN, *this);
      QUORATE_ASSERT(is_watched, "cannot watch the UDP socket: errno={}", errno);
    });
    connections_->start();
    return absl::OkStatus();
  }

  void send(std::span<const NodeId> destinations, Channel channel, SharedBytes message) override {
    std::unique_lock lock(mutex_);
    outbox_.push_back({{destinations.begin(), destinations.end()}, channel, std::move(message)});
    if (!std::exchange(is_cycle_posted_, true)) {
      lock.unlock();
      post_cycle();
    }
  }

  void set_peers(std::vector<PeerAddress> peers) override {
    std::erase_if(peers, [&](const PeerAddress& peer) { return peer.id == local_node_.id; });
    QUORATE_ASSERT(peers.size() <= max_peer_count, "peer_count={} exceeds max_peer_count={}",
                   peers.size(), max_peer_count);
    // The task is posted under the lock, so it precedes any task for a key that accept_key()
    // admits.
    const std::lock_guard lock(mutex_);
    retain_peers(shared_peers_, peers);
    for (const PeerAddress& peer : peers) {
      LinkStatistics& statistics = shared_peers_[peer.id].statistics;
      statistics.peer = peer.id;
      statistics.peer_name = peer.name;
      shared_peers_[peer.id].configured_address = peer.address;
    }
    new_peers_ = std::move(peers);
    has_peer_list_ = true;
    loop_.post([this] { run_cycle(); });
  }

  void set_discovery_enabled(bool is_enabled) override { is_discovery_enabled_ = is_enabled; }

  std::vector<PeerAddress> take_discovered_peers() override {
    const std::lock_guard lock(mutex_);
    return std::exchange(discovered_peers_, {});
  }

  bool take_removal_notice() override { return has_removal_notice_.exchange(false); }

  void set_handshake_payload(const std::string& payload) override {
    const std::lock_guard lock(mutex_);
    handshake_payload_ = payload;
  }

  std::map<NodeId, std::string> take_handshake_payloads() override {
    const std::lock_guard lock(mutex_);
    return std::exchange(received_payloads_, {});
  }

  void set_cluster_version(ClusterVersion version) override { cluster_version_ = version; }

  void set_receiver(Receiver receiver) override {
    const auto forward = [shared = std::make_shared<Receiver>(std::move(receiver))](
                             NodeId sender, SharedBytes message) {
      (*shared)(sender, std::move(message));
    };
    deliveries_->set_receiver(forward);
    stream_deliveries_->set_receiver(forward);
  }

  bool is_peer_silent(NodeId peer) const override {
    const std::lock_guard lock(mutex_);
    const auto position = shared_peers_.find(peer);
    return position != shared_peers_.end() && position->second.is_silent;
  }

  NodeDelays get_delays() const override {
    const std::lock_guard lock(mutex_);
    return delays_;
  }

  std::vector<LinkStatistics> get_link_statistics() const override {
    const std::lock_guard lock(mutex_);
    std::vector<LinkStatistics> statistics;
    statistics.reserve(shared_peers_.size());
    for (const auto& [id, peer] : shared_peers_) {
      statistics.push_back(peer.statistics);
    }
    std::ranges::sort(statistics, {}, &LinkStatistics::peer_name);
    return statistics;
  }

 private:
  struct OutboundMessage {
    absl::InlinedVector<NodeId, 4> destinations;
    Channel channel;
    SharedBytes message;
  };
  // What other threads may know about a peer.
  struct SharedPeer {
    bool is_silent = false;
    LinkStatistics statistics;
    std::uint64_t received_stream_byte_count = 0;
    std::string configured_address;
    // What the process that answers this node's dials has announced; empty if none is running.
    std::string running_address;
    // See LinkKeys. Zero if no process is running.
    BootId superseded_boot_id;
  };
  struct Link {
    PeerAddress address;
    // Where the peer has moved by its own account; empty while `address` answers.
    std::string discovered_address;
    // Of the latest dial that succeeded.
    std::string announced_address;
    MonotonicTime dial_success_time;
    bool has_accepted_dial = false;
    LinkKeys keys;
    int unconfirmed_key_count = 0;
    std::string last_error;
    MonotonicTime next_error_log_time;
    NodeId logged_next_hop;
    // The process that has answered the latest dial.
    BootId stream_boot_id;
    std::uint64_t streamed_byte_count = 0;
    // The latest time with a direct route, while streams may be open.
    std::optional<MonotonicTime> stream_route_time;
  };

  static void retain_peers(auto& entries_by_id, const std::vector<PeerAddress>& peers) {
    std::erase_if(entries_by_id, [&](const auto& entry) {
      return std::ranges::find(peers, entry.first, &PeerAddress::id) == peers.end();
    });
  }

  // ConnectionService::Listener, on the service's threads.

  PeerAdmission accept_key(const PeerAddress& peer, const KeyAgreement& agreement) override {
    const std::lock_guard lock(mutex_);
    received_payloads_[peer.id] = agreement.payload;
    const bool can_discover = is_discovery_enabled_ && !peer.address.empty();
    const auto position = shared_peers_.find(peer.id);
    if (position == shared_peers_.end()) {
      if (can_discover && discovered_peers_.size() < max_peer_count) {
        discovered_peers_.push_back(peer);
        return PeerAdmission::starting;
      }
      return has_peer_list_ ? PeerAdmission::not_configured : PeerAdmission::starting;
    }
    if (agreement.remote_cluster_version < cluster_version_) {
      return PeerAdmission::outdated;
    }
    const SharedPeer& known = position->second;
    const bool has_other_address =
        !peer.address.empty() && peer.address != known.configured_address;
    // Two hosts announce the same address if it is a host name that has been reassigned.
    if ((known.superseded_boot_id && agreement.remote_boot_id == known.superseded_boot_id) ||
        (has_other_address && !known.running_address.empty() &&
         peer.address != known.running_address)) {
      return PeerAdmission::duplicate;
    }
    const bool has_moved = has_other_address && can_discover && known.running_address.empty();
    post_link_task(peer.id, [agreement, has_moved](Link& link) {
      link.keys.add_receive_key(agreement, get_current_time());
      if (has_moved) {
        link.discovered_address = agreement.announced_address;
      } else if (agreement.announced_address == link.address.address) {
        link.discovered_address.clear();
      }
    });
    return PeerAdmission::accepted;
  }

  void handle_dial_failure(const PeerAddress& peer, std::string reason) override {
    post_link_task(peer.id,
                   [reason = std::move(reason)](Link& link) { record_error(link, reason); });
  }

  // A peer that has never accepted this node may only have missed its addition.
  void handle_not_configured_reply(const PeerAddress& peer) override {
    post_link_task(peer.id, [this](const Link& link) {
      if (link.has_accepted_dial) {
        has_removal_notice_ = true;
      }
    });
  }

  void handle_dial_success(const PeerAddress& peer, const KeyAgreement& agreement) override {
    if (agreement.remote_cluster_version < cluster_version_) {
      handle_dial_failure(peer, describe_outdated_release(peer.name));
      return;
    }
    post_link_task(peer.id, [this, address = peer.address, agreement](Link& link) {
      if (address == link.address.address) {
        link.discovered_address.clear();
      } else if (address != link.discovered_address) {
        return;
      }
      link.announced_address = agreement.announced_address;
      link.dial_success_time = get_current_time();
      link.has_accepted_dial = true;
      if (std::exchange(link.stream_boot_id, agreement.remote_boot_id) !=
          agreement.remote_boot_id) {
        connections_->close_streams(link.address.id);
      }
      link.keys.set_send_key(agreement, get_current_time());
      if (++link.unconfirmed_key_count > max_unconfirmed_key_count) {
        record_error(link, "TCP connects, but the peer confirms no datagram; is UDP blocked?");
      }
    });
  }

  void handle_admin_request(std::string request, AdminConnectionToken connection,
                            AdminResponder responder) override {
    protocol_executor_.post([weak_handler = std::weak_ptr(admin_handler_),
                             request = std::move(request), connection = std::move(connection),
                             responder = std::move(responder)]() mutable {
      if (const auto handler = weak_handler.lock(); handler && *handler) {
        (*handler)(std::move(request), std::move(connection), std::move(responder));
      }
    });
  }

  void accept_tree_connection(NodeId child, std::shared_ptr<TlsConnection> connection) override {
    tree_network_->accept_connection(child, std::move(connection));
  }

  bool is_peer_configured(NodeId peer) override {
    const std::lock_guard lock(mutex_);
    return shared_peers_.contains(peer);
  }

  bool deliver_stream_message(NodeId sender, const SharedBytes& message) override {
    const std::lock_guard lock(mutex_);
    if (stream_deliveries_->is_full(Channel::transfer)) {
      return false;
    }
    if (const auto position = shared_peers_.find(sender); position != shared_peers_.end()) {
      position->second.received_stream_byte_count += message.size();
      stream_deliveries_->push_message(sender, Channel::transfer, message);
      stream_deliveries_->flush();
    }
    return true;
  }

  void post_link_task(NodeId peer, auto task) {
    loop_.post([this, peer, task = std::move(task)] {
      const std::lock_guard lock(cycle_mutex_);
      if (const auto position = links_.find(peer); position != links_.end()) {
        task(position->second);
        transmit_packets();
      }
    });
  }

  // ProtocolOutput.

  void send_packet(NodeId next_hop, std::string_view header, std::string_view body) override {
    interval_byte_count_ += header.size() + body.size();
    links_.at(next_hop).keys.send_packet(header, body, *socket_);
  }
  bool can_accept_messages(Channel channel) override { return !deliveries_->is_full(channel); }
  void deliver_message(NodeId sender, Channel channel, SharedBytes message) override {
    // Decompression could enlarge a full queue many times over.
    if (!deliveries_->is_full(channel)) {
      auto [origin, bytes] = router_.unwrap_message(sender, channel, std::move(message));
      deliveries_->push_message(origin, channel, std::move(bytes));
    }
  }

  // DescriptorHandler.

  void handle_events(std::uint32_t /*events*/) override { run_cycle(); }

  void post_cycle() {
    serving_loop_.load()->post([this] {
      if (loop_.is_current_thread()) {
        run_cycle();
      } else {
        // The protocol's step has already gathered these messages.
        const std::lock_guard lock(cycle_mutex_);
        transmit_packets();
      }
      const std::lock_guard lock(mutex_);
      is_cycle_posted_ = !outbox_.empty();
      if (is_cycle_posted_) {
        post_cycle();
      }
    });
  }

  void run_cycle() {
    const std::lock_guard lock(cycle_mutex_);
    exchange_packets();
  }

  void exchange_packets() {
    receive_packets();
    transmit_packets();
  }

  void select_serving_loop(MonotonicTime now) {
    const double seconds = to_seconds(now - next_statistics_time_ + statistics_interval);
    if (static_cast<double>(std::exchange(interval_byte_count_, 0)) >=
        max_shared_bytes_per_second * seconds) {
      heavy_traffic_time_ = now;
    }
    const MonotonicTime hold_start_time = now - dedicated_thread_hold_time;
    EpollLoop& loop =
        heavy_traffic_time_ >= hold_start_time || router_.has_broadcast_since(hold_start_time)
            ? loop_
            : protocol_executor_;
    if (&loop != serving_loop_ &&
        loop.watch_descriptor(socket_->get_descriptor(), EPOLLIN, *this)) {
      serving_loop_.exchange(&loop)->unwatch_descriptor(socket_->get_descriptor());
    }
  }

  void receive_packets() {
    bool has_more_datagrams = true;
    for (int call_count = 0; has_more_datagrams && call_count < max_receive_call_count;
         ++call_count) {
      const MonotonicTime now = get_current_time();
      has_more_datagrams =
          socket_->receive_datagrams([&](std::span<char> datagram, MonotonicTime arrival_time) {
            handle_datagram(datagram, arrival_time, std::max(now, arrival_time));
          });
      deliveries_->flush();
    }
  }

  void handle_datagram(std::span<char> datagram, MonotonicTime arrival_time, MonotonicTime now) {
    interval_byte_count_ += datagram.size();
    if (datagram.size() > max_datagram_byte_count) {
      return;
    }
    for (auto& [peer, link] : links_) {
      if (const std::optional<std::string_view> packet = link.keys.decrypt_datagram(datagram)) {
        try {
          protocol_.handle_packet(peer, *packet, arrival_time, now);
        } catch (const DecodeError& error) {
          record_error(link, fmt::format("malformed packet: {}", error.what()));
        }
        return;
      }
    }
  }

  void transmit_packets() {
    take_outbox(get_current_time());
    const MonotonicTime now = get_current_time();
    router_.forward_messages(now);
    const MonotonicTime deadline = protocol_.transmit_packets(now);
    socket_->flush();
    maintain_links(now);
    publish_state(now);
    if (deadline < timer_deadline_) {
      timer_deadline_ = deadline;
      serving_loop_.load()->post_after(deadline - get_current_time(), [this, deadline] {
        const std::lock_guard lock(cycle_mutex_);
        if (deadline == timer_deadline_) {
          timer_deadline_ = MonotonicTime::max();
          exchange_packets();
        }
      });
    }
  }

  void take_outbox(MonotonicTime now) {
    std::optional<std::vector<PeerAddress>> peers;
    {
      const std::lock_guard lock(mutex_);
      peers.swap(new_peers_);
      taken_messages_.swap(outbox_);
    }
    if (peers) {
      retain_peers(links_, *peers);
      for (const PeerAddress& peer : *peers) {
        Link& link = links_[peer.id];
        if (std::exchange(link.address, peer).address != peer.address) {
          link.discovered_address.clear();
          link.announced_address.clear();
          link.keys.expire_send_key();
        }
      }
      protocol_.set_peers(*peers, now);
    }
    for (OutboundMessage& outbound : taken_messages_) {
      if (!send_on_streams(outbound, now)) {
        router_.send_message(outbound.destinations, outbound.channel, std::move(outbound.message),
                             now);
      }
    }
    taken_messages_.clear();
  }

  // Datagrams carry the transfer channel until the streams are connected, and always between sites,
  // where TCP is slow under loss and does not yield (journal/transfer-transport.md).
  bool send_on_streams(const OutboundMessage& outbound, MonotonicTime now) {
    if (outbound.channel != Channel::transfer || outbound.destinations.size() != 1 ||
        !links_.contains(outbound.destinations.front())) {
      return false;
    }
    Link& link = links_.at(outbound.destinations.front());
    const PeerAddress& peer = link.address;
    if (peer.site == local_node_.site && link.stream_boot_id &&
        outbound.message.size() >= min_streamed_message_size &&
        protocol_.get_routes().get_next_hop(peer.id) == peer.id) {
      link.stream_route_time = now;
      connections_->open_streams(peer);
    }
    const bool is_sent = connections_->send_on_streams(peer.id, outbound.message);
    link.streamed_byte_count += is_sent ? outbound.message.size() : 0;
    return is_sent;
  }

  std::string get_handshake_payload() const {
    const std::lock_guard lock(mutex_);
    return handshake_payload_;
  }

  void maintain_links(MonotonicTime now) {
    for (auto& [peer, link] : links_) {
      const bool is_neighbor = protocol_.get_routes().is_neighbor(peer);
      if (protocol_.get_routes().has_only_stalled_routes(peer, now)) {
        record_error(link, fmt::format("the peer confirms small datagrams but no data; does the "
                                       "path carry datagrams of {} bytes?",
                                       min_datagram_byte_count));
      } else if (is_neighbor) {
        link.unconfirmed_key_count = 0;
        link.last_error.clear();
      }
      if (link.keys.begin_dial_if_due(is_neighbor, now)) {
        const std::string payload = get_handshake_payload();
        connections_->dial(link.address, payload);
        if (!link.discovered_address.empty()) {
          connections_->dial({peer, link.address.name, link.address.site, link.discovered_address},
                             payload);
        }
      }
      const NodeId next_hop = protocol_.get_routes().get_next_hop(peer);
      if (link.stream_route_time && next_hop == peer) {
        link.stream_route_time = now;
      } else if (link.stream_route_time && now - *link.stream_route_time > stream_route_timeout) {
        link.stream_route_time.reset();
        connections_->close_streams(peer);
      }
      if (std::exchange(link.logged_next_hop, next_hop) != next_hop) {
        spdlog::info("route changed: peer={} next_hop={}", link.address.name,
                     next_hop ? links_.at(next_hop).address.name : "none");
      }
    }
  }

  void publish_state(MonotonicTime now) {
    const bool is_statistics_due = now >= next_statistics_time_;
    if (is_statistics_due) {
      select_serving_loop(now);
      next_statistics_time_ = now + statistics_interval;
    }
    const std::lock_guard lock(mutex_);
    if (is_statistics_due) {
      delays_ = protocol_.get_delays(now);
    }
    for (const auto& [peer, link] : links_) {
      const auto position = shared_peers_.find(peer);
      if (position == shared_peers_.end()) {
        continue;
      }
      position->second.is_silent = protocol_.get_session(peer).get_silence_detector().is_silent();
      if (is_statistics_due) {
        position->second.statistics = collect_statistics(link);
        position->second.statistics.received_byte_count +=
            position->second.received_stream_byte_count;
        const bool is_running = protocol_.get_routes().is_neighbor(peer) ||
                                now - link.dial_success_time < dial_success_validity;
        position->second.running_address = is_running ? link.announced_address : "";
        position->second.superseded_boot_id =
            is_running ? link.keys.get_superseded_boot_id() : BootId{};
      }
    }
  }

  LinkStatistics collect_statistics(const Link& link) const {
    const NodeId peer = link.address.id;
    const NodeId next_hop = protocol_.get_routes().get_next_hop(peer);
    const PeerSession& session = protocol_.get_session(peer);
    const SessionCounters& counters = session.get_counters();
    return {.peer = peer,
            .peer_name = link.address.name,
            .is_connected = static_cast<bool>(next_hop),
            .relay_name = next_hop && next_hop != peer ? links_.at(next_hop).address.name : "",
            .round_trip_time = next_hop ? session.get_path().get_round_trip_time() : std::nullopt,
            .silence_timeout = session.get_silence_detector().get_timeout(get_current_time()),
            .datagram_byte_count = session.get_datagram_byte_count(),
            .sent_byte_count = counters.sent_byte_count + link.streamed_byte_count,
            .received_byte_count = counters.received_byte_count,
            .streamed_byte_count = link.streamed_byte_count,
            .dropped_message_count = counters.dropped_message_count,
            .retransmitted_packet_count = counters.retransmitted_packet_count,
            .last_error = link.last_error};
  }

  static void record_error(Link& link, std::string message) {
    if (const MonotonicTime now = get_current_time(); now >= link.next_error_log_time) {
      link.next_error_log_time = now + log_interval;
      spdlog::warn("link failure: peer={} address={} reason={}", link.address.name,
                   link.address.address, message);
    }
    link.last_error = std::move(message);
  }

  // Any thread.
  const PeerAddress local_node_;
  const std::string listen_address_;
  const BootId boot_id_ = BootId{generate_random_id()};
  EpollLoop& protocol_executor_;
  const std::shared_ptr<AdminHandler> admin_handler_;
  const std::shared_ptr<DeliveryQueue> deliveries_;
  const std::shared_ptr<DeliveryQueue> stream_deliveries_;
  std::unique_ptr<TreeNetwork> tree_network_;
  std::unique_ptr<ConnectionService> connections_;
  // Watches the socket and sends the outbox. Handshakes always use loop_.
  std::atomic<EpollLoop*> serving_loop_ = &loop_;
  std::atomic<ClusterVersion> cluster_version_ = min_member_cluster_version;
  std::atomic<bool> is_discovery_enabled_ = false;
  std::atomic<bool> has_removal_notice_ = false;

  // Guarded by mutex_.
  mutable std::mutex mutex_;
  std::map<NodeId, SharedPeer> shared_peers_;
  NodeDelays delays_;
  std::optional<std::vector<PeerAddress>> new_peers_;
  bool has_peer_list_ = false;
  std::vector<PeerAddress> discovered_peers_;
  std::string handshake_payload_;
  std::map<NodeId, std::string> received_payloads_;
  std::vector<OutboundMessage> outbox_;
  bool is_cycle_posted_ = false;

  // Locked before mutex_.
  std::mutex cycle_mutex_;
  std::optional<UdpSocket> socket_;
  DatagramProtocol protocol_;
  MessageRouter router_{protocol_};
  std::map<NodeId, Link> links_;
  std::vector<OutboundMessage> taken_messages_;
  MonotonicTime timer_deadline_ = MonotonicTime::max();
  MonotonicTime next_statistics_time_;
  std::uint64_t interval_byte_count_ = 0;
  MonotonicTime heavy_traffic_time_;
  EpollLoop loop_{"peer-udp"};
};

}  // namespace

absl::StatusOr<std::unique_ptr<PeerNetwork>> PeerNetwork::start(PeerNetworkOptions options,
                                                                EpollLoop& protocol_executor) {
  const Identity expected{options.cluster_name, options.role, options.local_node.name};
  const Identity& identity = options.credentials->get_identity();
  if (identity != expected) {
    return absl::FailedPreconditionError(fmt::format("the certificate identifies {}, expected {}",
                                                     format_identity(identity),
                                                     format_identity(expected)));
  }
  std::shared_ptr<TlsCredentials> credentials = options.credentials;
  const std::size_t queue_byte_limit = options.queue_byte_limit;
  auto network = std::make_unique<UdpPeerNetwork>(std::move(options), protocol_executor);
  if (absl::Status status = network->bind_sockets(std::move(credentials), queue_byte_limit);
      !status.ok()) {
    return status;
  }
  return network;
}

}  // namespace quorate
