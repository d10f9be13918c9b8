#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>
#include <sys/socket.h>

namespace quorate {

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

// Accepts "host:port" and "[IPv6 address]:port".
absl::StatusOr<HostAndPort> parse_host_and_port(std::string_view address);

// A resolved IPv4 or IPv6 address and port.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t byte_count = 0;

  SocketAddress() = default;
  SocketAddress(const sockaddr* address, std::size_t address_byte_count);

  friend bool operator==(const SocketAddress& left, const SocketAddress& right);
};

}  // namespace quorate
