#include "transport/peer_network.h"

#include <algorithm>
#include <fstream>
#include <future>
#include <list>
#include <mutex>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/use_future.hpp>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/codec.h"
#include "runtime/worker_thread.h"
#include "test_environment.h"
#include "transport/tls_connection.h"

namespace quorate {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Duration call_timeout = 60s;
constexpr std::uint16_t peer_port = 16401;

// Every node gets a loopback address of its own, so that tests can run in parallel.
PeerAddress make_peer_address(const std::string& name, const std::string& site) {
  std::random_device random_device;
  return {make_node_id(name), name, site,
          fmt::format("127.{}.{}.{}:{}", 1 + random_device() % 250, random_device() % 256,
                      1 + random_device() % 250, peer_port)};
}

asio::ip::address get_host(const PeerAddress& peer) {
  return asio::ip::make_address(peer.address.substr(0, peer.address.find(':')));
}

std::string get_message(const absl::Status& status) {
  return std::string(status.message());
}

class TestNode {
 public:
  TestNode(const std::filesystem::path& credentials_directory, const std::string& cluster_name,
           const PeerAddress& address, std::optional<std::vector<PeerAddress>> peers)
      : network_(PeerNetwork::start(
                     {.cluster_name = cluster_name,
                      .local_node = address,
                      .credentials = TlsCredentials::load(get_node_credential_files(
                                                              credentials_directory, address.name))
                                         .value(),
                      .admin_handler =
                          [this](const std::string& request, const AdminConnectionToken&,
                                 AdminResponder responder) {
                            handle_admin_request(request, std::move(responder));
                          }},
                     thread_)
                     .value()) {
    run_task([&] {
      network_->set_receiver([this](NodeId sender, const SharedBytes& message) {
        const std::lock_guard lock(mutex_);
        messages_.emplace_back(sender, message.get_view());
      });
      if (peers) {
        network_->set_peers(*std::move(peers));
      }
    });
  }
  ~TestNode() { thread_.stop(); }

  void send_message(NodeId destination, Channel channel, std::string message) {
    run_task([&] { network_->send({&destination, 1}, channel, SharedBytes(std::move(message))); });
  }
  void set_cluster_version(ClusterVersion version) {
    run_task([&] { network_->set_cluster_version(version); });
  }
  void set_peers(std::vector<PeerAddress> peers) {
    run_task([&] { network_->set_peers(std::move(peers)); });
  }
  std::vector<std::pair<NodeId, std::string>> wait_for_messages(std::size_t message_count) {
    EXPECT_TRUE(wait_until([&] {
      const std::lock_guard lock(mutex_);
      return messages_.size() >= message_count;
    }));
    const std::lock_guard lock(mutex_);
    return std::exchange(messages_, {});
  }
  LinkStatistics get_link(const PeerAddress& peer) {
    const std::vector<LinkStatistics> links = network_->get_link_statistics();
    return *std::ranges::find(links, peer.id, &LinkStatistics::peer);
  }
  bool wait_until_connected(const PeerAddress& peer) {
    return wait_until([&] { return get_link(peer).is_connected; });
  }
  bool take_removal_notice() {
    bool has_notice = false;
    run_task([&] { has_notice = network_->take_removal_notice(); });
    return has_notice;
  }
  bool wait_for_error(const PeerAddress& peer, const std::string& expected_error) {
    return wait_until([&] { return get_link(peer).last_error == expected_error; });
  }

 private:
  void run_task(auto task) {
    std::packaged_task<void()> packaged_task(task);
    std::future<void> completion = packaged_task.get_future();
    thread_.post(std::move(packaged_task));
    completion.get();
  }

  void handle_admin_request(const std::string& request, AdminResponder responder) {
    if (request == "fail") {
      responder(absl::NotFoundError("no such backup"));
    } else if (request == "hold") {
      held_responders_.push_back(std::move(responder));
    } else if (request != "discard") {
      responder("reply to " + request);
    }
  }

  WorkerThread thread_{"test-protocol"};
  std::mutex mutex_;
  std::vector<std::pair<NodeId, std::string>> messages_;
  std::vector<AdminResponder> held_responders_;
  std::unique_ptr<PeerNetwork> network_;
};

class PeerNetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(create_certificates(get_directory(), "tevrano", {{"a"}, {"b"}, {"c"}}).ok());
  }

  const std::filesystem::path& get_directory() { return directory_.get_path(); }
  std::unique_ptr<TestNode> start_node(const PeerAddress& address, std::vector<PeerAddress> peers) {
    return std::make_unique<TestNode>(get_directory(), "tevrano", address, std::move(peers));
  }
  absl::StatusOr<std::unique_ptr<AdminClient>> connect_admin(const CredentialFiles& files,
                                                             std::string_view node_name) {
    return AdminClient::connect(*TlsCredentials::load(files).value(), node_name, a_.address,
                                call_timeout);
  }
  std::unique_ptr<AdminClient> connect_admin() {
    return connect_admin(get_admin_credential_files(get_directory()), "a").value();
  }

  TemporaryDirectory directory_;
  PeerAddress a_ = make_peer_address("a", "east");
  PeerAddress b_ = make_peer_address("b", "central");
  PeerAddress c_ = make_peer_address("c", "west");
};

TEST_F(PeerNetworkTest, DeliversMessagesOfEverySizeInOrder) {
  const auto a = start_node(a_, {a_, b_});
  const auto b = start_node(b_, {a_, b_});
  ASSERT_TRUE(a->wait_until_connected(b_));
  for (const Channel channel : {Channel::stream, Channel::transfer}) {
    std::vector<std::pair<NodeId, std::string>> expected;
    for (const std::size_t byte_count : {0, 1, 1297, 1298, 52'000, 20 << 20, 5, 100'000}) {
      expected.emplace_back(a_.id, generate_bytes(byte_count, byte_count));
      a->send_message(b_.id, channel, expected.back().second);
    }
    EXPECT_TRUE(b->wait_for_messages(expected.size()) == expected);
  }
  const std::string control_message = generate_bytes(max_control_message_byte_count, 1);
  a->send_message(b_.id, Channel::control, control_message);
  EXPECT_EQ(b->wait_for_messages(1).at(0).second, control_message);
  EXPECT_TRUE(wait_until([&] {
    return a->get_link(b_).round_trip_time && a->get_link(b_).sent_byte_count > (40 << 20);
  }));
}

TEST_F(PeerNetworkTest, TransfersWithinASiteUseStreamsInOrderAlsoAfterARestart) {
  b_.site = a_.site;
  const auto a = start_node(a_, {b_});
  for (int boot_index = 0; boot_index < 2; ++boot_index) {
    const auto b = start_node(b_, {a_});
    // Until then, the connection that `a` reports may be the one to the previous process.
    ASSERT_TRUE(b->wait_until_connected(a_));
    ASSERT_TRUE(a->wait_until_connected(b_));
    const std::uint64_t initial_byte_count = a->get_link(b_).streamed_byte_count;
    ASSERT_TRUE(wait_until([&] {
      a->send_message(b_.id, Channel::transfer, std::string(100'000, 'x'));
      b->wait_for_messages(1);
      return a->get_link(b_).streamed_byte_count > initial_byte_count;
    }));
    std::vector<std::pair<NodeId, std::string>> expected;
    for (const std::size_t byte_count : {20 << 20, 0, 1, 52'000, 5, 100'000, 7, 1 << 20, 9}) {
      expected.emplace_back(a_.id, generate_bytes(byte_count, byte_count));
      a->send_message(b_.id, Channel::transfer, expected.back().second);
    }
    EXPECT_TRUE(b->wait_for_messages(expected.size()) == expected);
    EXPECT_TRUE(wait_until(
        [&] { return a->get_link(b_).streamed_byte_count > initial_byte_count + (20 << 20); }));
    b->set_peers({});
    ASSERT_TRUE(wait_until([&] { return !a->get_link(b_).is_connected; }));
  }
}

TEST_F(PeerNetworkTest, ReconnectsToARestartedPeer) {
  const auto a = start_node(a_, {b_});
  for (int boot_index = 0; boot_index < 3; ++boot_index) {
    const auto b = start_node(b_, {a_});
    ASSERT_TRUE(b->wait_until_connected(a_));
    b->send_message(a_.id, Channel::stream, "request");
    EXPECT_EQ(a->wait_for_messages(1).at(0).second, "request");
    const std::string response = fmt::format("response {}", boot_index);
    a->send_message(b_.id, Channel::stream, response);
    // A response that the previous boot did not acknowledge may arrive first.
    EXPECT_TRUE(wait_until([&] {
      const auto messages = b->wait_for_messages(0);
      return !messages.empty() && messages.back().second == response;
    }));
  }
}

TEST_F(PeerNetworkTest, StreamMessagesCrossSitesCompressed) {
  // A link drops its queue if a busy host stops a node for PeerSession::unreachable_timeout.
  constexpr int max_attempt_count = 3;
  for (int attempt_count = 1;; ++attempt_count) {
    const auto a = start_node(a_, {b_});
    const auto b = start_node(b_, {a_});
    ASSERT_TRUE(a->wait_until_connected(b_));
    const auto has_dropped_message = [&] { return a->get_link(b_).dropped_message_count > 0; };
    // Lower values are the transport's own tags.
    char fill_character = 16;
    const auto deliver_burst = [&](std::size_t message_count, std::size_t byte_count) {
      std::vector<std::pair<NodeId, std::string>> expected;
      while (expected.size() < message_count) {
        expected.emplace_back(a_.id, std::string(byte_count, ++fill_character));
        a->send_message(b_.id, Channel::stream, expected.back().second);
      }
      std::vector<std::pair<NodeId, std::string>> received;
      return wait_until([&] {
               std::ranges::move(b->wait_for_messages(0), std::back_inserter(received));
               return received.size() >= message_count || has_dropped_message();
             }) &&
             received == expected;
    };
    bool is_delivered = deliver_burst(50, 8 << 10);
    // One at a time, because compressing all at once could itself outlast that timeout.
    for (int index = 0; is_delivered && index < 50; ++index) {
      is_delivered = deliver_burst(1, 1 << 20);
    }
    if (is_delivered) {
      EXPECT_LT(a->get_link(b_).sent_byte_count, 10U << 20U);
      return;
    }
    ASSERT_TRUE(has_dropped_message());
    ASSERT_LT(attempt_count, max_attempt_count);
  }
}

TEST_F(PeerNetworkTest, RelaysToAPeerThatCannotBeDialed) {
  PeerAddress unreachable_b = b_;
  unreachable_b.address = make_peer_address("b", "central").address;
  const auto a = start_node(a_, {unreachable_b, c_});
  const auto b = start_node(b_, {a_, c_});
  const auto c = start_node(c_, {a_, b_});
  ASSERT_TRUE(wait_until([&] { return a->get_link(b_).relay_name == "c"; }));
  a->send_message(b_.id, Channel::stream, "relayed");
  EXPECT_EQ(b->wait_for_messages(1).at(0), std::pair(a_.id, std::string("relayed")));

  a->set_peers({b_, c_});
  EXPECT_TRUE(wait_until([&] {
    const LinkStatistics link = a->get_link(b_);
    return link.is_connected && link.relay_name.empty();
  }));
}

TEST_F(PeerNetworkTest, RefusesANodeUntilItIsInTheConfiguration) {
  const auto a = start_node(a_, {b_});
  const auto b = start_node(b_, {c_});
  EXPECT_TRUE(a->wait_for_error(b_, R"(node "a" is not in the configuration of node "b")"));
  b->set_peers({a_});
  EXPECT_TRUE(a->wait_until_connected(b_));
  b->set_peers({});
  EXPECT_TRUE(wait_until([&] { return !a->get_link(b_).is_connected; }));
}

TEST_F(PeerNetworkTest, RefusalIsARemovalNoticeOnlyAfterAnAcceptance) {
  const auto a = start_node(a_, {b_});
  const auto b = start_node(b_, {c_});
  EXPECT_TRUE(a->wait_for_error(b_, R"(node "a" is not in the configuration of node "b")"));
  EXPECT_FALSE(a->take_removal_notice());
  b->set_peers({a_});
  EXPECT_TRUE(a->wait_until_connected(b_));
  b->set_peers({});
  EXPECT_TRUE(wait_until([&] { return a->take_removal_notice(); }));
}

TEST_F(PeerNetworkTest, NodeWithoutAPeerListSaysThatItIsStarting) {
  const auto a = start_node(a_, {b_});
  TestNode b(get_directory(), "tevrano", b_, std::nullopt);
  EXPECT_TRUE(a->wait_for_error(b_, R"(node "b" is starting)"));
  b.set_peers({a_});
  EXPECT_TRUE(a->wait_until_connected(b_));
}

TEST_F(PeerNetworkTest, RefusesAnotherClusterAndNamesBoth) {
  const TemporaryDirectory other_directory;
  ASSERT_TRUE(create_certificates(other_directory.get_path(), "staging", {{"b"}}).ok());
  const auto a = start_node(a_, {b_});
  TestNode b(other_directory.get_path(), "staging", b_, std::vector{a_});
  EXPECT_TRUE(a->wait_for_error(
      b_, R"(the remote certificate has cluster_name "staging", expected "tevrano")"));
  EXPECT_FALSE(b.get_link(a_).is_connected);
}

TEST_F(PeerNetworkTest, RefusesAnotherAuthorityWithTheSameClusterName) {
  const TemporaryDirectory other_directory;
  ASSERT_TRUE(create_certificates(other_directory.get_path(), "tevrano", {}).ok());
  const auto a = start_node(a_, {});
  CredentialFiles files = get_admin_credential_files(other_directory.get_path());
  EXPECT_THAT(get_message(connect_admin(files, "a").status()), HasSubstr("is not trusted"));

  // This client trusts the node, so it is the node that refuses.
  const std::filesystem::path bundle = other_directory.get_path() / "bundle.crt";
  std::ofstream(bundle) << std::ifstream(files.authority_certificate).rdbuf()
                        << std::ifstream(get_directory() / "ca.crt").rdbuf();
  files.authority_certificate = bundle;
  EXPECT_EQ(connect_admin(files, "a").status().code(), absl::StatusCode::kUnavailable);
}

TEST_F(PeerNetworkTest, RefusesAnotherVersionAndNamesBoth) {
  const auto result = decode_hello(encode(Hello{.protocol_version = 99}, std::string("new field")));
  EXPECT_EQ(get_message(result.status()),
            fmt::format("peer protocol version 99 is incompatible with version {}",
                        peer_protocol_version));
}

TEST_F(PeerNetworkTest, EarlierReleaseIsRefusedOnceTheClusterVersionHasRisen) {
  const auto a = start_node(a_, {b_});
  a->set_cluster_version(ClusterVersion::v6);
  const auto credentials =
      TlsCredentials::load(get_node_credential_files(get_directory(), "b")).value();
  static constexpr unsigned char protocols[] = "\x09quorate/5";
  SSL_CTX_set_alpn_protos(credentials->get_peer_context().get(), protocols, sizeof(protocols) - 1);
  const auto select_protocol = [](SSL*, const unsigned char** selected, unsigned char* size,
                                  const unsigned char*, unsigned, void*) {
    *selected = protocols + 1;
    *size = protocols[0];
    return SSL_TLSEXT_ERR_OK;
  };
  SSL_CTX_set_alpn_select_cb(credentials->get_peer_context().get(), select_protocol, nullptr);
  WorkerThread thread("test-protocol");
  const auto b = PeerNetwork::start({"tevrano", b_, credentials}, thread).value();
  thread.post([&] { b->set_peers({a_}); });
  EXPECT_TRUE(a->wait_for_error(b_, describe_outdated_release("b")));
  EXPECT_TRUE(wait_until([&] {
    const std::vector<LinkStatistics> links = b->get_link_statistics();
    return !links.empty() && links[0].last_error == describe_outdated_release("b");
  }));
  thread.stop();
}

TEST_F(PeerNetworkTest, StartFailsOnAnotherNodesCertificateOrAnAddressInUse) {
  const auto a = start_node(a_, {});
  WorkerThread thread("test-protocol");
  const auto credentials =
      TlsCredentials::load(get_node_credential_files(get_directory(), "a")).value();
  EXPECT_THAT(get_message(PeerNetwork::start({"tevrano", b_, credentials}, thread).status()),
              HasSubstr(R"(identifies node "a" of cluster "tevrano", expected node "b")"));
  EXPECT_THAT(get_message(PeerNetwork::start({"tevrano", a_, credentials}, thread).status()),
              HasSubstr("cannot listen on peer_address " + a_.address));
}

TEST_F(PeerNetworkTest, ReplicaCertificateReachesOnlyTheTree) {
  const CredentialFiles files = get_node_credential_files(get_directory(), "b");
  std::filesystem::remove(files.certificate);
  std::filesystem::remove(files.private_key);
  ASSERT_TRUE(
      create_certificates(get_directory(), "tevrano", {{.name = "b", .is_replica = true}}).ok());
  WorkerThread thread("test-protocol");
  const auto load_credentials = [&](const std::string& name) {
    return TlsCredentials::load(get_node_credential_files(get_directory(), name)).value();
  };
  const auto voter = PeerNetwork::start({"tevrano", a_, load_credentials("a")}, thread).value();
  const auto replica = PeerNetwork::start({.cluster_name = "tevrano",
                                           .local_node = b_,
                                           .credentials = load_credentials("b"),
                                           .role = CertificateRole::replica},
                                          thread)
                           .value();
  std::atomic<int> mesh_message_count = 0;
  std::atomic<bool> has_reply = false;
  thread.post([&] {
    // Both ends take the replica for a voter.
    voter->set_peers({b_});
    voter->set_receiver([&](NodeId, const SharedBytes&) { ++mesh_message_count; });
    replica->set_peers({a_});
    replica->send({&a_.id, 1}, Channel::stream, SharedBytes(std::string("vote")));
  });
  EXPECT_TRUE(wait_until([&] {
    const std::vector<LinkStatistics> links = voter->get_link_statistics();
    return !links.empty() &&
           links[0].last_error == R"(the certificate identifies replica "b", expected node "b")";
  }));
  thread.post([&] {
    replica->set_peers({});
    voter->get_tree_network().set_receiver([&](NodeId sender, const SharedBytes& message) {
      voter->get_tree_network().send({&sender, 1}, Channel::stream, message);
    });
    replica->get_tree_network().set_receiver([&](NodeId sender, const SharedBytes& message) {
      has_reply = sender == a_.id && message.get_view() == "request";
    });
    replica->get_tree_network().set_peers({a_});
  });
  // A dial of the mesh that is still in progress may replace the tree's connection.
  EXPECT_TRUE(wait_until([&] {
    thread.post([&] {
      replica->get_tree_network().send({&a_.id, 1}, Channel::stream,
                                       SharedBytes(std::string("request")));
    });
    return has_reply.load();
  }));
  EXPECT_FALSE(voter->get_link_statistics().at(0).is_connected);
  thread.stop();
  EXPECT_EQ(mesh_message_count, 0);
}

TEST_F(PeerNetworkTest, AdminCallsReturnResponsesAndErrors) {
  const auto a = start_node(a_, {});
  const auto client = connect_admin();
  EXPECT_EQ(client->call("status", call_timeout).value(), "reply to status");
  EXPECT_EQ(client->call("fail", call_timeout).status(), absl::NotFoundError("no such backup"));
  EXPECT_EQ(get_message(client->call("discard", call_timeout).status()),
            "the node discarded the request");
  const std::string large_request = generate_bytes(5 << 20, 1);
  EXPECT_TRUE(client->call(large_request, call_timeout).value() == "reply to " + large_request);
  EXPECT_EQ(client->call(std::string(max_admin_message_byte_count + 1, 'x'), call_timeout)
                .status()
                .code(),
            absl::StatusCode::kResourceExhausted);
  EXPECT_EQ(client->call("hold", 50ms).status().code(), absl::StatusCode::kDeadlineExceeded);
  EXPECT_FALSE(client->call("status", call_timeout).ok());
}

TEST_F(PeerNetworkTest, AdminClientThatLeavesDuringACallReleasesItsConnection) {
  const auto a = start_node(a_, {});
  for (int index = 0; index < 100; ++index) {
    EXPECT_TRUE(absl::IsDeadlineExceeded(connect_admin()->call("hold", 5ms).status()));
  }
}

TEST_F(PeerNetworkTest, AdminClientChecksTheNodeName) {
  const auto a = start_node(a_, {});
  EXPECT_THAT(get_message(connect_admin(get_admin_credential_files(get_directory()), "b").status()),
              HasSubstr(R"(identifies node "a", expected node "b")"));
}

TEST_F(PeerNetworkTest, NodeCertificateCannotMakeAdminCalls) {
  const auto a = start_node(a_, {b_});
  const CredentialFiles files = get_node_credential_files(get_directory(), "b");
  EXPECT_EQ(connect_admin(files, "a").status().code(), absl::StatusCode::kPermissionDenied);

  asio::io_context io_context;
  const auto connection = std::make_shared<TlsConnection>(asio::ip::tcp::socket(io_context),
                                                          *TlsCredentials::load(files).value());
  const auto run_operation = [&](auto operation) {
    auto future = asio::co_spawn(io_context, std::move(operation), asio::use_future);
    io_context.restart();
    io_context.run();
    return future.get();
  };
  HostResolver resolver;
  run_operation(connection->connect("a", a_.address, Hello{.boot_id = BootId{1}}, &resolver));
  EXPECT_THROW(
      {
        run_operation(connection->write_frame("status"));
        run_operation(connection->read_frame(1024));
      },
      ConnectionError);
}

// A slow peer must not be sent handshakes faster than it completes them.
TEST_F(PeerNetworkTest, LimitsTheHandshakesInProgressWithOnePeer) {
  asio::io_context io_context;
  asio::ip::tcp::acceptor silent_peer(io_context, {get_host(b_), peer_port});
  const auto a = start_node(a_, {b_});
  std::list<asio::ip::tcp::socket> sockets;
  for (int index = 0; index < 12; ++index) {
    sockets.push_back(silent_peer.accept());
    if (a->get_link(b_).last_error == "timed out after 5000 ms") {
      return;
    }
  }
  ADD_FAILURE() << "12 handshakes began before the first one timed out";
}

TEST_F(PeerNetworkTest, IdleConnectionsAndInvalidDatagramsDoNotLockOutClients) {
  const auto a = start_node(a_, {b_});
  asio::io_context io_context;
  std::list<asio::ip::tcp::socket> idle_sockets;
  asio::ip::udp::socket udp_socket(io_context, asio::ip::udp::v4());
  for (std::size_t index = 0; index < 300; ++index) {
    idle_sockets.emplace_back(io_context).connect({get_host(a_), peer_port});
    udp_socket.send_to(asio::buffer(generate_bytes(index * 7, index)), {get_host(a_), peer_port});
  }
  EXPECT_TRUE(connect_admin()->call("status", call_timeout).ok());
  const auto b = start_node(b_, {a_});
  EXPECT_TRUE(b->wait_until_connected(a_));
  // The first was closed by the connection limit, and the last by the handshake timeout.
  for (asio::ip::tcp::socket* socket : {&idle_sockets.front(), &idle_sockets.back()}) {
    char byte = 0;
    boost::system::error_code error;
    socket->read_some(asio::buffer(&byte, 1), error);
    EXPECT_EQ(error, asio::error::eof);
  }
}

}  // namespace
}  // namespace quorate
