#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <memory>
#include <type_traits>
#include <utility>

#include "sql/context/spill_file.h"

namespace quorate::sql {

class PlanInstance;

// Zero-initialized bytes: on the heap while the statement's memory lasts, and otherwise a mapping
// of a temporary file, which the kernel pages in and out. See journal/query-memory.md.
class SpillableBuffer {
 public:
  // Smaller buffers are not charged, and may be kept between executions.
  static constexpr std::size_t min_charged_size = 1024;

  explicit SpillableBuffer(PlanInstance& instance) : instance_(&instance) {}
  SpillableBuffer(const SpillableBuffer&) = delete;
  SpillableBuffer& operator=(const SpillableBuffer&) = delete;
  ~SpillableBuffer() { release_bytes(); }

  // Keeps the content. Throws SqlError, and is then unchanged.
  void grow_to(std::size_t byte_count);
  void release_bytes();
  void swap_bytes(SpillableBuffer& other) {
    std::swap(data_, other.data_);
    std::swap(byte_count_, other.byte_count_);
    std::swap(is_mapped_, other.is_mapped_);
    std::swap(checksums_, other.checksums_);
    std::swap(read_only_file_, other.read_only_file_);
  }
  // Throws SqlError.
  void write_bytes(std::size_t offset, const void* source, std::size_t size) {
    if (is_mapped_) [[unlikely]] {
      write_mapped_bytes(offset, {static_cast<const char*>(source), size});
    } else {
      std::memcpy(static_cast<char*>(data_) + offset, source, size);
    }
  }
  // Releases a charged buffer, and fills a smaller one with zeros.
  void clear_bytes();
  // Returns the address of [offset, offset + size). Throws SqlError if a file has damaged it.
  [[nodiscard]] const void* read_bytes(std::size_t offset, std::size_t size) const {
    if (is_mapped_) [[unlikely]] {
      verify_mapped_bytes(offset, size);
    }
    return static_cast<const char*>(data_) + offset;
  }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  void verify_mapped_bytes(std::size_t offset, std::size_t size) const;
  void write_mapped_bytes(std::size_t offset, std::string_view bytes);
  [[nodiscard]] std::string_view get_bytes() const {
    return {static_cast<const char*>(data_), byte_count_};
  }

  PlanInstance* instance_;
  void* data_ = nullptr;
  std::size_t byte_count_ = 0;
  bool is_mapped_ = false;
  BlockChecksums checksums_;
  // Null unless data_ is a read-only mapping of it.
  std::unique_ptr<SpillFile> read_only_file_;
};

// A growing array for what an operator keeps per row and accesses at random. New elements are zero.
template <typename Element>
  requires std::is_trivially_copyable_v<Element>
class SpillableArray {
 public:
  explicit SpillableArray(PlanInstance& instance) : buffer_(instance) {}

  [[nodiscard]] Element operator[](std::size_t index) const {
    return *static_cast<const Element*>(
        buffer_.read_bytes(index * sizeof(Element), sizeof(Element)));
  }
  void set_element(std::size_t index, Element element) {
    buffer_.write_bytes(index * sizeof(Element), &element, sizeof(Element));
  }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  // Precondition: size >= get_size().
  void grow_to(std::size_t size) {
    if (size * sizeof(Element) > buffer_.get_byte_count()) {
      buffer_.grow_to(std::max(size * sizeof(Element), 2 * buffer_.get_byte_count()));
    }
    size_ = size;
  }
  void append_element(Element element) {
    grow_to(size_ + 1);
    set_element(size_ - 1, element);
  }
  void swap_elements(SpillableArray& other) {
    buffer_.swap_bytes(other.buffer_);
    std::swap(size_, other.size_);
  }
  void clear() {
    buffer_.clear_bytes();
    size_ = 0;
  }

 private:
  SpillableBuffer buffer_;
  std::size_t size_ = 0;
};

}  // namespace quorate::sql
