#include "storage/block_checksums.h"

#include <algorithm>

#include <isa-l/crc.h>

namespace quorate {
namespace {

// With an initial value of zero, zero bytes have the checksum zero.
std::uint32_t compute_checksum(std::string_view block) {
  return crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(block.data())),
                     static_cast<int>(block.size()), 0);
}

std::size_t count_blocks(std::size_t size, std::size_t block_size) {
  return (size + block_size - 1) / block_size;
}

}  // namespace

BlockChecksums::BlockChecksums(std::size_t file_size, std::size_t block_size)
    : block_size_(block_size), checksums_(count_blocks(file_size, block_size)) {}

void BlockChecksums::record_blocks(std::size_t offset, std::string_view bytes) {
  checksums_.resize(std::max(checksums_.size(), count_blocks(offset + bytes.size(), block_size_)));
  for (std::size_t start = 0; start < bytes.size(); start += block_size_) {
    checksums_[(offset + start) / block_size_] = compute_checksum(bytes.substr(start, block_size_));
  }
}

bool BlockChecksums::are_blocks_intact(std::size_t offset, std::string_view bytes) const {
  for (std::size_t start = 0; start < bytes.size(); start += block_size_) {
    if (checksums_[(offset + start) / block_size_] !=
        compute_checksum(bytes.substr(start, block_size_))) {
      return false;
    }
  }
  return true;
}

std::string_view BlockChecksums::get_covering_blocks(std::string_view file, std::size_t offset,
                                                     std::size_t size) const {
  const std::size_t begin = offset - offset % block_size_;
  return file.substr(begin, count_blocks(offset + size, block_size_) * block_size_ - begin);
}

bool BlockChecksums::is_range_intact(std::string_view file, std::size_t offset,
                                     std::size_t size) const {
  const std::string_view blocks = get_covering_blocks(file, offset, size);
  return are_blocks_intact(blocks.data() - file.data(), blocks);
}

}  // namespace quorate
