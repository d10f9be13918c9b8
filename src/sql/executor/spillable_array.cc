#include "sql/executor/spillable_array.h"

#include <bit>
#include <cstdlib>
#include <new>

#include "sql/executor/plan_instance.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_changed_byte_count = std::size_t{128} << 10U;

// Each access reads a whole block, so blocks are as small as 256 KiB of checksums allow.
std::size_t choose_block_size(std::size_t byte_count) {
  constexpr std::size_t max_block_count = 65'536;
  constexpr std::size_t min_block_size = 256;
  return std::clamp(std::bit_ceil(byte_count / max_block_count), min_block_size,
                    BlockChecksums::default_block_size);
}

}  // namespace

SpillableBuffer::BufferedFile::BufferedFile(const StatementContext& context, std::size_t byte_count)
    : block_size_(choose_block_size(byte_count)),
      file_(context, block_size_, (byte_count + block_size_ - 1) / block_size_) {}

const std::string& SpillableBuffer::BufferedFile::read_block(std::size_t block_offset) {
  if (const auto changed = changed_blocks_.find(block_offset); changed != changed_blocks_.end()) {
    return changed->second;
  }
  if (cached_block_.empty() || cached_block_offset_ != block_offset) {
    std::string block = std::exchange(cached_block_, {});
    block.clear();
    file_.read(block_offset, block_size_, block);
    cached_block_ = std::move(block);
    cached_block_offset_ = block_offset;
  }
  return cached_block_;
}

void SpillableBuffer::BufferedFile::read_bytes(std::size_t offset, std::span<char> bytes) {
  for (std::size_t done_size = 0; done_size < bytes.size();) {
    const std::size_t start = (offset + done_size) % block_size_;
    done_size += read_block(offset + done_size - start)
                     .copy(&bytes[done_size], bytes.size() - done_size, start);
  }
}

void SpillableBuffer::BufferedFile::write_bytes(std::size_t offset, std::string_view bytes) {
  for (std::size_t done_size = 0; done_size < bytes.size();) {
    if (changed_blocks_.size() * block_size_ >= max_changed_byte_count) {
      cached_block_.clear();
      file_.overwrite_blocks(changed_blocks_);
      changed_blocks_.clear();
    }
    const std::size_t start = (offset + done_size) % block_size_;
    const std::size_t block_offset = offset + done_size - start;
    std::string& block =
        changed_blocks_.try_emplace(block_offset, read_block(block_offset)).first->second;
    done_size += bytes.copy(&block[start], block_size_ - start, done_size);
  }
}

void SpillableBuffer::grow_to(std::size_t byte_count) {
  SpillableBuffer grown(*instance_);
  if (byte_count >= min_charged_size && instance_->memory.should_map(byte_count)) {
    grown.file_ = std::make_unique<BufferedFile>(instance_->get_context(), byte_count);
    grown.byte_count_ = byte_count;
  } else {
    grown.byte_count_ = byte_count;
    if (byte_count >= min_charged_size) {
      instance_->memory.add_bytes(byte_count);
    }
    // Unlike memset, calloc leaves the pages of a large block untouched until they are used.
    grown.data_ = std::calloc(byte_count, 1);
    if (grown.data_ == nullptr) {
      throw std::bad_alloc();
    }
  }
  constexpr std::size_t copy_step_size = std::size_t{64} << 10U;
  std::string step_bytes(std::min(copy_step_size, byte_count_), '\0');
  for (std::size_t offset = 0; offset < byte_count_; offset += copy_step_size) {
    instance_->get_context().check_interrupts(offset == 0 ? 1 : 256);
    const std::size_t size = std::min(copy_step_size, byte_count_ - offset);
    read_bytes(offset, step_bytes.data(), size);
    grown.write_bytes(offset, step_bytes.data(), size);
  }
  swap_bytes(grown);
}

void SpillableBuffer::release_bytes() {
  if (file_ == nullptr) {
    instance_->memory.remove_bytes(byte_count_ >= min_charged_size ? byte_count_ : 0);
    std::free(data_);
  }
  data_ = nullptr;
  file_.reset();
  byte_count_ = 0;
}

void SpillableBuffer::clear_bytes() {
  if (byte_count_ < min_charged_size) {
    std::fill_n(static_cast<char*>(data_), byte_count_, 0);
  } else {
    release_bytes();
  }
}

}  // namespace quorate::sql
