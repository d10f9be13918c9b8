#include "transport/version_probe.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>

#include "transport/tls_connection.h"

namespace quorate {

std::vector<std::optional<ClusterVersion>> probe_cluster_versions(
    const TlsCredentials& credentials, std::span<const PeerAddress> peers, Duration timeout) {
  namespace asio = boost::asio;
  std::vector<std::optional<ClusterVersion>> versions(peers.size());
  HostResolver resolver;
  asio::io_context io_context;
  std::size_t pending_count = peers.size();
  for (std::size_t index = 0; index < peers.size(); ++index) {
    const auto connection =
        std::make_shared<TlsConnection>(asio::ip::tcp::socket(io_context), credentials);
    connection->set_timeout(timeout);
    asio::co_spawn(
        io_context,
        connection->authenticate_node(peers[index].name, peers[index].address, &resolver),
        [&, index, connection](const std::exception_ptr& error) {
          if (!error) {
            versions[index] = connection->get_common_cluster_version();
          }
          --pending_count;
        });
  }
  while (pending_count > 0) {
    io_context.run_one();
  }
  return versions;
}

}  // namespace quorate
