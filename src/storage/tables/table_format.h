#pragma once

// A table file is a sequence of sections, each of which ends with its checksum: the blocks, the
// index, the row samples, the planes of two filters and the footer. See
// docs/formats/table-files.md.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "storage/snapshot.h"
#include "storage/storage_options.h"

namespace quorate::tables {

// Of table files and manifests.
enum class FormatVersion : std::uint8_t {
  // All that releases 0.2 and 0.3 read.
  v1 = 1,
  // Adds compressed blocks.
  v2 = 2,
};

// Throws TableError if this release cannot read the version. `path` is for the message.
FormatVersion read_format_version(Decoder& decoder, std::string_view path);

inline constexpr std::size_t checksum_size = sizeof(std::uint64_t);
// The unit of direct I/O.
inline constexpr std::size_t page_size = 4096;

[[nodiscard]] constexpr std::uint64_t round_down_to_page(std::uint64_t offset) {
  return offset / page_size * page_size;
}
[[nodiscard]] constexpr std::uint64_t round_up_to_page(std::uint64_t offset) {
  return round_down_to_page(offset + page_size - 1);
}

using FileNumber = std::uint64_t;

// The bytes [begin, end) of a file.
struct Section {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  [[nodiscard]] std::uint64_t get_size() const { return end - begin; }
  void serialize(auto& archive) { archive(begin, end); }
};

// The planes of a RibbonFilter, as consecutive sections.
struct FilterLocation {
  std::uint64_t offset = 0;
  // Of each plane. Zero: the filter has no keys and no sections.
  std::uint64_t word_count = 0;

  [[nodiscard]] Section locate_plane(std::size_t index) const {
    const std::uint64_t size = word_count * sizeof(std::uint64_t) + checksum_size;
    return {offset + index * size, offset + (index + 1) * size};
  }
  void serialize(auto& archive) { archive(offset, word_count); }
};

// Stands for an equal share of a file's bytes, in the estimate of how many have expired.
struct RowSample {
  std::string key_prefix;
  RowVersion version;

  void serialize(auto& archive) { archive(key_prefix, version.sequence_number, version.expiry); }
};

// Stored in the file's footer and in the manifest, so that a start reads no table file.
struct TableDescriptor {
  FileNumber number = 0;
  // No row of the file is newer.
  SequenceNumber sequence_number;
  // Includes the removals.
  std::uint64_t row_count = 0;
  std::uint64_t removal_count = 0;
  Section index;
  Section samples;
  FilterLocation key_filter;
  // Lacks a prefix that is a whole key, because key_filter has it.
  FilterLocation prefix_filter;
  bool has_keys_equal_to_prefix = false;
  // Identifies the function that produced the prefixes.
  std::uint32_t prefix_rule_id = 0;
  // The table or index with the most bytes in the file.
  std::string largest_table_prefix;
  std::uint64_t largest_table_size = 0;
  // Zero in the footer.
  std::uint64_t file_size = 0;
  // Of the blocks. Zero if none is compressed.
  std::uint64_t uncompressed_size = 0;

  // Without compression, as are all sizes of rows, extents and runs.
  [[nodiscard]] std::uint64_t get_data_size() const {
    return uncompressed_size > 0 ? uncompressed_size : index.begin;
  }
  [[nodiscard]] FormatVersion get_format_version() const {
    return uncompressed_size > 0 ? FormatVersion::v2 : FormatVersion::v1;
  }
  void serialize(auto& archive) {
    // Version 1 has only the first flag.
    unsigned flags = (has_keys_equal_to_prefix ? 1U : 0U) | (uncompressed_size > 0 ? 2U : 0U);
    archive(number, sequence_number, row_count, removal_count, index, samples, key_filter,
            prefix_filter, flags, prefix_rule_id, largest_table_prefix, largest_table_size,
            file_size);
    if constexpr (std::is_same_v<decltype(archive), Decoder&>) {
      has_keys_equal_to_prefix = (flags & 1U) != 0;
    }
    if ((flags & 2U) != 0) {
      archive(uncompressed_size);
    }
  }
};

[[nodiscard]] std::string format_table_name(FileNumber number);
[[nodiscard]] std::optional<FileNumber> parse_table_name(std::string_view name);

[[nodiscard]] std::uint32_t compute_prefix_rule_id(const KeyPrefixRule& rule);
// Depends on the section's position, so that a misdirected or stale write is detected.
[[nodiscard]] std::uint64_t compute_section_checksum(FileNumber number, std::uint64_t offset,
                                                     std::string_view contents);

// The same for contents in several pieces.
[[nodiscard]] std::uint64_t compute_section_checksum(FileNumber number, std::uint64_t offset,
                                                     std::span<const std::string_view> pieces);

[[nodiscard]] std::size_t count_shared_bytes(std::string_view left, std::string_view right);
// The least key after `key`.
[[nodiscard]] inline std::string make_successor(std::string_view key) {
  return std::string(key) + '\0';
}

}  // namespace quorate::tables
