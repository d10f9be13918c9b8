#pragma once

// The alternative to PeerNetwork that transport_benchmark compares it with: messages are striped
// over TLS connections, in one or more copies. It neither reconnects nor relays.

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <thread>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "common/codec.h"
#include "runtime/thread_name.h"
#include "transport/delivery_queue.h"
#include "transport/socket_address.h"
#include "transport/tls_connection.h"

namespace quorate {

struct StripingOptions {
  std::size_t connection_count = 1;  // Per peer and channel.
  std::size_t copy_count = 1;
};

class TcpNetwork final : public Network {
 public:
  TcpNetwork(const PeerAddress& local_node, std::shared_ptr<TlsCredentials> credentials,
             StripingOptions options, Executor& executor)
      : local_node_(local_node),
        credentials_(std::move(credentials)),
        options_(options),
        deliveries_(std::make_shared<DeliveryQueue>(executor)) {
    const HostAndPort address = parse_host_and_port(local_node.address).value();
    acceptor_ =
        Tcp::acceptor(io_context_, {boost::asio::ip::make_address(address.host), address.port});
    boost::asio::co_spawn(io_context_, accept_connections(), boost::asio::detached);
    thread_ = std::thread([this] {
      set_thread_name("peer-tcp");
      io_context_.run();
    });
  }
  ~TcpNetwork() override {
    io_context_.stop();
    thread_.join();
  }

  void send(std::span<const NodeId> destinations, Channel channel, SharedBytes message) override {
    boost::asio::post(io_context_, [this, channel, message = std::move(message),
                                    peers = std::vector(destinations.begin(), destinations.end())] {
      for (const NodeId peer : peers) {
        if (const auto position = outbound_.find({peer, channel}); position != outbound_.end()) {
          enqueue_copies(position->second, channel, message);
        }
      }
    });
  }
  void set_peers(std::vector<PeerAddress> peers) override {
    boost::asio::post(io_context_, [this, peers = std::move(peers)] {
      for (const PeerAddress& peer : peers) {
        if (peer.id != local_node_.id) {
          open_stripes(peer, Channel::control);
          open_stripes(peer, Channel::stream);
        }
      }
    });
  }
  void set_receiver(Receiver receiver) override { deliveries_->set_receiver(std::move(receiver)); }
  [[nodiscard]] std::size_t get_queued_byte_count(NodeId, Channel) const override { return 0; }

 private:
  using Tcp = boost::asio::ip::tcp;
  using Timer = boost::asio::steady_timer;
  using Awaitable = boost::asio::awaitable<void>;

  struct Stripe {
    Timer wake_timer;
    std::string pending_bytes;
    bool is_writing = false;
  };
  struct Outbound {
    std::deque<Stripe> stripes;
    std::uint64_t next_message_number = 0;
    std::size_t next_stripe_index = 0;
  };
  struct Inbound {
    std::uint64_t next_message_number = 0;
    std::map<std::uint64_t, SharedBytes> early_messages;
  };

  void open_stripes(const PeerAddress& peer, Channel channel) {
    for (std::size_t index = 0; index < options_.connection_count; ++index) {
      Stripe& stripe = outbound_[{peer.id, channel}].stripes.emplace_back(
          Stripe{Timer(io_context_, Timer::time_point::max())});
      boost::asio::co_spawn(io_context_, write_frames(peer, stripe), boost::asio::detached);
    }
  }

  // Skips connections that are blocked in a write, unless all are.
  void enqueue_copies(Outbound& outbound, Channel channel, const SharedBytes& message) const {
    for (std::size_t copy_index = 0; copy_index < options_.copy_count; ++copy_index) {
      Stripe* stripe = nullptr;
      for (std::size_t attempt = 0;
           attempt < outbound.stripes.size() && (stripe == nullptr || stripe->is_writing);
           ++attempt) {
        stripe = &outbound.stripes[outbound.next_stripe_index++ % outbound.stripes.size()];
      }
      Encoder(stripe->pending_bytes)(channel, outbound.next_message_number, message);
      stripe->wake_timer.cancel();
    }
    ++outbound.next_message_number;
  }

  Awaitable write_frames(PeerAddress peer, Stripe& stripe) {
    const auto connection =
        std::make_shared<TlsConnection>(Tcp::socket(io_context_), *credentials_);
    co_await connection->connect(peer.name, peer.address, BootId{1});
    while (true) {
      boost::system::error_code cancellation;
      if (stripe.pending_bytes.empty()) {
        co_await stripe.wake_timer.async_wait(
            boost::asio::redirect_error(boost::asio::use_awaitable, cancellation));
      }
      const std::string frame = std::exchange(stripe.pending_bytes, {});
      stripe.is_writing = true;
      co_await connection->write_frame(frame);
      stripe.is_writing = false;
    }
  }

  Awaitable accept_connections() {
    while (true) {
      Tcp::socket socket = co_await acceptor_.async_accept(boost::asio::use_awaitable);
      boost::asio::co_spawn(
          io_context_,
          read_frames(std::make_shared<TlsConnection>(std::move(socket), *credentials_)),
          boost::asio::detached);
    }
  }

  Awaitable read_frames(std::shared_ptr<TlsConnection> connection) {
    const NodeId sender = make_node_id((co_await connection->accept()).name);
    co_await connection->read_frame(max_hello_byte_count);
    const std::string reply = encode_result(encode(Hello{}));
    co_await connection->write_frame(reply);
    while (true) {
      const SharedBytes frame(co_await connection->read_frame(UINT32_MAX));
      for (Decoder decoder(frame); !decoder.is_at_end();) {
        Channel channel{};
        std::uint64_t message_number = 0;
        SharedBytes message;
        decoder(channel, message_number, message);
        handle_message(sender, channel, message_number, std::move(message));
      }
      deliveries_->flush();
    }
  }

  void handle_message(NodeId sender, Channel channel, std::uint64_t number, SharedBytes message) {
    Inbound& inbound = inbound_[{sender, channel}];
    if (number < inbound.next_message_number) {
      return;
    }
    // Control messages are cumulative, so the newest one makes the missing ones unnecessary.
    if (channel == Channel::control) {
      inbound.next_message_number = number;
    }
    inbound.early_messages.emplace(number, std::move(message));
    while (auto entry = inbound.early_messages.extract(inbound.next_message_number)) {
      ++inbound.next_message_number;
      deliveries_->push_message(sender, channel, std::move(entry.mapped()));
    }
  }

  PeerAddress local_node_;
  std::shared_ptr<TlsCredentials> credentials_;
  StripingOptions options_;
  std::shared_ptr<DeliveryQueue> deliveries_;
  boost::asio::io_context io_context_{1};
  Tcp::acceptor acceptor_{io_context_};
  std::map<std::pair<NodeId, Channel>, Outbound> outbound_;
  std::map<std::pair<NodeId, Channel>, Inbound> inbound_;
  std::thread thread_;
};

}  // namespace quorate
