#include "sql/executor/spillable_array.h"

#include <cstdlib>
#include <new>

#include <sys/mman.h>

#include "sql/executor/plan_instance.h"

namespace quorate::sql {

void SpillableBuffer::grow_to(std::size_t byte_count) {
  SpillableBuffer grown(*instance_);
  grown.byte_count_ = byte_count;
  grown.is_mapped_ = byte_count >= min_charged_size && instance_->memory.should_map(byte_count);
  if (grown.is_mapped_) {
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
    grown.write_bytes(offset, static_cast<char*>(data_) + offset,
                      std::min(copy_step_size, byte_count_ - offset));
  }
  swap_bytes(grown);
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
