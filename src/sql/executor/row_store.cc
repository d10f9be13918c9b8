#include "sql/executor/row_store.h"

#include <algorithm>
#include <array>

#include "sql/context/spill_file.h"
#include "sql/executor/plan_instance.h"
#include "sql/executor/spillable_array.h"
#include "sql/types/storage_encoding.h"

namespace quorate::sql {
namespace {

constexpr std::size_t block_row_count = 16;
// What an idle buffer keeps for the next execution.
constexpr std::size_t max_retained_value_count = 512;

}  // namespace

struct RowStore::Overflow {
  struct CachedBlock {
    std::size_t index = SIZE_MAX;
    std::uint64_t last_use = 0;
    std::string bytes;
    // The offset in `bytes` of each row found so far.
    std::vector<std::size_t> row_offsets;
  };

  explicit Overflow(PlanInstance& instance)
      : file(instance.get_context()), block_offsets(instance) {}

  SpillFile file;
  SpillableArray<std::uint64_t> block_offsets;
  // A window function reads at up to three positions at once.
  std::array<CachedBlock, 4> cached_blocks;
  std::uint64_t use_count = 0;
  std::string encoded_row;
  std::vector<Value> decoded_row;
};

RowStore::RowStore(PlanInstance& instance, std::size_t width)
    : instance_(instance), width_(width), charge_(instance.memory) {}

RowStore::~RowStore() = default;

void RowStore::append_row(std::span<const Value> row) {
  if (overflow_ != nullptr || charge_.should_spill()) [[unlikely]] {
    spill_row(row);
    return;
  }
  if (row_count_ / chunk_row_count == chunks_.size()) {
    chunks_.emplace_back().reserve(row_count_ == 0 ? width_ : chunk_row_count * width_);
  }
  std::size_t byte_count = row.size_bytes() + 1;
  for (const Value& value : row) {
    chunks_.back().push_back(value);
    byte_count += value.get_heap_size();
  }
  resident_row_count_ = ++row_count_;
  charge_.add_bytes(byte_count);
}

void RowStore::spill_row(std::span<const Value> row) {
  if (overflow_ == nullptr) {
    overflow_ = std::make_unique<Overflow>(instance_);
  }
  Overflow& overflow = *overflow_;
  if ((row_count_ - resident_row_count_) % block_row_count == 0) {
    overflow.block_offsets.append_element(overflow.file.get_size());
  }
  overflow.encoded_row.clear();
  for (const Value& value : row) {
    append_stored_value(overflow.encoded_row, value);
  }
  overflow.file.append(overflow.encoded_row);
  for (Overflow::CachedBlock& block : overflow.cached_blocks) {
    if (block.index == overflow.block_offsets.get_size() - 1) {
      block.bytes.append(overflow.encoded_row);
    }
  }
  ++row_count_;
}

std::span<const Value> RowStore::read_spilled_row(std::size_t spilled_index) {
  Overflow& overflow = *overflow_;
  const std::size_t block_index = spilled_index / block_row_count;
  auto* block =
      std::ranges::find(overflow.cached_blocks, block_index, &Overflow::CachedBlock::index);
  if (block == overflow.cached_blocks.end()) {
    block = std::ranges::min_element(overflow.cached_blocks, {}, &Overflow::CachedBlock::last_use);
    const std::uint64_t begin = overflow.block_offsets[block_index];
    const std::uint64_t end = block_index + 1 < overflow.block_offsets.get_size()
                                  ? overflow.block_offsets[block_index + 1]
                                  : overflow.file.get_size();
    block->index = block_index;
    block->bytes.clear();
    block->row_offsets.assign(1, 0);
    overflow.file.read(begin, end - begin, block->bytes);
  }
  block->last_use = ++overflow.use_count;

  const std::size_t row_index = spilled_index % block_row_count;
  while (block->row_offsets.size() <= row_index) {
    std::string_view input = std::string_view(block->bytes).substr(block->row_offsets.back());
    for (std::size_t column = 0; column < width_; ++column) {
      skip_stored_value(input);
    }
    block->row_offsets.push_back(block->bytes.size() - input.size());
  }
  std::string_view input = std::string_view(block->bytes).substr(block->row_offsets[row_index]);
  overflow.decoded_row.resize(width_);
  for (Value& value : overflow.decoded_row) {
    value = read_stored_value(input);
  }
  return overflow.decoded_row;
}

void RowStore::clear() {
  if (row_count_ == 0) {
    return;
  }
  if (chunks_.size() == 1 && chunks_[0].capacity() <= max_retained_value_count) {
    chunks_[0].clear();
  } else {
    chunks_ = decltype(chunks_)();
  }
  overflow_.reset();
  row_count_ = resident_row_count_ = 0;
  charge_.clear();
}

}  // namespace quorate::sql
