#include "sql/types/network_address.h"

#include <algorithm>
#include <array>
#include <charconv>

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include "sql/types/binary_fields.h"
#include "sql/types/binary_string.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using Context = EvaluationContext;

// PostgreSQL's codes in the binary format.
constexpr char ipv4_family = 2;
constexpr char ipv6_family = 3;
// Between the halves of a macaddr that is extended to eight bytes.
constexpr std::string_view extension_bytes = "\xFF\xFE";

std::size_t get_address_size(const NetworkAddress& address) {
  return static_cast<std::size_t>(address.get_bit_count() / 8);
}

std::string encode_bits(const NetworkAddress& address) {
  std::string bytes;
  for (int shift = address.get_bit_count() - 8; shift >= 0; shift -= 8) {
    bytes += static_cast<char>(address.bits >> shift);
  }
  return bytes;
}

UnsignedInt128 decode_bits(std::string_view bytes) {
  UnsignedInt128 bits = 0;
  for (const char byte : bytes) {
    bits = (bits << 8U) | static_cast<unsigned char>(byte);
  }
  return bits;
}

bool is_hex_digit(char character) {
  return absl::ascii_isxdigit(static_cast<unsigned char>(character));
}

std::optional<int> consume_number(std::string_view& input, int maximum) {
  const std::string_view digits = consume_while(input, is_digit);
  int number = 0;
  const bool is_valid = std::from_chars(digits.begin(), digits.end(), number).ec == std::errc();
  return is_valid && number <= maximum ? std::optional(number) : std::nullopt;
}

// The prefix length that a cidr without one has under classful addressing.
int infer_prefix_length(std::string_view octets) {
  const auto first = static_cast<unsigned char>(octets[0]);
  const int class_length = first >= 240   ? 32
                           : first >= 224 ? 8
                           : first >= 192 ? 24
                           : first >= 128 ? 16
                                          : 8;
  const int length = std::max(class_length, static_cast<int>(8 * octets.size()));
  return first == 224 && length == 8 ? 4 : length;
}

// Returns the leading octets that `text` gives, or none if it is malformed.
std::string parse_ipv4_octets(std::string_view text, bool is_cidr) {
  if (is_cidr && text.size() > 2 && convert_to_lower_case(text.substr(0, 2)) == "0x") {
    return std::ranges::all_of(text.substr(2), is_hex_digit)
               ? decode_hex(std::string(text.substr(2)).append(text.size() % 2, '0'))
               : "";
  }
  std::string octets;
  do {
    const std::optional<int> octet = consume_number(text, 255);
    if (!octet) {
      return "";
    }
    octets += static_cast<char>(*octet);
  } while (consume_character(text, '.') && (is_cidr || !text.empty()));
  return text.empty() ? octets : "";
}

std::optional<NetworkAddress> try_parse_address(std::string_view text, bool is_cidr) {
  const std::string host(consume_while(text, [](char character) { return character != '/'; }));
  NetworkAddress address{.is_ipv6 = host.find(':') != std::string::npos};
  std::optional<int> length;
  if (consume_character(text, '/')) {
    const bool has_leading_zero = text.size() > 1 && text[0] == '0';
    length = consume_number(text, address.get_bit_count());
    if (!length || !text.empty() || (address.is_ipv6 && has_leading_zero)) {
      return std::nullopt;
    }
  }
  address.prefix_length = length.value_or(address.get_bit_count());
  std::string bytes(sizeof(in6_addr), '\0');
  if (address.is_ipv6) {
    if (inet_pton(AF_INET6, host.c_str(), bytes.data()) != 1) {
      return std::nullopt;
    }
  } else {
    bytes = parse_ipv4_octets(host, is_cidr);
    if (bytes.empty() || bytes.size() > sizeof(in_addr) ||
        (!is_cidr && address.prefix_length / 8 > std::ssize(bytes))) {
      return std::nullopt;
    }
    if (is_cidr && !length) {
      address.prefix_length = infer_prefix_length(bytes);
    }
    bytes.resize(sizeof(in_addr));
  }
  address.bits = decode_bits(bytes);
  return address;
}

Value parse_address(std::string_view text, Type type, const Context&) {
  const bool is_cidr = get_descriptor(type).oid == types::cidr.oid;
  const std::optional<NetworkAddress> address = try_parse_address(text, is_cidr);
  if (!address) {
    throw_invalid_input(get_descriptor(type).name, text);
  }
  if (is_cidr && address->get_network().bits != address->bits) {
    throw SqlError(SqlState::invalid_text_representation,
                   fmt::format("invalid cidr value: \"{}\"", text))
        .with_detail("A bit after the prefix is set.");
  }
  return address->to_value();
}

void append_address(std::string& output, const Value& value, Type type, const Context&) {
  const NetworkAddress address = NetworkAddress::from_value(value);
  const bool omits_length = get_descriptor(type).oid == types::inet.oid &&
                            address.prefix_length == address.get_bit_count();
  output += omits_length ? address.format_host() : address.format_with_length();
}

Value read_address(std::string_view& input, Type type, const Context&) {
  const auto family = read_integer<std::uint8_t>(input);
  if (family != ipv4_family && family != ipv6_family) {
    throw_invalid_binary("unknown address family");
  }
  NetworkAddress address{.is_ipv6 = family == ipv6_family,
                         .prefix_length = read_integer<std::uint8_t>(input)};
  if (address.prefix_length > address.get_bit_count()) {
    throw_invalid_binary("the prefix is longer than the address");
  }
  // Whether the sender's type was cidr.
  read_integer<std::uint8_t>(input);
  if (read_integer<std::uint8_t>(input) != get_address_size(address)) {
    throw_invalid_binary("the size of the address does not match its family");
  }
  address.bits = decode_bits(read_bytes(input, get_address_size(address)));
  if (get_descriptor(type).oid == types::cidr.oid && address.get_network().bits != address.bits) {
    throw_invalid_binary("a bit after the prefix of a cidr is set");
  }
  return address.to_value();
}

void write_address(std::string& output, const Value& value, Type type, const Context&) {
  const NetworkAddress address = NetworkAddress::from_value(value);
  output += address.is_ipv6 ? ipv6_family : ipv4_family;
  write_integer<std::uint8_t>(output, address.prefix_length);
  write_integer<std::uint8_t>(output, get_descriptor(type).oid == types::cidr.oid);
  write_integer<std::uint8_t>(output, get_address_size(address));
  output += encode_bits(address);
}

// Splits `text` at one kind of separator. Returns no groups if it has any other character.
std::pair<std::vector<std::string_view>, char> split_hex_groups(std::string_view text) {
  constexpr std::size_t max_group_count = 9;
  std::vector<std::string_view> groups{consume_while(text, is_hex_digit)};
  const char separator = text.empty() ? ':' : text[0];
  while (groups.size() < max_group_count && consume_character(text, separator)) {
    groups.push_back(consume_while(text, is_hex_digit));
  }
  if (!text.empty() || (separator != ':' && separator != '-' && separator != '.')) {
    groups.clear();
  }
  return {groups, separator};
}

std::string parse_macaddr(std::string_view text) {
  const auto [groups, separator] = split_hex_groups(trim_whitespace(text));
  const bool has_octets = groups.size() == 6 && separator != '.';
  const bool has_known_layout = has_octets || groups.size() == 1 ||
                                (groups.size() == 2 && separator != '.') ||
                                (groups.size() == 3 && separator != ':');
  std::string bytes;
  for (const std::string_view group : groups) {
    if (!has_known_layout || (has_octets ? group.empty() : group.size() * groups.size() != 12)) {
      return "";
    }
    std::uint8_t octet = 0;
    if (!has_octets) {
      bytes += decode_hex(group);
    } else if (std::from_chars(group.begin(), group.end(), octet, 16).ec == std::errc()) {
      bytes += static_cast<char>(octet);
    } else {
      throw_sql_error(SqlState::numeric_value_out_of_range,
                      R"(invalid octet value in "macaddr" value: "{}")", text);
    }
  }
  return bytes;
}

std::string parse_macaddr8(std::string_view text) {
  std::vector<std::string_view> groups = split_hex_groups(trim_whitespace(text)).first;
  if (groups.size() > 1 && groups.back().empty()) {
    groups.pop_back();
  }
  std::string bytes;
  for (const std::string_view group : groups) {
    if (group.empty() || group.size() % 2 != 0) {
      return "";
    }
    bytes += decode_hex(group);
  }
  return bytes.size() == 6 ? bytes.insert(3, extension_bytes) : bytes;
}

Value parse_hardware_address(std::string_view text, Type type, const Context&) {
  const TypeDescriptor& descriptor = get_descriptor(type);
  const std::string bytes =
      descriptor.oid == types::macaddr.oid ? parse_macaddr(text) : parse_macaddr8(text);
  if (std::ssize(bytes) != descriptor.length) {
    throw_invalid_input(descriptor.name, text);
  }
  return Value::from_string(bytes);
}

void append_hardware_address(std::string& output, const Value& value, Type, const Context&) {
  const std::string_view bytes = value.get_string();
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    append_hex(output.append(index == 0 ? "" : ":"), bytes.substr(index, 1));
  }
}

}  // namespace

NetworkAddress NetworkAddress::from_value(const Value& value) {
  const std::string_view bytes = value.get_string();
  const std::string_view suffix = bytes.substr(bytes.size() / 2);
  return {bytes[0] == ipv6_family, decode_bits(suffix.substr(1)),
          static_cast<unsigned char>(suffix[0])};
}

Value NetworkAddress::to_value() const {
  return Value::from_string((is_ipv6 ? ipv6_family : ipv4_family) + encode_bits(get_network()) +
                            static_cast<char>(prefix_length) + encode_bits(*this));
}

std::string NetworkAddress::format_host() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(is_ipv6 ? AF_INET6 : AF_INET, encode_bits(*this).data(), text.data(),
                   text.size());
}

std::string NetworkAddress::format_with_length() const {
  return fmt::format("{}/{}", format_host(), prefix_length);
}

std::string NetworkAddress::format_prefix() const {
  const int group_size = is_ipv6 ? 16 : 8;
  const int minimum_count = !is_ipv6 ? 1 : prefix_length == 0 ? 8 : 2;
  const int group_count = std::max((prefix_length + group_size - 1) / group_size, minimum_count);
  std::vector<unsigned> groups;
  for (int number = 1; number <= group_count; ++number) {
    groups.push_back(static_cast<unsigned>(bits >> (get_bit_count() - number * group_size)) &
                     ((1U << group_size) - 1));
  }
  if (!is_ipv6) {
    return fmt::format("{}/{}", fmt::join(groups, "."), prefix_length);
  }
  if (const std::string host = format_host();
      prefix_length > 96 && host.find('.') != std::string::npos) {
    const std::string octets =
        NetworkAddress{false, bits & UINT32_MAX, std::max(prefix_length - 96, 16)}.format_prefix();
    return fmt::format("{}:{}/{}", host.substr(0, host.rfind(':')),
                       octets.substr(0, octets.find('/')), prefix_length);
  }
  std::ranges::subrange zeros(groups.end(), groups.end());
  for (int count = group_count; count > 0 && zeros.empty(); --count) {
    zeros = std::ranges::search_n(groups, count, 0U);
  }
  return fmt::format("{:x}{}{:x}/{}", fmt::join(groups.begin(), zeros.begin(), ":"),
                     zeros.empty() ? "" : "::", fmt::join(zeros.end(), groups.end(), ":"),
                     prefix_length);
}

Value convert_to_macaddr8(const Value& address) {
  return Value::from_string(std::string(address.get_string()).insert(3, extension_bytes));
}

Value convert_to_macaddr(const Value& address) {
  std::string bytes(address.get_string());
  if (bytes.substr(3, 2) != extension_bytes) {
    throw SqlError(SqlState::numeric_value_out_of_range,
                   "macaddr8 data out of range to convert to macaddr")
        .with_hint("The fourth and fifth bytes must be FF and FE.");
  }
  return Value::from_string(bytes.erase(3, 2));
}

constexpr TextFormat text_formats::network_address{parse_address, append_address};
constexpr TextFormat text_formats::hardware_address{parse_hardware_address,
                                                    append_hardware_address};
constexpr BinaryFormat binary_formats::network_address{read_address, write_address};
constexpr BinaryFormat binary_formats::hardware_address{
    [](std::string_view& input, Type type, const Context&) {
      const auto size = static_cast<std::size_t>(get_type_length(type));
      return size == 8 && input.size() == 6
                 ? convert_to_macaddr8(Value::from_string(read_bytes(input, 6)))
                 : Value::from_string(read_bytes(input, size));
    },
    [](std::string& output, const Value& value, Type, const Context&) {
      output += value.get_string();
    }};

}  // namespace quorate::sql
