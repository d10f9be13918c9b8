// The operators and functions of inet, cidr, macaddr and macaddr8.

#include <functional>

#include "sql/functions/builtins.h"
#include "sql/types/network_address.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;

NetworkAddress get_address(const Call& call, std::size_t index = 0) {
  return NetworkAddress::from_value(call[index]);
}

// Throws 22023 if the families of the two arguments differ.
std::pair<NetworkAddress, NetworkAddress> get_addresses_of_one_family(const Call& call) {
  const std::pair addresses(get_address(call, 0), get_address(call, 1));
  if (addresses.first.is_ipv6 != addresses.second.is_ipv6) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "cannot combine an IPv4 address with an IPv6 address");
  }
  return addresses;
}

bool have_same_prefix(const NetworkAddress& left, const NetworkAddress& right, int length) {
  return left.is_ipv6 == right.is_ipv6 &&
         left.get_network(length).bits == right.get_network(length).bits;
}

bool do_networks_overlap(const NetworkAddress& left, const NetworkAddress& right) {
  return have_same_prefix(left, right, std::min(left.prefix_length, right.prefix_length));
}

template <typename LengthTest>
Value test_containment(const Call& call) {
  const NetworkAddress left = get_address(call, 0);
  const NetworkAddress right = get_address(call, 1);
  return Value::from_bool(LengthTest()(left.prefix_length, right.prefix_length) &&
                          do_networks_overlap(left, right));
}

Value replace_bits(NetworkAddress address, UnsignedInt128 bits) {
  address.bits = bits & address.get_host_mask(0);
  return address.to_value();
}

template <typename Operation>
Value combine_addresses(const Call& call) {
  auto [left, right] = get_addresses_of_one_family(call);
  left.prefix_length = std::max(left.prefix_length, right.prefix_length);
  return replace_bits(left, Operation()(left.bits, right.bits));
}

[[noreturn]] void throw_result_out_of_range() {
  throw_sql_error(SqlState::numeric_value_out_of_range, "result is out of range");
}

Value add_offset(const NetworkAddress& address, Int128 offset) {
  UnsignedInt128 sum = 0;
  if (__builtin_add_overflow(address.bits, offset, &sum) || sum > address.get_host_mask(0)) {
    throw_result_out_of_range();
  }
  return replace_bits(address, sum);
}

Value subtract_addresses(const Call& call) {
  const auto [left, right] = get_addresses_of_one_family(call);
  // As in PostgreSQL, the difference of IPv6 addresses is modulo 2^128.
  const auto difference = static_cast<Int128>(left.bits - right.bits);
  if (difference != static_cast<std::int64_t>(difference)) {
    throw_result_out_of_range();
  }
  return Value::from_integer(static_cast<std::int64_t>(difference));
}

template <bool selects_host>
Value make_mask(const Call& call) {
  NetworkAddress address = get_address(call);
  const UnsignedInt128 host_mask = address.get_host_mask(address.prefix_length);
  address.prefix_length = address.get_bit_count();
  return replace_bits(address, selects_host ? host_mask : ~host_mask);
}

Value get_broadcast_address(const Call& call) {
  const NetworkAddress address = get_address(call);
  return replace_bits(address, address.bits | address.get_host_mask(address.prefix_length));
}

Value set_prefix_length(const Call& call) {
  NetworkAddress address = get_address(call);
  const auto length = static_cast<int>(call.get_integer(1));
  if (length < -1 || length > address.get_bit_count()) {
    throw_sql_error(SqlState::invalid_parameter_value, "invalid mask length: {}", length);
  }
  address.prefix_length = length == -1 ? address.get_bit_count() : length;
  return (call.function.result_type.is(types::cidr) ? address.get_network() : address).to_value();
}

Value merge_networks(const Call& call) {
  const auto [left, right] = get_addresses_of_one_family(call);
  int length = std::min(left.prefix_length, right.prefix_length);
  while (!have_same_prefix(left, right, length)) {
    --length;
  }
  return left.get_network(length).to_value();
}

// With one argument, `Operation` gets it twice.
template <typename Operation>
Value combine_bytes(const Call& call) {
  std::string bytes(call.get_string(0));
  std::ranges::transform(bytes, call.arguments.back().get_string(), bytes.begin(), Operation());
  return Value::from_string(bytes);
}

struct InvertByte {
  char operator()(char byte, char /*same_byte*/) const { return static_cast<char>(~byte); }
};

Value keep_manufacturer(const Call& call) {
  std::string bytes(call.get_string(0).substr(0, 3));
  bytes.resize(call.get_string(0).size());
  return Value::from_string(bytes);
}

Value set_local_bit(const Call& call) {
  std::string bytes(call.get_string(0));
  bytes[0] |= 2;
  return Value::from_string(bytes);
}

void register_address_operators(FunctionRegistry& registry) {
  using types::boolean, types::inet, types::int8;
  registry.add_operator("<<", {inet, inet}, boolean, test_containment<std::greater<>>);
  registry.add_operator("<<=", {inet, inet}, boolean, test_containment<std::greater_equal<>>);
  registry.add_operator(">>", {inet, inet}, boolean, test_containment<std::less<>>);
  registry.add_operator(">>=", {inet, inet}, boolean, test_containment<std::less_equal<>>);
  registry.add_operator("&&", {inet, inet}, boolean, [](const Call& call) {
    return Value::from_bool(do_networks_overlap(get_address(call, 0), get_address(call, 1)));
  });
  registry.add_operator("~", {inet}, inet, [](const Call& call) {
    return replace_bits(get_address(call), ~get_address(call).bits);
  });
  registry.add_operator("&", {inet, inet}, inet, combine_addresses<std::bit_and<>>);
  registry.add_operator("|", {inet, inet}, inet, combine_addresses<std::bit_or<>>);
  registry.add_operator("+", {inet, int8}, inet, [](const Call& call) {
    return add_offset(get_address(call), call.get_integer(1));
  });
  registry.add_operator("+", {int8, inet}, inet, [](const Call& call) {
    return add_offset(get_address(call, 1), call.get_integer(0));
  });
  registry.add_operator("-", {inet, int8}, inet, [](const Call& call) {
    return add_offset(get_address(call), -Int128{call.get_integer(1)});
  });
  registry.add_operator("-", {inet, inet}, int8, subtract_addresses);
}

void register_address_functions(FunctionRegistry& registry) {
  using types::cidr, types::inet, types::int4, types::text;
  registry.add_function("abbrev", {inet}, text, [](const Call& call) {
    return Value::from_string(format_argument(call, 0));
  });
  registry.add_function("abbrev", {cidr}, text, [](const Call& call) {
    return Value::from_string(get_address(call).format_prefix());
  });
  registry.add_function("host", {inet}, text, [](const Call& call) {
    return Value::from_string(get_address(call).format_host());
  });
  registry.add_function("family", {inet}, int4, [](const Call& call) {
    return Value::from_integer(get_address(call).is_ipv6 ? 6 : 4);
  });
  registry.add_function("masklen", {inet}, int4, [](const Call& call) {
    return Value::from_integer(get_address(call).prefix_length);
  });
  registry.add_function("network", {inet}, cidr, [](const Call& call) {
    return get_address(call).get_network().to_value();
  });
  registry.add_function("inet_same_family", {inet, inet}, types::boolean, [](const Call& call) {
    return Value::from_bool(get_address(call, 0).is_ipv6 == get_address(call, 1).is_ipv6);
  });
  registry.add_function("broadcast", {inet}, inet, get_broadcast_address);
  registry.add_function("netmask", {inet}, inet, make_mask<false>);
  registry.add_function("hostmask", {inet}, inet, make_mask<true>);
  registry.add_function("set_masklen", {inet, int4}, inet, set_prefix_length);
  registry.add_function("set_masklen", {cidr, int4}, cidr, set_prefix_length);
  registry.add_function("inet_merge", {inet, inet}, cidr, merge_networks);
}

}  // namespace

void register_network_functions(FunctionRegistry& registry) {
  add_comparison_operators(registry, types::inet);
  add_extremum_aggregates(registry, types::inet);
  register_address_operators(registry);
  register_address_functions(registry);
  for (const Type type : {types::macaddr, types::macaddr8}) {
    add_comparison_operators(registry, type);
    registry.add_operator("~", {type}, type, combine_bytes<InvertByte>);
    registry.add_operator("&", {type, type}, type, combine_bytes<std::bit_and<char>>);
    registry.add_operator("|", {type, type}, type, combine_bytes<std::bit_or<char>>);
    registry.add_function("trunc", {type}, type, keep_manufacturer);
  }
  registry.add_function("macaddr8_set7bit", {types::macaddr8}, types::macaddr8, set_local_bit);
}

}  // namespace quorate::sql
