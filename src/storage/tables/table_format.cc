#include "storage/tables/table_format.h"

#include <bit>
#include <cstring>

#include <absl/strings/numbers.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "storage/tables/table_error.h"

namespace quorate::tables {

FormatVersion read_format_version(Decoder& decoder, std::string_view path) {
  const std::uint64_t version = decoder.read_varint();
  if (constexpr auto max_version = fmt::underlying(FormatVersion::v2);
      version == 0 || version > max_version) {
    throw TableError(absl::FailedPreconditionError(fmt::format(
        "\"{}\" has format version {}, expected at most {}", path, version, max_version)));
  }
  return static_cast<FormatVersion>(version);
}

std::string format_table_name(FileNumber number) {
  return fmt::format("{:09}.table", number);
}

std::optional<FileNumber> parse_table_name(std::string_view name) {
  FileNumber number = 0;
  const bool is_number = absl::SimpleAtoi(std::string(name.substr(0, name.find('.'))), &number);
  return is_number && name == format_table_name(number) ? std::optional(number) : std::nullopt;
}

std::uint32_t compute_prefix_rule_id(const KeyPrefixRule& rule) {
  return rule.get_prefix_size == nullptr ? 0 : XXH32(rule.name.data(), rule.name.size(), 0) | 1U;
}

std::uint64_t compute_section_checksum(FileNumber number, std::uint64_t offset,
                                       std::string_view contents) {
  return compute_section_checksum(number, offset, std::span(&contents, 1));
}

std::uint64_t compute_section_checksum(FileNumber number, std::uint64_t offset,
                                       std::span<const std::string_view> pieces) {
  const std::uint64_t position_mask = std::rotl(number, 32) ^ offset;
  if (pieces.size() == 1) {
    return XXH3_64bits(pieces[0].data(), pieces[0].size()) ^ position_mask;
  }
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  for (const std::string_view piece : pieces) {
    XXH3_64bits_update(&state, piece.data(), piece.size());
  }
  return XXH3_64bits_digest(&state) ^ position_mask;
}

std::size_t count_shared_bytes(std::string_view left, std::string_view right) {
  const std::size_t max_count = std::min(left.size(), right.size());
  std::size_t count = 0;
  while (count + 8 <= max_count && std::memcmp(&left[count], &right[count], 8) == 0) {
    count += 8;
  }
  while (count < max_count && left[count] == right[count]) {
    ++count;
  }
  return count;
}

}  // namespace quorate::tables
