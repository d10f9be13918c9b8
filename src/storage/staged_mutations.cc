#include "storage/staged_mutations.h"

#include <algorithm>
#include <utility>

#include "storage/expiry_history.h"

namespace quorate {

std::string StagedMutations::make_fragment_key(std::uint64_t offset) const {
  return fmt::format("{}{:016x}{:016x}", fragment_key_prefix, stage_id, offset);
}

std::string StagedMutations::encode_all_discards() const {
  std::string mutations = discards;
  if (!blocks.empty()) {
    append_mutation(mutations, {MutationKind::discard_range, make_fragment_key(0),
                                make_fragment_key(blocks.back().end_offset)});
  }
  return mutations;
}

std::optional<std::string_view> StagedMutations::find_inline_block(std::size_t index) const {
  const std::string_view bytes = amendments.inline_mutations;
  const std::uint64_t remaining_size = blocks.back().end_offset - get_block_offset(index);
  if (remaining_size > bytes.size()) {
    return std::nullopt;
  }
  return bytes.substr(bytes.size() - remaining_size,
                      blocks[index].end_offset - get_block_offset(index));
}

void StagedMutationsBuilder::begin_run() {
  staged_.amendments.run_starts.push_back(static_cast<std::uint32_t>(staged_.blocks.size()));
}

void StagedMutationsBuilder::inline_pending_blocks() {
  staged_.amendments.inline_mutations = buffer_.substr(taken_offset_ - buffer_offset_);
}

void StagedMutationsBuilder::add_mutation(const Mutation& mutation) {
  if (mutation.kind == MutationKind::discard_range ||
      mutation.key.starts_with(expiry_history_prefix)) {
    append_mutation(staged_.discards, mutation);
  } else {
    add_amendment(mutation);
  }
}

void StagedMutationsBuilder::add_amendment(const Mutation& mutation) {
  const std::size_t size = buffer_offset_ + buffer_.size() - block_offset_;
  const std::size_t key_size = block_.first_key.size() + block_.last_key.size();
  if (size + mutation.value.size() > sizes_.block_size &&
      size >= sizes_.min_block_size_per_key_byte * key_size) {
    finish_block();
  }
  if (block_.first_key.empty()) {
    block_.first_key = mutation.key;
  }
  block_.last_key = mutation.key;
  append_mutation(buffer_, mutation);
}

std::size_t StagedMutationsBuilder::get_free_block_size() const {
  const std::size_t size = buffer_offset_ + buffer_.size() - block_offset_;
  return sizes_.block_size - std::min(size, sizes_.block_size);
}

void StagedMutationsBuilder::extend_block(std::string_view puts, std::string_view last_key) {
  block_.last_key = last_key;
  buffer_ += puts;
}

void StagedMutationsBuilder::finish_block() {
  if (!block_.first_key.empty()) {
    block_offset_ = block_.end_offset = buffer_offset_ + buffer_.size();
    staged_.blocks.push_back(std::exchange(block_, {}));
  }
}

std::string StagedMutationsBuilder::take_fragments(std::size_t max_size) {
  std::string mutations;
  for (const std::uint64_t first_offset = taken_offset_; taken_offset_ < block_offset_;) {
    const auto block = std::ranges::upper_bound(staged_.blocks, taken_offset_, {},
                                                &StagedMutations::Block::end_offset);
    const std::size_t size =
        std::min<std::size_t>(block->end_offset - taken_offset_, sizes_.max_fragment_size);
    if (!mutations.empty() && taken_offset_ + size - first_offset > max_size) {
      break;
    }
    append_mutation(
        mutations,
        {MutationKind::put, staged_.make_fragment_key(taken_offset_),
         std::string_view(buffer_).substr(taken_offset_ - buffer_offset_, size), expiry_});
    taken_offset_ += size;
  }
  // Erasing only the larger half keeps the cost linear for a huge mutation.
  if (const std::size_t taken_size = taken_offset_ - buffer_offset_;
      2 * taken_size >= buffer_.size()) {
    buffer_.erase(0, taken_size);
    buffer_offset_ = taken_offset_;
  }
  return mutations;
}

}  // namespace quorate
