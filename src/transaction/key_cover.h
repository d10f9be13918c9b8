#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace quorate {

// Covers ascending keys by ranges of bounded total size, in constant time per key. Neighbours with
// the longest common prefix merge first, so a range does not span two tables before it has to.
class KeyCover {
 public:
  explicit KeyCover(std::size_t max_size) : max_size_(max_size) {}

  // `key` must outlive the cover.
  void add_key(std::string_view key);
  void append_reads(std::string& read_set) const;

 private:
  struct Span {
    std::string_view first_key;
    std::string_view last_key;
    // Of first_key and the previous span's last_key.
    std::size_t common_prefix_size = 0;
  };

  void add_span(const Span& span);

  std::size_t max_size_;
  std::size_t size_ = 0;
  std::size_t min_merged_prefix_size_ = std::string::npos;
  std::vector<Span> spans_;
};

}  // namespace quorate
