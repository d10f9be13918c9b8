#pragma once

#include <compare>
#include <cstdint>
#include <ostream>
#include <utility>

#include <fmt/format.h>

namespace quorate {

// An unsigned integer that does not convert to identifiers with another Tag. Zero means none.
template <typename Tag>
struct Identifier {
  std::uint64_t value = 0;

  friend constexpr auto operator<=>(Identifier, Identifier) = default;
  constexpr explicit operator bool() const { return value != 0; }
  constexpr Identifier operator+(std::uint64_t count) const { return {value + count}; }
  constexpr Identifier operator-(std::uint64_t count) const { return {value - count}; }
  constexpr std::uint64_t operator-(Identifier other) const { return value - other.value; }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, Identifier identifier) {
    return Hash::combine(std::move(hash), identifier.value);
  }
  friend std::ostream& operator<<(std::ostream& stream, Identifier identifier) {
    return stream << identifier.value;
  }
  void serialize(auto& archive) { archive(value); }
};

// An entry's index in the global order. The first entry has number 1.
using SequenceNumber = Identifier<struct SequenceNumberTag>;
// The tenure of one sequencer.
using Epoch = Identifier<struct EpochTag>;
// A hash of the node's name (make_node_id), so it is known before the cluster exists.
using NodeId = Identifier<struct NodeIdTag>;
// Random; changes with every process start.
using BootId = Identifier<struct BootIdTag>;
// Random; changes whenever a node may have forgotten what it stored.
using Incarnation = Identifier<struct IncarnationTag>;
// Random; chosen when the cluster is created.
using ClusterId = Identifier<struct ClusterIdTag>;

NodeId make_node_id(std::string_view node_name);

// `random` returns 64 random bits. The result is odd, because zero means none.
template <typename RandomIdentifier>
[[nodiscard]] RandomIdentifier generate_identifier(auto& random) {
  return {random() | 1U};
}

// Identifies a log prefix: equal positions imply equal entries through sequence_number.
// The epoch ranks first.
struct LogPosition {
  Epoch epoch;
  SequenceNumber sequence_number;

  friend constexpr auto operator<=>(const LogPosition&, const LogPosition&) = default;
  void serialize(auto& archive) { archive(epoch, sequence_number); }
};

}  // namespace quorate

template <typename Tag>
struct fmt::formatter<quorate::Identifier<Tag>> : fmt::formatter<std::uint64_t> {
  auto format(quorate::Identifier<Tag> identifier, fmt::format_context& context) const {
    return fmt::formatter<std::uint64_t>::format(identifier.value, context);
  }
};

template <>
struct fmt::formatter<quorate::LogPosition> : fmt::formatter<std::string_view> {
  static auto format(const quorate::LogPosition& position, fmt::format_context& context) {
    return fmt::format_to(context.out(), "({}, {})", position.epoch, position.sequence_number);
  }
};
