#include "runtime/tcp_sockets.h"

#include <cerrno>
#include <set>

namespace quorate {

using boost::asio::ip::tcp;

std::vector<tcp::acceptor> bind_acceptors(boost::asio::io_context& io_context,
                                          const std::string& host, std::uint16_t port) {
  const auto entries =
      tcp::resolver(io_context).resolve(host, std::to_string(port), tcp::resolver::passive);
  const std::set<tcp::endpoint> endpoints(entries.begin(), entries.end());
  std::vector<tcp::acceptor> acceptors;
  for (const tcp::endpoint& endpoint : endpoints) {
    try {
      tcp::acceptor acceptor(io_context, endpoint.protocol());
      acceptor.set_option(tcp::acceptor::reuse_address(true));
      acceptor.bind(endpoint);
      acceptors.push_back(std::move(acceptor));
    } catch (const boost::system::system_error& error) {
      // A name may have addresses of other hosts, or of a family that is disabled here.
      const bool is_foreign =
          error.code().value() == EADDRNOTAVAIL || error.code().value() == EAFNOSUPPORT;
      if (!is_foreign || (acceptors.empty() && endpoint == *endpoints.rbegin())) {
        throw;
      }
    }
  }
  return acceptors;
}

}  // namespace quorate
