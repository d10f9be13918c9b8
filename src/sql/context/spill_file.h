#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/context/statement_context.h"
#include "storage/block_checksums.h"

namespace quorate::sql {

// A larger temporary file is error 53400.
inline constexpr std::uint64_t max_spill_file_size = std::uint64_t{16} << 30U;

[[noreturn]] void throw_damaged_spill_file();

// An append-only temporary file without a name, so it cannot outlive the process. Every method
// throws SqlError on failure. Changes of the file suspend the fiber, so that a stalled disk blocks
// no other connection.
class SpillFile {
 public:
  explicit SpillFile(const StatementContext& context);
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  ~SpillFile();

  void append(std::string_view bytes);
  // Appends the file's bytes at [offset, offset + size) to `output`, once they match their
  // checksums: the kernel reports a failed write-back to no reader.
  void read(std::uint64_t offset, std::size_t size, std::string& output) const;
  [[nodiscard]] std::uint64_t get_size() const { return flushed_size_ + write_buffer_.size(); }
  // False on a file system that may need new blocks to overwrite allocated ones, such as btrfs. A
  // store to a mapping would then report a full disk as SIGBUS.
  [[nodiscard]] bool is_overwritten_in_place() const;
  // Returns a mapping of `size` zero bytes, which outlives the object and which the caller unmaps.
  // It is writable only if is_overwritten_in_place(). Precondition: the file is empty.
  [[nodiscard]] void* map_bytes(std::size_t size) const;
  // Changes mapped bytes.
  void write_bytes(std::uint64_t offset, std::string_view bytes) const;

 private:
  // For growing the file to `size` bytes.
  void require_space(std::uint64_t size) const;
  void flush();
  void read_flushed_bytes(std::uint64_t offset, std::size_t size, std::string& output) const;

  int descriptor_ = -1;
  // A multiple of the block size.
  std::uint64_t flushed_size_ = 0;
  BlockChecksums checksums_;
  std::string write_buffer_;
};

}  // namespace quorate::sql
