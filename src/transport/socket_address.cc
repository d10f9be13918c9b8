#include "transport/socket_address.h"

#include <charconv>
#include <cstring>

#include <fmt/format.h>

namespace quorate {

absl::StatusOr<HostAndPort> parse_host_and_port(std::string_view address) {
  const std::size_t colon_index = address.rfind(':');
  if (colon_index != std::string_view::npos) {
    std::string_view host = address.substr(0, colon_index);
    if (host.starts_with('[') && host.ends_with(']')) {
      host = host.substr(1, host.size() - 2);
    }
    std::uint16_t port = 0;
    const char* end = address.data() + address.size();
    const auto result = std::from_chars(address.data() + colon_index + 1, end, port);
    if (!host.empty() && result.ec == std::errc{} && result.ptr == end && port != 0) {
      return HostAndPort{std::string(host), port};
    }
  }
  return absl::InvalidArgumentError(
      fmt::format("address \"{}\" is not HOST:PORT with a port from 1 to 65535", address));
}

SocketAddress::SocketAddress(const sockaddr* address, std::size_t address_byte_count)
    : byte_count(static_cast<socklen_t>(address_byte_count)) {
  std::memcpy(&storage, address, address_byte_count);
}

bool operator==(const SocketAddress& left, const SocketAddress& right) {
  return left.byte_count == right.byte_count &&
         std::memcmp(&left.storage, &right.storage, left.byte_count) == 0;
}

}  // namespace quorate
