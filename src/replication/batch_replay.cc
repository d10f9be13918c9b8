#include "replication/batch_replay.h"

#include <algorithm>
#include <deque>

#include "replication/entry.h"
#include "replication/staged_mutations.h"

namespace quorate {
namespace {

Outcome make_outcome(const Entry& entry, SequenceNumber sequence_number) {
  Outcome outcome{.kind = OutcomeKind::committed, .sequence_number = sequence_number};
  if (entry.kind == EntryKind::commit) {
    outcome.result = entry.detail;
  } else if (entry.kind == EntryKind::declined) {
    outcome.kind = OutcomeKind::declined;
  } else if (entry.kind == EntryKind::rejection) {
    outcome.verdict = decode<Verdict>(entry.detail);
    outcome.kind = to_outcome_kind(outcome.verdict.kind);
  }
  return outcome;
}

// The entries that the storage has not been given yet.
struct PendingEntries {
  std::vector<CommittedMutations> commits;
  std::vector<std::string_view> markers;
  // By index into `commits`, whose mutations are still empty.
  std::vector<std::pair<std::size_t, StagedMutations>> staged_commits;
};

void collect_entries(const Batch& batch, BootId local_boot, PendingEntries& pending,
                     ReplayResult& result) {
  Decoder decoder(batch.get_payload());
  for (std::uint32_t index = 0; index < batch.get_header().entry_count; ++index) {
    const Entry entry = read_entry(decoder);
    const SequenceNumber sequence_number = batch.get_header().first_sequence_number + index;
    if (!entry.mutations.empty()) {
      pending.commits.push_back({sequence_number, entry.mutations});
    } else if (entry.kind == EntryKind::staged_commit) {
      pending.staged_commits.emplace_back(pending.commits.size(),
                                          decode<StagedMutations>(entry.detail));
      pending.commits.push_back({sequence_number});
    } else if (entry.kind == EntryKind::marker) {
      pending.markers.push_back(entry.detail);
    }
    result.commit_count +=
        entry.kind == EntryKind::commit || entry.kind == EntryKind::staged_commit ? 1 : 0;
    result.conflict_count += entry.kind == EntryKind::rejection ? 1 : 0;
    if (entry.id.boot == local_boot) {
      result.outcomes.emplace_back(entry.id.counter, make_outcome(entry, sequence_number));
    }
  }
  decoder.require_end();
}

// A staged commit's fragments were stable before it was submitted, so they are in earlier batches.
// Applies those, and keeps what the latest batch added from first_commit_index on.
absl::Status resolve_staged_commits(const StorageState& previous_state,
                                    std::size_t first_commit_index, PendingEntries& pending,
                                    std::deque<std::string>& buffers, Storage& storage,
                                    ReplayHooks& hooks) {
  const std::span<const CommittedMutations> commits = pending.commits;
  if (absl::Status status = storage.apply(commits.first(first_commit_index), previous_state);
      !status.ok()) {
    return status;
  }
  for (const auto& [commit_index, staged] : pending.staged_commits) {
    hooks.staged_byte_count += staged.byte_count;
    absl::StatusOr<std::string> mutations = read_staged_mutations(staged, *storage.get_snapshot());
    if (!mutations.ok()) {
      return mutations.status();
    }
    pending.commits[commit_index].mutations = buffers.emplace_back(*std::move(mutations));
  }
  pending.commits.erase(pending.commits.begin(),
                        pending.commits.begin() + static_cast<std::ptrdiff_t>(first_commit_index));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ReplayResult> apply_batches(std::span<const Batch> batches, StorageState state,
                                           BootId local_boot, Storage& storage,
                                           ReplayHooks& hooks) {
  ReplayResult result;
  PendingEntries pending;
  for (const Batch& batch : batches) {
    const BatchHeader& header = batch.get_header();
    if (header.first_sequence_number != state.position.sequence_number + 1) {
      return absl::InvalidArgumentError(
          fmt::format("batch at sequence_number={} does not continue applied position {}",
                      header.first_sequence_number, state.position));
    }
    const std::size_t first_commit_index = pending.commits.size();
    try {
      if (header.kind == BatchKind::view) {
        result.views.push_back(decode_view_batch(batch));
        state.metadata = batch.get_payload();
      } else {
        collect_entries(batch, local_boot, pending, result);
      }
    } catch (const DecodeError& error) {
      return absl::DataLossError(fmt::format("batch at sequence_number={} is malformed: {}",
                                             header.first_sequence_number, error.what()));
    }
    std::deque<std::string> staged_buffers;
    if (!pending.staged_commits.empty()) {
      if (absl::Status status = resolve_staged_commits(state, first_commit_index, pending,
                                                       staged_buffers, storage, hooks);
          !status.ok()) {
        return status;
      }
    }
    state.position = batch.get_last_position();
    state.timestamp = std::max(state.timestamp, header.timestamp);
    if (pending.markers.empty() && staged_buffers.empty() && &batch != &batches.back()) {
      continue;
    }
    if (absl::Status status = storage.apply(pending.commits, state); !status.ok()) {
      return status;
    }
    for (const std::string_view marker : pending.markers) {
      if (hooks.handle_marker) {
        hooks.handle_marker(marker, storage.get_snapshot());
      }
    }
    pending = {};
  }
  result.state = std::move(state);
  return result;
}

View decode_applied_view(const StorageState& state) {
  return state.metadata.empty() ? View{} : decode<View>(state.metadata);
}

}  // namespace quorate
