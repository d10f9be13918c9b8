#include "storage/range_splitter.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

// Storage estimates by the block, so no depth divides a block or a wide row.
constexpr std::size_t max_bit_count = 512;

}  // namespace

RangeSplitter::RangeSplitter(KeyRange range, SizeEstimator estimate_size, ScanDirection direction)
    : estimate_size_(std::move(estimate_size)), is_forward_(direction == ScanDirection::forward) {
  if (range.begin < range.end) {
    subtrees_.push_back(
        {{std::string(range.begin), std::string(range.end), estimate_size_(range)}});
  }
}

std::uint64_t RangeSplitter::get_remaining_size() const {
  std::uint64_t size = 0;
  for (const Subtree& subtree : subtrees_) {
    size += subtree.keys.estimated_size;
  }
  return size;
}

KeyRange RangeSplitter::get_remaining_keys() const {
  const Part& next = subtrees_.back().keys;
  const Part& last = subtrees_.front().keys;
  return is_forward_ ? KeyRange{next.begin, last.end} : KeyRange{last.begin, next.end};
}

void RangeSplitter::split_next_subtree() {
  Subtree& lower = subtrees_.back();
  std::string middle = lower.prefix;
  middle.resize(lower.bit_count / 8 + 1);
  middle.back() = static_cast<char>(middle.back() | (0x80 >> (lower.bit_count++ % 8)));
  if (middle >= lower.keys.end) {
    return;
  }
  if (middle <= lower.keys.begin) {
    lower.prefix = std::move(middle);
    return;
  }
  const std::uint64_t size = lower.keys.estimated_size;
  Part upper{middle, std::exchange(lower.keys.end, middle)};
  const std::uint64_t lower_size = estimate_size_(lower.keys.get_range());
  lower.keys.estimated_size = lower_size;
  // Any other difference would be wrong if a merge has changed the sizes since.
  upper.estimated_size =
      lower_size == 0 || lower_size == size ? size - lower_size : estimate_size_(upper.get_range());
  subtrees_.insert(subtrees_.end() - (is_forward_ ? 1 : 0),
                   {std::move(upper), std::move(middle), lower.bit_count});
}

RangeSplitter::Part RangeSplitter::make_empty_part() const {
  const Part& keys = subtrees_.back().keys;
  const std::string& position = is_forward_ ? keys.begin : keys.end;
  return {position, position};
}

void RangeSplitter::move_next_subtree_to(Part& part) {
  Part& keys = subtrees_.back().keys;
  part.estimated_size += keys.estimated_size;
  (is_forward_ ? part.end : part.begin) = std::move(is_forward_ ? keys.end : keys.begin);
  subtrees_.pop_back();
}

RangeSplitter::Part RangeSplitter::take_part(std::uint64_t size) {
  Part part = make_empty_part();
  while (!is_finished()) {
    const std::uint64_t next_size = subtrees_.back().keys.estimated_size;
    const bool fits = next_size == 0 || part.estimated_size + next_size <= size + size / 8;
    if (!fits && part.estimated_size > size - size / 4) {
      break;
    }
    if (fits || subtrees_.back().bit_count >= max_bit_count) {
      move_next_subtree_to(part);
    } else {
      split_next_subtree();
    }
  }
  return part;
}

RangeSplitter::Part RangeSplitter::take_part_until(std::string_view boundary) {
  Part part = make_empty_part();
  while (!is_finished()) {
    Part& keys = subtrees_.back().keys;
    if (is_forward_ ? keys.end <= boundary : keys.begin >= boundary) {
      move_next_subtree_to(part);
      continue;
    }
    if (keys.begin < boundary && boundary < keys.end) {
      (is_forward_ ? part.end : part.begin) = (is_forward_ ? keys.begin : keys.end) = boundary;
    }
    break;
  }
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
