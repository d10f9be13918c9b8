#include "sql/executor/spillable_array.h"

#include <bit>
#include <cstdlib>
#include <new>

#include <sys/mman.h>

#include "sql/executor/plan_instance.h"

namespace quorate::sql {
namespace {

// Each access reads a whole block, so blocks are as small as 256 KiB of checksums allow.
std::size_t choose_block_size(std::size_t byte_count) {
  constexpr std::size_t max_block_count = 65'536;
  constexpr std::size_t min_block_size = 256;
  return std::clamp(std::bit_ceil(byte_count / max_block_count), min_block_size,
                    BlockChecksums::default_block_size);
}

}  // namespace

void SpillableBuffer::grow_to(std::size_t byte_count) {
  SpillableBuffer grown(*instance_);
  grown.byte_count_ = byte_count;
  grown.is_mapped_ = byte_count >= min_charged_size && instance_->memory.should_map(byte_count);
  if (grown.is_mapped_) {
    grown.checksums_ = BlockChecksums(byte_count, choose_block_size(byte_count));
    auto file = std::make_unique<SpillFile>(instance_->get_context());
    grown.data_ = file->map_bytes(byte_count);
    if (!file->is_overwritten_in_place()) {
      grown.read_only_file_ = std::move(file);
    }
  } else {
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
  for (std::size_t offset = 0; offset < byte_count_; offset += copy_step_size) {
    instance_->get_context().check_interrupts(offset == 0 ? 1 : 256);
    const std::size_t size = std::min(copy_step_size, byte_count_ - offset);
    grown.write_bytes(offset, read_bytes(offset, size), size);
  }
  swap_bytes(grown);
}

void SpillableBuffer::verify_mapped_bytes(std::size_t offset, std::size_t size) const {
  if (!checksums_.is_range_intact(get_bytes(), offset, size)) {
    throw_damaged_spill_file();
  }
}

void SpillableBuffer::write_mapped_bytes(std::size_t offset, std::string_view bytes) {
  // The new checksums also cover the other bytes of those blocks.
  verify_mapped_bytes(offset, bytes.size());
  if (read_only_file_ != nullptr) {
    read_only_file_->write_bytes(offset, bytes);
  } else {
    bytes.copy(static_cast<char*>(data_) + offset, bytes.size());
  }
  checksums_.record_range(get_bytes(), offset, bytes.size());
}

void SpillableBuffer::release_bytes() {
  if (!is_mapped_) {
    instance_->memory.remove_bytes(byte_count_ >= min_charged_size ? byte_count_ : 0);
    std::free(data_);
  } else if (data_ != nullptr) {
    munmap(data_, byte_count_);
  }
  data_ = nullptr;
  byte_count_ = 0;
  is_mapped_ = false;
  checksums_ = BlockChecksums();
  read_only_file_.reset();
}

void SpillableBuffer::clear_bytes() {
  if (byte_count_ < min_charged_size) {
    std::fill_n(static_cast<char*>(data_), byte_count_, 0);
  } else {
    release_bytes();
  }
}

}  // namespace quorate::sql
