#pragma once

// The changes of one committed transaction, as the log holds them. `certification` and `storage`
// both read this encoding in place. See docs/formats/storage.md.

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "common/time.h"

namespace quorate {

// Keys compare as unsigned bytes. A key is not empty and is less than key_space_end.
inline constexpr std::string_view key_space_end = "\xFF";
inline constexpr std::size_t max_key_size = 8192;
// Snapshots track the last change to the keys that start with this byte.
inline constexpr char catalog_key_prefix = '\0';
// Lesser keys hold the catalog, sequences and other small state of the system.
inline constexpr std::string_view first_row_key = "\x02";
// The deadline of a row that does not expire. A row is absent once the expiry time reaches it.
inline constexpr WallTime no_expiry = WallTime::max();

[[nodiscard]] inline bool is_valid_key(std::string_view key) {
  return !key.empty() && key.size() <= max_key_size && key.front() != key_space_end.front();
}

// Equals left < right. Compares eight bytes at a time, inline, which suits short keys.
[[nodiscard]] inline bool is_key_less(std::string_view left, std::string_view right) {
  const std::size_t common_size = std::min(left.size(), right.size());
  if (common_size < sizeof(std::uint64_t)) {
    for (std::size_t offset = 0; offset < common_size; ++offset) {
      if (left[offset] != right[offset]) {
        return static_cast<unsigned char>(left[offset]) < static_cast<unsigned char>(right[offset]);
      }
    }
    return left.size() < right.size();
  }
  const std::size_t last_offset = common_size - sizeof(std::uint64_t);
  for (std::size_t offset = 0;; offset = std::min(offset + sizeof(std::uint64_t), last_offset)) {
    std::uint64_t left_word = 0;
    std::uint64_t right_word = 0;
    std::memcpy(&left_word, left.data() + offset, sizeof(left_word));
    std::memcpy(&right_word, right.data() + offset, sizeof(right_word));
    if (left_word != right_word) {
      return __builtin_bswap64(left_word) < __builtin_bswap64(right_word);
    }
    if (offset == last_offset) {
      return left.size() < right.size();
    }
  }
}

// The half-open interval [begin, end).
struct KeyRange {
  std::string_view begin;
  std::string_view end = key_space_end;

  [[nodiscard]] bool contains(std::string_view key) const { return begin <= key && key < end; }
};

enum class MutationKind : std::uint8_t {
  put,
  remove,
  // Removes [key, value), which no later transaction reads or writes. Not certified.
  discard_range,
  // Only readers of the log see it. See transaction/workspace/log_record.h. Cluster version 6.
  log_record,
};

struct Mutation {
  MutationKind kind = MutationKind::put;
  std::string_view key;
  std::string_view value;
  WallTime expiry = no_expiry;
};

namespace mutation_encoding {
inline constexpr std::uint8_t expiry_flag = 0x10;
}

// Within one transaction, puts and removes come first, in strictly ascending key order. Log records
// come last.
inline void append_mutation(std::string& mutations, const Mutation& mutation) {
  Encoder encoder(mutations);
  const bool has_expiry = mutation.expiry != no_expiry;
  encoder.write_fixed(static_cast<std::uint8_t>(static_cast<std::uint8_t>(mutation.kind) |
                                                (has_expiry ? mutation_encoding::expiry_flag : 0)));
  encoder(mutation.key, mutation.value);
  if (has_expiry) {
    encoder.write_fixed(mutation.expiry.time_since_epoch().count());
  }
}

// Throws DecodeError.
inline Mutation read_mutation(Decoder& decoder) {
  Mutation mutation;
  const auto tag = decoder.read_fixed<std::uint8_t>();
  mutation.kind = static_cast<MutationKind>(tag & ~mutation_encoding::expiry_flag);
  if (mutation.kind > MutationKind::log_record) [[unlikely]] {
    throw DecodeError(fmt::format("unknown mutation tag {}", tag));
  }
  decoder(mutation.key, mutation.value);
  if ((tag & mutation_encoding::expiry_flag) != 0) {
    mutation.expiry = WallTime(Duration(decoder.read_fixed<Duration::rep>()));
  }
  return mutation;
}

// Iterates encoded mutations without copying: for (const Mutation& m : MutationReader(bytes)).
// Ends before the log records. Throws DecodeError on malformed input.
class MutationReader {
 public:
  class Iterator {
   public:
    explicit Iterator(std::string_view mutations) : decoder_(mutations) { ++*this; }

    const Mutation& operator*() const { return mutation_; }
    Iterator& operator++() {
      is_at_end_ = decoder_.is_at_end() ||
                   decoder_.get_remaining().front() == static_cast<char>(MutationKind::log_record);
      if (!is_at_end_) {
        mutation_ = read_mutation(decoder_);
      }
      return *this;
    }
    bool operator==(std::default_sentinel_t) const { return is_at_end_; }

   private:
    Decoder decoder_;
    Mutation mutation_;
    bool is_at_end_ = false;
  };

  explicit MutationReader(std::string_view mutations) : mutations_(mutations) {}

  [[nodiscard]] Iterator begin() const { return Iterator(mutations_); }
  [[nodiscard]] static std::default_sentinel_t end() { return {}; }

 private:
  std::string_view mutations_;
};

}  // namespace quorate
