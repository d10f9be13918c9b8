#include "transaction/commit/staged_commit.h"

#include <limits>

#include "transaction/errors.h"

namespace quorate {

StagedCommit::StagedCommit(const Workspace& workspace, const StagingOptions& options)
    : workspace_(workspace),
      options_(options),
      builder_(options.stage_id, options.expiry, options.sizes),
      reader_(workspace.writes.get_index().read_entries()) {
  workspace.writes.visit_discards([&](const Mutation& discard) { builder_.add_mutation(discard); });
}

std::string StagedCommit::take_fragments() {
  while (!has_read_all_writes_ && builder_.get_pending_size() < options_.write_set_size) {
    if (const std::optional<WriteIndexEntry> entry = reader_.read_next()) {
      written_keys_.append_key(entry->key, options_.cover_size);
      if (entry->latest_write != nullptr) {
        builder_.add_mutation(entry->get_mutation());
      }
    } else {
      builder_.finish_block();
      has_read_all_writes_ = true;
    }
  }
  return builder_.get_pending_size() > 0 ? builder_.take_fragments(options_.write_set_size) : "";
}

std::string StagedCommit::encode_fragment_discard() const {
  const StagedMutations& staged = builder_.get_staged_mutations();
  std::string mutations;
  append_mutation(mutations, {MutationKind::discard_range, staged.make_fragment_key(0),
                              staged.make_fragment_key(std::numeric_limits<std::uint64_t>::max())});
  return mutations;
}

WriteSet StagedCommit::make_write_set(SequenceNumber valid_sequence_number) const {
  workspace_.writes.verify_files();
  const WallTime earliest_expiry =
      std::min(options_.expiry, workspace_.reads.get_earliest_expiry());
  WriteSet write_set{begin_read_set({valid_sequence_number, earliest_expiry}),
                     encode(builder_.get_staged_mutations()), /*is_staged=*/true};
  if (write_set.mutations.size() > max_direct_mutations_size) {
    throw TransactionLimitError(fmt::format("transaction's dropped key ranges exceed {} MiB",
                                            max_direct_mutations_size >> 20U));
  }
  workspace_.reads.visit_recorded_reads(
      [&](const CertifiedRead& read) { append_read(write_set.read_set, read); });
  written_keys_.append_reads(write_set.read_set, ReadKind::key);
  return write_set;
}

KeyIntervalSet StagedCommit::get_certified_keys() const {
  std::vector<KeyInterval> intervals = written_keys_.get_intervals();
  workspace_.reads.visit_recorded_reads([&](const CertifiedRead& read) {
    if (read.kind != ReadKind::existence) {
      intervals.push_back(KeyInterval::from_read(read));
    }
  });
  return KeyIntervalSet(std::move(intervals));
}

void StagedCommit::throw_if_fragments_expire_first() const {
  if (options_.expiry <= workspace_.reads.get_earliest_expiry()) {
    throw TransactionLimitError(
        fmt::format("transaction's commit took more than {} hour", fragment_lifetime.count()));
  }
}

}  // namespace quorate
