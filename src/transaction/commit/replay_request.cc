#include "transaction/commit/replay_request.h"

#include <algorithm>
#include <utility>

#include <absl/container/inlined_vector.h>

namespace quorate {
namespace {

// Ascending by key.
using MutationList = absl::InlinedVector<Mutation, 8>;

MutationList decode_mutations(std::string_view mutations) {
  MutationList list;
  for (const Mutation& mutation : MutationReader(mutations)) {
    list.push_back(mutation);
  }
  return list;
}

bool has_conflict(std::string_view read_set, const MutationList& mutations) {
  if (read_set.empty() || mutations.empty()) {
    return false;
  }
  Decoder reads(read_set);
  for (decode_read_set_header(reads); !reads.is_at_end();) {
    const CertifiedRead read = decode_read(reads);
    const Mutation* next =
        std::ranges::lower_bound(mutations, read.key, is_key_less, &Mutation::key);
    if (next != mutations.end() && read.conflicts_with(*next)) {
      return true;
    }
  }
  return false;
}

}  // namespace

ReplayRequest ReplayRequest::from_bytes(std::string_view bytes) {
  ReplayRequest request;
  Decoder decoder(bytes);
  decoder(request);
  request.lock_claim = decoder.get_remaining();
  return request;
}

WriteSet make_retained_write_set(const Workspace& workspace, const CommandList& replayed_commands,
                                 SequenceNumber valid_sequence_number) {
  const auto is_retained = [&](CommandId command) {
    return !std::ranges::binary_search(replayed_commands, command);
  };
  const WallTime earliest_expiry =
      std::min(workspace.reads.get_earliest_expiry(), workspace.query_reads.get_earliest_expiry());
  WriteSet retained{.read_set = begin_read_set({valid_sequence_number, earliest_expiry}) +
                                workspace.encode_dependencies(is_retained)};
  absl::InlinedVector<std::string_view, 8> keys;
  workspace.trace.find_access([&](const CommandTrace::Access& access) {
    if (access.kind == CommandTrace::AccessKind::write && is_retained(access.command)) {
      keys.push_back(access.keys.key);
    }
    return false;
  });
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  for (const std::string_view key : keys) {
    if (const BufferedWrite* write = workspace.writes.find(key, workspace.writes.get_position())) {
      retained.mutations.reserve(workspace.writes.get_encoded_size());
      Mutation mutation = write->mutation;
      mutation.value = workspace.writes.read_value(*write);
      append_mutation(retained.mutations, mutation);
    }
  }
  return retained;
}

std::optional<WriteSet> combine_write_sets(WriteSet replayed, const WriteSet& retained) {
  const MutationList replayed_mutations = decode_mutations(replayed.mutations);
  const MutationList retained_mutations = decode_mutations(retained.mutations);
  // The retained read-set lists the retained writes too.
  if (has_conflict(retained.read_set, replayed_mutations) ||
      has_conflict(replayed.read_set, retained_mutations)) {
    return std::nullopt;
  }
  if (!retained_mutations.empty()) {
    MutationList merged(replayed_mutations.size() + retained_mutations.size());
    std::ranges::merge(replayed_mutations, retained_mutations, merged.begin(), is_key_less,
                       &Mutation::key, &Mutation::key);
    std::string mutations;
    mutations.reserve(replayed.mutations.size() + retained.mutations.size());
    for (const Mutation& mutation : merged) {
      append_mutation(mutations, mutation);
    }
    replayed.mutations = std::move(mutations);
  }
  return replayed;
}

bool try_finish_replay(OrderingService& service, SubmissionId id, const ReplayRequest& request,
                       WriteSet replayed, std::string_view result) {
  Decoder reads{std::string_view(replayed.read_set)};
  const SequenceNumber snapshot = decode_read_set_header(reads).snapshot_sequence_number;
  std::optional<WriteSet> combined = combine_write_sets(std::move(replayed), request.retained);
  if (combined && !request.retained.read_set.empty()) {
    // Only this read-set is held against the locks.
    Decoder retained_reads{std::string_view(request.retained.read_set)};
    for (decode_read_set_header(retained_reads); !retained_reads.is_at_end();) {
      if (const CertifiedRead read = decode_read(retained_reads);
          read.kind == ReadKind::existence) {
        append_read(combined->read_set, read);
      }
    }
  }
  if (combined) {
    combined->read_set.insert(0, request.lock_claim);
  }
  const std::optional<Verdict> verdict =
      combined ? service.try_order(id, *combined, result, request.retained.read_set) : std::nullopt;
  if (!verdict) {
    service.decline(id);
  } else if (verdict->kind != VerdictKind::commit) {
    if (verdict->winning_sequence_number > snapshot) {
      return false;
    }
    service.reject_request(id, *verdict);
  }
  return true;
}

}  // namespace quorate
