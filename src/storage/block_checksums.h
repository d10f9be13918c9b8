#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

namespace quorate {

// The checksums of the blocks of a temporary file. They stay in memory, so they also expose a write
// that the disk has lost. Only const methods are thread-safe.
class BlockChecksums {
 public:
  static constexpr std::size_t default_block_size = 4096;

  // Starts with a file of `file_size` zero bytes.
  explicit BlockChecksums(std::size_t file_size = 0, std::size_t block_size = default_block_size);

  // In both, `offset` is that of a block, and `bytes` end with a block or with the file.
  void record_blocks(std::size_t offset, std::string_view bytes);
  [[nodiscard]] bool are_blocks_intact(std::size_t offset, std::string_view bytes) const;

  // The same check for the blocks of a mapped `file` that overlap [offset, offset + size).
  [[nodiscard]] bool is_range_intact(std::string_view file, std::size_t offset,
                                     std::size_t size) const;

 private:
  [[nodiscard]] std::string_view get_covering_blocks(std::string_view file, std::size_t offset,
                                                     std::size_t size) const;

  std::size_t block_size_;
  std::vector<std::uint32_t> checksums_;
};

}  // namespace quorate
