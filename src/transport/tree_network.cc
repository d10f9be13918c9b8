#include "transport/tree_network.h"

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <ranges>
#include <set>
#include <thread>

#include <boost/asio/post.hpp>
#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "runtime/thread_name.h"
#include "transport/compression.h"
#include "transport/delivery_queue.h"
#include "transport/transfer_streams.h"

namespace quorate {
namespace {

namespace asio = boost::asio;

constexpr Duration handshake_timeout = std::chrono::seconds(5);
// Both ends send several messages a second.
constexpr Duration receive_timeout = std::chrono::seconds(30);
constexpr Duration failure_log_interval = std::chrono::seconds(10);
// From a replica. The largest is a batch that ends with a submission of the maximum size.
constexpr std::size_t max_request_byte_count = std::size_t{32} << 20U;

// A longer message takes several frames, so that control messages can pass it on a slow link.
constexpr std::size_t max_part_byte_count = std::size_t{32} << 10U;

// The last byte of each frame.
enum class FrameKind : char { whole_message, part, last_part };

struct Link {
  NodeId peer;
  bool is_outbound = false;
  std::shared_ptr<TlsConnection> connection;
  // These pass the other messages, so that a bulk load delays no lease.
  std::deque<SharedBytes> control_messages;
  std::deque<SharedBytes> messages;
  std::size_t queued_byte_count = 0;
  // Of the first of `messages`.
  std::size_t written_byte_count = 0;
  // True during the handshake too.
  bool is_writing = false;
};

// Precondition: `link` has a message.
std::string take_frame(Link& link) {
  const bool is_control = !link.control_messages.empty();
  std::deque<SharedBytes>& queue = is_control ? link.control_messages : link.messages;
  const std::size_t offset = is_control ? 0 : link.written_byte_count;
  std::string frame(queue.front().get_view().substr(offset, max_part_byte_count));
  const bool is_last = offset + frame.size() == queue.front().size();
  link.queued_byte_count -= frame.size();
  if (!is_control) {
    link.written_byte_count = is_last ? 0 : offset + frame.size();
  }
  if (is_last) {
    queue.pop_front();
  }
  const FrameKind last_kind = offset == 0 ? FrameKind::whole_message : FrameKind::last_part;
  frame.push_back(static_cast<char>(is_last ? last_kind : FrameKind::part));
  return frame;
}

class TlsTreeNetwork final : public TreeNetwork {
 public:
  TlsTreeNetwork(std::shared_ptr<TlsCredentials> credentials, Executor& protocol_executor)
      : credentials_(std::move(credentials)),
        deliveries_(std::make_shared<DeliveryQueue>(protocol_executor, max_queue_byte_count)),
        thread_([&io_context = *io_context_] {
          set_thread_name("tree");
          const auto guard = asio::make_work_guard(io_context);
          io_context.run();
        }) {}

  ~TlsTreeNetwork() override { close_network(); }

  void close_network() override {
    const std::scoped_lock lock(context_mutex_);
    if (io_context_) {
      io_context_->stop();
      thread_.join();
      links_.clear();
      io_context_.reset();
    }
  }

  void accept_connection(NodeId child, std::shared_ptr<TlsConnection> connection) override {
    const std::scoped_lock lock(context_mutex_);
    if (!io_context_) {
      return;
    }
    connection->move_to_context(*io_context_);
    asio::post(*io_context_, [this, child, connection = std::move(connection)] {
      close_link(child, /*is_outbound=*/false);
      const auto link = std::make_shared<Link>(Link{.peer = child, .connection = connection});
      links_[{child, false}] = link;
      spawn_task(*io_context_, read_messages(link));
    });
  }

  void send(std::span<const NodeId> destinations, Channel channel, SharedBytes message) override {
    for (const NodeId destination : destinations) {
      asio::post(*io_context_, [this, destination, channel, message] {
        queue_message(destination, channel, message);
      });
    }
  }

  void set_peers(std::vector<PeerAddress> peers) override {
    std::map<NodeId, PeerAddress> addresses;
    for (PeerAddress& peer : peers) {
      addresses[peer.id] = std::move(peer);
    }
    {
      const std::scoped_lock lock(failures_mutex_);
      // A peer that was absent starts without a failure.
      std::erase_if(failed_peers_, [&](NodeId peer) {
        return !addresses.contains(peer) || !listed_peers_.contains(peer);
      });
      const auto ids = std::views::keys(addresses);
      listed_peers_ = {ids.begin(), ids.end()};
    }
    asio::post(*io_context_, [this, addresses = std::move(addresses)] {
      for (const auto& [peer, address] : std::exchange(addresses_, addresses)) {
        if (!addresses.contains(peer) || addresses.at(peer) != address) {
          close_link(peer, /*is_outbound=*/true);
        }
      }
    });
  }

  void set_receiver(Receiver receiver) override { deliveries_->set_receiver(std::move(receiver)); }

  [[nodiscard]] bool is_peer_silent(NodeId peer) const override {
    const std::scoped_lock lock(failures_mutex_);
    return failed_peers_.contains(peer);
  }

 private:
  void close_link(NodeId peer, bool is_outbound) {
    if (const auto entry = links_.extract({peer, is_outbound})) {
      entry.mapped()->connection->close(absl::CancelledError("the link is no longer needed"));
    }
  }

  void handle_failure(const std::shared_ptr<Link>& link, std::string_view reason) {
    const auto entry = links_.find({link->peer, link->is_outbound});
    if (entry == links_.end() || entry->second != link) {
      return;
    }
    close_link(link->peer, link->is_outbound);
    if (!link->is_outbound) {
      return;
    }
    if (const MonotonicTime current_time = SystemClock().get_monotonic_time();
        current_time >= next_log_time_) {
      next_log_time_ = current_time + failure_log_interval;
      spdlog::info("the link to a parent or gateway has failed: node={} reason={:?}",
                   addresses_.at(link->peer).name, reason);
    }
    const std::scoped_lock lock(failures_mutex_);
    failed_peers_.insert(link->peer);
  }

  void queue_message(NodeId destination, Channel channel, const SharedBytes& message) {
    const auto address = addresses_.find(destination);
    const bool is_outbound = address != addresses_.end();
    if (is_outbound && !links_.contains({destination, true})) {
      const auto link =
          std::make_shared<Link>(Link{.peer = destination,
                                      .is_outbound = true,
                                      .connection = std::make_shared<TlsConnection>(
                                          asio::ip::tcp::socket(*io_context_), *credentials_),
                                      .is_writing = true});
      links_[{destination, true}] = link;
      spawn_task(*io_context_, dial_parent(link, address->second));
    }
    const auto entry = links_.find({destination, is_outbound});
    if (entry == links_.end() || entry->second->queued_byte_count >= max_queue_byte_count) {
      return;
    }
    Link& link = *entry->second;
    (channel == Channel::control && message.size() <= max_part_byte_count ? link.control_messages
                                                                          : link.messages)
        .push_back(message);
    link.queued_byte_count += message.size();
    if (!std::exchange(link.is_writing, true)) {
      spawn_task(*io_context_, write_messages(entry->second));
    }
  }

  asio::awaitable<void> dial_parent(std::shared_ptr<Link> link, PeerAddress parent) {
    try {
      link->connection->set_timeout(handshake_timeout);
      link->connection->accept_replica_as_server();
      const Hello hello;
      co_await link->connection->connect(parent.name, parent.address, hello, &resolver_);
      {
        const std::scoped_lock lock(failures_mutex_);
        failed_peers_.erase(link->peer);
      }
      spawn_task(*io_context_, write_messages(link));
      spawn_task(*io_context_, read_messages(link));
    } catch (const ConnectionError& error) {
      handle_failure(link, error.what());
    }
  }

  asio::awaitable<void> write_messages(std::shared_ptr<Link> link) {
    try {
      while (!link->control_messages.empty() || !link->messages.empty()) {
        const std::string frame = take_frame(*link);
        co_await link->connection->write_frame(frame);
      }
      link->is_writing = false;
    } catch (const ConnectionError& error) {
      handle_failure(link, error.what());
    }
  }

  asio::awaitable<void> read_messages(std::shared_ptr<Link> link) {
    // At 0.1% loss between sites, CUBIC carries a fraction of the log; see journal/lossy-links.md.
    link->connection->tune_for_long_links();
    const std::size_t max_byte_count =
        link->is_outbound ? max_message_byte_count : max_request_byte_count;
    try {
      for (std::string parts;;) {
        link->connection->set_timeout(receive_timeout);
        std::string frame = co_await link->connection->read_frame(max_part_byte_count + 1);
        if (frame.empty() || parts.size() + frame.size() > max_byte_count) {
          throw DecodeError(fmt::format("a message is empty or exceeds {} bytes", max_byte_count));
        }
        const auto kind = static_cast<FrameKind>(frame.back());
        frame.pop_back();
        if (kind != FrameKind::whole_message) {
          parts += frame;
          if (kind == FrameKind::part) {
            continue;
          }
          frame = std::exchange(parts, {});
        }
        if (!deliveries_->is_full(Channel::stream)) {
          deliveries_->push_message(link->peer, Channel::stream,
                                    decompress_message(SharedBytes(std::move(frame))));
          deliveries_->flush();
        }
      }
    } catch (const ConnectionError& error) {
      handle_failure(link, error.what());
    } catch (const DecodeError& error) {
      handle_failure(link, error.what());
    }
  }

  const std::shared_ptr<TlsCredentials> credentials_;
  const std::shared_ptr<DeliveryQueue> deliveries_;
  mutable std::mutex failures_mutex_;
  std::set<NodeId> failed_peers_;
  // Those of the last set_peers().
  std::set<NodeId> listed_peers_;
  // Held while another thread than the protocol thread uses or destroys io_context_.
  std::mutex context_mutex_;
  HostResolver resolver_;
  std::unique_ptr<asio::io_context> io_context_ = std::make_unique<asio::io_context>();
  // These three belong to thread_. A link's key has its peer and is_outbound.
  std::map<NodeId, PeerAddress> addresses_;
  std::map<std::pair<NodeId, bool>, std::shared_ptr<Link>> links_;
  MonotonicTime next_log_time_;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<TreeNetwork> make_tree_network(std::shared_ptr<TlsCredentials> credentials,
                                               Executor& protocol_executor) {
  return std::make_unique<TlsTreeNetwork>(std::move(credentials), protocol_executor);
}

}  // namespace quorate
