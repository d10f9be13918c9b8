#include "replication/staged_mutations.h"

namespace quorate {

std::string StagedMutations::make_fragment_key(std::uint64_t offset) const {
  return fmt::format("{}{:016x}{:016x}", '\xFE', stage_id, offset);
}

absl::StatusOr<std::string> read_staged_mutations(const StagedMutations& staged,
                                                  const Snapshot& snapshot) {
  const std::string begin = staged.make_fragment_key(0);
  const std::string end = staged.make_fragment_key(staged.byte_count);
  std::string discard;
  append_mutation(discard, {MutationKind::discard_range, begin, end});
  std::string mutations;
  mutations.reserve(staged.byte_count + discard.size());
  const std::unique_ptr<RowIterator> fragments =
      snapshot.scan({begin, end}, ScanDirection::forward);
  while (const StoredRow* fragment = fragments->read_next()) {
    mutations += fragment->value;
  }
  if (!fragments->get_status().ok()) {
    return fragments->get_status();
  }
  if (mutations.size() != staged.byte_count) {
    return absl::DataLossError(fmt::format("stage_id={:016x} holds {} bytes, expected {}",
                                           staged.stage_id, mutations.size(), staged.byte_count));
  }
  mutations += discard;
  return mutations;
}

}  // namespace quorate
