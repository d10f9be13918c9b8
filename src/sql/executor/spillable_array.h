#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <map>
#include <memory>
#include <string>
#include <type_traits>
#include <utility>

#include "sql/context/spill_file.h"

namespace quorate::sql {

class PlanInstance;

// Zero-initialized bytes: on the heap while the statement's memory lasts, and otherwise in a
// temporary file. See journal/query-memory.md.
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
    std::swap(file_, other.file_);
  }
  // Both throw SqlError.
  void write_bytes(std::size_t offset, const void* source, std::size_t size) {
    if (file_ != nullptr) [[unlikely]] {
      file_->write_bytes(offset, {static_cast<const char*>(source), size});
    } else {
      std::memcpy(static_cast<char*>(data_) + offset, source, size);
    }
  }
  void read_bytes(std::size_t offset, void* destination, std::size_t size) const {
    if (file_ != nullptr) [[unlikely]] {
      file_->read_bytes(offset, {static_cast<char*>(destination), size});
    } else {
      std::memcpy(destination, static_cast<const char*>(data_) + offset, size);
    }
  }
  // Releases a charged buffer, and fills a smaller one with zeros.
  void clear_bytes();
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  // Collects changed blocks, so that one suspension of the fiber writes many.
  class BufferedFile {
   public:
    BufferedFile(const StatementContext& context, std::size_t byte_count);

    void read_bytes(std::size_t offset, std::span<char> bytes);
    void write_bytes(std::size_t offset, std::string_view bytes);

   private:
    const std::string& read_block(std::size_t block_offset);

    std::size_t block_size_;
    SpillFile file_;
    std::map<std::uint64_t, std::string> changed_blocks_;
    // The block that was last read from file_, or empty.
    std::string cached_block_;
    std::size_t cached_block_offset_ = 0;
  };

  PlanInstance* instance_;
  // At most one of them is set.
  void* data_ = nullptr;
  std::unique_ptr<BufferedFile> file_;
  std::size_t byte_count_ = 0;
};

// A growing array for what an operator keeps per row and accesses at random. New elements are zero.
template <typename Element>
  requires std::is_trivially_copyable_v<Element>
class SpillableArray {
 public:
  explicit SpillableArray(PlanInstance& instance) : buffer_(instance) {}

  [[nodiscard]] Element operator[](std::size_t index) const {
    Element element{};
    buffer_.read_bytes(index * sizeof(Element), &element, sizeof(Element));
    return element;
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
