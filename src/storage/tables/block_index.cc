#include "storage/tables/block_index.h"

#include <algorithm>
#include <utility>

#include "common/prefetch.h"

namespace quorate::tables {
namespace {

constexpr std::size_t head_size = 7;

// Keys with different heads are ordered as their heads are.
std::uint64_t make_head(std::string_view suffix) {
  std::uint64_t bytes = 0;
  suffix.copy(reinterpret_cast<char*>(&bytes), head_size);
  return __builtin_bswap64(bytes) | std::min(suffix.size(), head_size + 1);
}

}  // namespace

BlockIndex::BlockIndex(std::span<const std::string> separators, std::vector<std::uint32_t> offsets,
                       std::vector<std::uint32_t> uncompressed_offsets)
    : offsets_(std::move(offsets)) {
  if (!separators.empty()) {
    common_prefix_.assign(separators.front(), 0,
                          count_shared_bytes(separators.front(), separators.back()));
  }
  offsets_.shrink_to_fit();
  if (uncompressed_offsets != offsets_) {
    uncompressed_offsets_ = std::move(uncompressed_offsets);
    uncompressed_offsets_.shrink_to_fit();
  }
  heads_.reserve(separators.size());
  for (std::string_view suffix : separators) {
    suffix.remove_prefix(common_prefix_.size());
    if (suffix.size() > head_size) {
      long_indexes_.push_back(static_cast<std::uint32_t>(heads_.size()));
      tails_ += suffix.substr(head_size);
      tail_offsets_.push_back(static_cast<std::uint32_t>(tails_.size()));
    }
    heads_.push_back(make_head(suffix));
  }
}

BlockIndex BlockIndex::parse(std::string_view contents) {
  auto index = decode<BlockIndex>(contents);
  if (index.offsets_.size() != index.get_block_count() + 1 ||
      (!index.uncompressed_offsets_.empty() &&
       index.uncompressed_offsets_.size() != index.offsets_.size()) ||
      index.tail_offsets_.size() != index.long_indexes_.size() + 1 ||
      !std::ranges::is_sorted(index.offsets_) || !std::ranges::is_sorted(index.tail_offsets_) ||
      index.tail_offsets_.back() != index.tails_.size()) {
    throw DecodeError("the arrays of an index do not match");
  }
  index.heads_.shrink_to_fit();
  index.offsets_.shrink_to_fit();
  index.uncompressed_offsets_.shrink_to_fit();
  return index;
}

std::string_view BlockIndex::get_tail(std::size_t separator_index) const {
  const auto entry = std::ranges::lower_bound(long_indexes_, separator_index);
  if (entry == long_indexes_.end() || *entry != separator_index) {
    return {};
  }
  const auto offset = tail_offsets_.begin() + (entry - long_indexes_.begin());
  return std::string_view(tails_).substr(offset[0], offset[1] - offset[0]);
}

std::size_t BlockIndex::find_block(std::string_view key) const {
  if (const int order = key.substr(0, common_prefix_.size()).compare(common_prefix_); order != 0) {
    return order < 0 ? 0 : heads_.size();
  }
  key.remove_prefix(common_prefix_.size());
  const std::uint64_t key_head = make_head(key);
  const std::string_view key_tail = key.substr(std::min(key.size(), head_size));
  const auto first_greater =
      std::ranges::partition_point(select_heads(key_head), [&](const std::uint64_t& head) {
        return head != key_head ? head < key_head : get_tail(&head - heads_.data()) <= key_tail;
      });
  return std::to_address(first_greater) - heads_.data();
}

// Interpolates, because a binary search of all heads misses the processor's caches many times in a
// row.
std::span<const std::uint64_t> BlockIndex::select_heads(std::uint64_t key_head) const {
  constexpr std::size_t max_distance = 16;
  if (heads_.size() <= 2 * max_distance || key_head <= heads_.front() ||
      key_head >= heads_.back()) {
    return heads_;
  }
  const double share = static_cast<double>(key_head - heads_.front()) /
                       static_cast<double>(heads_.back() - heads_.front());
  const auto index =
      std::clamp(static_cast<std::size_t>(share * static_cast<double>(heads_.size())), max_distance,
                 heads_.size() - max_distance);
  const std::span window(&heads_[index - max_distance], 2 * max_distance);
  prefetch_bytes(window.data(), window.size_bytes());
  prefetch_bytes(&offsets_[index - max_distance], window.size() * sizeof(offsets_[0]));
  return {key_head > window.front() ? window.data() : heads_.data(),
          key_head < window.back() ? window.data() + window.size() : heads_.data() + heads_.size()};
}

std::uint64_t BlockIndex::estimate_offset(std::string_view key) const {
  const std::size_t index = find_block(key);
  const Section block = locate_uncompressed_block(index);
  if (index == 0 || index == heads_.size() || block.get_size() <= locate_block(index).get_size()) {
    return block.begin;
  }
  // A compressed block has many rows, whose keys are assumed to be spread evenly.
  const std::uint64_t distance = make_head(key.substr(common_prefix_.size())) - heads_[index - 1];
  return block.begin +
         static_cast<std::uint64_t>(static_cast<unsigned __int128>(block.get_size()) * distance /
                                    std::max<std::uint64_t>(heads_[index] - heads_[index - 1], 1));
}

std::string BlockIndex::get_lower_bound(std::size_t index) const {
  const std::uint64_t head = heads_[index - 1];
  const std::uint64_t bytes = __builtin_bswap64(head);
  std::string key = common_prefix_;
  key.append(reinterpret_cast<const char*>(&bytes), std::min(head & 0xFFU, head_size));
  return key += get_tail(index - 1);
}

std::size_t BlockIndex::get_memory_size() const {
  return sizeof(*this) + common_prefix_.size() + tails_.capacity() +
         heads_.capacity() * sizeof(std::uint64_t) +
         (offsets_.capacity() + uncompressed_offsets_.capacity() + 2 * tail_offsets_.capacity()) *
             sizeof(std::uint32_t);
}

}  // namespace quorate::tables
