#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "sql/context/statement_context.h"
#include "storage/block_checksums.h"

namespace quorate::sql {

// A larger temporary file is error 53400.
inline constexpr std::uint64_t max_spill_file_size = std::uint64_t{16} << 30U;

// A temporary file without a name, so it cannot outlive the process. Every method throws SqlError
// on failure. Whatever needs the disk suspends the fiber, so that a stalled disk blocks no other
// connection.
class SpillFile {
 public:
  // An empty file, for append().
  explicit SpillFile(const StatementContext& context);
  // A file of `block_count` blocks of zero bytes, for overwrite_blocks().
  SpillFile(const StatementContext& context, std::size_t block_size, std::size_t block_count);
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  ~SpillFile();

  void append(std::string_view bytes);
  // Appends the file's bytes at [offset, offset + size) to `output`, once they match their
  // checksums: the kernel reports a failed write-back to no reader.
  void read(std::uint64_t offset, std::size_t size, std::string& output) const;
  [[nodiscard]] std::uint64_t get_size() const { return flushed_size_ + write_buffer_.size(); }
  // `blocks` maps the offsets of whole blocks to their new bytes.
  void overwrite_blocks(const std::map<std::uint64_t, std::string>& blocks);

 private:
  SpillFile(const StatementContext& context, std::string_view name_prefix);

  // Blocks the calling thread.
  void write_bytes(std::uint64_t offset, std::string_view bytes) const;
  void read_bytes(std::uint64_t offset, std::span<char> bytes) const;
  // For growing the file to `size` bytes.
  void require_space(std::uint64_t size) const;
  void flush();
  void read_flushed_bytes(std::uint64_t offset, std::size_t size, std::string& output) const;

  int descriptor_ = -1;
  std::size_t block_size_ = BlockChecksums::default_block_size;
  // A multiple of block_size_.
  std::uint64_t flushed_size_ = 0;
  BlockChecksums checksums_;
  std::string write_buffer_;
};

}  // namespace quorate::sql
