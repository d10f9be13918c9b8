#include "transaction/staged_commit.h"

#include "common/random.h"
#include "transaction/interruptible_wait.h"
#include "transaction/key_cover.h"
#include "transaction/limits.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// One write-set of fragments is in flight at a time, so other commits queue behind at most this.
constexpr std::size_t fragment_write_set_size = std::size_t{1} << 20U;
constexpr std::chrono::hours fragment_lifetime{1};

}  // namespace

StagedCommit::StagedCommit(Transaction::State& state)
    : state_(state),
      expiry_(state.manager.storage.get_snapshot()->get_timestamp() + fragment_lifetime) {
  state.record_cursor_ranges();
  state.writes.stop_merging();
  StagedMutationsBuilder builder(generate_random_id(), expiry_, {});
  state.writes.visit_discards([&](const Mutation& discard) { builder.add_mutation(discard); });
  KeyCover cover(max_read_set_size / 2);
  std::size_t committed_size = 0;
  WriteIndex::Reader reader = state.writes.get_index().read_entries();
  for (auto next = reader.read_next(); next || builder.get_pending_size() > 0;) {
    std::string fragments;
    // The writes may have been spilled to files.
    run_on_reader_thread([&] {
      for (; next && builder.get_pending_size() < fragment_write_set_size;
           next = reader.read_next()) {
        cover.add_key(next->key);
        if (next->latest_write != nullptr) {
          builder.add_mutation(next->get_mutation());
        }
      }
      if (!next) {
        builder.finish_block();
      }
      fragments = builder.take_fragments(fragment_write_set_size);
    });
    // Committed fragments have taken half of their space.
    state.manager.admission->require_disk_space(
        state.writes.get_encoded_size() - committed_size / 2, state.adds_rows);
    commit_fragments(fragments);
    committed_size += fragments.size();
  }
  run_on_reader_thread([&] {
    encoded_staged_mutations_ = encode(builder.get_staged_mutations());
    state.reads.visit_recorded_reads([&](const CertifiedRead& read) { append_read(reads_, read); });
    cover.append_reads(reads_);
  });
  if (encoded_staged_mutations_.size() > max_direct_mutations_size) {
    throw TransactionLimitError(fmt::format("transaction's dropped key ranges exceed {} MiB",
                                            max_direct_mutations_size >> 20U));
  }
}

void StagedCommit::commit_fragments(const std::string& mutations) {
  const AdmissionPermit permit =
      state_.manager.admission->acquire_permit(mutations.size(), state_.client);
  OutcomeKind outcome = OutcomeKind::snapshot_too_old;
  while (outcome == OutcomeKind::snapshot_too_old) {
    state_.throw_if_interrupted();
    WriteSet write_set{
        begin_read_set({state_.manager.storage.get_snapshot()->get_sequence_number()}), mutations};
    outcome = wait_for_auxiliary_outcome(state_.client, [&](OutcomeCallback callback) {
                state_.manager.channel->submit_write_set(std::move(write_set), std::move(callback));
              }).kind;
  }
  if (outcome == OutcomeKind::not_synced) {
    throw NotSyncedError();
  }
  // Whether a fragment committed does not matter without the entry that names it.
  if (outcome != OutcomeKind::committed) {
    throw NotPrimaryError();
  }
}

WriteSet StagedCommit::make_write_set(SequenceNumber snapshot_sequence_number) const {
  if (state_.manager.storage.get_snapshot()->get_timestamp() >= expiry_) {
    throw TransactionLimitError(
        fmt::format("transaction's commit took more than {} hour", fragment_lifetime.count()));
  }
  // The commit is ordered before the fragments expire, or not at all.
  const WallTime earliest_expiry = std::min(expiry_, state_.reads.get_earliest_expiry());
  return {begin_read_set({snapshot_sequence_number, earliest_expiry}) + reads_,
          encoded_staged_mutations_, /*is_staged=*/true};
}

KeyIntervalSet StagedCommit::get_certified_keys() const {
  std::vector<KeyInterval> intervals;
  for (Decoder decoder{std::string_view(reads_)}; !decoder.is_at_end();) {
    if (const CertifiedRead read = decode_read(decoder); read.kind != ReadKind::existence) {
      intervals.push_back(KeyInterval::from_read(read));
    }
  }
  return KeyIntervalSet(std::move(intervals));
}

}  // namespace quorate
