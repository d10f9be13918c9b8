#pragma once

// inet, cidr, macaddr and macaddr8. Their values are strings whose byte order is the type's order;
// see docs/formats/values.md.

#include <string>

#include "sql/types/integer.h"
#include "sql/types/value_formats.h"

namespace quorate::sql {

struct NetworkAddress {
  bool is_ipv6 = false;
  // An IPv4 address is in the low 32 bits.
  UnsignedInt128 bits = 0;
  int prefix_length = 0;

  [[nodiscard]] static NetworkAddress from_value(const Value& value);
  [[nodiscard]] Value to_value() const;

  [[nodiscard]] int get_bit_count() const { return is_ipv6 ? 128 : 32; }
  // The bits of an address that follow its first `length`.
  [[nodiscard]] UnsignedInt128 get_host_mask(int length) const {
    return length == get_bit_count() ? 0 : ~UnsignedInt128{0} >> (128 - get_bit_count() + length);
  }
  // The network with the first `length` bits of this address.
  [[nodiscard]] NetworkAddress get_network(int length) const {
    return {is_ipv6, bits & ~get_host_mask(length), length};
  }
  [[nodiscard]] NetworkAddress get_network() const { return get_network(prefix_length); }

  [[nodiscard]] std::string format_host() const;
  [[nodiscard]] std::string format_with_length() const;
  // Omits the octets or groups that follow the prefix, as in "10.1/16".
  [[nodiscard]] std::string format_prefix() const;
};

[[nodiscard]] Value convert_to_macaddr8(const Value& address);
// Throws 22003.
[[nodiscard]] Value convert_to_macaddr(const Value& address);

namespace text_formats {
extern const TextFormat network_address, hardware_address;
}  // namespace text_formats

namespace binary_formats {
extern const BinaryFormat network_address, hardware_address;
}  // namespace binary_formats

}  // namespace quorate::sql
