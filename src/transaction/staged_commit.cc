#include "transaction/staged_commit.h"

#include <random>

#include "runtime/fiber.h"
#include "transaction/interruptible_wait.h"

namespace quorate {
namespace {

// One fragment is in flight at a time, so other commits queue behind at most this much.
constexpr std::size_t fragment_size = std::size_t{1} << 20U;
constexpr Duration fragment_lifetime = std::chrono::hours(1);

}  // namespace

StagedCommit::StagedCommit(Transaction::State& state)
    : state_(state),
      expiry_(state.manager.storage.get_snapshot()->get_timestamp() + fragment_lifetime) {
  state.record_cursor_ranges();
  state.writes.stop_merging();
  const std::string mutations = state.writes.encode_mutations();
  std::random_device entropy;
  staged_ = {std::uniform_int_distribution<std::uint64_t>()(entropy), mutations.size()};
  for (std::size_t offset = 0; offset < mutations.size(); offset += fragment_size) {
    commit_fragment(offset, std::string_view(mutations).substr(offset, fragment_size));
  }
  // The commit is ordered before the fragments expire, or not at all.
  certified_keys_.add_expiry(std::min(expiry_, state.reads.get_earliest_expiry()));
  state.reads.visit_reads([this](const CertifiedRead& read) { certified_keys_.add(read); });
  for (const auto& [key, write] : state.writes.get_latest_writes()) {
    certified_keys_.add({.key = key});
    yield_if_time_slice_expired();
  }
}

void StagedCommit::commit_fragment(std::uint64_t offset, std::string_view bytes) {
  OutcomeKind outcome = OutcomeKind::snapshot_too_old;
  while (outcome == OutcomeKind::snapshot_too_old) {
    WriteSet write_set{
        begin_read_set({state_.manager.storage.get_snapshot()->get_sequence_number()})};
    append_mutation(write_set.mutations,
                    {MutationKind::put, staged_.make_fragment_key(offset), bytes, expiry_});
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
  return {certified_keys_.encode(snapshot_sequence_number), encode(staged_), /*is_staged=*/true};
}

}  // namespace quorate
