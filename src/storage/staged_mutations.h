#pragma once

// Mutations that are too large for one log entry are first committed in fragments, as expiring rows
// of a key range that SQL does not use. Those commits interleave with others, and survive
// failovers, restarts and snapshots like any row. A last entry then names the fragments, and every
// node makes their contents visible at its sequence number. See journal/large-transactions.md.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/mutation.h"

namespace quorate {

inline constexpr char fragment_key_prefix = '\xFE';

// From cluster version 6: what the origin has changed after it had staged its first mutations.
struct StagedAmendments {
  // The index of the first block of each further run of ascending keys. A mutation replaces those
  // of its key in the earlier runs, and a discard_range only withdraws them.
  std::vector<std::uint32_t> run_starts;
  // The end of the stream, in whole blocks, which has no fragments.
  std::string inline_mutations;
  // Encoded log records that follow those of StagedMutations::log_record_entries.
  std::string inline_log_records;
  // See is_bit_set(). A bit for each log record that does not count.
  std::string withdrawn_log_records;

  [[nodiscard]] bool is_empty() const {
    return run_starts.empty() && inline_log_records.empty() && withdrawn_log_records.empty();
  }
  void serialize(auto& archive) {
    archive(run_starts, inline_mutations, inline_log_records, withdrawn_log_records);
  }
};

// Bit n is bit n % 8 of byte n / 8. Those past the end are clear.
[[nodiscard]] inline bool is_bit_set(std::string_view bitmap, std::size_t index) {
  return index / 8 < bitmap.size() &&
         (static_cast<unsigned char>(bitmap[index / 8]) & (1U << (index % 8))) != 0;
}

// Describes a stream of encoded puts and removes, in ascending key order up to any amendments.
struct StagedMutations {
  // Whole mutations, in one or more fragments.
  struct Block {
    // In the stream. The block starts where the previous one ends.
    std::uint64_t end_offset = 0;
    std::string first_key;
    std::string last_key;
    // Set only by a salvage, and read instead of the fragments. Empty if the mutations are lost.
    std::shared_ptr<const std::string> replacement;

    void serialize(auto& archive) { archive(end_offset, first_key, last_key); }
  };

  // Random.
  std::uint64_t stage_id = 0;
  std::vector<Block> blocks;
  // The transaction's discard_range mutations and its changes of the expiry history, encoded.
  std::string discards;
  // The entries whose log records, concatenated, are the encoded log records of the transaction.
  std::vector<SequenceNumber> log_record_entries;
  // A bit for each LogRecordKind among those.
  std::uint32_t log_record_kinds = 0;
  StagedAmendments amendments;

  [[nodiscard]] std::uint64_t get_block_offset(std::size_t index) const {
    return index == 0 ? 0 : blocks[index - 1].end_offset;
  }
  // The mutations of the block, unless they are in fragments.
  [[nodiscard]] std::optional<std::string_view> find_inline_block(std::size_t index) const;
  // The key of the fragment that starts at `offset`.
  [[nodiscard]] std::string make_fragment_key(std::uint64_t offset) const;
  // Returns `discards`, followed by a mutation that discards the fragments.
  [[nodiscard]] std::string encode_all_discards() const;
  void serialize(auto& archive) {
    archive(stage_id, blocks, discards);
    if (archive.has_trailing_fields(log_record_kinds != 0 || !amendments.is_empty())) {
      archive(log_record_entries, log_record_kinds);
      if (archive.has_trailing_fields(!amendments.is_empty())) {
        archive(amendments);
      }
    }
  }
};

// Cuts mutations into blocks and fragments.
class StagedMutationsBuilder {
 public:
  struct Sizes {
    // A look-up reads one block. A block is larger if its mutation or its keys are large.
    std::size_t block_size = std::size_t{32} << 10U;
    // Keeps StagedMutations::blocks below this fraction of the stream.
    std::size_t min_block_size_per_key_byte = 128;
    std::size_t max_fragment_size = std::size_t{256} << 10U;
  };

  // The fragments expire at `expiry`. The commit must be ordered before that.
  StagedMutationsBuilder(std::uint64_t stage_id, WallTime expiry, Sizes sizes)
      : staged_{.stage_id = stage_id}, expiry_(expiry), sizes_(sizes) {}

  // Precondition: puts and removes ascend by key.
  void add_mutation(const Mutation& mutation);
  // Call after finish_block(). The following calls of add_amendment() form a run.
  void begin_run();
  // As add_mutation(), where a discard_range withdraws the mutation of its key.
  void add_amendment(const Mutation& mutation);
  // Call after finish_block(), and last. The blocks that are pending get no fragments.
  void inline_pending_blocks();
  // The encoded bytes that the block of the last mutation still has room for.
  [[nodiscard]] std::size_t get_free_block_size() const;
  // Adds encoded puts of rows to the block of the last mutation, with the same precondition.
  void extend_block(std::string_view puts, std::string_view last_key);
  // Call after the last mutation.
  void finish_block();
  // The bytes of finished blocks that take_fragments() has not returned.
  [[nodiscard]] std::size_t get_pending_size() const { return block_offset_ - taken_offset_; }
  // Returns the puts of the next fragments, which hold at most max_size bytes or are one fragment.
  [[nodiscard]] std::string take_fragments(std::size_t max_size);
  [[nodiscard]] const StagedMutations& get_staged_mutations() const { return staged_; }

 private:
  StagedMutations staged_;
  WallTime expiry_;
  Sizes sizes_;
  // The stream from buffer_offset_ on.
  std::string buffer_;
  std::uint64_t buffer_offset_ = 0;
  std::uint64_t taken_offset_ = 0;
  // Of the open block.
  std::uint64_t block_offset_ = 0;
  StagedMutations::Block block_;
};

}  // namespace quorate
