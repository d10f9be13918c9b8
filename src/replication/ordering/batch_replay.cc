#include "replication/ordering/batch_replay.h"

#include <algorithm>
#include <forward_list>

#include "replication/entry.h"

namespace quorate {
namespace {

constexpr std::size_t min_bulk_commit_size = std::size_t{16} << 10U;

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
  // What the commits of view entries refer to.
  std::forward_list<std::string> view_mutations;
  // The entry of the latest batch, if that is a staged commit.
  std::optional<StagedMutations> staged_commit;
};

void collect_entries(const Batch& batch, WallTime expiry_clock, BootId local_boot,
                     PendingEntries& pending, ReplayResult& result) {
  Decoder decoder(batch.get_payload());
  for (std::uint32_t index = 0; index < batch.get_header().entry_count; ++index) {
    const Entry entry = read_entry(decoder);
    const SequenceNumber sequence_number = batch.get_header().first_sequence_number + index;
    if (!entry.mutations.empty()) {
      pending.commits.push_back({sequence_number, entry.mutations, expiry_clock});
    } else if (entry.kind == EntryKind::staged_commit) {
      if (batch.get_header().entry_count != 1) {
        throw DecodeError("a staged commit is not the only entry of its batch");
      }
      pending.staged_commit = decode<StagedMutations>(entry.detail);
    } else if (entry.kind == EntryKind::marker) {
      pending.markers.push_back(entry.detail);
    }
    result.commit_count +=
        entry.kind == EntryKind::commit || entry.kind == EntryKind::staged_commit ? 1 : 0;
    result.small_commit_count +=
        entry.kind == EntryKind::commit && entry.mutations.size() < min_bulk_commit_size ? 1 : 0;
    result.conflict_count += entry.kind == EntryKind::rejection ? 1 : 0;
    if (entry.id.boot == local_boot) {
      result.outcomes.emplace_back(entry.id.counter, make_outcome(entry, sequence_number));
    }
  }
  decoder.require_end();
}

}  // namespace

absl::StatusOr<ReplayResult> apply_batches(std::span<const Batch> batches, StorageState state,
                                           BootId local_boot, Storage& storage,
                                           MarkerHandler& handle_marker) {
  ReplayResult result;
  PendingEntries pending;
  for (const Batch& batch : batches) {
    const BatchHeader& header = batch.get_header();
    if (header.first_sequence_number != state.position.sequence_number + 1) {
      return absl::InvalidArgumentError(
          fmt::format("batch at sequence_number={} does not continue applied position {}",
                      header.first_sequence_number, state.position));
    }
    WallTime expiry_clock =
        std::max(state.get_expiry_clock(), header.timestamp - header.expiry_lag);
    try {
      if (header.kind == BatchKind::view) {
        result.views.push_back(decode_view_batch(batch));
        state.metadata = batch.get_payload();
        // The timestamp of a view can be that of a truncated batch.
        if (result.views.back().cluster_version >= ClusterVersion::v6) {
          expiry_clock = state.get_expiry_clock();
        }
        if (const std::string& mutations = result.views.back().mutations; !mutations.empty()) {
          pending.commits.push_back({header.first_sequence_number,
                                     pending.view_mutations.emplace_front(mutations),
                                     expiry_clock});
        }
      } else {
        collect_entries(batch, expiry_clock, local_boot, pending, result);
      }
    } catch (const DecodeError& error) {
      return absl::DataLossError(fmt::format("batch at sequence_number={} is malformed: {}",
                                             header.first_sequence_number, error.what()));
    }
    // Its fragments may be among the pending commits.
    if (pending.staged_commit && !pending.commits.empty()) {
      if (absl::Status status = storage.apply(pending.commits, state); !status.ok()) {
        return status;
      }
    }
    state.position = batch.get_last_position();
    state.timestamp = std::max(state.timestamp, header.timestamp);
    state.expiry_lag = state.timestamp - expiry_clock;
    if (pending.markers.empty() && !pending.staged_commit && &batch != &batches.back()) {
      continue;
    }
    if (absl::Status status = pending.staged_commit ? storage.apply_staged_mutations(
                                                          *std::move(pending.staged_commit), state)
                                                    : storage.apply(pending.commits, state);
        !status.ok()) {
      return status;
    }
    for (const std::string_view marker : pending.markers) {
      if (handle_marker) {
        handle_marker(marker, storage.get_snapshot());
      }
    }
    pending = {};
  }
  result.state = std::move(state);
  return result;
}

OrderedTail extract_commits(std::span<const Batch> batches) {
  OrderedTail tail;
  for (const Batch& batch : batches) {
    const BatchHeader& header = batch.get_header();
    tail.last_sequence_number = batch.get_last_position().sequence_number;
    Decoder decoder(batch.get_payload());
    for (std::uint32_t index = 0; header.kind == BatchKind::data && index < header.entry_count;
         ++index) {
      const Entry entry = read_entry(decoder);
      if (entry.kind == EntryKind::staged_commit) {
        tail.staged_commits.push_back(decode<StagedMutations>(entry.detail));
        tail.staged_entries.push_back({header.first_sequence_number + index, {}, header.timestamp});
      }
      if (!entry.mutations.empty()) {
        tail.commits.push_back({header.first_sequence_number + index,
                                batch.get_bytes().share_subview(entry.mutations),
                                header.timestamp});
      }
    }
  }
  return tail;
}

View decode_applied_view(const StorageState& state) {
  return state.metadata.empty() ? View{} : decode<View>(state.metadata);
}

}  // namespace quorate
