#pragma once

#include <algorithm>
#include <cstddef>
#include <type_traits>
#include <utility>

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
  }
  [[nodiscard]] void* get_data() const { return data_; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  PlanInstance* instance_;
  void* data_ = nullptr;
  std::size_t byte_count_ = 0;
  bool is_mapped_ = false;
};

// A growing array for what an operator keeps per row and accesses at random. New elements are zero.
template <typename Element>
  requires std::is_trivially_copyable_v<Element>
class SpillableArray {
 public:
  explicit SpillableArray(PlanInstance& instance) : buffer_(instance) {}

  [[nodiscard]] Element& operator[](std::size_t index) const {
    return static_cast<Element*>(buffer_.get_data())[index];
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
    (*this)[size_ - 1] = element;
  }
  void swap_elements(SpillableArray& other) {
    buffer_.swap_bytes(other.buffer_);
    std::swap(size_, other.size_);
  }
  void clear() {
    if (buffer_.get_byte_count() < SpillableBuffer::min_charged_size) {
      std::fill_n(static_cast<Element*>(buffer_.get_data()), size_, Element());
    } else {
      buffer_.release_bytes();
    }
    size_ = 0;
  }

 private:
  SpillableBuffer buffer_;
  std::size_t size_ = 0;
};

}  // namespace quorate::sql
