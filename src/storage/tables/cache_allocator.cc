#include "storage/tables/cache_allocator.h"

#include <algorithm>

namespace quorate::tables {
namespace {

// More memory for the row cache is assumed to prevent reads of rows at this rate: a third of them
// for as much again as all caches have. That was measured for Zipf 0.6 and ten times the memory.
constexpr double row_cache_gain = 1.0 / 3;
// A cache's last byte earns about this share of the hits of its average byte.
constexpr double marginal_hit_share = 0.4;
constexpr double min_block_share = 1.0 / 32;
constexpr double max_block_share = 7.0 / 8;
// Below this share, only a sample of the point reads caches its blocks.
constexpr double min_effective_block_share = 1.0 / 9;

}  // namespace

std::size_t CacheAllocator::resize_caches(std::size_t cache_size) {
  TableContext& context = files_.get_context();
  context.index_cache.set_capacity(cache_size / 2);
  const std::size_t index_size = std::min(context.index_cache.get_memory_size(), cache_size / 2);
  const std::size_t filter_budget = cache_size / 8 * 7 - std::min(cache_size / 8 * 7, index_size);
  cache_size_ = cache_size;
  filter_budget_ = filter_budget;
  const std::size_t remaining_size =
      cache_size - index_size - std::min(filter_size_.load(), filter_budget);
  const std::size_t block_size = std::min<std::size_t>(
      static_cast<std::size_t>(static_cast<double>(remaining_size) *
                               std::clamp(block_share_.load(), min_block_share, max_block_share)),
      files_.get_totals().file_size);
  context.block_cache.set_capacity(block_size);
  return remaining_size - block_size;
}

void CacheAllocator::adapt_to_reads() {
  TableContext& context = files_.get_context();
  block_hits_per_found_row_.update_totals(
      context.block_cache.get_hit_count() / reads_per_counted_read, context.found_row_count);
  block_share_ = block_hits_per_found_row_.get_value() * marginal_hit_share / row_cache_gain;
  context.is_block_cache_effective = block_share_ > min_effective_block_share;
  filter_size_ =
      filter_allocator_.allocate_planes(context, files_.list_files(), filter_budget_,
                                        row_cache_gain / static_cast<double>(cache_size_ + 1));
}

std::size_t CacheAllocator::get_memory_size() const {
  const TableContext& context = files_.get_context();
  return context.block_cache.get_memory_size() + context.index_cache.get_memory_size() +
         filter_size_;
}

}  // namespace quorate::tables
