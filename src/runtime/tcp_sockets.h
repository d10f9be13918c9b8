#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace quorate {

// Returns an acceptor, bound but not yet listening, for each address of `host` that this machine
// has. Throws boost::system::system_error if it has none, or if `port` is in use on one of them.
std::vector<boost::asio::ip::tcp::acceptor> bind_acceptors(boost::asio::io_context& io_context,
                                                           const std::string& host,
                                                           std::uint16_t port);

}  // namespace quorate
