#pragma once

#include <array>
#include <memory>
#include <span>

#include "storage/tables/table_format.h"

namespace quorate::tables {

// Uninitialized memory that is aligned for direct I/O.
class PageBuffer {
 public:
  // Precondition: `size` is a multiple of page_size.
  explicit PageBuffer(std::size_t size)
      : pages_(std::make_unique_for_overwrite<Page[]>(size / page_size)), size_(size) {}

  [[nodiscard]] std::span<char> get_bytes() const {
    return {reinterpret_cast<char*>(pages_.get()), size_};
  }

 private:
  struct alignas(page_size) Page {
    std::array<char, page_size> bytes;
  };

  std::unique_ptr<Page[]> pages_;
  std::size_t size_;
};

// The pages of a file that enclose one or more sections.
struct Chunk {
  explicit Chunk(Section section)
      : offset(round_down_to_page(section.begin)), buffer(round_up_to_page(section.end) - offset) {}

  [[nodiscard]] bool contains(Section section) const {
    return offset <= section.begin && section.end <= offset + buffer.get_bytes().size();
  }
  // Precondition: contains(section).
  [[nodiscard]] std::string_view get_bytes(Section section) const {
    return {buffer.get_bytes().data() + (section.begin - offset), section.get_size()};
  }
  [[nodiscard]] std::size_t get_memory_size() const { return buffer.get_bytes().size(); }

  std::uint64_t offset;
  PageBuffer buffer;
};

}  // namespace quorate::tables
