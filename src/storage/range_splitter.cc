#include "storage/range_splitter.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

// Storage estimates by the block, so no depth divides a block or a wide row.
constexpr std::size_t max_bit_count = 512;

}  // namespace

RangeSplitter::RangeSplitter(KeyRange range, SizeEstimator estimate_size)
    : estimate_size_(std::move(estimate_size)), position_(range.begin) {
  if (range.begin < range.end) {
    subtrees_.push_back({.end = std::string(range.end), .size = estimate_size_(range)});
  }
}

std::uint64_t RangeSplitter::get_remaining_size() const {
  std::uint64_t size = 0;
  for (const Subtree& subtree : subtrees_) {
    size += subtree.size;
  }
  return size;
}

void RangeSplitter::split_first_subtree() {
  Subtree& subtree = subtrees_.back();
  std::string middle = subtree.prefix;
  middle.resize(subtree.bit_count / 8 + 1);
  middle.back() = static_cast<char>(middle.back() | (0x80 >> (subtree.bit_count++ % 8)));
  if (middle >= subtree.end) {
    return;
  }
  std::string left_prefix = std::exchange(subtree.prefix, middle);
  if (middle <= position_) {
    return;
  }
  const std::uint64_t left_size = estimate_size_({position_, middle});
  // A difference would be wrong if a merge has changed the sizes since.
  if (left_size > 0) {
    subtree.size = left_size == subtree.size ? 0 : estimate_size_({middle, subtree.end});
  }
  subtrees_.push_back({std::move(left_prefix), subtree.bit_count, std::move(middle), left_size});
}

RangeSplitter::Part RangeSplitter::take_part(std::uint64_t size) {
  Part part{.begin = position_};
  while (!subtrees_.empty()) {
    Subtree& subtree = subtrees_.back();
    const bool fits = subtree.size == 0 || part.estimated_size + subtree.size <= size + size / 8;
    if (!fits && part.estimated_size > size - size / 4) {
      break;
    }
    if (fits || subtree.bit_count >= max_bit_count) {
      part.estimated_size += subtree.size;
      position_ = std::move(subtree.end);
      subtrees_.pop_back();
    } else {
      split_first_subtree();
    }
  }
  part.end = position_;
  return part;
}

std::vector<RangeSplitter::Part> RangeSplitter::take_parts(std::size_t part_count) {
  std::vector<Part> parts;
  while (!is_finished()) {
    parts.push_back(
        take_part(get_remaining_size() / std::max<std::size_t>(part_count - parts.size(), 1)));
  }
  return parts;
}

}  // namespace quorate
