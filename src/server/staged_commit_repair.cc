#include "server/staged_commit_repair.h"

#include <map>

#include "common/status_macros.h"
#include "replication/ordering/batch_replay.h"

namespace quorate {
namespace {

constexpr std::size_t scan_byte_count = std::size_t{8} << 20U;

struct DamagedBlock {
  StagedMutations::Block& block;
  // Of the first byte that has not been found.
  std::uint64_t offset = 0;
  std::string bytes;
};

// By the key of the fragment that each block needs next.
using DamagedBlocks = std::map<std::string, DamagedBlock, std::less<>>;

absl::StatusOr<DamagedBlocks> find_damaged_blocks(StagedMutations& staged,
                                                  const Snapshot& snapshot) {
  DamagedBlocks blocks;
  std::string fragment;
  for (std::size_t index = 0; index < staged.blocks.size() && !staged.find_inline_block(index);
       ++index) {
    StagedMutations::Block& block = staged.blocks[index];
    const std::uint64_t begin_offset = staged.get_block_offset(index);
    for (std::uint64_t offset = begin_offset; offset < block.end_offset;
         offset += fragment.size()) {
      QUORATE_DECLARE_OR_RETURN(version, snapshot.get(staged.make_fragment_key(offset), &fragment));
      if (!version.is_present()) {
        blocks.emplace(staged.make_fragment_key(begin_offset), DamagedBlock{block, begin_offset});
        break;
      }
    }
  }
  return blocks;
}

void collect_fragment(const StagedMutations& staged, const Mutation& mutation,
                      DamagedBlocks& blocks) {
  const auto found = blocks.find(mutation.key);
  if (found == blocks.end() || mutation.kind != MutationKind::put) {
    return;
  }
  auto node = blocks.extract(found);
  DamagedBlock& damaged = node.mapped();
  damaged.bytes += mutation.value;
  damaged.offset += mutation.value.size();
  if (damaged.offset == damaged.block.end_offset) {
    damaged.block.replacement = std::make_shared<const std::string>(std::move(damaged.bytes));
  } else {
    node.key() = staged.make_fragment_key(damaged.offset);
    blocks.insert(std::move(node));
  }
}

// Reads the entries before the commit, up to any damage, and removes the blocks that it completes.
absl::Status restore_blocks(const StagedMutations& staged, SequenceNumber sequence_number,
                            const Log& log, DamagedBlocks& blocks) {
  const LogState state = log.get_state();
  for (SequenceNumber position = state.base_position.sequence_number;
       !blocks.empty() &&
       position < std::min(sequence_number, state.last_position.sequence_number);) {
    absl::StatusOr<SharedBytes> bytes = log.read(position + 1, scan_byte_count);
    if (!bytes.ok()) {
      return absl::IsDataLoss(bytes.status()) ? absl::OkStatus() : bytes.status();
    }
    const OrderedTail tail = extract_commits(parse_batches(*std::move(bytes)));
    for (const auto& commit : tail.commits) {
      for (const Mutation& mutation : MutationReader(commit.mutations.get_view())) {
        collect_fragment(staged, mutation, blocks);
      }
    }
    position = tail.last_sequence_number;
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status repair_staged_commit(StagedMutations& staged, SequenceNumber sequence_number,
                                  const Snapshot& snapshot, std::initializer_list<const Log*> logs,
                                  std::vector<LostRange>& lost_ranges) {
  QUORATE_DECLARE_OR_RETURN(blocks, find_damaged_blocks(staged, snapshot));
  for (const Log* log : logs) {
    if (log != nullptr) {
      QUORATE_RETURN_IF_ERROR(restore_blocks(staged, sequence_number, *log, blocks));
    }
  }
  for (const auto& [key, damaged] : blocks) {
    damaged.block.replacement = std::make_shared<const std::string>();
    // Without an amendment, the commit writes the rows that it should have replaced.
    const std::vector<std::uint32_t>& run_starts = staged.amendments.run_starts;
    const bool is_amendment =
        !run_starts.empty() && damaged.offset >= staged.get_block_offset(run_starts.front());
    const SequenceNumber first_valid = is_amendment ? sequence_number + 1 : sequence_number;
    lost_ranges.push_back({damaged.block.first_key, damaged.block.last_key + '\0',
                           [first_valid](std::string_view, SequenceNumber version) {
                             return version < first_valid;
                           }});
  }
  return absl::OkStatus();
}

}  // namespace quorate
