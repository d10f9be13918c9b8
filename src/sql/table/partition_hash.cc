#include "sql/table/partition_hash.h"

#include <algorithm>
#include <array>
#include <bit>

#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

// Jenkins's lookup3, with PostgreSQL's initial state and last block.
std::uint64_t hash_bytes(std::string_view bytes) {
  constexpr std::uint64_t seed = 0x7A5B22367996DCFD;
  std::array<std::uint32_t, 3> state{};
  state.fill(0x9E3779B9U + 3923095U + static_cast<std::uint32_t>(bytes.size()));
  const auto mix_state = [&] {
    for (std::size_t step = 0; const int rotation : {4, 6, 8, 16, 19, 4}) {
      std::uint32_t& previous = state[(step + 2) % 3];
      state[step % 3] = (state[step % 3] - previous) ^ std::rotl(previous, rotation);
      previous += state[++step % 3];
    }
  };
  const auto add_byte = [&](std::size_t position, char byte) {
    state[position / 4] += std::uint32_t{static_cast<unsigned char>(byte)} << (position % 4 * 8);
  };
  state[0] += static_cast<std::uint32_t>(seed >> 32U);
  state[1] += static_cast<std::uint32_t>(seed);
  for (mix_state(); bytes.size() >= sizeof(state); mix_state()) {
    for (std::size_t index = 0; index < sizeof(state); ++index) {
      add_byte(index, bytes[index]);
    }
    bytes.remove_prefix(sizeof(state));
  }
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    add_byte(index < 8 ? index : index + 1, bytes[index]);
  }
  for (std::size_t step = 1; const int rotation : {14, 11, 25, 16, 4, 14, 24}) {
    const std::uint32_t previous = state[step % 3];
    std::uint32_t& word = state[++step % 3];
    word = (word ^ previous) - std::rotl(previous, rotation);
  }
  return std::uint64_t{state[1]} << 32U | state[2];
}

// The result is the same for every width of integer.
std::uint64_t hash_integer(std::int64_t integer) {
  static_assert(std::endian::native == std::endian::little);
  const auto bits = static_cast<std::uint64_t>(integer);
  const auto bytes = std::bit_cast<std::array<char, 4>>(
      static_cast<std::uint32_t>(bits ^ (integer < 0 ? ~bits : bits) >> 32U));
  return hash_bytes({bytes.data(), bytes.size()});
}

std::uint64_t hash_key_value(const Value& value, Type type) {
  if (type.is(types::boolean)) {
    return hash_integer(value.get_bool() ? 1 : 0);
  }
  if (value.get_kind() == ValueKind::integer) {
    return hash_integer(value.get_integer());
  }
  const std::string_view bytes = value.get_string();
  return hash_bytes(type.is(types::bpchar) ? bytes.substr(0, bytes.find_last_not_of(' ') + 1)
                                           : bytes);
}

}  // namespace

bool is_hash_partition_type(Type type) {
  using namespace types;
  return std::ranges::any_of(
      std::array{boolean, int2, int4, int8, oid, date, types::time, timestamp, timestamptz, text,
                 varchar, bpchar, name, bytea, uuid},
      [&](Type candidate) { return type.is(candidate); });
}

std::uint64_t hash_partition_key(std::span<const IndexKey> keys, std::span<const Value> values) {
  std::uint64_t hash = 0;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (!values[index].is_null()) {
      hash ^= hash_key_value(values[index], keys[index].type) + 0x49A0F4DD15E5A8E3 + (hash << 54U) +
              (hash >> 7U);
    }
  }
  return hash;
}

}  // namespace quorate::sql
