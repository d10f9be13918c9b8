#pragma once

// The encoding shared by all disk and wire formats. Unsigned integers and enumerations are LEB128
// varints, signed integers are zigzag varints, and strings and containers have a varint length.
// A struct takes part by listing its fields once:
//
//   void serialize(auto& archive) { archive(first_field, second_field); }

#include <bit>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include <fmt/format.h>

#include "common/shared_bytes.h"

namespace quorate {

static_assert(std::endian::native == std::endian::little, "fixed-width fields are little-endian");

// The input is truncated or malformed.
class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Appends to a caller-owned string.
class Encoder {
 public:
  explicit Encoder(std::string& output) : output_(output) {}

  void operator()(const auto&... values) { (write(values), ...); }
  // For fields that a later format appends to the end of an encoding. Returns whether they follow.
  static bool has_trailing_fields(bool is_present) { return is_present; }

  void write_varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7U) {
      output_.push_back(static_cast<char>(value | 0x80U));
    }
    output_.push_back(static_cast<char>(value));
  }
  void write_fixed(std::integral auto value) {
    output_.append(reinterpret_cast<const char*>(&value), sizeof(value));
  }
  void write_raw(std::string_view bytes) { output_.append(bytes); }

 private:
  void write(std::unsigned_integral auto value) { write_varint(value); }
  void write(std::signed_integral auto value) {
    const auto wide = static_cast<std::int64_t>(value);  // NOLINT(bugprone-signed-char-misuse)
    write_varint((static_cast<std::uint64_t>(wide) << 1U) ^ static_cast<std::uint64_t>(wide >> 63));
  }
  template <typename T>
    requires std::is_enum_v<T>
  void write(T value) {
    write_varint(static_cast<std::uint64_t>(value));
  }
  void write(std::string_view bytes) {
    write_varint(bytes.size());
    write_raw(bytes);
  }
  void write(const std::string& bytes) { write(std::string_view(bytes)); }
  void write(const SharedBytes& bytes) { write(bytes.get_view()); }
  template <typename Representation, typename Period>
  void write(std::chrono::duration<Representation, Period> duration) {
    write(duration.count());
  }
  template <typename TimeSource, typename Resolution>
  void write(std::chrono::time_point<TimeSource, Resolution> time) {
    write(time.time_since_epoch());
  }
  template <typename T>
  void write(const std::optional<T>& optional) {
    write(optional.has_value());
    if (optional) {
      write(*optional);
    }
  }
  template <typename T>
  void write(const std::vector<T>& elements) {
    write_varint(elements.size());
    for (const T& element : elements) {
      write(element);
    }
  }
  template <typename Key, typename Mapped, typename Compare>
  void write(const std::map<Key, Mapped, Compare>& map) {
    write_varint(map.size());
    for (const auto& [key, mapped] : map) {
      (*this)(key, mapped);
    }
  }
  template <typename... Alternatives>
  void write(const std::variant<Alternatives...>& variant) {
    write_varint(variant.index());
    std::visit([this](const auto& alternative) { this->write(alternative); }, variant);
  }
  // One serialize() serves both directions, so it is not const; encoding only reads the fields.
  template <typename T>
    requires requires(T value, Encoder& encoder) { value.serialize(encoder); }
  void write(const T& value) {
    const_cast<T&>(value).serialize(*this);
  }

  std::string& output_;
};

// Reads untrusted bytes; every method throws DecodeError on malformed input. Decoded string_views
// point into the input. The caller validates enumeration values.
class Decoder {
 public:
  explicit Decoder(std::string_view input) : remaining_(input) {}
  // Decoded SharedBytes share the buffer of `input`, which must outlive the decoder.
  explicit Decoder(const SharedBytes& input) : remaining_(input.get_view()), owner_(&input) {}

  void operator()(auto&... values) { (read(values), ...); }
  [[nodiscard]] bool has_trailing_fields(bool /*is_present*/) const { return !is_at_end(); }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const auto byte = read_fixed<std::uint8_t>();
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) {
        return value;
      }
    }
    throw DecodeError("varint is longer than 10 bytes");
  }
  template <std::integral T>
  T read_fixed() {
    T value;
    std::memcpy(&value, read_raw(sizeof(T)).data(), sizeof(T));
    return value;
  }
  std::string_view read_raw(std::size_t byte_count) {
    require_remaining(byte_count);
    const std::string_view bytes(remaining_.data(), byte_count);
    remaining_.remove_prefix(byte_count);
    return bytes;
  }
  // Returns a decoder for the contents of the next string.
  Decoder read_nested() {
    Decoder nested(read_raw(read_varint()));
    nested.owner_ = owner_;
    return nested;
  }
  [[nodiscard]] std::string_view get_remaining() const { return remaining_; }
  [[nodiscard]] bool is_at_end() const { return remaining_.empty(); }
  void require_end() const {
    if (!is_at_end()) {
      throw DecodeError(fmt::format("{} trailing bytes", remaining_.size()));
    }
  }

 private:
  void require_remaining(std::size_t byte_count) const {
    if (byte_count > remaining_.size()) [[unlikely]] {
      throw_truncated(byte_count);
    }
  }
  [[noreturn, gnu::noinline]] void throw_truncated(std::size_t byte_count) const {
    throw DecodeError(fmt::format("expected {} bytes, found {}", byte_count, remaining_.size()));
  }
  // Every element takes at least one byte, which bounds the allocation by the input size.
  std::size_t read_element_count() {
    const std::uint64_t element_count = read_varint();
    require_remaining(element_count);
    return element_count;
  }
  template <typename T>
  static T narrow_integer(auto wide) {
    const auto narrow = static_cast<T>(wide);
    if (static_cast<decltype(wide)>(narrow) != wide) {
      throw DecodeError(fmt::format("integer {} is out of range", wide));
    }
    return narrow;
  }

  template <std::unsigned_integral T>
  void read(T& value) {
    value = narrow_integer<T>(read_varint());
  }
  template <std::signed_integral T>
  void read(T& value) {
    const std::uint64_t zigzag = read_varint();
    value = narrow_integer<T>(static_cast<std::int64_t>((zigzag >> 1U) ^ (0 - (zigzag & 1U))));
  }
  template <typename T>
    requires std::is_enum_v<T>
  void read(T& value) {
    value = static_cast<T>(narrow_integer<std::underlying_type_t<T>>(read_varint()));
  }
  void read(std::string_view& bytes) { bytes = read_raw(read_varint()); }
  void read(std::string& bytes) { bytes = read_raw(read_varint()); }
  void read(SharedBytes& bytes) {
    const std::string_view view = read_raw(read_varint());
    bytes = owner_ != nullptr ? owner_->share_subview(view) : SharedBytes(std::string(view));
  }
  template <typename Representation, typename Period>
  void read(std::chrono::duration<Representation, Period>& duration) {
    Representation count;
    read(count);
    duration = std::chrono::duration<Representation, Period>(count);
  }
  template <typename TimeSource, typename Resolution>
  void read(std::chrono::time_point<TimeSource, Resolution>& time) {
    Resolution duration;
    read(duration);
    time = std::chrono::time_point<TimeSource, Resolution>(duration);
  }
  template <typename T>
  void read(std::optional<T>& optional) {
    bool has_value = false;
    read(has_value);
    optional.reset();
    if (has_value) {
      optional = T{};
      read(*optional);
    }
  }
  template <typename T>
  void read(std::vector<T>& elements) {
    elements.clear();
    for (std::size_t remaining_count = read_element_count(); remaining_count > 0;
         --remaining_count) {
      T element{};
      read(element);
      elements.push_back(std::move(element));
    }
  }
  template <typename Key, typename Mapped, typename Compare>
  void read(std::map<Key, Mapped, Compare>& map) {
    map.clear();
    for (std::size_t remaining_count = read_element_count(); remaining_count > 0;
         --remaining_count) {
      Key key{};
      read(key);
      read(map[std::move(key)]);
    }
  }
  template <typename... Alternatives>
  void read(std::variant<Alternatives...>& variant) {
    const std::uint64_t index = read_varint();
    const bool is_known = [&]<std::size_t... indexes>(std::index_sequence<indexes...>) {
      return ((index == indexes && (read(variant.template emplace<indexes>()), true)) || ...);
    }(std::index_sequence_for<Alternatives...>{});
    if (!is_known) {
      throw DecodeError(fmt::format("unknown variant index {}", index));
    }
  }
  template <typename T>
    requires requires(T value, Decoder& decoder) { value.serialize(decoder); }
  void read(T& value) {
    value.serialize(*this);
  }

  std::string_view remaining_;
  const SharedBytes* owner_ = nullptr;
};

[[nodiscard]] std::string encode(const auto&... values) {
  std::string output;
  Encoder{output}(values...);
  return output;
}

// `input` is a string_view, string or SharedBytes that holds exactly one T.
template <typename T>
[[nodiscard]] T decode(const auto& input) {
  Decoder decoder(input);
  T value{};
  decoder(value);
  decoder.require_end();
  return value;
}

}  // namespace quorate
