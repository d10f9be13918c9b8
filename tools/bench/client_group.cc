#include "bench/client_group.h"

#include <set>
#include <thread>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "common/codec.h"

namespace quorate::bench {
namespace {

using namespace std::chrono_literals;
namespace asio = boost::asio;
using asio::ip::tcp;

constexpr int protocol_version = 4;
constexpr Duration connect_timeout = 60s;
constexpr Duration connect_interval = 100ms;
// Longer than the network's delay, so that every client learns the start time before it passes.
constexpr Duration start_delay = 200ms;
constexpr std::uint64_t max_message_size = std::uint64_t{16} << 30U;

void send_message(tcp::socket& socket, const std::string& message) {
  const std::uint64_t size = message.size();
  asio::write(socket, asio::buffer(&size, sizeof(size)));
  asio::write(socket, asio::buffer(message));
}

template <typename Message>
Message receive_message(tcp::socket& socket) {
  std::uint64_t size = 0;
  std::string bytes;
  try {
    asio::read(socket, asio::buffer(&size, sizeof(size)));
    asio::read(socket, asio::dynamic_buffer(bytes, max_message_size), asio::transfer_exactly(size));
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("another client failed: {}", error.code().message()));
  }
  return decode<Message>(bytes);
}

// The options on which the merged report and the data check depend.
std::string describe_shared_options(const Options& options) {
  std::string text = fmt::format(
      "version={} clients={} workload={} rate={} closed_loop={} connections={} warmup={} "
      "duration={} parcels={} retention={} retention_mode={} mixed={} parcel_exponent={} nodes=",
      protocol_version, options.client_count, fmt::underlying(options.workload),
      options.writes_per_second, options.is_closed_loop, options.connection_count,
      options.warmup / 1s, options.duration / 1s, options.parcel_count, options.retention / 1s,
      fmt::underlying(options.retention_mode), options.is_mixed, options.parcel_exponent);
  for (const Endpoint& endpoint : options.endpoints) {
    text += endpoint.name + ",";
  }
  return text;
}

struct Greeting {
  std::string shared_options;
  std::vector<std::size_t> home_node_indexes;

  void serialize(auto& archive) { archive(shared_options, home_node_indexes); }
};

struct Assignment {
  std::size_t client_index = 0;
  std::uint64_t seed = 0;

  void serialize(auto& archive) { archive(client_index, seed); }
};

void connect_with_retries(tcp::socket& socket, const tcp::resolver::results_type& addresses) {
  const MonotonicTime deadline = SystemClock().get_monotonic_time() + connect_timeout;
  boost::system::error_code error;
  for (asio::connect(socket, addresses, error); error; asio::connect(socket, addresses, error)) {
    if (SystemClock().get_monotonic_time() > deadline) {
      throw std::runtime_error(fmt::format("cannot connect to --coordinator: {}", error.message()));
    }
    std::this_thread::sleep_for(connect_interval);
  }
}

}  // namespace

struct ClientGroup::Channels {
  asio::io_context context;
  // On the coordinator, one per other client; on those, one to the coordinator.
  std::vector<tcp::socket> sockets;
};

ClientGroup::ClientGroup(Options& options)
    : options_(options), channels_(std::make_unique<Channels>()) {
  if (options.client_count == 1) {
    return;
  }
  auto& [context, sockets] = *channels_;
  const Endpoint coordinator = parse_endpoint(options.coordinator_address);
  const auto addresses =
      tcp::resolver(context).resolve(coordinator.host, std::to_string(coordinator.port));
  const std::string shared_options = describe_shared_options(options);
  const std::vector<std::size_t> home_node_indexes = options.list_home_node_indexes();
  if (!options.is_coordinator) {
    tcp::socket& socket = sockets.emplace_back(context);
    connect_with_retries(socket, addresses);
    socket.set_option(tcp::no_delay(true));
    send_message(socket, encode(Greeting{shared_options, home_node_indexes}));
    const auto assignment = receive_message<Assignment>(socket);
    options.client_index = assignment.client_index;
    options.seed = assignment.seed;
    return;
  }
  fmt::print(stderr, "Waiting for {} other clients\n", options.client_count - 1);
  tcp::acceptor acceptor(context, *addresses.begin());
  std::multiset<std::size_t> home_nodes(home_node_indexes.begin(), home_node_indexes.end());
  for (std::size_t index = 1; index < options.client_count; ++index) {
    tcp::socket& socket = sockets.emplace_back(acceptor.accept());
    socket.set_option(tcp::no_delay(true));
    const auto greeting = receive_message<Greeting>(socket);
    if (greeting.shared_options != shared_options) {
      throw std::runtime_error(fmt::format("another client has the options \"{}\", expected \"{}\"",
                                           greeting.shared_options, shared_options));
    }
    home_nodes.insert(greeting.home_node_indexes.begin(), greeting.home_node_indexes.end());
    send_message(socket, encode(Assignment{index, options.seed}));
  }
  for (std::size_t index = 0; index < options.count_active_nodes(); ++index) {
    if (home_nodes.count(index) != 1) {
      throw std::runtime_error(fmt::format("node {} is the --home-node of {} clients, expected 1",
                                           options.endpoints[index].name, home_nodes.count(index)));
    }
  }
}

ClientGroup::~ClientGroup() = default;

void ClientGroup::wait_for_clients() {
  std::vector<tcp::socket>& sockets = channels_->sockets;
  for (tcp::socket& socket : sockets) {
    if (options_.client_index != 0) {
      send_message(socket, encode(true));
    }
    receive_message<bool>(socket);
  }
  if (options_.client_index == 0) {
    for (tcp::socket& socket : sockets) {
      send_message(socket, encode(true));
    }
  }
}

WallTime ClientGroup::agree_on_start_time() {
  wait_for_clients();
  std::vector<tcp::socket>& sockets = channels_->sockets;
  if (options_.client_index != 0) {
    return receive_message<WallTime>(sockets.front());
  }
  const WallTime start_time = SystemClock().get_wall_time() + (sockets.empty() ? 0s : start_delay);
  for (tcp::socket& socket : sockets) {
    send_message(socket, encode(start_time));
  }
  return start_time;
}

void ClientGroup::gather_results(RunResult& run, Ledger& ledger) {
  for (tcp::socket& socket : channels_->sockets) {
    if (options_.client_index == 0) {
      run.merge_from(receive_message<RunResult>(socket));
      ledger.merge_record(receive_message<LedgerRecord>(socket));
    } else {
      send_message(socket, encode(run));
      send_message(socket, encode(ledger.take_record()));
    }
  }
}

}  // namespace quorate::bench
